package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/test/knownissues"
)

// A controller orders the sessions of different agent processes by their marks, so no later one supersedes this session.
func TestKnownIssueSessionWithoutAMarkKeepsItsRulesListed(t *testing.T) {
	f := newTrackedFlow(t)
	unreadShard := 1 + model.ShardOfID(f.web.TenantId)%(len(f.state.Shards)-1)
	host := f.hosts[0]
	host.restart()
	f.frontend.CompleteBarrier(f.frontend.StartBarrier(), unreadShard)
	f.advanceTime(TimerInterval)
	host.reportFlow(kindFlow, f.key, 0, heavyRate)
	require.NotEmpty(t, host.rules)
	host.disconnect()
	f.frontend.CompleteBarrier(f.frontend.StartBarrier())
	f.advanceTime(TimerInterval)
	record := f.getRecord(0)
	require.NotEmpty(t, record.ListedRules)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NotZero(t, record.Mark) })
}

func TestKnownIssuePanicInOneSessionStopsTheFrontend(t *testing.T) {
	c := newTestCluster(t, 2)
	port := c.createPort("web", 0, "10.0.0.10")
	c.state.Failures = containment.NewRecorder()
	c.hosts[0].session.tenants.Get(port.TenantId).tenant = nil // This stands for a bug in the bookkeeping of one host.
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NotPanics(t, c.hosts[0].connect) })
}

func TestKnownIssueHostThatLosesItsTicksAfterAPauseGetsVersionsLate(t *testing.T) {
	const pause = 6 * time.Second
	c := newTickedCluster(t, tickedHostCount)
	paused := c.hosts[5]
	paused.lateReceipts = &receiptQueue{delay: time.Hour}
	c.runWithLateReceipts(pause)
	clear(paused.lateReceipts.dueTimes)
	c.runWithLateReceipts(tickSlot)
	paused.lateReceipts, paused.losesTicks = nil, true
	result := c.writeUnrelatedChange()
	c.advanceTime(2 * time.Second)
	knownissues.ExpectFailure(t, func(t require.TestingT) {
		require.GreaterOrEqual(t, paused.getReportedVersion(result.TenantID), result.Version)
	})
	c.advanceTime(2 * pause)
	require.GreaterOrEqual(t, paused.getReportedVersion(result.TenantID), result.Version)
}
