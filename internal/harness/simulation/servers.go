package simulation

import (
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/controller/clearance"
	"fathom.example/fathom/internal/model"
	replicationlink "fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/listing"
)

const (
	// serverStepInterval is the mean time between two steps of a server's listing.
	serverStepInterval = 10 * time.Millisecond
	// peerBarrierDelay is the time without a quorum after which a server asks a peer.
	peerBarrierDelay = 50 * time.Millisecond
)

// listedServer drives the listing.Member of a frontend or gateway. It also holds what the controller has heard from it.
type listedServer struct {
	*subscriber
	servers       *serverSet
	role, address string
	// frontend is nil for a gateway.
	frontend               *frontend
	startCore, crashCore   func()
	member                 *listing.Member
	processID              uint64
	unverifiedSince        time.Duration
	isReading, isPeerAsked bool
	// isRollingBack makes the next start use an earlier disk.
	isRollingBack, isStopping bool
	// savedRemovals and handovers have every content of the disk, the current one last.
	savedRemovals []listing.Removal
	handovers     []*queryv1.Handover
	maxSaveDelay  time.Duration
	isSaving      bool

	lastArrival       time.Duration
	reported          *feedv1.Listing
	reportedPositions model.Positions
}

// serverSet is the controller's side of the server list.
type serverSet struct {
	*simulation
	all []*listedServer
	// delayedRequests may be applied again at any time.
	delayedRequests []*statev1.ListingRequest
	// No request is applied before requestsHeldUntil.
	requestsHeldUntil time.Duration
	allowsRemovals    bool
}

// startServerList lists the running servers, as the finalization of an upgrade does, and starts a waiter.
func (s *simulation) startServerList() *serverSet {
	set := &serverSet{simulation: s}
	for _, g := range s.gateways {
		set.addServer(&listedServer{
			subscriber: g.subscriber, role: model.RoleGateway, address: g.address.String(), startCore: g.start, crashCore: g.crash,
		})
	}
	for _, f := range s.frontends {
		set.addServer(&listedServer{
			subscriber: f.subscriber, role: model.RoleFrontend, address: f.address.String(), frontend: f, startCore: f.start, crashCore: f.crash,
		})
	}
	s.scheduleAfter(s.drawDuration(drawElement(s, 0, 300*time.Millisecond)), func() {
		set.updateList(&commandv1.ServerListCommand{Activate: true})
	})
	s.startWaiter(func(f *frontend) uint64 { return set.all[len(s.gateways)+slices.Index(s.frontends, f)].processID }, set.checkServers)
	return set
}

func (set *serverSet) addServer(added *listedServer) {
	added.servers, added.savedRemovals = set, []listing.Removal{{}}
	added.maxSaveDelay = drawElement(set.simulation, time.Millisecond, time.Millisecond, 400*time.Millisecond, 2*time.Second)
	set.all = append(set.all, added)
	handleAdvance := added.handleAdvance
	added.handleAdvance = func() {
		added.member.HandleListChange()
		handleAdvance()
	}
	added.startMember()
	added.runSteps()
}

func (set *serverSet) getList() *model.ServerList { return set.controller.registry.Replica().Servers() }

func (set *serverSet) updateList(command *commandv1.ServerListCommand) {
	previous := set.getList()
	if change := set.controller.registry.UpdateServers(uint64(len(set.controller.logs[model.SystemShard])+1), command); change != nil {
		set.tracef("the server list changes: %v", change.ServerList)
		set.controller.commitChange(model.SystemShard, change)
		if set.getList().Baseline != previous.Baseline {
			set.statistics["baselines"]++
		}
	}
}

func (set *serverSet) findServer(entry *statev1.ListedServer) *listedServer {
	return set.all[slices.IndexFunc(set.all, func(server *listedServer) bool { return server.name == entry.Name })]
}

func (set *serverSet) checkConfirmations(list *model.ServerList) bool {
	return replicationlink.CheckConfirmations(0, list, func(entry *statev1.ListedServer) *feedv1.Listing { return set.findServer(entry).reported })
}

// checkServers is link.ServerView.
func (set *serverSet) checkServers(query clearance.Query) bool {
	return set.checkConfirmations(query.List) && !slices.ContainsFunc(query.List.Servers, func(entry *statev1.ListedServer) bool {
		return entry.Role == model.RoleGateway && replicationlink.IsAwaited(query.List, entry) &&
			set.findServer(entry).reportedPositions.Indexes[query.Version.Shard] < query.Version.Index
	})
}

func (l *listedServer) startMember() {
	l.processID++
	var handover *queryv1.Handover
	if count := len(l.handovers); count > 0 {
		handover = l.handovers[count-1]
		l.frontend.core.InheritSessions(handover)
	}
	var preparePeerBarrier func() error
	if l.frontend != nil {
		preparePeerBarrier = l.frontend.core.PreparePeerBarrier
	}
	l.member = listing.NewMember(listing.Config{
		Role: l.role, Name: l.name, Address: l.address, ProcessID: l.processID, Saved: l.savedRemovals[len(l.savedRemovals)-1],
		PredecessorID: handover.GetProcessId(), PreparePeerBarrier: preparePeerBarrier,
	}, l.state)
	l.member.HandleListChange()
	l.isReading, l.isPeerAsked, l.isSaving, l.unverifiedSince = false, false, false, l.now
}

// scheduleInProcess runs action after delay, unless the process has ended.
func (l *listedServer) scheduleInProcess(delay time.Duration, action func()) {
	member := l.member
	l.scheduleAfter(delay, func() {
		if l.isRunning() && l.member == member {
			action()
		}
	})
}

func (l *listedServer) runSteps() {
	l.scheduleAfter(l.drawDuration(2*serverStepInterval), l.runSteps)
	if !l.isRunning() {
		return
	}
	l.sendReport()
	if removal, isUnsaved := l.member.GetUnsavedRemoval(); isUnsaved && !l.isSaving {
		l.isSaving = true
		l.scheduleInProcess(l.drawDuration(l.maxSaveDelay), func() {
			l.savedRemovals, l.isSaving = append(l.savedRemovals, removal), false
			l.member.RecordSave(removal, true)
		})
	}
	if !l.state.IsUnverified {
		l.unverifiedSince = l.now
	}
	if !l.isFeedCut {
		l.startRead()
	} else if l.now-l.unverifiedSince >= peerBarrierDelay {
		l.askPeer(drawElement(l.simulation, l.servers.all...))
	}
	l.askGateway()
	l.verifyVersions()
}

// sendReport keeps the order of a frontend's reports and clearances.
func (l *listedServer) sendReport() {
	reported, positions := l.member.Update(!l.isFeedCut), l.state.Positions.Clone()
	if l.isFeedCut {
		return
	}
	lastArrival := &l.lastArrival
	if l.frontend != nil && l.waiter != nil {
		lastArrival = &l.waiter.links[slices.Index(l.frontends, l.frontend)].lastArrival
	}
	*lastArrival = max(*lastArrival, l.now+l.drawDuration(2*time.Millisecond))
	l.scheduleAt(*lastArrival, func() {
		set := l.servers
		l.reported, l.reportedPositions = reported, positions
		if request := reported.Request; request != nil {
			set.delayedRequests = append(set.delayedRequests, request)
			l.scheduleAt(max(l.now+l.drawDuration(l.maxFeedDelay), set.requestsHeldUntil), func() { set.applyRequest(request) })
		}
		if list := set.getList(); list.UnconfirmedIndex != 0 && set.checkConfirmations(list) {
			set.updateList(&commandv1.ServerListCommand{ConfirmedIndex: list.Index})
		}
		l.endSuspension()
	})
}

func (set *serverSet) applyRequest(request *statev1.ListingRequest) {
	set.updateList(&commandv1.ServerListCommand{Requests: []*statev1.ListingRequest{request}})
}

func (l *listedServer) startRead() {
	if barrier, isUseful := l.member.StartRead(); isUseful && !l.isReading {
		l.isReading = true
		l.completeBarrier(barrier, l.controller.getHead(), "verifications_by_read", &l.isReading)
	}
}

func (l *listedServer) askPeer(peer *listedServer) {
	barrier, request := l.member.StartPeerBarrier()
	if positions, isAnswered := l.requestPeerBarrier(peer, request); isAnswered {
		l.completeBarrier(barrier, positions, "verifications_by_peer", &l.isPeerAsked)
	}
}

// requestPeerBarrier sends request, unless it is nil, and makes the replica follow the answer. The caller clears isPeerAsked.
func (l *listedServer) requestPeerBarrier(peer *listedServer, request *feedv1.PeerBarrierRequest) (positions model.Positions, isAnswered bool) {
	if request == nil || l.isPeerAsked || !peer.isRunning() || l.servers.isPeerHidden(peer) {
		return model.Positions{}, false
	}
	positions, err := peer.member.AnswerPeerBarrier(l.role, l.name, request)
	if err != nil {
		l.statistics["refused_peer_barriers"]++
		return model.Positions{}, false
	}
	l.tracef("%s has a peer barrier of %s at %v", l.name, peer.name, positions)
	peer.sendReport()
	l.isPeerAsked = true
	l.scheduleInProcess(l.drawDuration(20*time.Millisecond), func() {
		l.applyPositions(l.state, positions, l.observer)
		l.handleAdvance()
	})
	return positions, true
}

// isPeerHidden lets a partitioned server reach only the servers in its partition, if there are others.
func (set *serverSet) isPeerHidden(peer *listedServer) bool {
	partitionedCount := 0
	for _, server := range set.all {
		if server.isFeedCut && server.isRunning() {
			partitionedCount++
		}
	}
	return !peer.isFeedCut && partitionedCount > 1
}

// completeBarrier tries until the replica has reached positions, and then clears *isPending.
func (l *listedServer) completeBarrier(barrier listing.Barrier, positions model.Positions, statisticName string, isPending *bool) {
	l.scheduleInProcess(l.drawDuration(serverStepInterval), func() {
		wasUnverified := l.state.IsUnverified
		if l.member.CompleteBarrier(barrier, positions); wasUnverified && !l.state.IsUnverified {
			l.tracef("%s is verified at %v", l.name, l.state.Positions)
			l.statistics[statisticName]++
		}
		if *isPending = !l.state.Positions.Covers(positions); *isPending {
			l.completeBarrier(barrier, positions, statisticName, isPending)
		}
	})
}

// verifyVersions requires that a gateway which hosts may be given decides at no version before one that is in force. The
// oracle finds the same in packets, but only if a host lacks the version too.
func (l *listedServer) verifyVersions() {
	if l.frontend != nil || l.state.IsUnverified || l.servers.getList().Find(l.role, l.name) == nil || l.servers.getList().IsSuspended(l.name) {
		return
	}
	for _, name := range tenantNames {
		tenantID := l.workload.getTenantID(name)
		if tenant := l.state.GetTenant(tenantID); tenant != nil && tenant.Version() < l.waiter.getVersionInForce(tenantID, l.now) {
			l.recordViolation("waits", "listed %s serves version %d of tenant %d, although version %d is in force",
				l.name, tenant.Version(), tenantID, l.waiter.getVersionInForce(tenantID, l.now))
		}
	}
}

// getTenantID returns 0 if w is nil or has no such tenant.
func (w *workload) getTenantID(name string) uint64 {
	if w == nil {
		return 0
	}
	return w.tenantIDs[name]
}

// setPartitioned stops or resumes the feed and the reports. Hosts and peers still reach the server.
func (l *listedServer) setPartitioned(isPartitioned bool) {
	if l.isFeedCut == isPartitioned {
		return
	}
	l.tracef("%s is partitioned: %v", l.name, isPartitioned)
	l.isFeedCut = isPartitioned
	if !isPartitioned {
		if l.isRunning() {
			l.sendReport() // A link's first request has the listing.
		}
		for shard, log := range l.controller.logs {
			l.scheduleRecord(shard, uint64(len(log)))
		}
	}
}

func (l *listedServer) crash() {
	if l.isRunning() {
		l.tracef("%s stops", l.name)
		l.crashCore()
	}
}

// start loads the replica from positions, as from a source that has stopped there.
func (l *listedServer) start(positions model.Positions) {
	if l.isRunning() {
		return
	}
	l.tracef("%s starts at %v", l.name, positions)
	if l.isRollingBack {
		l.statistics["server_rollbacks"]++
		l.savedRemovals, l.handovers = l.savedRemovals[:min(2, len(l.savedRemovals))], l.handovers[:min(1, len(l.handovers))]
	}
	l.startPositions, l.isStopping = positions, false
	l.startCore()
	l.startMember()
}
