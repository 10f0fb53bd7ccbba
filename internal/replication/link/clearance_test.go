package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/replication/feed"
)

func addControllerLink(c *Client) *uplink {
	added := &uplink{client: c, Upstream: feed.Upstream{IsController: true}, requests: newOutbox[feedv1.Request]()}
	c.uplinks = append(c.uplinks, added)
	return added
}

func TestStalledLinkKeepsOnlyTheLatestClearanceAndRecordOfEachHost(t *testing.T) {
	c := &Client{processID: 7}
	current := addControllerLink(c)
	describeSessions := func() []*queryv1.SessionRecord { return []*queryv1.SessionRecord{{HostId: 1}, {HostId: 2}} }
	c.PublishClearance(&queryv1.Clearance{}, describeSessions)
	first := current.clearances.takeClearance()
	require.True(t, first.IsComplete)
	require.Len(t, first.Sessions, 2)
	require.Nil(t, current.clearances.takeClearance())

	for number := range uint64(1000) {
		sessions := []*queryv1.SessionRecord{{HostId: 2, Number: number}}
		c.PublishClearance(&queryv1.Clearance{Indexes: []uint64{number}, Sessions: sessions}, describeSessions)
	}
	expected := &queryv1.Clearance{ProcessId: 7, Indexes: []uint64{999}, Sessions: []*queryv1.SessionRecord{{HostId: 2, Number: 999}}}
	require.True(t, expected.EqualVT(current.clearances.takeClearance()))
}

func TestClearanceIsSentAtOnceOnlyToAControllerWhoseVersionItCovers(t *testing.T) {
	c := &Client{}
	waiting, other := addControllerLink(c), addControllerLink(c)
	publish := func(index uint64, exceptions ...*queryv1.TenantException) {
		c.PublishClearance(&queryv1.Clearance{Indexes: []uint64{index}, Exceptions: exceptions}, func() []*queryv1.SessionRecord { return nil })
	}
	awaitVersion := func(index uint64) {
		due := c.ClearanceDue.Next()
		waiting.receiveClearanceRequests(&feedv1.Frame{AwaitedVersions: []*queryv1.AwaitedVersion{{TenantId: 5, Version: 3, Index: index}}})
		<-due
	}
	awaitVersion(10)
	publish(9)
	publish(10, &queryv1.TenantException{TenantId: 5, ExactVersion: 2})
	require.Empty(t, waiting.requests.wakeUps)
	require.True(t, c.isClearanceAwaited.Load())

	publish(10, &queryv1.TenantException{TenantId: 5, ExactVersion: 3})
	require.Len(t, waiting.requests.wakeUps, 1)
	require.Empty(t, other.requests.wakeUps)
	require.False(t, c.isClearanceAwaited.Load())

	awaitVersion(20)
	waiting.clearances.awaited[0].receivedAt = time.Now().Add(-2 * awaitedVersionLifetime)
	publish(11)
	require.False(t, c.isClearanceAwaited.Load())
}
