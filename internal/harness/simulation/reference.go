package simulation

import (
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/policy/policytest"
)

// tenantVersion is the oracle's model of one version of a tenant, as docs/network-model.md defines
// it. It is built from the API's results, and shares no code with the packages model and policy.
// A deleted tenant has a last version without resources.
type tenantVersion struct {
	logIndex    uint64
	committedAt time.Duration
	isDeleted   bool
	ports       map[uint64]*referencePort
	rules       map[string]referenceRule
	routes      map[string]referenceRoute
	balancers   map[string]*referenceBalancer
	// subnetGrowthBits is the number of bits by which the IPv4 subnet has grown. No packet uses the added addresses.
	subnetGrowthBits int
}

type referencePort struct {
	*fathomv1.Port
	addresses []netip.Addr
}

type referenceRule = *policytest.Rule[string]

type referenceRoute struct {
	prefix        netip.Prefix
	nextHopPortID uint64
}

// service is a protocol by its name in the API, and a destination port or 0.
type service struct {
	protocol string
	port     uint16
}

func newTenantVersion() *tenantVersion {
	return &tenantVersion{
		ports:     map[uint64]*referencePort{},
		rules:     map[string]referenceRule{},
		routes:    map[string]referenceRoute{},
		balancers: map[string]*referenceBalancer{},
	}
}

// applyWrite returns the next version.
func (v *tenantVersion) applyWrite(operations []*fathomv1.Operation, results []*fathomv1.OperationResult) *tenantVersion {
	next := &tenantVersion{ports: maps.Clone(v.ports), rules: maps.Clone(v.rules), routes: maps.Clone(v.routes)}
	next.balancers, next.subnetGrowthBits = maps.Clone(v.balancers), v.subnetGrowthBits
	for index, operation := range operations {
		port := results[index].GetPort()
		rule := results[index].GetRule()
		route := results[index].GetRoute()
		balancer := results[index].GetLoadBalancer()
		switch {
		case operation.GetDeleteTenant() != nil:
			return &tenantVersion{isDeleted: true}
		case operation.GetCreateTenant() != nil:
			next.rules[defaultRuleName] = convertRule(&fathomv1.FirewallRule{
				Direction: "ingress", Action: "allow", Protocol: "any", Priority: new(uint32(65534)),
				Id: 1, RemotePrefixes: []string{"internal"},
			})
		case operation.GetUpdateSubnet() != nil:
			next.subnetGrowthBits = subnets[0].Bits() - netip.MustParsePrefix(results[index].GetSubnet().Prefix).Bits()
		case operation.GetDeletePort() != nil:
			delete(next.ports, port.Id)
		case operation.GetDeleteRule() != nil:
			delete(next.rules, rule.Name)
		case operation.GetDeleteRoute() != nil:
			delete(next.routes, route.Name)
		case balancer != nil:
			next.balancers[balancer.Name] = &referenceBalancer{balancer, netip.MustParseAddr(balancer.Address)}
		case port != nil:
			next.ports[port.Id] = &referencePort{port, parseAll(port.Addresses, netip.MustParseAddr)}
		case rule != nil:
			next.rules[rule.Name] = convertRule(rule)
		case route != nil:
			added := referenceRoute{prefix: netip.MustParsePrefix(route.Prefix)}
			if nextHop := next.findPort(func(port *referencePort) bool { return port.Name == route.NextHop }); nextHop != nil {
				added.nextHopPortID = nextHop.Id
			}
			next.routes[route.Name] = added
		}
	}
	return next
}

var protocolNumbers = map[string]uint8{"any": 0, "icmp": 1, "tcp": 6, "udp": 17, "icmpv6": 58}

// convertRule supports single port numbers only, which is all that the workload writes.
func convertRule(message *fathomv1.FirewallRule) referenceRule {
	return &policytest.Rule[string]{
		ID:             message.Id,
		Priority:       message.GetPriority(),
		Direction:      policytest.Direction(message.Direction),
		IsDeny:         message.Action == "deny",
		Protocol:       protocolNumbers[message.Protocol],
		RemotePrefixes: slices.Concat(parseAll(message.RemotePrefixes, expandPrefix)...),
		RemoteTags:     message.RemoteTags,
		TargetTags:     message.TargetTags,
		PortRanges: parseAll(message.Ports, func(text string) [2]uint16 {
			port, _ := strconv.Atoi(text)
			return [2]uint16{uint16(port), uint16(port)}
		}),
	}
}

func expandPrefix(text string) []netip.Prefix {
	switch text {
	case "internal":
		return subnets
	case "external":
		return []netip.Prefix{{}} // It contains no address, since findReceiver judges no packet of the outside.
	}
	return []netip.Prefix{netip.MustParsePrefix(text)}
}

func parseAll[T any](texts []string, parse func(string) T) (values []T) {
	for _, text := range texts {
		values = append(values, parse(text))
	}
	return values
}

// findPort returns the only port that matches, or nil.
func (v *tenantVersion) findPort(matches func(*referencePort) bool) *referencePort {
	for _, port := range v.ports {
		if matches(port) {
			return port
		}
	}
	return nil
}

// findSource returns the sender's port if it is bound to the sender's host and may use the source address.
func (v *tenantVersion) findSource(p *sentPacket) *referencePort {
	port := v.ports[p.sender.portID]
	if port == nil || port.HostId != p.sender.host.id || !port.IpForwarding && !slices.Contains(port.addresses, p.source) {
		return nil
	}
	return port
}

func isInSubnet(address netip.Addr) bool {
	return slices.ContainsFunc(subnets, func(subnet netip.Prefix) bool { return subnet.Contains(address) })
}

func (v *tenantVersion) findDestination(address netip.Addr) *referencePort {
	if isInSubnet(address) {
		return v.findPort(func(port *referencePort) bool { return slices.Contains(port.addresses, address) })
	}
	var longest referenceRoute
	for _, route := range v.routes {
		if route.prefix.Contains(address) && route.prefix.Bits() > longest.prefix.Bits() {
			longest = route
		}
	}
	return v.ports[longest.nextHopPortID]
}

// findReceiver returns the port to which this version delivers p, or nil. p is a reply if that port is among openerPortIDs.
func (v *tenantVersion) findReceiver(p *sentPacket, openerPortIDs []uint64) *referencePort {
	source := v.findSource(p)
	destination := v.findDestination(p.destination)
	if source == nil || destination == nil || destination.HostId == 0 {
		return nil
	}
	if v.allowsFlow(source, p.source, destination, p.destination, p.getService()) {
		return destination
	}
	answered := p.getAnsweredConnection()
	ingress := v.decide("ingress", destination, source, p.source, p.getService())
	isExplicitlyDenied := !ingress.Allowed && ingress.RuleID != 0 ||
		!v.decide("egress", source, destination, p.destination, p.getService()).Allowed
	if answered.isGuess() && isExplicitlyDenied {
		return nil
	}
	for _, openerPortID := range openerPortIDs {
		opener := v.ports[openerPortID]
		isOtherNextHop := opener != nil && opener.IpForwarding && !isInSubnet(p.destination) && ingress.Allowed &&
			v.findDestination(p.source) == source
		// The next hop succeeds a port that was deleted or no longer forwards.
		if (opener == nil || !opener.IpForwarding) && !isInSubnet(p.destination) && ingress.Allowed && !answered.isGuess() {
			opener = destination
		}
		hasReturnRoute := isInSubnet(p.source) || v.findDestination(p.source) != nil
		if (opener == destination || isOtherNextHop) && hasReturnRoute &&
			v.allowsFlow(opener, p.destination, source, p.source, answered.getService()) {
			return destination
		}
	}
	return nil
}

// findConditionalReceiver returns the port to which this version may deliver p if that port has sent a packet of p's
// connection, or nil.
func (v *tenantVersion) findConditionalReceiver(p *sentPacket) *referencePort {
	source := v.findSource(p)
	destination := v.findDestination(p.destination)
	peer := v.findDestination(p.source)
	if source == nil || destination == nil || peer == nil {
		return nil
	}
	connection := p.getAnsweredConnection()
	isError := p.kind == kindICMPError
	mayDestinationOpen := v.allowsFlow(destination, p.destination, peer, p.source, connection.getService())
	mayPeerOpen := v.allowsFlow(peer, p.source, destination, p.destination, connection.reverse().getService())
	if isError && (mayDestinationOpen || mayPeerOpen) || mayDestinationOpen && !isInSubnet(p.source) {
		return destination
	}
	return nil
}

func (v *tenantVersion) allowsFlow(
	source *referencePort, sourceAddress netip.Addr, destination *referencePort, destinationAddress netip.Addr,
	used service,
) bool {
	return v.decide("egress", source, destination, destinationAddress, used).Allowed &&
		v.decide("ingress", destination, source, sourceAddress, used).Allowed
}

func (v *tenantVersion) decide(
	direction policytest.Direction, target, remote *referencePort, remoteAddress netip.Addr, used service,
) policytest.Decision {
	return policytest.Decide(maps.Values(v.rules), &policytest.Packet[string]{
		Direction: direction, Protocol: protocolNumbers[used.protocol], Port: used.port,
		RemoteAddress: remoteAddress, RemoteTags: remote.Tags, TargetTags: target.Tags,
	})
}
