package simulation

import (
	"io"
	"net/netip"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/model"
)

// registrationRetryInterval separates the repetitions of a frontend's latest registration.
const registrationRetryInterval = 100 * time.Millisecond

// registrarScripts are the orders of faults that need each condition under which a wait skips a frontend.
var registrarScripts = [][]episodeStep{
	// A rule from before the last clearance, one from after it, and one from after the version.
	{startHeavyFlow, doNothing, partitionSubject, toggleFirewall},
	{partitionSubject, hideOtherFrontends, startHeavyFlow, doNothing, toggleFirewall},
	{partitionSubject, toggleFirewall, doNothing, startHeavyFlow},
	// The same with one end at another frontend, and with hosts that bring their rules.
	{startHeavyFlow, moveOneHostToPeer, doNothing, partitionSubject, cutOffAllHosts, toggleFirewall},
	{startHeavyFlow, moveHostsToPeer, moveHostsToSubject, partitionSubject, toggleFirewall},
	// A changed port.
	{partitionSubject, changeRandomPort},
	{cutOffAllHosts, changeRandomPort, partitionSubject, toggleFirewall},
	{partitionSubject, growSubnet},
	// A registrar that lags, or that restarts.
	{partitionSubject, stallPeerTenants, hideOtherFrontends, toggleFirewall, doNothing, startHeavyFlow},
	{withholdClearances, stallSubjectTenants, hideOtherFrontends, startHeavyFlow, hidePeer, restartPeerGracefully, doNothing, toggleFirewall},
	{partitionSubject, hideOtherFrontends, toggleFirewall, crashPeer, partitionPeer, startPeer, startHeavyFlow},
	// Registrars that are dropped, or removed.
	{partitionSubject, dropRegistrars, toggleFirewall, doNothing, startHeavyFlow},
	{partitionSubject, hideOtherFrontends, toggleFirewall, hidePeer, removePeerAndTellSubject, dropRegistrars, startHeavyFlow},
	{partitionSubject, joinSteps(hideOtherFrontends, hidePeer, toggleFirewall), dropRegistrars, resetSubject, startHeavyFlow},
	{joinSteps(hideOtherFrontends, hidePeer, withholdClearances, dropRegistrars), resetSubject, stallSubjectTenants, toggleFirewall, startHeavyFlow},
	// A start from a frontend that a wait has skipped.
	{partitionSubject, toggleFirewall, doNothing, restartGatewayInPartition},
}

// RunRegistrars is RunWaits, or RunServers with faults that make waits skip a frontend, with enough frontends for registrars.
func RunRegistrars(seed uint64, trace io.Writer) (statistics Statistics, violation error) {
	return runHistory(seed, trace, func(s *simulation) {
		s.addRegistrars()
		if s.drawChance(0.3) {
			startWaitHistory(s)
			return
		}
		set := s.startServerHistory()
		for start := 600 * time.Millisecond; start+episodeDuration/2 < activeDuration; start += episodeDuration {
			s.scheduleAt(start, func() { set.startRegistrarEpisode(registrarScripts, episodeDuration) })
		}
	})
}

// addRegistrars starts enough further frontends for each to have registrars.
func (s *simulation) addRegistrars() {
	for range drawElement(s, 1, 2) {
		s.frontends = append(s.frontends, newFrontend(s, len(s.frontends), s.frontends[0].config))
	}
	s.controller.announcesFrontends = true
	for _, f := range s.frontends {
		f.maxRegistrationDelay = drawElement(s, time.Millisecond, 30*time.Millisecond)
		f.repeatRegistration()
	}
}

// startRegistrarEpisode runs one of scripts, whose subject is a frontend with all hosts, and whose peer is one of its registrars.
func (set *serverSet) startRegistrarEpisode(scripts [][]episodeStep, duration time.Duration) {
	frontends := set.all[len(set.gateways):]
	indexes := set.random.Perm(len(frontends))
	e := &episode{
		serverSet: set, subject: frontends[indexes[0]], peer: frontends[indexes[1]],
		end: set.now + duration*3/4, startPositions: set.controller.getHead(),
	}
	name, _ := e.subject.frontend.core.FindRegistrar(set.random.IntN(core.RegistrarCount))
	if index := slices.IndexFunc(frontends, func(server *listedServer) bool { return server.name == name }); index >= 0 {
		e.peer = frontends[index]
	}
	set.allowsRemovals = true
	e.runScript(slices.Concat([]episodeStep{moveHostsToSubject}, set.drawScript(scripts)))
	set.scheduleAt(e.end, func() {
		for _, server := range frontends {
			server.frontend.isHiddenFromPeers, server.frontend.withholdsClearances = false, false
		}
	})
}

// listFrontendMembers returns the frontends' part of the membership.
func (c *controller) listFrontendMembers() (members []*feedv1.Member) {
	for _, f := range c.frontends {
		state := feedv1.MemberState_MEMBER_STATE_SERVING
		if !f.isRunning() && !c.isPoolMisjudged {
			state = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
		}
		members = append(members, &feedv1.Member{Name: f.name, State: state, Info: &feedv1.MemberInfo{Address: f.address.String()}})
	}
	return members
}

func (f *frontend) repeatRegistration() {
	f.scheduleAfter(f.drawDuration(2*registrationRetryInterval), f.repeatRegistration)
	f.sendRegistration()
}

// sendRegistration gives each registrar the latest registration. Both directions have independent delays.
func (f *frontend) sendRegistration() {
	if !f.isRunning() {
		return
	}
	sender, registration := f.core, f.core.GetRegistration()
	for index := range core.RegistrarCount {
		name, _ := sender.FindRegistrar(index)
		registrarIndex := slices.IndexFunc(f.frontends, func(candidate *frontend) bool { return candidate.name == name })
		if registrarIndex < 0 {
			continue
		}
		registrar := f.frontends[registrarIndex]
		receiver := registrar.core
		f.scheduleAfter(f.drawDuration(f.maxRegistrationDelay), func() {
			if receiver == nil || registrar.core != receiver || registrar.isHiddenFromPeers {
				return
			}
			answer, err := receiver.AnswerRegistration(registration)
			if err != nil {
				return
			}
			answer.Address = registrar.address.String()
			f.scheduleAfter(f.drawDuration(f.maxRegistrationDelay), func() {
				if f.core == sender {
					f.statistics["registration_answers"]++
					sender.ConfirmRegistration(name, answer)
					f.poll()
				}
			})
		})
	}
}

func hidePeer(e *episode)           { e.peer.frontend.isHiddenFromPeers = true }
func withholdClearances(e *episode) { e.subject.frontend.withholdsClearances = true }

// hideOtherFrontends leaves the subject only the peer as a registrar that answers.
func hideOtherFrontends(e *episode) {
	for _, f := range e.frontends {
		f.isHiddenFromPeers = f != e.peer.frontend
	}
}

func moveOneHostToPeer(e *episode) {
	h := drawElement(e.simulation, e.hosts...)
	h.onlyFrontend = e.peer.frontend
	h.reconnect()
}

func dropRegistrars(e *episode) {
	if e.subject.isRunning() {
		_ = e.subject.frontend.core.PreparePeerBarrier() // The error says that the registrars have yet to answer.
	}
}

func resetSubject(e *episode) {
	e.updateList(&commandv1.ServerListCommand{ResetFrontends: []string{e.subject.name}})
	e.subject.deliverSystemShard()
}

func restartPeerGracefully(e *episode) {
	swapped := *e
	swapped.subject = e.peer
	restartSubjectGracefully(&swapped)
}

func removePeerAndTellSubject(e *episode) {
	removePeer(e)
	e.subject.deliverSystemShard()
}

func restartGatewayInPartition(e *episode) {
	server := e.all[e.random.IntN(len(e.gateways))]
	server.crash()
	server.setPartitioned(true)
	server.start(e.startPositions)
	e.scheduleAt(e.end, func() { server.setPartitioned(false) })
}

// deliverSystemShard gives a server all of shard 0, even in a partition.
func (l *listedServer) deliverSystemShard() {
	if l.isRunning() {
		l.applyRecords(l.state, model.SystemShard, uint64(len(l.controller.logs[model.SystemShard])), l.observer)
		l.handleAdvance()
	}
}

// growSubnet changes the configuration of every port.
func growSubnet(e *episode) {
	versions := e.oracle.tenants[e.workload.getTenantID(tenantNames[0])]
	grown := netip.PrefixFrom(subnets[0].Addr(), subnets[0].Bits()-versions[len(versions)-1].subnetGrowthBits-1)
	update := &fathomv1.UpdateSubnet{Name: "subnet-1", Prefix: grown.String()}
	e.controller.write(tenantNames[0], &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateSubnet{UpdateSubnet: update}})
}

// joinSteps returns a step that runs steps at one time.
func joinSteps(steps ...episodeStep) episodeStep {
	return func(e *episode) {
		for _, step := range steps {
			step(e)
		}
	}
}
