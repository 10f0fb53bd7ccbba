package core

import (
	"testing"

	"github.com/stretchr/testify/require"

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
