package notify

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWakeUpsAreCoalesced(t *testing.T) {
	wakeUps := make(chan struct{}, 1)
	Wake(wakeUps)
	Wake(wakeUps)
	require.Len(t, wakeUps, 1)
}
