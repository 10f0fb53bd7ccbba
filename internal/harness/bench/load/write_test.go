package load

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestOutageDoesNotUseUpTheResolutionTimeout(t *testing.T) {
	var clock availabilityClock
	for _, seconds := range []float64{1, 1.5, 2, 1.9, 600, 600.9} {
		clock.noteSavedWrite(int64(seconds * 1e9))
	}
	require.Equal(t, 3*time.Second, clock.getElapsed())
}

func TestBatchesFitInOneWrite(t *testing.T) {
	require.Len(t, selectBatch(slices.Repeat([]*fathomv1.Operation{buildDeletePort(1)}, 1001)), 1000)
	wideRule := &fathomv1.FirewallRule{RemotePrefixes: slices.Repeat([]string{"2001:db8::1234:5678/128"}, 64)}
	operation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: wideRule}}
	batch := selectBatch(slices.Repeat([]*fathomv1.Operation{operation}, 1000))
	require.InDelta(t, maxLoadBytes, len(batch)*operation.SizeVT(), float64(operation.SizeVT()))
}
