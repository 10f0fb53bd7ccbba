package catalog

// Only controllers of release 5 propose a suspension, but every replica must apply it alike, and stored logs have them. It is a
// removal that makes no baseline: hosts omit the gateway from their pools, and a wait of that release may skip it.
//
// The gateway returns in two entries. Waits need it from the first, and hosts use it from the second. A linearizable read in
// between brings it up to every version for which it was skipped.

import (
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

// applySuspensions applies the parts of command that a skipped frontend need not confirm. It must follow the others.
func (e *serverListEdit) applySuspensions(command *commandv1.ServerListCommand) {
	e.hasProcessChange = len(e.edited) > 0
	if !e.list.IsActive() {
		return
	}
	for _, listed := range e.list.Servers {
		if e.isEdited(listed) {
			continue
		}
		if listed.Role == model.RoleFrontend {
			if slices.Contains(command.GetResetFrontends(), listed.Name) {
				e.editServer(listed).ResetIndex = e.change.Index
			}
			continue
		}
		hasReturned := func(returned *statev1.ListedServer) bool {
			return returned.Name == listed.Name && returned.ProcessId == listed.ProcessId &&
				returned.Suspension.GetReturnIndex() == listed.Suspension.GetReturnIndex()
		}
		switch isSkipped := model.IsSkipped(listed); {
		case !isSkipped && slices.Contains(command.GetSuspendedGateways(), listed.Name):
			e.hasSuspension = true
			e.editServer(listed).Suspension = &statev1.Suspension{}
		case isSkipped && slices.Contains(command.GetReturningGateways(), listed.Name):
			e.editServer(listed).Suspension = &statev1.Suspension{ReturnIndex: e.change.Index}
		case listed.Suspension.GetReturnIndex() != 0 && slices.ContainsFunc(command.GetReturnedGateways(), hasReturned):
			e.editServer(listed).Suspension = nil
		}
	}
}

// editServer returns the copy of listed that the entry puts.
func (e *serverListEdit) editServer(listed *statev1.ListedServer) *statev1.ListedServer {
	server := listed.CloneVT()
	e.edited[[2]string{server.Role, server.Name}] = true
	e.change.PutServers = append(e.change.PutServers, server)
	return server
}
