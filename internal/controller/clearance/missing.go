package clearance

import (
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

// LacksFrontend reports whether the process of a frontend in list has sent this table no clearance. No wait can skip that one.
func (t *Table) LacksFrontend(list *model.ServerList) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(list.Servers, func(server *statev1.ListedServer) bool {
		source := t.frontends[server.Name]
		return server.Role == model.RoleFrontend && (source == nil || source.latest.ProcessId != server.ProcessId)
	})
}
