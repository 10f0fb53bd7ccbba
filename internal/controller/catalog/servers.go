package catalog

// The server list tells a wait which frontends and gateways it must hear from. spec/servers.pml models these rules.
//
// A server that starts without a quorum takes its positions from a running peer, and cannot tell shard 0. The peer does so
// when it can, by raising its count of peer barriers. If the peer crashes or is removed first, that knowledge is lost. Each
// of the three events, and a suspension, is therefore a possible peer start, after which no earlier stop can be relied on.

import (
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// MaxListedServerCount is the limit of frontends and gateways together.
const MaxListedServerCount = 4096

// serverListEdit collects the effects of one log entry. Every condition refers to the list before that entry.
type serverListEdit struct {
	list   *model.ServerList
	change statev1.ServerListChange
	// edited holds the role and name of each server that the entry has changed, because it may change one only once.
	edited map[[2]string]bool

	hasPeerStart, hasRemoval, hasLostSessions, reliesOnStop bool
	hasSuspension, hasProcessChange                         bool
}

func newServerListEdit(list *model.ServerList, index uint64) *serverListEdit {
	return &serverListEdit{list: list, edited: map[[2]string]bool{}, change: statev1.ServerListChange{
		Index: index, Baseline: list.Baseline, RemovalIndex: list.RemovalIndex, PeerStartIndex: list.PeerStartIndex,
		UnconfirmedIndex: list.UnconfirmedIndex, SuspensionIndex: list.SuspensionIndex,
		RemovalCount: list.RemovalCount, ConfirmedRemovalCount: list.ConfirmedRemovalCount,
	}}
}

// PlanServerListChange returns what command would change as the log entry at index, or nil. It ignores command.Epoch.
func PlanServerListChange(list *model.ServerList, index uint64, command *commandv1.ServerListCommand) *statev1.ServerListChange {
	edit := newServerListEdit(list, index)
	if command.GetConfirmedIndex() >= list.UnconfirmedIndex {
		edit.change.UnconfirmedIndex = 0
	}
	for _, request := range command.GetRequests() {
		if edit.isAcceptable(request) {
			edit.applyRequest(request)
		}
	}
	for _, silent := range command.GetSilentServers() {
		if listed := list.Find(silent.Role, silent.Name); listed != nil && listed.ProcessId == silent.ProcessId && !edit.isEdited(listed) {
			edit.removeServer(listed)
		}
	}
	edit.applySuspensions(command)
	activates := command.GetActivate() && !list.IsActive()
	startsCount := command.GetCountsRemovals() && list.RemovalCount == 0 && (activates || list.IsActive())
	confirmsRemoval := list.HasUnconfirmedRemoval() && command.GetConfirmedRemovalCount() == list.RemovalCount
	if len(edit.edited) == 0 && !activates && !startsCount && !confirmsRemoval && edit.change.UnconfirmedIndex == list.UnconfirmedIndex {
		return nil
	}
	if confirmsRemoval {
		edit.change.ConfirmedRemovalCount, edit.change.Baseline = list.RemovalCount, index
	}
	change := edit.finish(activates || startsCount)
	if startsCount || list.RemovalCount != 0 && change.RemovalIndex == index {
		change.RemovalCount++
	}
	return change
}

func (e *serverListEdit) isEdited(server *statev1.ListedServer) bool {
	return e.edited[[2]string{server.Role, server.Name}]
}

// isAcceptable reports whether request is still valid and changes something. A request may arrive late or repeatedly.
func (e *serverListEdit) isAcceptable(request *statev1.ListingRequest) bool {
	server := request.GetServer()
	if server.GetProcessId() == 0 || e.isEdited(server) {
		return false
	}
	listed := e.list.Find(server.Role, server.Name)
	switch {
	case listed.GetProcessId() != request.ListedProcessId:
		return false
	case listed == nil && len(e.list.Servers)+len(e.change.PutServers) >= MaxListedServerCount:
		return false
	case listed == nil || listed.Address != server.Address:
		// Hosts will use the server again, so it must have seen its removal and suspended its service.
		return !request.IsStop && request.ListIndex >= e.list.RemovalIndex
	case listed.ProcessId != server.ProcessId:
		return !request.IsStop
	case server.PeerBarrierCount != listed.PeerBarrierCount:
		return server.PeerBarrierCount > listed.PeerBarrierCount
	default:
		// A request from before a peer start may be that of a process whose successor is running.
		return request.IsStop && !e.list.IsStopped(listed) && request.ListIndex >= e.list.PeerStartIndex
	}
}

func (e *serverListEdit) applyRequest(request *statev1.ListingRequest) {
	server := request.Server.CloneVT()
	listed := e.list.Find(server.Role, server.Name)
	server.StopIndex, server.Suspension = 0, listed.GetSuspension()
	switch {
	case listed.GetProcessId() == server.ProcessId && listed.PeerBarrierCount == server.PeerBarrierCount:
		server.StopIndex = e.change.Index
	case listed.GetProcessId() == server.ProcessId:
		e.hasPeerStart = true
	default:
		isStopped := e.list.IsStopped(listed)
		e.hasPeerStart = e.hasPeerStart || server.PeerBarrierCount > 0 || listed != nil && !isStopped
		e.hasRemoval = e.hasRemoval || listed != nil && listed.Address != server.Address
		if listed != nil && server.Role == model.RoleFrontend {
			hasSessions := isStopped && request.PredecessorId == listed.ProcessId
			e.reliesOnStop = e.reliesOnStop || hasSessions
			e.hasLostSessions = e.hasLostSessions || !hasSessions
		}
	}
	e.edited[[2]string{server.Role, server.Name}] = true
	e.change.PutServers = append(e.change.PutServers, server)
}

func (e *serverListEdit) removeServer(listed *statev1.ListedServer) {
	if listed.Role == model.RoleGateway && e.list.IsStopped(listed) {
		e.reliesOnStop = true
	} else {
		e.hasRemoval = true
	}
	e.edited[[2]string{listed.Role, listed.Name}] = true
	e.change.DeletedServers = append(e.change.DeletedServers, &statev1.ListedServer{Role: listed.Role, Name: listed.Name})
}

// finish returns the change. Activation is the removal of every server that is not listed.
func (e *serverListEdit) finish(activates bool) *statev1.ServerListChange {
	change := &e.change
	if e.reliesOnStop && e.list.IsActive() {
		change.UnconfirmedIndex = change.Index
	}
	if e.hasSuspension {
		change.SuspensionIndex, change.RemovalIndex = change.Index, change.Index
	}
	if e.hasPeerStart || e.hasRemoval || e.hasSuspension || activates {
		change.PeerStartIndex = change.Index
		// The peer start may have preceded the entry that relied on a stop.
		e.hasRemoval = e.hasRemoval || change.UnconfirmedIndex != 0
		change.UnconfirmedIndex = 0
	}
	if activates || e.hasRemoval && e.list.IsActive() {
		change.RemovalIndex = change.Index
		change.Baseline = change.Index
	}
	if e.hasLostSessions && e.list.IsActive() {
		change.Baseline = change.Index
	}
	if !e.hasProcessChange && len(e.edited) > 0 && change.Baseline != change.Index {
		change.ProcessIndex = e.list.GetProcessIndex()
	}
	return change
}

// UpdateServers applies command, which is the log entry at index. It returns nil if that changes nothing.
func (r *Registry) UpdateServers(index uint64, command *commandv1.ServerListCommand) *statev1.RegistryChange {
	change := PlanServerListChange(r.replica.Servers(), index, command)
	if change == nil {
		return nil
	}
	return r.commit(&statev1.RegistryChange{ServerList: change})
}

// RemoveServer removes a listed server by the log entry at index.
func (r *Registry) RemoveServer(index uint64, role, name string) (*statev1.RegistryChange, error) {
	listed := r.replica.Servers().Find(role, name)
	if listed == nil {
		return nil, input.NewError(input.NotFound, "name", name, "is not a listed %s; see 'fathom server list'", role)
	}
	return r.UpdateServers(index, &commandv1.ServerListCommand{SilentServers: []*statev1.ListedServer{listed}}), nil
}
