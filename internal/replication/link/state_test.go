package link

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/auth"
)

type testPool struct {
	records [4]memberRecord
	// silences holds the time since each gateway's last message.
	silences [4]time.Duration
}

// listLagging gives the gateways lagsInMilliseconds at the given second, and returns the indexes of the lagging ones.
func (p *testPool) listLagging(second int64, lagsInMilliseconds ...int) (indexes []int) {
	var gateways []*memberRecord
	for index, lag := range lagsInMilliseconds {
		p.records[index].LastContact = time.Unix(second, 0).Add(-p.silences[index])
		p.records[index].Lag = time.Duration(lag) * time.Millisecond
		p.records[index].State = feedv1.MemberState_MEMBER_STATE_SERVING
		gateways = append(gateways, &p.records[index])
	}
	selectGateways(time.Unix(second, 0), gateways, len(gateways))
	for index, gateway := range gateways {
		gateway.previousState = gateway.State
		if gateway.State == feedv1.MemberState_MEMBER_STATE_LAGGING {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestHostsAvoidOnlyAGatewayWhoseLagLasts(t *testing.T) {
	var pool testPool
	require.Empty(t, pool.listLagging(0, 900, 0, 0, 0))
	require.Empty(t, pool.listLagging(1, 0, 0, 0, 0))
	require.Empty(t, pool.listLagging(2, 200, 0, 0, 0))
	require.Equal(t, []int{0}, pool.listLagging(3, 200, 0, 0, 0))
	require.Equal(t, []int{0}, pool.listLagging(4, 0, 0, 0, 0))
	require.Empty(t, pool.listLagging(5, 0, 0, 0, 0))
	require.Equal(t, []int{0}, pool.listLagging(10, 1000, 0, 0, 0), "a stall counts from its start")
}

// A gateway that is cut off cannot pass its packets to a peer either.
func TestHostsAvoidASilentGatewayAtOnce(t *testing.T) {
	var pool testPool
	pool.silences[1] = 150 * time.Millisecond
	require.Equal(t, []int{1}, pool.listLagging(0, 110, 110, 0, 0))
}

// listLastinglyLagging acts as listLagging for lags that began long ago.
func (p *testPool) listLastinglyLagging(second int64, lagsInMilliseconds ...int) []int {
	for index := range p.records {
		p.records[index].behindSince = time.Unix(-100, 0)
	}
	return p.listLagging(second, lagsInMilliseconds...)
}

func (p *testPool) setLoads(loads ...float32) {
	for index, load := range loads {
		p.records[index].Info = &feedv1.MemberInfo{Load: load}
	}
}

func TestHostsAvoidLaggingGatewaysOnlyAsFarAsTheOthersHaveRoom(t *testing.T) {
	var pool testPool
	require.Empty(t, pool.listLastinglyLagging(0, 200, 200, 200, 0), "most gateways lag")
	pool.setLoads(0.6, 0.6, 0.6, 0.6)
	require.Empty(t, pool.listLastinglyLagging(0, 0, 0, 200, 5000), "three gateways would be at 0.8")
	pool.setLoads(0.4, 0.4, 0.4, 0.4)
	require.Equal(t, []int{3}, pool.listLastinglyLagging(1, 0, 0, 200, 300), "two gateways would be at 0.8")
	pool.setLoads(0.8, 0.8, 0.8, 0)
	require.Equal(t, []int{3}, pool.listLastinglyLagging(2, 0, 0, 300, 200), "the avoided gateway stays the same")
	pool.setLoads(1, 1, 1, 0)
	require.Empty(t, pool.listLastinglyLagging(3, 0, 0, 200, 200), "the others are saturated")
	pool.setLoads(0.1, 0.1, 0.1, 0.1)
	require.Equal(t, []int{2, 3}, pool.listLastinglyLagging(4, 0, 0, 200, 200))
	require.Len(t, pool.listLastinglyLagging(5, 2000, 2000, 2000, 2000), 2, "low loads do not show that the network has room")
}

func TestGatewaysOfASilentZoneAreUnresponsiveAsSoonAsItsFrontends(t *testing.T) {
	now := time.Now()
	const heard, silent = 0, frontendSilenceTimeout + time.Millisecond
	newRecord := func(role auth.Role, zone string, silence time.Duration) *memberRecord {
		record := &memberRecord{link: &memberLink{}}
		record.Identity.Role, record.Info, record.LastContact = role, &feedv1.MemberInfo{Zone: zone, IsReady: true}, now.Add(-silence)
		return record
	}
	for name, test := range map[string]struct {
		frontendZone                  string
		frontendSilence, otherSilence time.Duration
		expectedState                 feedv1.MemberState
	}{
		"silent zone":           {"a", silent, heard, feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE},
		"its frontend is heard": {"a", heard, heard, feedv1.MemberState_MEMBER_STATE_SERVING},
		"alone in its zone":     {"c", silent, heard, feedv1.MemberState_MEMBER_STATE_SERVING},
		"no member is heard":    {"a", silent, silent, feedv1.MemberState_MEMBER_STATE_SERVING},
	} {
		gateway := newRecord(auth.RoleGateway, "a", silent)
		zones := listSilentZones(now, slices.Values([]*memberRecord{
			gateway, newRecord(auth.RoleFrontend, test.frontendZone, test.frontendSilence), newRecord(auth.RoleGateway, "b", test.otherSilence),
		}))
		require.Equal(t, test.expectedState, gateway.computeLinkState(now, zones), name)
	}
}
