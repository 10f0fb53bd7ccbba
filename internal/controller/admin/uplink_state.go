package admin

import (
	"context"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
)

// CountUplinks returns the numbers of uplinks that say they are open, and of those that do not answer. It needs no quorum.
func (e *External) CountUplinks(ctx context.Context) (openCount, unreachableCount int) {
	var uplinks []*fathomv1.Uplink
	e.shards.System.Read(func(state machine.SystemState) { uplinks = state.Registry.ListUplinks() })
	e.addUplinkStates(ctx, uplinks...)
	for _, uplink := range uplinks {
		switch uplink.State {
		case uplinkOpen:
			openCount++
		case uplinkUnreachable:
			unreachableCount++
		}
	}
	return openCount, unreachableCount
}
