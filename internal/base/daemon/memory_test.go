package daemon

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestGCPercentFollowsPointersAndAllocations(t *testing.T) {
	const mebibyte = 1 << 20
	for name, test := range map[string]struct {
		sample          heapSample
		expectedPercent int
	}{
		"empty heap":                {heapSample{}, 50},
		"small idle heap":           {heapSample{100 * mebibyte, 10 * mebibyte, 3 * mebibyte}, 50},
		"small busy heap":           {heapSample{100 * mebibyte, 10 * mebibyte, 300 * mebibyte}, 300},
		"allocations above the cap": {heapSample{256 * mebibyte, 10 * mebibyte, 4096 * mebibyte}, 200},
		"large packed heap":         {heapSample{4096 * mebibyte, 640 * mebibyte, 600 * mebibyte}, 25},
		"large heap of pointers":    {heapSample{4096 * mebibyte, 4000 * mebibyte, 600 * mebibyte}, 50},
	} {
		assert.Equal(t, test.expectedPercent, test.sample.chooseGCPercent(50), name)
	}
}

func TestOnlyALastingChangeRateGetsHeadroomForItsAllocations(t *testing.T) {
	const mebibyte = 1 << 20
	for name, test := range map[string]struct {
		changesPerSample                      uint64
		busyCount, idleCount, expectedPercent int
	}{
		"bulk load":           {400, 20, 0, 50},
		"lasting change rate": {12_000, 20, 0, 320},
		"one burst":           {12_000, 1, 0, 50},
		"ended change rate":   {12_000, 20, len(allocationWindow{}), 50},
	} {
		sample := heapSample{liveSize: 100 * mebibyte, scannableSize: 10 * mebibyte}
		var window allocationWindow
		for range test.busyCount {
			sample.recentAllocations = window.addSample(20*mebibyte, test.changesPerSample)
		}
		for range test.idleCount {
			sample.recentAllocations = window.addSample(20*mebibyte, 0)
		}
		assert.Equal(t, test.expectedPercent, sample.chooseGCPercent(50), name)
	}
}
