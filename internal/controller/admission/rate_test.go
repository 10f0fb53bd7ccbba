package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	loadSeconds      = 20
	defaultWriteRate = 20_000
)

var startTime = time.Unix(1_800_000_000, 0)

// offeredLoad is one write of operationCount operations every interval.
type offeredLoad struct {
	interval                        time.Duration
	operationCount, writesPerSecond int
}

// measureAdmittedRates returns the admitted operations per second of each load, which is one tenant.
func measureAdmittedRates(limiter *RateLimiter, loads ...offeredLoad) []float64 {
	rates := make([]float64, len(loads))
	for elapsed := time.Duration(0); elapsed < loadSeconds*time.Second; elapsed += time.Millisecond {
		for index, load := range loads {
			if elapsed%load.interval == 0 && limiter.Admit(fmt.Sprint(index), load.writesPerSecond, load.operationCount, startTime.Add(elapsed)) == nil {
				rates[index] += float64(load.operationCount)
			}
		}
	}
	for index := range rates {
		rates[index] /= loadSeconds
	}
	return rates
}

var (
	floodLoad  = offeredLoad{time.Millisecond, 100, defaultWriteRate}
	mediumLoad = offeredLoad{2 * time.Millisecond, 1, defaultWriteRate}
	burstLoad  = offeredLoad{4 * time.Second, 1000, defaultWriteRate}
)

func TestWritesAndOperationsAreLimited(t *testing.T) {
	rates := measureAdmittedRates(&RateLimiter{}, offeredLoad{time.Millisecond, 1, 10}, floodLoad, offeredLoad{time.Millisecond, 100, 100_000})
	require.InDelta(t, 10.0*(loadSeconds+burstSeconds)/loadSeconds, rates[0], 0.1)
	require.InEpsilon(t, MinOperationLimit, rates[1], 0.05)
	require.EqualValues(t, 100_000, rates[2], "a higher write quota raises the operation limit")
}

func TestReplicaLagLimitsTheHeaviestTenantFirst(t *testing.T) {
	var limiter RateLimiter
	limiter.SetReplicaLag(toleratedLag + 4*lagHalvingInterval)
	rates := measureAdmittedRates(&limiter, floodLoad, mediumLoad, burstLoad)
	require.InEpsilon(t, MinOperationLimit/16, rates[0], 0.1)
	require.Equal(t, []float64{500, 250}, rates[1:])
}

func TestStalledReplicasDoNotStopAllWrites(t *testing.T) {
	var limiter RateLimiter
	limiter.SetReplicaLag(time.Hour)
	require.InEpsilon(t, guaranteedOperationRate, measureAdmittedRates(&limiter, offeredLoad{time.Millisecond, 10, defaultWriteRate})[0], 0.1)

	now := startTime.Add(2 * loadSeconds * time.Second)
	require.NoError(t, limiter.Admit("first", defaultWriteRate, 1000, now))
	require.ErrorContains(t, limiter.Admit("second", defaultWriteRate, 1, now), "3600000 ms behind")
	limiter.SetReplicaLag(0)
	require.NoError(t, limiter.Admit("second", defaultWriteRate, 1, now))
}

func TestLimitHoldsAcrossControllers(t *testing.T) {
	const writesPerSecond = 10
	var limiters [2]RateLimiter
	admittedCount := 0
	for step := range loadSeconds * 1000 {
		now := startTime.Add(time.Duration(step) * time.Millisecond)
		if limiters[step%2].Admit("acme", writesPerSecond, 1, now) == nil {
			limiters[1-step%2].CountRemoteWrite("acme", writesPerSecond, 1, now)
			admittedCount++
		}
	}
	require.InDelta(t, writesPerSecond*(loadSeconds+burstSeconds), admittedCount, 1)
}

func TestIdleTenantsAreForgotten(t *testing.T) {
	var limiter RateLimiter
	measureAdmittedRates(&limiter, floodLoad, burstLoad)
	require.NoError(t, limiter.Admit("active", 1, 1, startTime.Add(2*loadSeconds*time.Second)))
	require.Len(t, limiter.tenants, 1)
}
