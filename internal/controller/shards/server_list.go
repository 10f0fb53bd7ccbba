package shards

import (
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
)

// GetServerList returns the server list and its epoch.
func (s SystemShard) GetServerList() (epoch uint64, list *model.ServerList) {
	s.Read(func(state machine.SystemState) { epoch, list = state.Position.Epoch, state.Registry.Replica().Servers() })
	return epoch, list
}
