package simulation

import "testing"

func TestGatewayBarrierHistories(t *testing.T) { runSeeds(t, RunGatewayBarriers) }
