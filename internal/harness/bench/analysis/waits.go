package analysis

import (
	"time"

	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/checker"
)

// WaitCounts describes all measured waits of saved changes, the excluded ones too.
type WaitCounts struct {
	Count int `json:"count"`
	// Late counts, by cause, the waits that did not succeed within checker.PromisedWaitLatency.
	Late map[checker.WaitCause]int `json:"late"`
	// Blocked is the part of Late that never succeeded.
	Blocked map[checker.WaitCause]int `json:"blocked"`
}

type tenantVersion struct{ tenantID, version uint64 }

func (c *collector) visitLateWait(tenantID, version uint64, cause checker.WaitCause) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waitCauses[tenantVersion{tenantID, version}] = cause
}

// addWaitSamples excludes a late wait only if a faulted host can have held something that the change affects.
func (c *collector) addWaitSamples() WaitCounts {
	counts := WaitCounts{Late: map[checker.WaitCause]int{}, Blocked: map[checker.WaitCause]int{}}
	for _, wait := range c.run.Waits {
		sample := c.newSample(wait.TenantID, wait.DueTime, stats.Infinite)
		if wait.InForceTime != 0 {
			sample.Latency = time.Duration(wait.InForceTime - wait.DueTime)
		}
		if wait.Version != 0 {
			counts.Count++
		}
		cause, isLate := c.waitCauses[tenantVersion{wait.TenantID, wait.Version}]
		if isLate {
			counts.Late[cause]++
			if wait.InForceTime == 0 {
				counts.Blocked[cause]++
			}
		}
		// The promise counts from the wait's call, and write_ms covers the time before it.
		sample.Allowance = wait.WriteLatency
		// A server's fault can delay a wait, but the hosts' reports must still end it.
		if cause == checker.CauseServerFault && wait.InForceTime != 0 || wait.Version == 0 {
			sample.Allowance = stats.Infinite
		}
		if cause.InvolvesHostFault() {
			c.countExclusions(FigureInForce, excludedHostFault, 1)
		} else {
			c.addUnlessExcluded(FigureInForce, sample)
		}
	}
	return counts
}
