package simulation

// In these histories the guests send at constant rates and nothing fails, but one link becomes slow. They count the datagrams
// and session messages on that link. Connections, dials and the servers' feeds are not simulated; fathom-bench link has those.

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"

	frontendcore "fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/harness/slowlink"
	"fathom.example/fathom/internal/network/packet"
)

const (
	linkHostCount, linkRackSize = 24, 6
	linkTenantName              = "acme"
	// linkWarmup exceeds the time of the first offloads and underlay checks.
	linkWarmup = 10 * time.Second
	// minLinkDelay is that of every datagram and session message.
	minLinkDelay = 200 * time.Microsecond
)

// LinkUsers selects the processes behind a slow link.
type LinkUsers string

// The processes that MeasureLink can put behind the link.
const (
	AllHosts    LinkUsers = "all_hosts"
	OneHost     LinkUsers = "one_host"
	OneGateway  LinkUsers = "one_gateway"
	OneFrontend LinkUsers = "one_frontend"
)

// slowLink counts and delays what passes between the addresses behind it and all others.
type slowLink struct {
	*simulation
	addresses  []netip.AddrPort
	roundTrip  time.Duration
	classifier *slowlink.Classifier
	counts     slowlink.Counts
}

// MeasureLink simulates the history of seed, in which the link of users has no delay during a warm-up, and then the round trip
// and the duration of step.
func MeasureLink(seed uint64, users LinkUsers, step slowlink.Step) (slowlink.Point, error) {
	s := newSimulation(seed, nil)
	link := &slowLink{simulation: s, classifier: slowlink.NewClassifier(nil), counts: slowlink.Counts{}}
	s.slowLink = link
	link.startCluster()
	link.startGuests()
	s.runEvents(linkWarmup)
	link.selectAddresses(users)
	link.roundTrip = step.RoundTrip
	point := slowlink.Point{Step: step}
	for end := time.Second; end <= step.Duration; end += time.Second {
		link.counts = slowlink.Counts{}
		s.runEvents(linkWarmup + end)
		point.Samples = append(point.Samples, slowlink.Sample{Counts: link.counts})
	}
	return point, s.violation
}

func (l *slowLink) selectAddresses(users LinkUsers) {
	switch users {
	case AllHosts:
		for _, h := range l.hosts {
			l.addresses = append(l.addresses, h.address)
		}
	case OneHost:
		l.addresses = append(l.addresses, l.hosts[0].address)
	case OneGateway:
		l.addresses = append(l.addresses, l.gateways[0].address)
	case OneFrontend:
		l.addresses = append(l.addresses, l.frontends[0].address)
	}
}

// startCluster uses the default configuration, and gives each host a standby frontend.
func (l *slowLink) startCluster() {
	s := l.simulation
	for _, g := range s.gateways {
		g.start()
	}
	for index := range frontendCount {
		s.frontends = append(s.frontends, newFrontend(s, index, frontendcore.DefaultConfig()))
	}
	for _, replica := range s.controller.subscribers {
		replica.maxFeedDelay = time.Millisecond
	}
	for index := range linkHostCount {
		h := newHost(s, index)
		h.maxSaveDelay = time.Millisecond
		h.onlyFrontend = s.frontends[index/linkRackSize%frontendCount]
		s.hosts = append(s.hosts, h)
	}
	s.controller.publishStatusPeriodically()
	startOutside(s).runReleaseProtocol()
}

// startGuests gives each host a port that sends to two peers and a load balancer, and resolves names. Every sixth one also has
// a heavy flow. The tenant has a change of its own and one of a port every second.
func (l *slowLink) startGuests() {
	w := l.workload
	w.writeAndUpdateVMs(linkTenantName, parseOperations(`{"create_tenant": {"subnets": ["10.0.0.0/24"]}},
		{"create_load_balancer": {"name": "web", "address": "10.0.0.200", "protocol": "udp", "backend_tag": "web"}}`))
	for index, h := range l.hosts {
		w.writeAndUpdateVMs(linkTenantName, parseOperations(`{"create_port": {"name": "port-%d", "host": %q, "tags": [%q]}}`,
			index, h.name, []string{"web", "other", "other"}[index%3]))
	}
	for index, guest := range w.vms {
		getPeer := func(distance int) netip.Addr { return w.vms[(index+distance)%len(w.vms)].addresses[0] }
		for _, destination := range []netip.Addr{getPeer(2), getPeer(len(w.vms) - 2), netip.MustParseAddr("10.0.0.200")} {
			l.startFlow(guest, destination, time.Second, 100)
		}
		if index%linkRackSize == 0 {
			l.startFlow(guest, getPeer(1), 20*time.Millisecond, 1200)
		}
		l.schedulePeriodically(2*time.Second, func(sequence uint64) {
			query, err := new(dns.Msg).SetQuestion(fmt.Sprintf("name-%d.internal.", sequence), dns.TypeA).Pack()
			mustSucceed(err)
			guest.host.machine.ReceiveTCPQuery(l.now, guest.portID, query, func([]byte) {}, guest.host)
			guest.host.finishStep()
		})
	}
	l.schedulePeriodically(time.Second, func(sequence uint64) { l.controller.write(linkTenantName, newQuotaChange(uint32(100+sequence))) })
	l.schedulePeriodically(time.Second, func(sequence uint64) {
		w.writeAndUpdateVMs(linkTenantName, parseOperations(`{"create_port": {"name": "new-%d", "host": %q}}`,
			sequence, l.hosts[sequence%linkHostCount].name))
	})
}

func (l *slowLink) startFlow(sender *vm, destination netip.Addr, interval time.Duration, payloadLength int) {
	l.schedulePeriodically(interval, func(sequence uint64) {
		datagram := packet.AppendUDP(nil, netip.AddrPortFrom(sender.addresses[0], clientPort), netip.AddrPortFrom(destination, webPort),
			binary.BigEndian.AppendUint64(make([]byte, payloadLength), sequence))
		sender.host.machine.SendPackets(l.now, sender.portID, [][]byte{datagram}, sender.host)
		sender.host.finishStep()
	})
}

// schedulePeriodically starts at a random phase.
func (l *slowLink) schedulePeriodically(interval time.Duration, action func(sequence uint64)) {
	var sequence uint64
	var repeat func()
	repeat = func() {
		action(sequence)
		sequence++
		l.scheduleAfter(interval, repeat)
	}
	l.scheduleAfter(l.drawDuration(interval), repeat)
}

// routePacket returns the delay of a packet, and counts it if it crosses the link.
func (l *slowLink) routePacket(source, destination netip.AddrPort, getKind func(slowlink.Direction) string) time.Duration {
	isOutbound := slices.Contains(l.addresses, source)
	if isOutbound == slices.Contains(l.addresses, destination) {
		return minLinkDelay
	}
	direction := slowlink.Inbound
	if isOutbound {
		direction = slowlink.Outbound
	}
	l.counts.Add(getKind(direction), direction, 1)
	return minLinkDelay + l.roundTrip/2
}

func (l *slowLink) routeDatagram(source, destination netip.AddrPort, datagram []byte) time.Duration {
	return l.routePacket(source, destination, func(direction slowlink.Direction) string {
		return l.classifier.ClassifyDatagram(clockOrigin.Add(l.now), datagram, direction)
	})
}

func (l *slowLink) routeMessage(c *connection, isToHost bool) time.Duration {
	source, destination := c.host.address, c.frontend.address
	if isToHost {
		source, destination = destination, source
	}
	return l.routePacket(source, destination, func(slowlink.Direction) string { return "session message" })
}
