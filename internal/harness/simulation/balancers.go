package simulation

// In these histories the guests open TCP connections and UDP flows through load balancers, from ports and from the outside,
// while backends are added, drained, moved and removed. balancers_guests.go has the guests, and balancers_oracle.go the promises.

import (
	"io"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

const (
	webPort, dnsPort = 80, 53
	// routerTag is the backend tag of the next hop. Only forwarding ports have it.
	routerTag = "router"
)

var (
	routedServer = netip.MustParseAddr("172.16.0.1")
	backendTags  = []string{"web", "dns"}
	// preservingFaults may delay a connection, but must not end it.
	preservingFaults = []string{
		"host_cut_off", "host_reconnect", "host_restart", "host_crash", "widespread_lag", "frontend_stall", "frontend_crash",
		"gateway_stall", "gateway_crash", "direct_partition",
	}
)

// balancerWorkload changes the load balancers and their backends, and drives the guests.
type balancerWorkload struct {
	*outsideWorkload
	judge *balancerOracle
	// sockets belong to a port, so they move with its guest.
	sockets        map[socketKey]*balancedConnection
	nextClientPort uint16
}

// RunBalancers is Run for a history whose packets go through load balancers.
func RunBalancers(seed uint64, trace io.Writer) (Statistics, error) {
	return runHistory(seed, trace, func(s *simulation) {
		w := &balancerWorkload{
			outsideWorkload: startOutside(s), judge: &balancerOracle{simulation: s},
			sockets: map[socketKey]*balancedConnection{}, nextClientPort: clientPort,
		}
		s.balancers = w
		for _, name := range tenantNames {
			w.createTenant(name)
		}
		w.runReleaseProtocol()
		s.scheduleRepeatedly(drawElement(s, 30*time.Millisecond, 150*time.Millisecond, 500*time.Millisecond),
			func() { w.changeBackends(drawElement(s, tenantNames...)) })
		s.scheduleRepeatedly(40*time.Millisecond, w.openConnection)
		faults := slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return kind.name == "direct_path_race" })
		if w.judge.expectsContinuity = s.drawChance(0.8); w.judge.expectsContinuity {
			faults = slices.DeleteFunc(faults, func(kind faultKind) bool { return !slices.Contains(preservingFaults, kind.name) })
		}
		if s.drawChance(0.7) {
			s.scheduleFaults(faults)
		} else {
			s.scheduleAt(time.Second+s.drawDuration(activeDuration/2), w.raceNewBackends)
		}
		s.scheduleAt(activeDuration+recoveryDuration-1500*time.Millisecond, w.startFinalExchanges)
		s.scheduleAt(activeDuration+recoveryDuration-100*time.Millisecond, w.judge.verifyFinalExchanges)
	})
}

// raceNewBackends opens connections on new backends through the only gateway that has them, which then crashes. The first
// host has not heard of them either.
func (w *balancerWorkload) raceNewBackends() {
	end := w.now + time.Second
	w.hosts[0].cutOff(end)
	for _, g := range w.gateways[1:] {
		for shard := range g.stalledUntil {
			g.stalledUntil[shard] = end
		}
	}
	for _, tenant := range tenantNames {
		for _, port := range portNames {
			w.writeAndUpdateVMs(tenant, parseOperations(`{"update_port": {"name": %q, "tags": ["web", "dns"]}}`, port))
		}
	}
	for range 40 {
		w.scheduleAfter(w.drawDuration(400*time.Millisecond), w.openConnection)
	}
	w.scheduleAfter(500*time.Millisecond, func() { w.restartProcess(w.gateways[0].name, end, w.gateways[0].crash, w.gateways[0].start) })
}

// createTenant permits only the openings, so every reply depends on connection tracking.
func (w *balancerWorkload) createTenant(name string) {
	operations := parseOperations(`{"create_tenant": {"subnets": ["10.0.0.0/24", "fd00::/64"]}},
		{"create_rule": {"name": "web", "direction": "ingress", "action": "allow", "protocol": "tcp", "ports": ["80"]}},
		{"create_rule": {"name": "dns", "direction": "ingress", "action": "allow", "protocol": "udp", "ports": ["53"]}},
		{"create_load_balancer": {"name": "web4", "address": "10.0.0.100", "protocol": "tcp", "ports": ["80"], "backend_tag": "web"}},
		{"create_load_balancer": {"name": "dns4", "address": "10.0.0.100", "protocol": "udp", "ports": ["53"], "backend_tag": "dns"}},
		{"create_load_balancer": {"name": "web6", "address": "fd00::100", "protocol": "tcp", "ports": ["80"], "backend_tag": "dns"}},
		{"create_load_balancer": {"name": "dns6", "address": "fd00::100", "protocol": "udp", "backend_tag": "web"}},
		{"create_load_balancer": {"name": "virtual", "address": "10.0.0.101", "protocol": "tcp", "ports": ["80"], "backend_tag": "dns", "passthrough": true}},
		{"create_load_balancer": {"name": "hop", "address": "10.0.0.102", "backend_tag": %q, "passthrough": true}},
		{"create_route": {"name": "routed", "prefix": "172.16.0.0/16", "next_hop_load_balancer": "hop"}}`, routerTag)
	if w.drawChance(0.7) {
		operations = append(operations, parseOperations(`{"delete_rule": {"name": %q}}`, defaultRuleName)...)
	}
	for index, port := range portNames {
		operations = append(operations, w.drawBackendCreation(port, index))
	}
	w.writeAndUpdateVMs(name, operations)
	reserved, change, err := w.controller.registry.Reserve(
		&commandv1.ReserveAddresses{Tenant: name, TenantId: w.tenantIDs[name], Pools: []string{""}, Quota: 16}, poolEpoch, clockOrigin.Add(w.now))
	w.commitRegistryChange(change, err)
	if w.controller.writeWithAddresses(name, reserved, parseOperations(`{"create_public_address": {"name": "front"}},
		{"create_load_balancer": {"name": "public", "public_address": "front", "protocol": "tcp", "ports": ["80"], "backend_tag": "web"}}`)) == nil {
		panic("the catalog has refused the public load balancer")
	}
}

func isForwardingPort(index int) bool { return index >= 3 }

func (w *balancerWorkload) drawTags(index int) []string {
	tags := drawSubset(w.simulation, 0.5, backendTags...)
	if isForwardingPort(index) && w.drawChance(0.7) {
		tags = append(tags, routerTag)
	}
	return tags
}

func (w *balancerWorkload) drawBackendCreation(name string, index int) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{
		Name: name, Host: drawElement(w.simulation, w.hosts...).name, Addresses: getPortAddresses(index), Tags: w.drawTags(index),
		IpForwarding: isForwardingPort(index),
	}}}
}

// changeBackends makes one write, which the catalog may refuse.
func (w *balancerWorkload) changeBackends(tenant string) {
	s := w.simulation
	index := s.random.IntN(len(portNames))
	name := portNames[index]
	port := w.oracle.getLatestVersion(w.tenantIDs[tenant]).findPort(func(port *referencePort) bool { return port.Name == name })
	updateTags := func(tags []string) []*fathomv1.Operation {
		update := &fathomv1.UpdatePort{Name: name, Tags: tags, UpdateFields: []string{"tags"}}
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}}}
	}
	var operations []*fathomv1.Operation
	switch choice := s.random.IntN(100); {
	case choice < 25:
		operations = updateTags(slices.Compact(slices.Sorted(slices.Values(slices.Concat(port.Tags, w.drawTags(index))))))
	case choice < 45:
		operations = updateTags(w.drawTags(index))
	case choice < 70:
		operations = parseOperations(`{"update_port": {"name": %q, "draining": %t, "update_fields": ["draining"]}}`, name, s.drawChance(0.4))
	case choice < 82:
		if s.drawChance(0.5) { // The handoff is late.
			w.findGuest(port.TenantId, port.Id).host.cutOff(s.now + s.drawDuration(maxFaultDuration))
			s.scheduleAfter(time.Second, func() { w.repeatReplies(port.Id) })
		}
		operations = parseOperations(`{"move_port": {"name": %q, "host": %q}}`, name, drawElement(s, s.hosts...).name)
	case choice < 84:
		operations = append(parseOperations(`{"delete_port": {"name": %q}}`, name), w.drawBackendCreation(name, index))
	case choice < 90:
		operations = parseOperations(`{"update_load_balancer": {"name": %q, "ports": [%q]}}`,
			drawElement(s, "web4", "virtual"), drawElement(s, "80", "80", "81"))
	case choice < 93:
		operations = parseOperations(`{"create_rule": {"name": "deny", "direction": %q, "action": "deny", "priority": 1, "target_tags": [%q], "remote_tags": [%q]}}`,
			drawElement(s, "ingress", "egress"), drawElement(s, backendTags...), drawElement(s, backendTags...))
	default:
		operations = parseOperations(`{"delete_rule": {"name": "deny"}}`)
	}
	w.writeAndUpdateVMs(tenant, operations)
}

// referenceBalancer is the oracle's form of a load balancer. The workload gives it at most one port number.
type referenceBalancer struct {
	*fathomv1.LoadBalancer
	address netip.Addr
}

// findBalancer returns the load balancer that takes the packets for server, or nil.
func (v *tenantVersion) findBalancer(protocol string, server netip.AddrPort) *referenceBalancer {
	if server.Addr() == routedServer {
		return v.balancers["hop"]
	}
	for _, candidate := range v.balancers {
		if candidate.address == server.Addr() && (candidate.Protocol == "any" || candidate.Protocol == protocol) &&
			(len(candidate.Ports) == 0 || strings.Join(candidate.Ports, ",") == strconv.Itoa(int(server.Port()))) {
			return candidate
		}
	}
	return nil
}

// hasBackend accepts nil for both.
func (b *referenceBalancer) hasBackend(port *referencePort) bool {
	return b != nil && port != nil && slices.Contains(port.Tags, b.BackendTag)
}
