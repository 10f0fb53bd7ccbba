package analysis

import (
	"time"

	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// excludedUplinkFault is a key of Result.ExcludedSamples.
	excludedUplinkFault = "uplink_fault"
	uplinkRecoveryTime  = 2 * time.Second
)

// addUplinkFaults gives the outside's host behind each uplink the periods in which that uplink is down.
func (e *exclusions) addUplinkFaults() {
	for _, down := range e.listDowntimes(workload.RoleGateway) {
		down.end += uplinkRecoveryTime
		for _, number := range down.targetNumbers {
			if host := history.OutsideHost + number; int(number) <= e.run.UplinkCount {
				e.hostFaults[host] = append(e.hostFaults[host], hostFault{period: down.period})
			}
		}
	}
}

// hasUplinkFault reports whether any uplink was down during sample. It may then stay announced without knowing a new
// address, and it keeps released addresses from the pool.
func (e *exclusions) hasUplinkFault(sample stats.Sample) bool {
	for number := 1; number <= e.run.UplinkCount; number++ {
		for _, fault := range e.hostFaults[history.OutsideHost+uint32(number)] {
			if fault.affects(sample) {
				return true
			}
		}
	}
	return false
}
