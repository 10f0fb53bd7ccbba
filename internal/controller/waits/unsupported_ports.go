package waits

import (
	"context"

	"connectrpc.com/connect"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
)

// findUnsupportedPort returns a port that keeps a connected host of wait from confirming its version, because the host's
// agent lacks an ability. port is nil if there is none.
func (t *ClaimTable) findUnsupportedPort(wait *versionWait) (hostID uint64, port *queryv1.UnsupportedPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for hostID := range t.unsupportedHostIDs {
		hasUnsupportedPort := false
		for _, claim := range t.byHost[hostID] {
			if claim.own == nil || claim.isFinal() {
				continue
			}
			// An earlier claim may list a port that the version has changed or moved.
			isRelevant := (wait.isWholeTenant() || wait.portHostIDs.Contains(hostID)) &&
				hasReached(claim.getClaim(), model.ShardOfID(wait.tenantID), wait.epoch, wait.index)
			for _, port := range claim.own.UnsupportedPorts {
				if hasUnsupportedPort = true; isRelevant && port.TenantId == wait.tenantID {
					return hostID, port
				}
			}
		}
		if !hasUnsupportedPort {
			delete(t.unsupportedHostIDs, hostID)
		}
	}
	return 0, nil
}

// checkAgentAbilities returns an error if wait cannot succeed until an agent is upgraded or a port changes. The claims keep
// such a wait from succeeding; this only ends it early, with the reason.
func (v *Waiter) checkAgentAbilities(ctx context.Context, wait *versionWait) error {
	hostID, unsupported := v.claims.findUnsupportedPort(wait)
	if unsupported == nil {
		return nil
	}
	caller := access.GetCaller(ctx)
	port, host, remedy := "a port", "its host", "ask the operator to upgrade that agent or to move the port"
	if caller.ReachesHost(hostID) {
		v.shards.ReadShardOfID(unsupported.PortId, func(state machine.TenantState) {
			port = "port " + apicall.FormatName(state.Catalog.PortName(unsupported.PortId), unsupported.PortId)
		})
	}
	if caller.IsOperator() {
		host, remedy = "host "+access.GetHostName(v.shards, caller, hostID), "upgrade that agent, or move the port"
	}
	return apierror.New(connect.CodeFailedPrecondition,
		"the version is not in force, because %s needs an agent that supports %s, and the agent of %s is too old; %s",
		port, unsupported.Ability, host, remedy)
}
