package simulation

import (
	"io"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/controller/clearance"
	"fathom.example/fathom/internal/model"
)

// waitHistory keeps a server list whose gateways never stop, and whose frontends restart with a linearizable read.
type waitHistory struct {
	*simulation
	processIDs map[*frontend]uint64
	// steadyFlow is nil if the history has the random workload.
	steadyFlow *steadyFlow
}

// RunWaits is Run for a history in which a controller waits for every version, while hosts lose their sessions.
func RunWaits(seed uint64, trace io.Writer) (statistics Statistics, violation error) {
	return runHistory(seed, trace, startWaitHistory)
}

func startWaitHistory(s *simulation) {
	h := &waitHistory{simulation: s, processIDs: map[*frontend]uint64{}}
	command := &commandv1.ServerListCommand{Activate: true}
	for _, g := range s.gateways {
		server := &statev1.ListedServer{Role: model.RoleGateway, Name: g.name, Address: g.address.String(), ProcessId: 1}
		command.Requests = append(command.Requests, &statev1.ListingRequest{Server: server})
	}
	for _, f := range s.frontends {
		h.processIDs[f] = 1
		command.Requests = append(command.Requests, h.newListingRequest(f))
	}
	h.updateServers(command)
	s.startWaiter(func(f *frontend) uint64 { return h.processIDs[f] }, h.checkGateways)

	faults := []faultKind{
		{"direct_pair_cut_off", h.cutOffDirectPair},
		{"direct_pair_moves", h.moveDirectPair},
		{"direct_pair_loses_change", h.cutOffDirectPairAfterChange},
		{"delayed_hello", h.delayHello},
		{"abandoned_session", (*simulation).abandonSession},
		{"clearance_stall", func(s *simulation, end time.Duration) { drawElement(s, s.waiter.links...).stalledUntil = end }},
		{"clearance_restart", func(s *simulation, _ time.Duration) { drawElement(s, s.waiter.links...).startedCore = nil }},
		{"frontend_restart", func(_ *simulation, end time.Duration) { h.restartFrontend(end) }},
	}
	for _, kind := range faultKinds {
		if slices.Contains([]string{"host_cut_off", "host_reconnect", "host_crash", "host_rollback", "frontend_stall", "gateway_stall"}, kind.name) {
			faults = append(faults, kind)
		}
	}
	if s.drawChance(0.3) {
		s.workload = newWorkload(s)
	} else {
		h.steadyFlow = startSteadyFlow(s)
		hiding := faultKind{"hidden_rules", func(*simulation, time.Duration) { h.hideRules() }}
		faults = drawElement(s, append(faults, hiding), []faultKind{hiding})
	}
	s.scheduleFaults(faults)
}

func (w *waitHistory) newListingRequest(f *frontend) *statev1.ListingRequest {
	list := w.controller.registry.Replica().Servers()
	return &statev1.ListingRequest{
		Server:    &statev1.ListedServer{Role: model.RoleFrontend, Name: f.name, Address: f.address.String(), ProcessId: w.processIDs[f]},
		ListIndex: list.Index, ListedProcessId: list.Find(model.RoleFrontend, f.name).GetProcessId(),
	}
}

func (w *waitHistory) updateServers(command *commandv1.ServerListCommand) {
	if change := w.controller.registry.UpdateServers(uint64(len(w.controller.logs[model.SystemShard])+1), command); change != nil {
		w.tracef("the server list changes: %v", change.ServerList)
		w.controller.commitChange(model.SystemShard, change)
	}
}

func (w *waitHistory) checkGateways(query clearance.Query) bool {
	version := query.Version
	return !slices.ContainsFunc(w.gateways, func(g *gateway) bool { return g.state.Positions.Indexes[version.Shard] < version.Index })
}

// restartFrontend lists the new process some time after it has begun to serve.
func (w *waitHistory) restartFrontend(end time.Duration) {
	f := drawElement(w.simulation, w.frontends...)
	if !f.isRunning() {
		return
	}
	w.restartProcess(f.name, end, f.crash, func() {
		w.processIDs[f]++
		f.start()
		for shard, log := range w.controller.logs {
			f.applyRecords(f.state, shard, uint64(len(log)), f.observer)
		}
		w.scheduleAfter(w.drawDuration(time.Second/2), func() {
			w.updateServers(&commandv1.ServerListCommand{Requests: []*statev1.ListingRequest{w.newListingRequest(f)}})
		})
	})
}

// hideRules may also restart a frontend just after the hosts are cut off, so that it forgets their rules.
func (w *waitHistory) hideRules() {
	if end, hasStarted := w.steadyFlow.hideRulesBehindDelayedHello(); hasStarted && w.drawChance(0.5) {
		w.scheduleAt(end, func() { w.restartFrontend(end) })
	}
}

// listDirectHosts returns the hosts at the two ends of the last direct delivery.
func (s *simulation) listDirectHosts() []*host {
	if s.workload.directSender == nil {
		return nil
	}
	return slices.Compact([]*host{s.workload.directSender.host, s.workload.directReceiver.host})
}

// changeDirectPair makes a change that is likely to revoke the last direct flow, and that leaves its hosts no changed port.
func (w *waitHistory) changeDirectPair() {
	s := w.simulation
	switch guest := s.workload.directReceiver; {
	case w.steadyFlow != nil:
		w.steadyFlow.setDenied(true)
	case guest != nil && s.drawChance(0.5):
		s.workload.changePort(drawElement(s, guest, s.workload.directSender), changeDelete)
	default:
		s.workload.toggleServerPort()
	}
}

func (w *waitHistory) cutOffDirectPair(s *simulation, end time.Duration) {
	for _, h := range s.listDirectHosts() {
		h.cutOff(end)
	}
	s.scheduleAfter(s.drawDuration((end-s.now)/2), w.changeDirectPair)
}

// cutOffDirectPairAfterChange keeps the sessions open, so that the frontends send what the hosts do not receive.
func (w *waitHistory) cutOffDirectPairAfterChange(s *simulation, end time.Duration) {
	for _, h := range s.listDirectHosts() {
		h.cutOffUntil = max(h.cutOffUntil, end)
	}
	w.changeDirectPair()
}

// moveDirectPair has both hosts bring their rules to a new session, and cuts them off while that starts.
func (w *waitHistory) moveDirectPair(s *simulation, end time.Duration) {
	for _, h := range s.listDirectHosts() {
		h.reconnect()
		s.scheduleAfter(s.drawDuration(maxReconnectDelay+4*h.maxSessionDelay), func() { h.cutOff(end) })
	}
	s.scheduleAfter(s.drawDuration(2*maxReconnectDelay), w.changeDirectPair)
}

// delayHello has hosts give up a session whose Hello arrives only at end, when they have opened others or restarted. The
// hosts are cut off just before.
func (w *waitHistory) delayHello(s *simulation, end time.Duration) {
	for _, h := range s.hosts {
		h.sendDelayedHello(end)
		h.restartSometimes(0.3)
		s.scheduleAt(end-time.Microsecond, func() { h.cutOffUntil = max(h.cutOffUntil, min(end+time.Second, activeDuration+maxFaultDuration)) })
	}
	s.scheduleAt(end, w.changeDirectPair)
}

func (h *host) sendDelayedHello(arrivalTime time.Duration) {
	if f := drawElement(h.simulation, h.frontends...); h.isRunning() && f.isRunning() {
		h.reconnect()
		delayed := &connection{simulation: h.simulation, host: h, frontend: f, core: f.core, toFrontendAt: arrivalTime}
		delayed.sendHello(h.machine.StartSession(nil), nil)
		delayed.close()
	}
}

func (h *host) restartSometimes(probability float64) {
	if h.isRunning() && h.drawChance(probability) {
		h.crash()
		h.start()
	}
}
