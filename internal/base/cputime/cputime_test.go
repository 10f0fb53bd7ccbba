package cputime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitIsNotCounted(t *testing.T) {
	const waitDuration = 500 * time.Millisecond
	elapsed := MeasureCall(func() { time.Sleep(waitDuration) })
	require.Less(t, elapsed, waitDuration/2)
}
