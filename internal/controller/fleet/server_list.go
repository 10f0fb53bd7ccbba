package fleet

import (
	"context"
	"log/slog"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/replication/link"
)

const (
	// serverListInterval is the period at which a controller reads the server list, and at which it may propose a change.
	// Servers that start together therefore share log entries.
	serverListInterval = 20 * time.Millisecond
	// followerProposalDelay is how long a follower of shard 0 leaves a server's request to the leader, which may be cut from
	// that server.
	followerProposalDelay = time.Second
	// maxActivationDelay is how long the activation of the list waits for known servers that have not asked to be listed.
	maxActivationDelay = 10 * time.Second
	// SilentServerTimeout is the silence after which a server is removed.
	SilentServerTimeout = 5 * time.Minute
)

// ServerListKeeper passes the server list to the hub, and proposes its changes.
type ServerListKeeper struct {
	Shards  *shards.Set
	Members *Querier
}

// Run works until ctx ends.
func (k ServerListKeeper) Run(ctx context.Context) {
	notify.RunAll(ctx, k.followList, k.proposeChanges)
}

func (k ServerListKeeper) followList(ctx context.Context) {
	for notify.Sleep(ctx, serverListInterval) == nil {
		epoch, list, _ := k.Shards.System.GetWaitedServerList()
		k.Members.Hub.SetServerList(epoch, list)
	}
}

func (k ServerListKeeper) proposeChanges(ctx context.Context) {
	var planner serverListPlanner
	for notify.Sleep(ctx, serverListInterval) == nil {
		if k.Shards.System.GetFeatureVersion() < feature.Version5 || k.Shards.CheckQuorumContact(model.SystemShard) != nil {
			planner = serverListPlanner{} // Servers that a loss of the quorum has cut off get their whole timeout afterwards.
			continue
		}
		hub := k.Members.Hub
		observed := serverObservation{isLeader: k.Shards.Node.ShardStatus(model.SystemShard).IsLeader, reports: hub.ListServerReports()}
		observed.epoch, observed.list = k.Shards.System.GetServerList()
		if view := hub.GetServerView(); view != nil && view.Epoch == observed.epoch {
			observed.confirmedIndex, observed.confirmedRemovalCount = view.List.Index, view.List.RemovalCount
		}
		observed.countsRemovals = k.Shards.System.GetFeatureVersion() >= feature.Version6
		if !observed.list.IsActive() {
			observed.isComplete = hub.IsWarm() && k.areKnownServersListed(observed.list)
		}
		update := planner.planCommand(time.Now(), observed)
		if len(update.GetSilentServers()) > 0 {
			isRunning, err := QueryRunningServers(ctx, k.Shards, hub)
			if err != nil {
				return
			}
			planner.keepRunningServers(time.Now(), update, isRunning)
		}
		if update != nil {
			k.proposeCommand(ctx, update)
		}
	}
}

// areKnownServersListed reports whether list has every server that may be running, as far as the membership knows.
func (k ServerListKeeper) areKnownServersListed(list *model.ServerList) bool {
	for _, server := range k.Members.node.ListServers() {
		if !server.IsStopped && list.Find(server.Role, server.Name) == nil {
			return false
		}
	}
	return !slices.ContainsFunc(k.Members.Hub.ListServerReports(), func(report link.ServerReport) bool {
		return list.Find(string(report.Identity.Role), report.Identity.Name) == nil
	})
}

func (k ServerListKeeper) proposeCommand(ctx context.Context, update *commandv1.ServerListCommand) {
	command := &commandv1.SystemCommand{FeatureVersion: uint32(k.Shards.System.GetFeatureVersion()), ServerList: update}
	if _, err := k.Shards.Propose(ctx, model.SystemShard, apicall.MustMarshal(command)); err != nil {
		return // The next round repeats it.
	}
	for _, server := range update.SilentServers {
		slog.Warn("removed a silent server from the server list", "role", server.Role, "name", server.Name)
	}
}

// serverObservation is what one controller knows about the servers.
type serverObservation struct {
	epoch    uint64
	list     *model.ServerList
	reports  []link.ServerReport
	isLeader bool
	// isComplete is true if list is inactive and has every known server.
	isComplete bool
	// confirmedIndex and confirmedRemovalCount are those of the list that every awaited server has confirmed, or 0.
	confirmedIndex, confirmedRemovalCount uint64
	countsRemovals                        bool
}

// serverListPlanner decides what a controller proposes.
type serverListPlanner struct {
	// epoch has been the cluster's since epochObservedAt.
	epoch           uint64
	epochObservedAt time.Time
	// pendingSince is the zero time while there is nothing to propose.
	pendingSince time.Time
	// heardAt holds, by role and name, when each listed server was last running or first seen in the list.
	heardAt map[[2]string]time.Time
}

// planCommand returns nil if the controller has nothing to propose now.
func (p *serverListPlanner) planCommand(now time.Time, observed serverObservation) *commandv1.ServerListCommand {
	if p.heardAt == nil || p.epoch != observed.epoch {
		*p = serverListPlanner{epoch: observed.epoch, epochObservedAt: now, heardAt: map[[2]string]time.Time{}}
	}
	command := &commandv1.ServerListCommand{
		Epoch: observed.epoch, ConfirmedIndex: observed.confirmedIndex,
		CountsRemovals: observed.countsRemovals, ConfirmedRemovalCount: observed.confirmedRemovalCount,
	}
	var runningCount int
	for _, report := range observed.reports {
		if !report.IsRunning {
			continue
		}
		runningCount++
		p.heardAt[[2]string{string(report.Identity.Role), report.Identity.Name}] = now
		if name := report.Identity.Name; report.Listing.GetEpoch() == observed.epoch && report.RequiredResetIndex > observed.list.GetResetIndex(name) &&
			observed.isLeader {
			command.ResetFrontends = append(command.ResetFrontends, name)
		}
		if request := report.Listing.GetRequest(); request.GetServer() != nil && request.Epoch == observed.epoch {
			request = request.CloneVT()
			request.Server.Role, request.Server.Name = string(report.Identity.Role), report.Identity.Name
			command.Requests = append(command.Requests, request)
		}
	}
	// A controller that hears no server is more likely to be cut off than all of them are to be dead.
	if silent := p.listSilentServers(now, observed.list); observed.isLeader && runningCount > 0 {
		command.SilentServers = silent
		endSuspensions(observed, command)
	}
	command.Activate = observed.isLeader && !observed.list.IsActive() &&
		(observed.isComplete || now.Sub(p.epochObservedAt) >= maxActivationDelay)
	if catalog.PlanServerListChange(observed.list, observed.list.Index+1, command) == nil {
		p.pendingSince = time.Time{}
		return nil
	}
	if p.pendingSince.IsZero() {
		p.pendingSince = now
	}
	if !observed.isLeader && now.Sub(p.pendingSince) < followerProposalDelay {
		return nil
	}
	p.pendingSince = time.Time{}
	return command
}

// keepRunningServers takes from command the removals of servers that only this controller has missed, and restarts their timeout.
func (p *serverListPlanner) keepRunningServers(now time.Time, command *commandv1.ServerListCommand, isRunning func(role, name string) bool) {
	command.SilentServers = slices.DeleteFunc(command.SilentServers, func(server *statev1.ListedServer) bool {
		isHeard := isRunning(server.Role, server.Name)
		if isHeard {
			p.heardAt[[2]string{server.Role, server.Name}] = now
		}
		return isHeard
	})
}

func (p *serverListPlanner) listSilentServers(now time.Time, list *model.ServerList) (silent []*statev1.ListedServer) {
	for key, heardAt := range p.heardAt {
		if heardAt != now && list.Find(key[0], key[1]) == nil {
			delete(p.heardAt, key)
		}
	}
	for _, server := range list.Servers {
		key := [2]string{server.Role, server.Name}
		if heardAt, isKnown := p.heardAt[key]; !isKnown {
			p.heardAt[key] = now
		} else if now.Sub(heardAt) >= SilentServerTimeout {
			silent = append(silent, &statev1.ListedServer{Role: server.Role, Name: server.Name, ProcessId: server.ProcessId})
		}
	}
	return silent
}
