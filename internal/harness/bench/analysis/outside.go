package analysis

import (
	"slices"

	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/bench/workload"
)

// excludedUplinkFault is a key of Result.ExcludedSamples.
const excludedUplinkFault = "uplink_fault"

// hasUplinkFault reports whether an uplink was down during sample. It may then stay announced without knowing a new
// address, and it keeps released addresses from the pool.
func (e *exclusions) hasUplinkFault(sample stats.Sample) bool {
	isUplink := func(number uint32) bool { return int(number) <= e.run.UplinkCount }
	return slices.ContainsFunc(e.run.ListFaults(), func(fault record.Fault) bool {
		if fault.Role != workload.RoleGateway || !isDisabling(fault) || !slices.ContainsFunc(fault.TargetNumbers, isUplink) {
			return false
		}
		down := e.getPeriod(fault.StartTime, fault.UndoTime)
		down.end += uplinkRecoveryTime
		return down.affects(sample)
	})
}

const uplinkRecoveryTime = gatewayRecoveryTime / 2
