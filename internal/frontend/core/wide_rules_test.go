package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const maxVersionDelay = 2 * time.Second

// Each of the 200 changes per second needs all direct rules resolved again.
func TestContinualChangesToWideRulesDelayNoVersion(t *testing.T) {
	const changeInterval = 5 * time.Millisecond
	h := newHeavyTenant(t, 3)
	host := h.hosts[0]
	denials := newWideDenials(580)
	for index, key := range h.keys { // No two flows share a permission set.
		denial := newTCPDenial(fmt.Sprint("peer-", index), fmt.Sprint(100+index))
		denial.GetCreateRule().RemotePrefixes = []string{key.Remote.String()}
		denials = append(denials, denial)
	}
	h.write(testTenant, denials...)
	h.advanceTime(time.Second)
	require.Len(t, host.rules, len(h.keys))

	var versions []uint64
	for index := range 800 {
		change := newTCPDenial("toggled", fmt.Sprint(40_000+index))
		if index%2 == 1 {
			change = parseOperation(`delete_rule: {name: "toggled"}`)
		}
		result := h.write(testTenant, change)
		versions = append(versions, result.Version)
		h.advanceTime(changeInterval)
		if dueIndex := index - int(maxVersionDelay/changeInterval); dueIndex >= 0 {
			require.GreaterOrEqual(t, host.appliedVersions[result.TenantID], versions[dueIndex], "change %d", dueIndex)
		}
	}
}

func TestExpensiveRulesDelayNoVersionAfterTheirHostReconnects(t *testing.T) {
	const flowCount = 400
	for _, hasChange := range []bool{false, true} {
		h := newHeavyTenant(t, flowCount)
		h.stopwatchIncrement = time.Millisecond
		h.hosts[0].connect()
		if hasChange {
			h.writeUnrelatedChange()
		}
		h.advanceTime(maxVersionDelay)
		for tenantID, version := range h.hosts[0].appliedVersions {
			require.Equal(t, h.state.GetTenant(tenantID).Version(), version)
		}
		require.Equal(t, hasChange, len(h.hosts[0].rules) < flowCount, "only rules that delay a version are withdrawn")
	}
}

func TestOverdueTasksOfAThrottledTenantPrecedeItsUrgentResolutions(t *testing.T) {
	for _, starved := range []class{classFlows, classIdleRules} {
		s := newScheduler(DefaultConfig())
		s.enqueueJob(1<<8, starved, func() {})
		for selected := classRules; selected == classRules; s.now += TimerInterval {
			require.Less(t, s.now, maxVersionDelay)
			s.overdueBefore = s.now - maxRuleStaleness
			s.enqueueJob(1<<8, classRules, func() {})
			if queue, next := s.startStep(); queue != nil {
				selected = next.class
				queue.budget.charge(s.now, tenantBurst)
				s.finishStep(queue, 0)
			}
		}
		require.Greater(t, s.now, maxRuleStaleness)
	}
}
