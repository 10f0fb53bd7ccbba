package fibonaccihash

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysWithEqualLowBitsAreSpreadEvenly(t *testing.T) {
	var keyCounts [16]int
	for index := range uint64(1600) {
		keyCounts[GetBucket(index<<8, 4)]++
	}
	for _, keyCount := range keyCounts {
		require.InDelta(t, 100, keyCount, 10)
	}
}
