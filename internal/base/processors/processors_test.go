package processors

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCountRisesAfterOneSampleAndFallsToTheMeanLoad(t *testing.T) {
	scaler := countScaler{minCount: 2, maxCount: 16, count: 16}
	addSamples := func(sampleCount int, usedCores float64) int {
		for range sampleCount {
			scaler.addSample(time.Duration(usedCores*float64(cpuSampleInterval)), cpuSampleInterval)
		}
		return scaler.count
	}
	require.Equal(t, 16, addSamples(reductionSampleCount-1, 0.1))
	require.Equal(t, 2, addSamples(1, 0.1))
	require.Equal(t, 2, addSamples(3*reductionSampleCount, 1.4), "below saturation")
	require.Equal(t, 8, addSamples(1, 1.9))
	require.Equal(t, 16, addSamples(1, 7))
	require.Equal(t, 16, addSamples(reductionSampleCount-1, 2.9))
	require.Equal(t, 6, addSamples(1, 2.9))
	require.Equal(t, 6, addSamples(3*reductionSampleCount, 2.9), "a steady load changes nothing")
	require.Equal(t, 12, addSamples(1, 6), "one saturated sample, as in a garbage collection")
	require.Equal(t, 16, addSamples(3*reductionSampleCount, 10))
}

func TestThrottledProcessKeepsItsCount(t *testing.T) {
	scaler := countScaler{minCount: 1, maxCount: 16, count: 8}
	for range 10 * reductionSampleCount {
		// All processors are busy for 10 ms of each 100 ms.
		scaler.addSample(time.Duration(scaler.count)*10*time.Millisecond, 100*time.Millisecond)
	}
	require.Equal(t, 8, scaler.count)
}
