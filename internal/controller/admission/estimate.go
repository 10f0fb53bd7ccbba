package admission

import "time"

const (
	// A write is slow if it costs minSlowWriteExcess more than its estimate. Smaller differences are noise.
	minSlowWriteExcess = time.Millisecond
	// A tenant with minBusyWriteCount recent writes is not charged one excess above minLongWriteCost per minOutlierInterval.
	// A thread's CPU time can include a stall of its virtual machine, which would refuse that tenant's next writes.
	minBusyWriteCount  = 100
	minOutlierInterval = 5 * time.Second
)

// estimateError compares the real costs of a tenant's writes with their estimates. The sums decay over
// longWriteDecaySeconds, and their costs are in seconds.
type estimateError struct {
	writeCount, estimatedCost, excessCost float64
	outlierTime                           time.Time
}

func (e *estimateError) decay(factor float64) {
	e.writeCount *= factor
	e.estimatedCost *= factor
	e.excessCost *= factor
}

// recordWrite returns the cost to charge for a finished write.
func (e *estimateError) recordWrite(estimate, cost time.Duration, now time.Time) time.Duration {
	if cost-estimate > minLongWriteCost && e.writeCount >= minBusyWriteCount && now.Sub(e.outlierTime) >= minOutlierInterval {
		e.outlierTime, cost = now, estimate
	}
	e.writeCount++
	e.estimatedCost += estimate.Seconds()
	if cost-estimate >= minSlowWriteExcess {
		e.excessCost += (cost - estimate).Seconds()
	}
	return cost
}

// getFactor returns the expected ratio of a write's real cost to its estimate. It tends to 1 as the sums decay.
func (e *estimateError) getFactor() float64 {
	return 1 + e.excessCost/max(e.estimatedCost, callCost.Seconds())
}
