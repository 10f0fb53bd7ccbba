package core

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/session/sessiontick"
)

// subscribeToHints moves the host's session to the frontend at primaryAddress, and keeps a standby connection.
func (h *testHost) subscribeToHints(primaryAddress string) *Standby {
	h.disconnect()
	secret := bytes.Repeat([]byte{7}, sessiontick.KeyLength)
	h.tickKey = sessiontick.NewKey(secret)
	return h.cluster.loop.OpenStandby(h.id, secret, primaryAddress)
}

func (h *testHost) receiveHint(datagram []byte) {
	number, content, receipt, isAuthentic := h.tickKey.OpenHint(datagram)
	require.True(h.cluster.t, isAuthentic)
	require.LessOrEqual(h.cluster.t, len(content), sessiontick.MaxHintLength)
	hint := new(sessionv1.Hint)
	require.NoError(h.cluster.t, hint.UnmarshalVT(content))
	h.hints = append(h.hints, hint)
	if !h.losesReceipts {
		require.True(h.cluster.t, h.cluster.loop.HandleDatagram(h.cluster.now, sessiontick.AppendReceipts(nil, number, receipt)))
	}
}

func TestStandbyHintsNewPortOnceAndOtherChangesByPosition(t *testing.T) {
	c := newTestCluster(t, 2)
	host := c.hosts[0]
	standby := host.subscribeToHints("primary")
	port := c.createPort("web", 0, "10.0.0.10")
	c.createPort("db", 1, "10.0.0.11")
	c.advanceTime(5 * time.Second)
	require.Len(t, host.hints, 1)
	hint := host.hints[0]
	require.Len(t, hint.Ports, 1)
	require.Equal(t, port.Id, hint.Ports[0].Port.PortId)
	require.Equal(t, c.state.Positions.Indexes[hint.ChangedShard], hint.Ports[0].Index)
	require.Equal(t, hint.Ports[0].Index-1, hint.ChangedIndex)

	c.write(testTenant, newDeletePort("web"))
	c.advanceTime(portHintDelay)
	require.Len(t, host.hints, 2)
	require.Empty(t, host.hints[1].Ports)
	require.Equal(t, c.state.Positions.Indexes[hint.ChangedShard], host.hints[1].ChangedIndex)

	c.createPort("late", 0, "10.0.0.12")
	c.loop.CloseStandby(standby)
	c.advanceTime(time.Second)
	require.Len(t, host.hints, 2)
}

func TestUnansweredHintIsRepeatedWithoutPortsThatHaveLeft(t *testing.T) {
	c := newTestCluster(t, 2)
	host := c.hosts[0]
	host.subscribeToHints("primary")
	host.losesReceipts = true
	c.createPort("web", 0, "10.0.0.10")
	c.advanceTime(time.Minute)
	require.Len(t, host.hints, maxHintAttemptCount)
	require.Len(t, host.hints[maxHintAttemptCount-1].Ports, 1)
	require.Empty(t, c.loop.hints.byToken)

	c.createPort("db", 0, "10.0.0.11")
	c.advanceTime(portHintDelay)
	c.write(testTenant, newMovePort("db", 1))
	host.hints = nil
	c.advanceTime(time.Minute)
	require.NotEmpty(t, host.hints)
	for _, hint := range host.hints {
		require.Empty(t, hint.Ports)
	}
}

func TestHintOfManyPortsFitsInADatagram(t *testing.T) {
	c := newTestCluster(t, 1)
	c.hosts[0].subscribeToHints("primary")
	for index := range 100 {
		creation := &fathomv1.CreatePort{Name: fmt.Sprint("port-", index), Host: formatHostName(0)}
		for number := range 8 {
			creation.Addresses = append(creation.Addresses, fmt.Sprintf("10.0.%d.%d", 1+index, 10+number))
		}
		c.write(testTenant, newCreatePort(creation))
	}
	c.advanceTime(time.Second)
	require.Len(t, c.hosts[0].hints, 1)
	require.NotEmpty(t, c.hosts[0].hints[0].Ports)
}

func TestFrontendHintsOnlyThePortsThatItsHostDoesNotAcknowledge(t *testing.T) {
	c := newTickedCluster(t, 2)
	c.hosts[1].isSilent = true
	c.createPort("web", 0, "10.0.0.10")
	port := c.createPort("db", 1, "10.0.0.11")
	c.advanceTime(time.Second)
	require.Empty(t, c.hosts[0].hints)
	require.Len(t, c.hosts[1].hints, 1)
	require.Equal(t, port.Id, c.hosts[1].hints[0].Ports[0].Port.PortId)
	require.Empty(t, c.loop.hints.byHost)
}

func TestStandbyHintsOnlyTheHostsOfAnUnresponsiveFrontend(t *testing.T) {
	c := newTestCluster(t, 2)
	frontends := newServingMembers("frontend", 6)
	setState := func(index int, state feedv1.MemberState) {
		frontends[index].State = state
		c.setMembership((&feedv1.Membership{Frontends: frontends}).CloneVT())
		c.advanceTime(TimerInterval)
	}
	host := c.hosts[0]
	host.subscribeToHints(frontends[1].Info.Address)
	c.hosts[1].subscribeToHints(frontends[3].Info.Address)
	setState(1, feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE)
	require.Len(t, host.hints, 1)
	require.Equal(t, frontends[1].Info.Address, host.hints[0].UnresponsiveAddress)
	require.False(t, host.hints[0].IsOutage)

	setState(1, feedv1.MemberState_MEMBER_STATE_SERVING)
	setState(1, feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE)
	require.Len(t, host.hints, 1)
	c.advanceTime(10 * minSilenceHintInterval)
	require.Len(t, host.hints, 2)

	setState(2, feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE)
	require.Len(t, host.hints, 3)
	require.True(t, host.hints[2].IsOutage)
	require.Empty(t, c.hosts[1].hints)
}

func TestHostsOfAStaleFrontendGetTicksOften(t *testing.T) {
	c := newTickedCluster(t, 1)
	countTicks := func(staleness time.Duration) int {
		c.hosts[0].tickCount = 0
		for end := c.now + 15*c.loop.groups.interval; c.now < end; c.now += tickSlot {
			c.frontend.RunTimers(c.now, staleness)
			c.deliverMessages()
		}
		return c.hosts[0].tickCount
	}
	frequentCount := int(15 * c.loop.groups.interval / detectionInterval)
	for staleness, expected := range map[time.Duration]int{0: 15, MaxStaleness: 15, MaxStaleness + time.Millisecond: frequentCount} {
		countTicks(staleness)
		require.Equal(t, expected, countTicks(staleness), "staleness %v", staleness)
	}
}

func TestOneMissedTickPutsVersionsOnTheConnection(t *testing.T) {
	c := newTickedCluster(t, tickedHostCount)
	host := c.hosts[5]
	host.losesTicks = true
	result := c.writeUnrelatedChange()
	c.advanceTime(2 * c.loop.groups.interval)
	require.Equal(t, result.Version, host.getReportedVersion(result.TenantID))
}

func TestOutageIsRepeatedToTheHostsThatRemainAlsoByAStarvedStandby(t *testing.T) {
	for stall, expectedFirstCount := range map[time.Duration]int{0: 1, maxCountedStall: 0} {
		c := newTestCluster(t, 2)
		frontends := newServingMembers("frontend", 6)
		frontends[1].State, frontends[2].State = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE, feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
		remaining, leaving := c.hosts[0], c.hosts[1]
		remaining.subscribeToHints(frontends[1].Info.Address)
		subscription := leaving.subscribeToHints(frontends[1].Info.Address)
		c.advanceTime(TimerInterval)
		c.frontend.stalls = stallMeter{measuredAt: c.now, shortSum: 2 * stall}
		c.setMembership(&feedv1.Membership{Frontends: frontends})
		c.advanceTime(TimerInterval)
		require.Len(t, remaining.hints, expectedFirstCount)
		c.advanceTime(starvedOutageDelay)
		require.Len(t, remaining.hints, 1)
		c.loop.CloseStandby(subscription)
		c.advanceTime(10 * outageRepeatDelay)
		require.Len(t, remaining.hints, 2)
		require.Len(t, leaving.hints, 1)
	}
}

func TestStarvedStandbyHintsPortsOnlyToTheHostsOfAnOutage(t *testing.T) {
	c := newTestCluster(t, 2)
	frontends := newServingMembers("frontend", 6)
	frontends[1].State, frontends[2].State = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE, feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
	c.setMembership(&feedv1.Membership{Frontends: frontends})
	c.advanceTime(2 * outageRepeatDelay)
	c.hosts[0].subscribeToHints(frontends[1].Info.Address)
	c.hosts[1].subscribeToHints(frontends[3].Info.Address)
	c.frontend.stalls = stallMeter{measuredAt: c.now, shortSum: 10 * starvedStallTime}
	c.createPort("web", 0, "10.0.0.10")
	c.createPort("db", 1, "10.0.0.11")
	c.advanceTime(2 * portHintDelay)
	require.Len(t, c.hosts[0].hints, 1)
	require.Len(t, c.hosts[0].hints[0].Ports, 1)
	require.Empty(t, c.hosts[1].hints)
}

func TestLateReceiptsOfAnOutageCauseFewRepetitions(t *testing.T) {
	c := newTestCluster(t, 1)
	frontends := newServingMembers("frontend", 6)
	frontends[1].State, frontends[2].State = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE, feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
	c.hosts[0].subscribeToHints(frontends[1].Info.Address)
	c.hosts[0].losesReceipts = true
	c.setMembership(&feedv1.Membership{Frontends: frontends})
	c.advanceTime(time.Second)
	require.Len(t, c.hosts[0].hints, 2)
}
