package waits

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/fleet"
)

func newLargeWait(version uint64) *versionWait {
	target := claimTarget
	target.version, target.index = version, version
	return &versionWait{versionTarget: target, portCount: admission.MinSharedWaitPortCount}
}

func hasMemberPassed(member *ruleMember) bool {
	select {
	case <-member.getPassed():
		return true
	default:
		return false
	}
}

func TestRulePassesOnlyEarlierVersionsThatWereWaitingBeforeItsEvaluation(t *testing.T) {
	groups := &NewWaiter(nil, nil, nil).ruleGroups
	otherEpochWait, exactWait := newLargeWait(1), newLargeWait(1)
	otherEpochWait.epoch++
	exactWait.isIndexExact = true
	earlier, evaluator, later := groups.joinGroup(newLargeWait(1)), groups.joinGroup(newLargeWait(2)), groups.joinGroup(newLargeWait(3))
	otherEpoch, exact := groups.joinGroup(otherEpochWait), groups.joinGroup(exactWait)
	require.False(t, evaluator.evaluateRule(func() bool { return false }))
	require.False(t, hasMemberPassed(earlier))

	var newcomer *ruleMember
	require.True(t, evaluator.evaluateRule(func() bool {
		newcomer = groups.joinGroup(newLargeWait(1))
		return !later.evaluateRule(func() bool {
			return earlier.evaluateRule(func() bool { panic("more than maxEvaluatorCount evaluations") })
		})
	}))
	require.True(t, hasMemberPassed(earlier))
	for _, member := range []*ruleMember{later, newcomer, otherEpoch, exact} {
		require.False(t, hasMemberPassed(member))
	}
	for _, member := range []*ruleMember{earlier, evaluator, later, newcomer, otherEpoch, exact} {
		member.leaveGroup()
	}
	require.Empty(t, groups.byTenant)
}

func TestManyWaitsOfALargeTenantShareAWatchOfTheirHighestVersion(t *testing.T) {
	t.Parallel()
	const waitCount = 100
	set := apitest.StartControllers(t, 1)[0]
	apitest.CommitFirstEntry(t, set)
	waiter := NewWaiter(set, nil, NewClaimTable())
	watches := map[*hostWatch]uint64{}
	var leaveFunctions []func()
	for version := uint64(1); version <= waitCount; version++ {
		wait := newLargeWait(version)
		wait.portCount = int(maxBatchInterval / batchIntervalPerPort)
		watch, leave := waiter.joinWatch(wait)
		watches[watch] = version
		leaveFunctions = append(leaveFunctions, leave)
	}
	require.Less(t, len(watches), waitCount/4)
	for watch, highestVersion := range watches {
		<-watch.confirmed
		require.Equal(t, newLargeWait(highestVersion).versionTarget, watch.watcher.target)
		require.Equal(t, highestVersion > maxExactWatchCount, watch.isBatch)
	}
	for _, leave := range leaveFunctions {
		leave()
	}
	require.Empty(t, waiter.exactWatchCounts)
	require.Empty(t, waiter.openBatches)
}

func TestBatchDelaysItsWaitsInProportionToTheTenant(t *testing.T) {
	for portCount, expectedDelay := range map[int]time.Duration{40_000: 40 * time.Millisecond, 1_000_000: 400 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			waiter := NewWaiter(nil, nil, NewClaimTable())
			wait := &versionWait{versionTarget: claimTarget, portCount: portCount, portHostIDs: fleet.HostSet{}}
			startedAt := time.Now()
			waiter.mutex.Lock()
			watch := waiter.joinBatch(wait)
			waiter.mutex.Unlock()
			<-watch.confirmed
			require.Equal(t, expectedDelay, time.Since(startedAt))
		})
	}
}

func TestWaitOfABatchNamesOnlyHostsThatLackItsOwnVersion(t *testing.T) {
	table := NewClaimTable()
	table.ApplySettlement(firstFrontend, &queryv1.Settlement{Shared: newClaim(claimTarget.index), CoveredHostIds: []uint64{1}})
	pendingIDs, omittedCount := table.selectOwnPending([]uint64{1, 2}, claimTarget)
	require.Equal(t, []uint64{2}, pendingIDs)
	require.Zero(t, omittedCount)

	pendingIDs, omittedCount = table.selectOwnPending(make([]uint64, 3*maxBatchAnswerHostCount), claimTarget)
	require.Len(t, pendingIDs, maxBatchAnswerHostCount)
	require.Equal(t, 2*maxBatchAnswerHostCount, omittedCount)
}
