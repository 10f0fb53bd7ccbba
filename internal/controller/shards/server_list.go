package shards

import (
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
)

// GetServerList returns the server list and its epoch.
func (s SystemShard) GetServerList() (epoch uint64, list *model.ServerList) {
	s.Read(func(state machine.SystemState) {
		epoch, list = state.Position.Epoch, state.Registry.Replica().Servers()
	})
	return epoch, list
}

// GetWaitedServerList is GetServerList, but returns an inactive list while an uplink is not listed. Such a gateway may still
// run, and no host's pool keeps it from deciding the packets that come from the outside.
func (s SystemShard) GetWaitedServerList() (epoch uint64, list *model.ServerList, unlistedUplinks []string) {
	s.Read(func(state machine.SystemState) {
		registry := state.Registry.Replica()
		epoch, list = state.Position.Epoch, registry.Servers()
		for _, uplink := range external.GetUplinks(registry.GenericTables()).All() {
			if list.IsActive() && list.Find(model.RoleGateway, uplink.Name) == nil {
				unlistedUplinks = append(unlistedUplinks, uplink.Name)
			}
		}
	})
	if len(unlistedUplinks) > 0 {
		return epoch, inactiveServerList, unlistedUplinks
	}
	return epoch, list, nil
}

var inactiveServerList = &model.ServerList{}
