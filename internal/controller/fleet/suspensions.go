package fleet

import (
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/replication/link"
)

const (
	// A suspension is an update for every host, so it follows the failover of a zone. Once one gateway has not been running for
	// suspensionDelay, those that have not for half of that are suspended with it.
	suspensionDelay = time.Second
	// A gateway returns once it has been heard without a gap, and has not been slow, for returnDelay.
	returnDelay = 2 * time.Second
	// A host that is cut off keeps the pool that it has. So at most 1/suspendedPoolDivisor of the gateways, rounded up, are
	// suspended, which is one of three zones. Hosts keep minPoolSize gateways, and one more unless the others are silent.
	suspendedPoolDivisor = 3
	minPoolSize          = 2
)

// planSuspensions adds to command what makes the suspended gateways those that are silent or slow, as far as the limits allow.
// It follows listSilentServers, which completes heardAt.
func (p *serverListPlanner) planSuspensions(now time.Time, observed serverObservation, command *commandv1.ServerListCommand) {
	list := observed.list
	reports := map[string]link.ServerReport{}
	for _, report := range observed.reports {
		if string(report.Identity.Role) == model.RoleGateway {
			reports[report.Identity.Name] = report
		}
	}
	var gateways, silent, slow []*statev1.ListedServer
	var hasLongSilence bool
	for _, server := range list.Servers {
		if server.Role != model.RoleGateway || list.IsStopped(server) {
			continue
		}
		gateways = append(gateways, server)
		report, silence := reports[server.Name], now.Sub(p.heardAt[[2]string{server.Role, server.Name}])
		isSuspended := server.Suspension != nil
		if isSuspended && (!report.IsRunning || report.IsSlow) {
			p.unhealthyAt[server.Name] = now
		}
		switch {
		case slices.Contains(observed.uplinkNames, server.Name):
		case silence >= suspensionDelay/2 || model.IsSkipped(server) && !report.IsRunning:
			silent = append(silent, server)
			hasLongSilence = hasLongSilence || silence >= suspensionDelay
		case report.IsSlow || isSuspended && now.Sub(p.unhealthyAt[server.Name]) < returnDelay:
			slow = append(slow, server)
		}
	}
	if !hasLongSilence {
		silent = slices.DeleteFunc(silent, func(server *statev1.ListedServer) bool { return !model.IsSkipped(server) })
	}
	maxCount := (len(gateways) + suspendedPoolDivisor - 1) / suspendedPoolDivisor
	var selected []*statev1.ListedServer
	// One gateway that stays listed and silent blocks every wait, so suspending the others would gain nothing.
	if len(silent) <= min(maxCount, len(gateways)-minPoolSize) {
		selected = silent
		for _, isSkipped := range []bool{true, false} { // One that is suspended already keeps its place.
			for _, server := range slow {
				if model.IsSkipped(server) == isSkipped && len(selected) < min(maxCount, len(gateways)-minPoolSize-1) {
					selected = append(selected, server)
				}
			}
		}
	}
	for _, server := range gateways {
		listing := reports[server.Name].Listing
		switch isSelected := slices.Contains(selected, server); {
		case isSelected && !model.IsSkipped(server):
			command.SuspendedGateways = append(command.SuspendedGateways, server.Name)
		case isSelected || server.Suspension == nil:
		case model.IsSkipped(server):
			command.ReturningGateways = append(command.ReturningGateways, server.Name)
		case link.HasReturned(listing, observed.epoch, list, server):
			command.ReturnedGateways = append(command.ReturnedGateways, server)
		}
	}
}
