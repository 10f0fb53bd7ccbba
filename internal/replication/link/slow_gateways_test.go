package link

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

// stallingPool runs the hub's selection in virtual time, for gateways that stall under a steady flow of changes.
type stallingPool struct {
	now      time.Time
	gateways []*memberRecord
	// stable and awaited are the last results of selectGateways and selectAwaitedGateways.
	stable, awaited []*memberRecord
	// changeCount counts the changes of any gateway's state.
	changeCount int
}

func newStallingPool(size int) *stallingPool {
	pool := &stallingPool{now: time.Unix(1000, 0)}
	for range size {
		pool.gateways = append(pool.gateways, &memberRecord{previousState: feedv1.MemberState_MEMBER_STATE_SERVING})
	}
	pool.advance(time.Second)
	return pool
}

// advance lets duration pass while the gateways with stalledIndexes send nothing.
func (p *stallingPool) advance(duration time.Duration, stalledIndexes ...int) {
	for end := p.now.Add(duration); p.now.Before(end); {
		p.now = p.now.Add(updateInterval)
		for index, gateway := range p.gateways {
			if !slices.Contains(stalledIndexes, index) {
				gateway.LastContact = p.now
			}
			gateway.Lag = max(0, p.now.Sub(gateway.LastContact)-50*time.Millisecond)
			gateway.State = feedv1.MemberState_MEMBER_STATE_SERVING
		}
		p.stable = selectGateways(p.now, p.gateways, len(p.gateways))
		p.awaited = selectAwaitedGateways(p.gateways)
		for _, gateway := range p.gateways {
			if gateway.State != gateway.previousState {
				p.changeCount++
			}
			gateway.previousState = gateway.State
		}
	}
}

func (p *stallingPool) repeatStalls(count int, duration time.Duration, stalledIndexes ...int) {
	for range count {
		p.advance(duration, stalledIndexes...)
		p.advance(3 * time.Second)
	}
}

func (p *stallingPool) listAvoided() (indexes []int) {
	for index, gateway := range p.gateways {
		if gateway.State == feedv1.MemberState_MEMBER_STATE_LAGGING {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestGatewayThatStallsRepeatedlyStaysAvoided(t *testing.T) {
	pool := newStallingPool(4)
	pool.repeatStalls(1, 900*time.Millisecond, 1)
	require.Empty(t, pool.listAvoided(), "one stall")
	pool.repeatStalls(1, 300*time.Millisecond, 1)
	require.Equal(t, []int{1}, pool.listAvoided())
	require.NotContains(t, pool.stable, pool.gateways[1])
	require.Contains(t, pool.awaited, pool.gateways[1], "it is current")

	pool.changeCount = 0
	pool.advance(100*time.Millisecond, 1)
	require.NotContains(t, pool.awaited, pool.gateways[1])
	pool.repeatStalls(100, 300*time.Millisecond, 1)
	pool.advance(time.Minute)
	require.Zero(t, pool.changeCount)

	pool.advance(time.Minute)
	require.Empty(t, pool.listAvoided())
	require.Len(t, pool.stable, 4)
}

func TestSecondLongStallOutweighsTheNoiseOfThePool(t *testing.T) {
	for gap, expected := range map[time.Duration][]int{0: {1}, lateTimeConstant: nil} {
		pool := newStallingPool(4)
		for index := range 4 {
			pool.advance(220*time.Millisecond, index)
		}
		pool.repeatStalls(1, 300*time.Millisecond, 1)
		pool.advance(gap)
		pool.repeatStalls(1, 800*time.Millisecond, 1)
		require.Equal(t, expected, pool.listAvoided(), "gap %v", gap)
	}
}

func TestFrequentShortStallsMakeAGatewaySlow(t *testing.T) {
	pool := newStallingPool(4)
	for range 20 {
		pool.advance(100*time.Millisecond, 2)
		pool.advance(400 * time.Millisecond)
	}
	require.Equal(t, []int{2}, pool.listAvoided())
}

func TestNoGatewayOfAUniformlyNoisyPoolStaysAvoided(t *testing.T) {
	pool := newStallingPool(8)
	for round := range 400 {
		pool.advance(200*time.Millisecond, round%8)
		pool.advance(100 * time.Millisecond)
	}
	pool.advance(3 * time.Second)
	require.Empty(t, pool.listAvoided())
}

func TestSlowGatewaysLeaveRoomForAFailureAndDoNotTakeTurns(t *testing.T) {
	pool := newStallingPool(12)
	pool.repeatStalls(5, 400*time.Millisecond, 0, 1, 2, 3, 4)
	avoided := pool.listAvoided()
	require.Len(t, avoided, 3)
	for range 20 {
		for index := range 5 {
			pool.repeatStalls(1, 400*time.Millisecond, index)
			require.Equal(t, avoided, pool.listAvoided())
		}
	}
	pool.advance(500*time.Millisecond, 11)
	require.Equal(t, append(avoided, 11), pool.listAvoided())
}

func TestSlowGatewayIsUsedAndAwaitedIfTheOthersHaveNoRoom(t *testing.T) {
	pool := newStallingPool(4)
	for _, gateway := range pool.gateways {
		gateway.Info = &feedv1.MemberInfo{Load: 0.6}
	}
	pool.repeatStalls(5, 400*time.Millisecond, 0)
	pool.advance(100*time.Millisecond, 0)
	require.Empty(t, pool.listAvoided())
	require.Len(t, pool.stable, 4)
	require.Len(t, pool.awaited, 4)
}
