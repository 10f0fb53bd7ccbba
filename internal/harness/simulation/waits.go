package simulation

import (
	"maps"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/controller/clearance"
	frontendcore "fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/model"
)

// probedPacketCount is the number of recent packets whose flows send again when a version comes into force.
const probedPacketCount = 60

// waiter is a controller that waits for every version by the rule of package clearance. Its clearances arrive late, and at
// different times from different frontends.
type waiter struct {
	*simulation
	table *clearance.Table
	links []*clearanceLink
	// getProcessID returns the process ID of a running frontend. checkServers reports whether the gateways have published
	// the version, and the servers have confirmed the list.
	getProcessID func(*frontend) uint64
	checkServers func(query clearance.Query) bool
	// usesReports lets a host pass by its report, as by a claim. Without, only the rule decides.
	usesReports bool
	// evictsSessions is false if no frontend learns which sessions are superseded, so that those stay tracked.
	evictsSessions bool
	// skippingList is the last result of skipSuspendedGateways that differs from its argument.
	skippingList *model.ServerList
	// versionsInForce holds each tenant's versions in the order in which they came into force.
	versionsInForce map[uint64][]reportedVersion
}

// clearanceLink carries the clearances of one frontend in order.
type clearanceLink struct {
	*frontend
	// startedCore is the process that has sent a complete clearance on the link, or nil.
	startedCore           *frontendcore.Frontend
	maxDelay, lastArrival time.Duration
	stalledUntil          time.Duration
	lastAdvanceAt         time.Duration
}

// startWaiter must follow the enrollment of the hosts.
func (s *simulation) startWaiter(getProcessID func(*frontend) uint64, checkServers func(clearance.Query) bool) {
	w := &waiter{
		simulation: s, table: clearance.NewTable(), getProcessID: getProcessID, checkServers: checkServers,
		usesReports: s.drawChance(0.5), evictsSessions: s.drawChance(0.5), versionsInForce: map[uint64][]reportedVersion{},
	}
	s.waiter = w
	for _, h := range s.hosts {
		w.table.AddHosts([]uint64{h.id})
	}
	for _, f := range s.frontends {
		link := &clearanceLink{frontend: f, maxDelay: drawElement(s, 0, 5*time.Millisecond, 100*time.Millisecond)}
		w.links = append(w.links, link)
		w.publishPeriodically(link, drawElement(s, 5*time.Millisecond, frontendcore.TimerInterval))
		// A publication may also come between a change and the loops' first step after it, or between two steps.
		f.handleStep = func() {
			if s.now < link.lastAdvanceAt+time.Millisecond && s.drawChance(0.3) {
				w.publishClearance(link)
			}
		}
		poll := f.handleAdvance
		f.handleAdvance = func() {
			link.lastAdvanceAt = s.now
			if s.drawChance(0.5) {
				w.publishClearance(link)
			}
			poll()
		}
	}
}

func (w *waiter) publishPeriodically(link *clearanceLink, interval time.Duration) {
	w.scheduleAfter(w.drawDuration(2*interval), func() { w.publishPeriodically(link, interval) })
	w.publishClearance(link)
}

func (w *waiter) publishClearance(link *clearanceLink) {
	if !link.isRunning() || link.isFeedCut || link.withholdsClearances {
		return
	}
	published := link.core.PublishClearance()
	published.ProcessId = w.getProcessID(link.frontend)
	if link.startedCore != link.core {
		link.startedCore = link.core
		published.IsComplete, published.Sessions = true, link.core.DescribeSessions()
	}
	link.lastArrival = max(link.lastArrival, w.now+w.drawDuration(link.maxDelay), link.stalledUntil)
	w.scheduleAt(link.lastArrival, func() {
		if len(published.Sessions)+len(published.Exceptions) > 0 {
			w.tracef("the clearance of %s arrives: %v", link.name, published)
		}
		w.table.ApplyClearance(link.name, published)
		w.evaluateWaits()
		w.sendSupersededSessions()
	})
}

func (w *waiter) sendSupersededSessions() {
	recordsByFrontend := w.table.TakeSupersededSessions()
	for _, f := range w.frontends {
		if records := recordsByFrontend[f.name]; len(records) > 0 && w.evictsSessions {
			w.scheduleAfter(w.drawDuration(drawElement(w.simulation, time.Millisecond, time.Second)), func() {
				if f.isRunning() {
					w.statistics["evicted_sessions"] += len(records)
					f.core.EvictSessions(records)
				}
			})
		}
	}
}

// getVersionInForce returns the highest version that was in force before at. w may be nil.
func (w *waiter) getVersionInForce(tenantID uint64, at time.Duration) uint64 {
	if w == nil {
		return 0
	}
	for _, inForce := range slices.Backward(w.versionsInForce[tenantID]) {
		if inForce.since < at {
			return inForce.version
		}
	}
	return 0
}

// evaluateWaits finds each tenant's highest version that is in force.
func (w *waiter) evaluateWaits() {
	list := w.controller.registry.Replica().Servers()
	if !list.IsActive() {
		return
	}
	list = w.skipSuspendedGateways(list)
	w.table.SetServerList(0, list)
	for _, tenantID := range slices.Sorted(maps.Keys(w.oracle.tenants)) {
		lastInForce := w.getVersionInForce(tenantID, w.now+1)
		for version := uint64(len(w.oracle.tenants[tenantID]) - 1); version > lastInForce; version-- {
			if w.evaluateWait(list, tenantID, version) {
				w.recordInForce(tenantID, version)
				break
			}
		}
	}
}

func (w *waiter) evaluateWait(list *model.ServerList, tenantID, version uint64) bool {
	awaited := &queryv1.AwaitedVersion{
		TenantId: tenantID, Version: version, Shard: uint32(model.ShardOfID(tenantID)), Index: w.oracle.tenants[tenantID][version].logIndex,
	}
	query := clearance.Query{List: list, Version: awaited, IsSelective: version%2 == 0}
	if !w.checkServers(query) {
		return false
	}
	start, published := w.table.CheckFrontends(query)
	if published != nil {
		return false
	}
	query.History = w.controller.recentVersions[awaited.Shard].ListPortChanges(tenantID, start, model.HistoryPoint{Index: awaited.Index, Version: version})
	for _, h := range w.hosts {
		query.HostIDs = append(query.HostIDs, h.id)
	}
	query.DepartedHostIDs = query.HostIDs
	result, _ := w.table.Evaluate(query)
	hasReported := func(hostID uint64) bool {
		return w.usesReports && w.oracle.getReportedVersion(hostID, tenantID, w.now) >= version
	}
	isPending := func(hostID uint64) bool { return !hasReported(hostID) && w.hasHeldTenant(hostID, tenantID, version) }
	if result == nil || slices.ContainsFunc(slices.Concat(result.UntrackedHostIDs, result.UnobservedHostIDs), isPending) ||
		len(result.ListBlockingPairs(hasReported)) > 0 {
		return false
	}
	if start.Index < awaited.Index {
		w.statistics["waits_without_frontend"]++
	}
	for _, h := range w.hosts {
		w.verifyHost(h, tenantID, version, slices.Contains(result.SettledHostIDs, h.id))
	}
	return true
}

// hasHeldTenant reports whether the host has had a port of the tenant up to version. No departure is ever pruned.
func (w *waiter) hasHeldTenant(hostID, tenantID, version uint64) bool {
	return slices.ContainsFunc(w.oracle.tenants[tenantID][:version+1], func(earlier *tenantVersion) bool {
		return earlier.findPort(func(port *referencePort) bool { return port.HostId == hostID }) != nil
	})
}

// verifyHost requires that h has applied the changes up to version of each port that has stayed bound to it since, and
// if isSettled is true also the removals. A host whose disk was rolled back may have lost them.
func (w *waiter) verifyHost(h *host, tenantID, version uint64, isSettled bool) {
	if !h.isRunning() || h.connectionsLostAt != 0 {
		return
	}
	if isSettled {
		w.oracle.verifyPorts(h, tenantID, version)
	}
	versions, heldPorts := w.oracle.tenants[tenantID][version:], h.machine.ListPorts()
	for _, portID := range slices.Sorted(maps.Keys(versions[0].ports)) {
		hasLeft := func(later *tenantVersion) bool {
			return later.ports[portID] == nil || later.ports[portID].HostId != h.id
		}
		isApplied := func(held *core.Port) bool {
			return held.ID == portID && slices.ContainsFunc(versions, func(later *tenantVersion) bool { return later.describesPort(h.id, held) })
		}
		if !slices.ContainsFunc(versions, hasLeft) && !slices.ContainsFunc(heldPorts, isApplied) {
			w.recordViolation("waits", "version %d of tenant %d is in force, but %s lacks its port %d", version, tenantID, h.name, portID)
		}
	}
}

// recordInForce binds all later packets to version. If a host lacks its report, the recent flows send one at once.
func (w *waiter) recordInForce(tenantID, version uint64) {
	w.tracef("version %d of tenant %d is in force", version, tenantID)
	w.versionsInForce[tenantID] = append(w.versionsInForce[tenantID], reportedVersion{w.now, version})
	w.statistics["waits"]++
	isCutOff := func(h *host) bool {
		return w.now < h.cutOffUntil && w.oracle.getReportedVersion(h.id, tenantID, w.now) < version && w.hasHeldTenant(h.id, tenantID, version)
	}
	if slices.ContainsFunc(w.hosts, isCutOff) {
		w.statistics["waits_without_cut_off_host"]++
	}
	if w.now >= activeDuration {
		return
	}
	type probedFlow struct {
		sender *vm
		key    connectionKey
	}
	isProbed := map[probedFlow]bool{}
	for _, p := range w.oracle.packets[max(0, len(w.oracle.packets)-probedPacketCount):] {
		if flow := (probedFlow{p.sender, p.connection}); p.sender.tenantID == tenantID && p.kind == kindRequest && !p.isProbe && !isProbed[flow] {
			isProbed[flow] = true
			w.scheduleAfter(0, func() {
				sentCount := len(w.oracle.packets)
				p.sender.sendPacket(kindRequest, p.connection)
				for _, sent := range w.oracle.packets[sentCount:] {
					sent.isProbe = true
				}
			})
		}
	}
}

// verifyFinalWaits requires that each tenant's last version has come into force once all faults have ended. w may be nil.
// After an agent's restart, a session without a mark may never be superseded, and only the host's claim ends the wait.
func (w *waiter) verifyFinalWaits() {
	if w == nil || w.statistics["host_starts"] > len(w.hosts) {
		return
	}
	for _, tenantID := range slices.Sorted(maps.Keys(w.oracle.tenants)) {
		expected := uint64(len(w.oracle.tenants[tenantID]) - 1)
		if actual := w.getVersionInForce(tenantID, w.now+1); actual != expected {
			w.recordViolation("liveness", "tenant %d ended with version %d in force: expected %d", tenantID, actual, expected)
		}
	}
}
