package simulation

import (
	"io"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

// waitHistory keeps a server list whose gateways never stop, and whose frontends restart with a linearizable read.
type waitHistory struct {
	*simulation
	processIDs map[*frontend]uint64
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
	s.workload = newWorkload(s)

	faults := []faultKind{
		{"direct_pair_cut_off", (*simulation).cutOffDirectPair},
		{"direct_pair_moves", (*simulation).moveDirectPair},
		{"direct_pair_loses_change", (*simulation).cutOffDirectPairAfterChange},
		{"delayed_hello", (*simulation).delayHello},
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
	s.scheduleFaults(faults)
}

func (h *waitHistory) newListingRequest(f *frontend) *statev1.ListingRequest {
	list := h.controller.registry.Replica().Servers()
	return &statev1.ListingRequest{
		Server:    &statev1.ListedServer{Role: model.RoleFrontend, Name: f.name, Address: f.address.String(), ProcessId: h.processIDs[f]},
		ListIndex: list.Index, ListedProcessId: list.Find(model.RoleFrontend, f.name).GetProcessId(),
	}
}

func (h *waitHistory) updateServers(command *commandv1.ServerListCommand) {
	if change := h.controller.registry.UpdateServers(uint64(len(h.controller.logs[model.SystemShard])+1), command); change != nil {
		h.tracef("the server list changes: %v", change.ServerList)
		h.controller.commitChange(model.SystemShard, change)
	}
}

func (h *waitHistory) checkGateways(_ *model.ServerList, version *queryv1.AwaitedVersion) bool {
	return !slices.ContainsFunc(h.gateways, func(g *gateway) bool { return g.state.Positions.Indexes[version.Shard] < version.Index })
}

// restartFrontend lists the new process some time after it has begun to serve.
func (h *waitHistory) restartFrontend(end time.Duration) {
	f := drawElement(h.simulation, h.frontends...)
	if !f.isRunning() {
		return
	}
	h.restartProcess(f.name, end, f.crash, func() {
		h.processIDs[f]++
		f.start()
		for shard, log := range h.controller.logs {
			f.applyRecords(f.state, shard, uint64(len(log)), f.observer)
		}
		h.scheduleAfter(h.drawDuration(time.Second/2), func() {
			h.updateServers(&commandv1.ServerListCommand{Requests: []*statev1.ListingRequest{h.newListingRequest(f)}})
		})
	})
}

// listDirectHosts returns the hosts at the two ends of the last direct delivery.
func (s *simulation) listDirectHosts() []*host {
	if s.workload.directSender == nil {
		return nil
	}
	return slices.Compact([]*host{s.workload.directSender.host, s.workload.directReceiver.host})
}

// changeDirectPair makes a change that is likely to revoke the last direct flow, and that leaves its hosts no changed port.
func (s *simulation) changeDirectPair() {
	if guest := s.workload.directReceiver; guest != nil && s.drawChance(0.5) {
		s.workload.changePort(drawElement(s, guest, s.workload.directSender), changeDelete)
	} else {
		s.workload.toggleServerPort()
	}
}

func (s *simulation) cutOffDirectPair(end time.Duration) {
	for _, h := range s.listDirectHosts() {
		h.cutOff(end)
	}
	s.scheduleAfter(s.drawDuration((end-s.now)/2), s.changeDirectPair)
}

// cutOffDirectPairAfterChange keeps the sessions open, so that the frontends send what the hosts do not receive.
func (s *simulation) cutOffDirectPairAfterChange(end time.Duration) {
	for _, h := range s.listDirectHosts() {
		h.cutOffUntil = max(h.cutOffUntil, end)
	}
	s.changeDirectPair()
}

// moveDirectPair has both hosts bring their rules to a new session, and cuts them off while that starts.
func (s *simulation) moveDirectPair(end time.Duration) {
	for _, h := range s.listDirectHosts() {
		h.reconnect()
		s.scheduleAfter(s.drawDuration(maxReconnectDelay+4*h.maxSessionDelay), func() { h.cutOff(end) })
	}
	s.scheduleAfter(s.drawDuration(2*maxReconnectDelay), s.changeDirectPair)
}

// delayHello has hosts give up a session whose Hello arrives only at end, when they have opened others or restarted. The
// hosts are cut off just before.
func (s *simulation) delayHello(end time.Duration) {
	for _, h := range s.hosts {
		f := drawElement(s, s.frontends...)
		if !h.isRunning() || !f.isRunning() {
			continue
		}
		h.reconnect()
		delayed := &connection{simulation: s, host: h, frontend: f, core: f.core, toFrontendAt: end}
		delayed.sendHello(h.machine.StartSession(nil), nil)
		delayed.close()
		if s.drawChance(0.3) {
			h.crash()
			h.start()
		}
		s.scheduleAt(end-time.Microsecond, func() { h.cutOffUntil = max(h.cutOffUntil, min(end+time.Second, activeDuration+maxFaultDuration)) })
	}
	s.scheduleAt(end, s.changeDirectPair)
}
