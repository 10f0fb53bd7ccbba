package admission

import "time"

// A call's cost is the CPU time that it causes on a controller and on one subscriber
// of its feed. See journal/decisions/admission-control.md for their origin.
const (
	callCost      = 5 * time.Microsecond
	operationCost = 5 * time.Microsecond
	// byteCost covers parsing, formatting, replicating and retaining.
	byteCost = 40 * time.Nanosecond
	// maxMeasuredOperationCost keeps a preempted thread from being charged to the tenant that it was serving.
	maxMeasuredOperationCost = 200 * time.Microsecond
	// CPU time beyond that stops the shard, and is charged this many times, so that it takes at most a fifth of the shard's time.
	excessCPUFactor = 5

	// A subscriber indexes each list element of a rule, and later removes it, with its lock held. ruleByteCost is five
	// times that work, so that one tenant's wide rules take at most a fifth of the feed's time. It does not apply to the
	// first narrowOperationBytes of each operation, and a bulk write rebuilds the index once.
	ruleByteCost         = 15 * time.Microsecond
	narrowOperationBytes = 128
	maxRuleIndexCost     = 100 * time.Millisecond

	// A write is applied in one step. The number of writes that wait for it and their wait both grow with its
	// size, so it is also charged the square of its size: 1 ms at blockingUnitBytes, and at most maxBlockingCost.
	blockingUnitBytes = 64 << 10
	// maxBlockingCost lets a tenant save one write of any size within the second for which a client retries.
	maxBlockingCost = 1200 * time.Millisecond
)

// WriteWork describes what a write has done, or at most will do.
type WriteWork struct {
	OperationCount int
	// ByteCount is the size of the request, its results and its change in the feed, and of the load balancers that hosts receive.
	ByteCount int
	// RuleChangeByteCount is the size of that change if it creates or updates a firewall rule, and otherwise 0.
	RuleChangeByteCount int
	// ApplyDuration is the measured time in the state machine, or 0 for an estimate.
	ApplyDuration time.Duration
	// CPUDuration is at most the CPU time within ApplyDuration. It may be 0 unless IsSlow.
	CPUDuration time.Duration
}

func (w WriteWork) getMaxMeasuredDuration() time.Duration {
	return time.Duration(w.OperationCount) * maxMeasuredOperationCost
}

// IsSlow reports whether only CPUDuration can tell the write's own work from a preemption.
func (w WriteWork) IsSlow() bool { return w.ApplyDuration > w.getMaxMeasuredDuration() }

// GetExcessCPU returns the CPU time that no write of this many operations should need.
func (w WriteWork) GetExcessCPU() time.Duration {
	return max(0, w.CPUDuration-w.getMaxMeasuredDuration())
}

// ComputeCost returns what the tenant is charged.
func (w WriteWork) ComputeCost() time.Duration {
	modeled := callCost + time.Duration(w.OperationCount)*operationCost + time.Duration(w.ByteCount)*byteCost
	measured := min(w.ApplyDuration, w.getMaxMeasuredDuration()) + w.GetExcessCPU()
	units := float64(w.ByteCount) / blockingUnitBytes
	blocking := min(time.Duration(min(units*units, 1e6)*float64(time.Millisecond))+(excessCPUFactor-1)*w.GetExcessCPU(), maxBlockingCost)
	indexedByteCount := max(0, w.RuleChangeByteCount-w.OperationCount*narrowOperationBytes)
	indexing := min(time.Duration(indexedByteCount)*ruleByteCost, maxRuleIndexCost)
	return max(modeled, measured) + blocking + indexing
}

// ComputeMessageCost returns the cost of producing or consuming a message of byteCount bytes.
func ComputeMessageCost(byteCount int) time.Duration {
	return callCost + time.Duration(byteCount)*byteCost
}
