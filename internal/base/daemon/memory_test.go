package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestGCPercentFollowsPointersAndAllocations(t *testing.T) {
	const mebibyte = 1 << 20
	for name, test := range map[string]struct {
		sample          heapSample
		expectedPercent int
	}{
		"empty heap":                {heapSample{}, 50},
		"small idle heap":           {heapSample{100 * mebibyte, 10 * mebibyte, mebibyte}, 50},
		"small busy heap":           {heapSample{100 * mebibyte, 10 * mebibyte, 100 * mebibyte}, 300},
		"allocations above the cap": {heapSample{256 * mebibyte, 10 * mebibyte, 4096 * mebibyte}, 200},
		"large packed heap":         {heapSample{4096 * mebibyte, 640 * mebibyte, 200 * mebibyte}, 25},
		"large heap of pointers":    {heapSample{4096 * mebibyte, 4000 * mebibyte, 200 * mebibyte}, 50},
	} {
		assert.Equal(t, test.expectedPercent, test.sample.chooseGCPercent(50), name)
	}
}

func TestBulkLoadGetsNoHeadroomForItsAllocations(t *testing.T) {
	const mebibyte = 1 << 20
	for changeCount, expectedPercent := range map[uint64]int{2000: 50, 60_000: 300} {
		sample := heapSample{liveSize: 100 * mebibyte, scannableSize: 10 * mebibyte}
		sample.recordAllocations(100*mebibyte, changeCount, time.Second)
		assert.Equal(t, expectedPercent, sample.chooseGCPercent(50), "%d changes", changeCount)
	}
}
