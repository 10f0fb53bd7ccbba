package model

import (
	"cmp"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

// The values of statev1.ListedServer.Role. They equal the roles in certificates.
const (
	RoleFrontend = "frontend"
	RoleGateway  = "gateway"
)

// ServerList names every frontend and gateway that may decide the packets of a host that has acknowledged Baseline.
// It is immutable. statev1.ServerListChange describes the indexes, and spec/servers.pml models their use.
type ServerList struct {
	Index, Baseline, RemovalIndex, PeerStartIndex, UnconfirmedIndex uint64
	SuspensionIndex, ProcessIndex                                   uint64
	RemovalCount, ConfirmedRemovalCount                             uint64
	// Servers is sorted by role and name.
	Servers []*statev1.ListedServer
}

// IsActive reports whether the list is complete. Until then every server may serve, and waits rely on claims alone.
func (l *ServerList) IsActive() bool { return l.Baseline != 0 }

// HasUnconfirmedRemoval reports whether the hosts' removal stamp still lacks a removal. No wait may skip a host meanwhile.
func (l *ServerList) HasUnconfirmedRemoval() bool { return l.ConfirmedRemovalCount < l.RemovalCount }

func (l *ServerList) search(role, name string) (index int, found bool) {
	return slices.BinarySearchFunc(l.Servers, name, func(server *statev1.ListedServer, name string) int {
		return cmp.Or(cmp.Compare(server.Role, role), cmp.Compare(server.Name, name))
	})
}

// Find returns nil if the list has no such server.
func (l *ServerList) Find(role, name string) *statev1.ListedServer {
	if index, found := l.search(role, name); found {
		return l.Servers[index]
	}
	return nil
}

// Permits reports whether a server may decide packets or resolve direct rules at address.
func (l *ServerList) Permits(role, name, address string) bool {
	server := l.Find(role, name)
	return !l.IsActive() || server != nil && server.Address == address
}

// IsStopped reports whether the process of server, which may be nil, has stopped, and no successor can have started
// without changing the list or blocking the publications of a running server.
func (l *ServerList) IsStopped(server *statev1.ListedServer) bool {
	return server.GetStopIndex() > l.PeerStartIndex
}

// GetProcessIndex returns the last entry that has done more than to suspend or return gateways, or to reset frontends.
func (l *ServerList) GetProcessIndex() uint64 { return cmp.Or(l.ProcessIndex, l.Index) }

// GetResetIndex returns the index of shard 0 that a clearance of the frontend with name must have, for a wait to skip that.
func (l *ServerList) GetResetIndex(name string) uint64 {
	return max(l.GetProcessIndex(), l.Find(RoleFrontend, name).GetResetIndex())
}

// IsSuspended reports whether hosts must omit the gateway with name from their pools, because a wait of release 5 may have skipped it.
func (l *ServerList) IsSuspended(name string) bool {
	return l.Find(RoleGateway, name).GetSuspension() != nil
}

// IsSkipped reports whether server is a suspended gateway that has not begun to return. Only waits of release 5 skip it.
func IsSkipped(server *statev1.ListedServer) bool {
	return server.Suspension != nil && server.Suspension.ReturnIndex == 0
}

// Apply returns the list after change, or l if change is nil. It retains the servers of change.
func (l *ServerList) Apply(change *statev1.ServerListChange) *ServerList {
	if change == nil {
		return l
	}
	next := &ServerList{
		Index: change.Index, Baseline: change.Baseline, RemovalIndex: change.RemovalIndex, PeerStartIndex: change.PeerStartIndex,
		UnconfirmedIndex: change.UnconfirmedIndex, SuspensionIndex: change.SuspensionIndex, ProcessIndex: change.ProcessIndex,
		RemovalCount: change.RemovalCount, ConfirmedRemovalCount: change.ConfirmedRemovalCount, Servers: slices.Clone(l.Servers),
	}
	for _, server := range change.PutServers {
		if index, found := next.search(server.Role, server.Name); found {
			next.Servers[index] = server
		} else {
			next.Servers = slices.Insert(next.Servers, index, server)
		}
	}
	for _, server := range change.DeletedServers {
		if index, found := next.search(server.Role, server.Name); found {
			next.Servers = slices.Delete(next.Servers, index, index+1)
		}
	}
	return next
}

// Encode returns the change that recreates l from the empty list. It is nil for that list, so that a snapshot has no
// field that feature version 4 lacks.
func (l *ServerList) Encode() *statev1.ServerListChange {
	if l.Index == 0 {
		return nil
	}
	return &statev1.ServerListChange{
		Index: l.Index, Baseline: l.Baseline, RemovalIndex: l.RemovalIndex, PeerStartIndex: l.PeerStartIndex,
		UnconfirmedIndex: l.UnconfirmedIndex, SuspensionIndex: l.SuspensionIndex, ProcessIndex: l.ProcessIndex, PutServers: l.Servers,
		RemovalCount: l.RemovalCount, ConfirmedRemovalCount: l.ConfirmedRemovalCount,
	}
}
