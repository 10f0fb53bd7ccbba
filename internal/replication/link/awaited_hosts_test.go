package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
)

func TestUrgentClearanceIsSentToEveryControllerOnce(t *testing.T) {
	c := &Client{}
	links := []*uplink{addControllerLink(c), addControllerLink(c)}
	due := c.ClearanceDue.Next()
	c.RequestUrgentClearance()
	<-due
	for _, expectedCount := range []int{1, 0} {
		c.PublishClearance(&queryv1.Clearance{RegistrationSequence: 5, Registrars: []string{"other"}}, func() []*queryv1.SessionRecord { return nil })
		for _, current := range links {
			require.Len(t, current.requests.wakeUps, expectedCount)
			if expectedCount > 0 {
				<-current.requests.wakeUps
			}
			require.EqualValues(t, 5, current.clearances.takeClearance().RegistrationSequence)
		}
	}
}

func TestAwaitedHostsAreNamedOnlyIfTheirFrontendIsSilent(t *testing.T) {
	h := NewHub(HubConfig{})
	addFrontend := func(name string) *memberRecord {
		record := &memberRecord{link: &memberLink{downlink: &downlink{frames: newOutbox[feedv1.Frame]()}}}
		record.Identity.Role, record.Identity.Name = "frontend", name
		record.Info, record.State = &feedv1.MemberInfo{Address: "address of " + name}, feedv1.MemberState_MEMBER_STATE_SERVING
		h.members[record.Identity] = record
		return record
	}
	stalled, other := addFrontend("stalled"), addFrontend("other")
	stalled.LastContact = time.Now().Add(time.Hour)
	require.False(t, h.SendAwaitedHosts("stalled", []uint64{1}))
	stalled.LastContact = time.Now().Add(-minFrontendSilence)
	require.True(t, h.SendAwaitedHosts("stalled", []uint64{2}))
	expected := &feedv1.Frame{AwaitedHosts: []*queryv1.AwaitedHosts{{FrontendAddress: "address of stalled", HostIds: []uint64{2}}}}
	require.True(t, expected.EqualVT(other.link.frames.next))
	require.Empty(t, stalled.link.frames.wakeUps)
}
