package simhost

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
)

func TestDropTotalsOutlastTheRestartOfAHost(t *testing.T) {
	var totals, previous dropCounts
	for _, count := range []uint64{5, 8, 0, 2} {
		current := dropCounts{packet.DropSocketOverflow: count}
		totals.addIncrease(current, previous)
		previous = current
	}
	require.Equal(t, dropCounts{packet.DropSocketOverflow: 10}, totals)
}
