package simulation

import (
	"net/netip"
	"time"

	gatewaycore "fathom.example/fathom/internal/gateway/core"
)

const maxFaultDuration = 3 * time.Second

// faultKind injects one fault, which ends at end.
type faultKind struct {
	name   string
	inject func(s *simulation, end time.Duration)
}

var faultKinds = []faultKind{
	{"host_cut_off", (*simulation).cutOffHost},
	{"host_reconnect", func(s *simulation, _ time.Duration) { drawElement(s, s.hosts...).reconnect() }},
	{"host_restart", func(s *simulation, end time.Duration) { s.restartHost(end, (*host).stopGracefully) }},
	{"host_crash", func(s *simulation, end time.Duration) { s.restartHost(end, (*host).crash) }},
	{"host_rollback", func(s *simulation, end time.Duration) {
		s.restartHost(end, func(h *host) {
			h.crash()
			h.rollBackDisk()
		})
	}},
	{"widespread_lag", (*simulation).delayManyProcesses},
	{"long_outage", func(s *simulation, _ time.Duration) { s.cutOffPartOfCluster(s.now + maxFaultDuration) }},
	{"direct_path_race", (*simulation).raceDirectPath},
	{"frontend_stall", (*simulation).stallFrontend},
	{"frontend_crash", (*simulation).crashFrontend},
	{"gateway_stall", (*simulation).stallGateway},
	{"gateway_crash", (*simulation).crashGateway},
	{"direct_partition", func(s *simulation, end time.Duration) {
		s.partitionEndpoints(drawElement(s, s.hosts...).address, drawElement(s, s.hosts...).address, end)
	}},
	{"gateway_partition", func(s *simulation, end time.Duration) {
		s.partitionEndpoints(drawElement(s, s.hosts...).address, drawElement(s, s.gateways...).address, end)
	}},
	{"subpath_failure", (*simulation).cutSubpaths},
	{"loss", func(s *simulation, end time.Duration) {
		s.network.lossUntil = end
		s.oracle.recordPoolFault(end)
	}},
	{"delay", func(s *simulation, end time.Duration) { s.network.delayUntil = end }},
	{"replay", func(s *simulation, end time.Duration) { s.network.replayUntil = end }},
	{"forgery", func(s *simulation, end time.Duration) { s.network.forgeryUntil = end }},
}

// scheduleFaults uses a random subset of allKinds, so that some histories have many faults of one
// kind, and none of the kinds that would excuse their consequences.
func (s *simulation) scheduleFaults(allKinds []faultKind) {
	kinds := drawSubset(s, drawElement(s, 0.2, 0.5, 1), allKinds...)
	if len(kinds) == 0 {
		return
	}
	s.scheduleRepeatedly(drawElement(s, 100*time.Millisecond, 400*time.Millisecond), func() {
		limit := drawElement(s, 20*time.Millisecond, 200*time.Millisecond, time.Second, maxFaultDuration)
		kind := drawElement(s, kinds...)
		end := s.now + limit - s.drawDuration(limit/2)
		s.tracef("fault %s until %v", kind.name, end)
		s.statistics["faults_"+kind.name]++
		kind.inject(s, end)
	})
}

func (s *simulation) cutOffHost(end time.Duration) { drawElement(s, s.hosts...).cutOff(end) }

func (h *host) cutOff(end time.Duration) {
	h.tracef("%s is cut off", h.name)
	h.cutOffUntil = max(h.cutOffUntil, end)
	if h.drawChance(0.5) {
		h.reconnect()
	}
}

// delayManyProcesses leaves hosts and gateways at several different versions.
func (s *simulation) delayManyProcesses(end time.Duration) {
	s.cutOffHost(end)
	s.cutOffHost(end)
	for range 4 {
		s.scheduleAfter(s.drawDuration(end-s.now), func() { s.stallGateway(end) })
	}
}

// cutOffPartOfCluster keeps a gateway and up to two hosts at their versions, while the underlay replays packets.
func (s *simulation) cutOffPartOfCluster(end time.Duration) {
	if !s.gateways[0].isStalled() {
		s.gateways[0].stall(end)
		s.cutOffHost(end)
		s.cutOffHost(end)
		s.network.replayUntil = end
	}
}

// raceDirectPath changes the destination of an offloaded flow twice in quick succession. The
// gateways stall between the two, and the source hears neither its frontend nor its peer.
func (s *simulation) raceDirectPath(end time.Duration) {
	sender := s.workload.directSender
	receiver := s.workload.directReceiver
	if sender == nil {
		return
	}
	sender.host.cutOff(end)
	s.cutLink(receiver.host.address, sender.host.address, end)
	s.workload.changePort(receiver, drawElement(s, changeHost, changeHost, changeSwapAddresses))
	for _, g := range s.gateways {
		g.stall(end)
	}
	s.scheduleAfter(s.drawDuration(20*time.Millisecond), func() {
		s.workload.changePort(
			receiver,
			drawElement(s, changeHost, changeRecreate, changeSwapAddresses, changeSwapAddresses),
		)
	})
}

// restartProcess calls stop now and start at end.
func (s *simulation) restartProcess(name string, end time.Duration, stop, start func()) {
	s.tracef("%s stops", name)
	stop()
	s.scheduleAt(end, func() {
		s.tracef("%s starts", name)
		start()
	})
}

func (s *simulation) restartHost(end time.Duration, stop func(*host)) {
	if h := drawElement(s, s.hosts...); h.isRunning() {
		s.restartProcess(h.name, end, func() { stop(h) }, h.start)
	}
}

func (s *simulation) crashFrontend(end time.Duration) {
	if f := drawElement(s, s.frontends...); f.isRunning() {
		s.restartProcess(f.name, end, f.crash, f.start)
	}
}

func (s *simulation) crashGateway(end time.Duration) {
	if g := drawElement(s, s.gateways...); g.isRunning() {
		s.oracle.recordPoolFault(end)
		s.restartProcess(g.name, end, g.crash, g.start)
	}
}

func (s *simulation) stallFrontend(end time.Duration) { drawElement(s, s.frontends...).stallFeed(end) }

func (s *simulation) stallGateway(end time.Duration) { drawElement(s, s.gateways...).stall(end) }

// stall lets only the first gateway lag for longer than it can hold a packet. Its peers
// then have every version in time, so lag excuses no loss.
func (g *gateway) stall(end time.Duration) {
	if g != g.gateways[0] {
		end = min(end, g.now+gatewaycore.HoldTimeout/2)
	}
	g.stallFeed(end)
}

// stallFeed delays the new records of some shards until end.
func (s *subscriber) stallFeed(end time.Duration) {
	for shard := range s.stalledUntil {
		if s.drawChance(0.8) {
			s.tracef("%s stalls in shard %d", s.name, shard)
			s.stalledUntil[shard] = max(s.stalledUntil[shard], end)
		}
	}
	if s.drawChance(0.3) {
		s.scheduleAt(end, s.reloadSnapshot)
	}
}

// partitionEndpoints cuts one direction between two endpoints, or both.
func (s *simulation) partitionEndpoints(first, second netip.AddrPort, end time.Duration) {
	for _, cut := range drawSubset(s, 0.7, link{first, second}, link{second, first}) {
		s.cutLink(cut.source, cut.destination, end)
	}
}

func (s *simulation) cutLink(source, destination netip.AddrPort, end time.Duration) {
	s.tracef("%v cannot reach %v", source.Addr(), destination.Addr())
	s.network.partitions[link{source, destination}] = &partition{
		lastConfirmationAt: s.now, end: end, firstLossAt: map[flowSubpath]time.Duration{},
	}
}

// cutSubpaths cuts about half of the subpaths from the sender of an offloaded flow to its receiver.
func (s *simulation) cutSubpaths(end time.Duration) {
	if sender := s.workload.directSender; sender != nil {
		cut := link{sender.host.address, s.workload.directReceiver.host.address}
		s.cutLink(cut.source, cut.destination, end)
		s.network.partitions[cut].workingSubpaths = drawElement[uint16](s, 0x5555, 0xaaaa, 0xff00)
	}
}
