package catalog

// A suspension is a removal that makes no baseline. Hosts omit the gateway from their pools, and a wait does without it for
// each host that has acknowledged that. The other hosts stay tracked, because the gateway stays listed and reports.
//
// It returns in two entries. Waits need it from the first, and hosts use it from the second. A linearizable read in between
// brings it up to every version for which it was skipped. spec/suspension.pml models this.

import (
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

// applySuspensions must follow the other parts of command.
func (e *serverListEdit) applySuspensions(command *commandv1.ServerListCommand) {
	e.hasProcessChange = len(e.edited) > 0
	if !e.list.IsActive() {
		return
	}
	for _, listed := range e.list.Servers {
		if listed.Role != model.RoleGateway || e.isEdited(listed) {
			continue
		}
		hasReturned := func(returned *statev1.ListedServer) bool {
			return returned.Name == listed.Name && returned.ProcessId == listed.ProcessId &&
				returned.Suspension.GetReturnIndex() == listed.Suspension.GetReturnIndex()
		}
		switch isSkipped := model.IsSkipped(listed); {
		case !isSkipped && slices.Contains(command.GetSuspendedGateways(), listed.Name):
			e.hasSuspension = true
			e.putSuspension(listed, &statev1.Suspension{})
		case isSkipped && slices.Contains(command.GetReturningGateways(), listed.Name):
			e.putSuspension(listed, &statev1.Suspension{ReturnIndex: e.change.Index})
		case listed.Suspension.GetReturnIndex() != 0 && slices.ContainsFunc(command.GetReturnedGateways(), hasReturned):
			e.putSuspension(listed, nil)
		}
	}
}

func (e *serverListEdit) putSuspension(listed *statev1.ListedServer, suspension *statev1.Suspension) {
	server := listed.CloneVT()
	server.Suspension = suspension
	e.edited[[2]string{server.Role, server.Name}] = true
	e.change.PutServers = append(e.change.PutServers, server)
}
