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
		"small idle heap":           {heapSample{100 * mebibyte, 10 * mebibyte, mebibyte}, 50},
		"small busy heap":           {heapSample{100 * mebibyte, 10 * mebibyte, 300 * mebibyte}, 300},
		"allocations above the cap": {heapSample{256 * mebibyte, 10 * mebibyte, 4096 * mebibyte}, 200},
		"large packed heap":         {heapSample{4096 * mebibyte, 640 * mebibyte, 200 * mebibyte}, 25},
		"large heap of pointers":    {heapSample{4096 * mebibyte, 4000 * mebibyte, 200 * mebibyte}, 50},
	} {
		assert.Equal(t, test.expectedPercent, test.sample.chooseGCPercent(50), name)
	}
}
