package checker

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

const (
	externalKeyword = "external"
	// anyHost as question.senderHost accepts every binding of the sender.
	anyHost = history.OutsideHost - 1
)

// outsidePort stands for the outside as a packet's sender or receiver. It has no tags and no rules, and never boots.
var outsidePort = &portState{host: history.OutsideHost, moved: true}

// outsideAccess is what lets a port exchange packets with the outside.
type outsideAccess struct {
	// publicAddresses is indexed by getFamily.
	publicAddresses [2]netip.Addr
	block           natBlock
}

type natBlock struct {
	address netip.Addr
	ports   portRange
}

func getFamily(address netip.Addr) int {
	if address.Is4() {
		return 0
	}
	return 1
}

func (b natBlock) contains(public netip.AddrPort) bool {
	return b.address == public.Addr() && b.ports.first <= public.Port() && public.Port() <= b.ports.last
}

// canTranslate reports whether a packet from privatePort may leave with the source public.
func (a *outsideAccess) canTranslate(privatePort uint16, public netip.AddrPort) bool {
	return a.block.contains(public) || public == netip.AddrPortFrom(a.publicAddresses[getFamily(public.Addr())], privatePort)
}

// selectFamily returns the part of the access that applies to the family of address. It accepts nil.
func (a *outsideAccess) selectFamily(address netip.Addr) (selected outsideAccess) {
	if a == nil {
		return selected
	}
	selected.publicAddresses[getFamily(address)] = a.publicAddresses[getFamily(address)]
	if address.Is4() {
		selected.block = a.block
	}
	return selected
}

// getFirstAddress returns the port's first address of the family of other, which is the one that is translated.
func (p *portState) getFirstAddress(other netip.Addr) netip.Addr {
	for _, address := range p.addresses {
		if address.Is4() == other.Is4() {
			return address
		}
	}
	return netip.Addr{}
}

// isOutbound reports whether the packets of port from source to destination go to the outside at version.
func (t *tenant) isOutbound(port *portState, source, destination netip.Addr, version uint64, until *uint64) bool {
	return port.access.selectFamily(source) != outsideAccess{} && source == port.getFirstAddress(source) &&
		t.isOutside(destination, version, until)
}

// isOutside reports whether destination is in no subnet, and has no route but a default one, at version.
func (t *tenant) isOutside(destination netip.Addr, version uint64, until *uint64) bool {
	return !t.isInternal(destination, version, until) &&
		!slices.ContainsFunc(t.routes, func(route *routeState) bool {
			return route.prefix.Bits() > 0 && route.prefix.Contains(destination) && route.observe(version, until)
		})
}

// isPermittedPeer applies the defaults of a pool: it has no private destinations, and no packets between tenants.
func isPermittedPeer(q *question, peer netip.Addr) bool {
	return !q.isPeerPublic && peer.IsGlobalUnicast() && !peer.IsPrivate()
}

// decideOutbound completes result for a packet of sender that goes to the outside through access.
func (t *tenant) decideOutbound(q *question, sender *portState, access *outsideAccess, result *verdict) {
	if !isPermittedPeer(q, q.destination) {
		result.reason = "the pool does not permit the destination address"
		return
	}
	from, to := party{port: sender, address: q.source}, party{port: outsidePort, address: q.destination}
	permitted, rule := t.applyFirewall(from, to, q.service, result.from, &result.to)
	if !permitted && q.isReply {
		permitted, rule = t.applyFirewall(to, from, q.opening, result.from, &result.to)
	}
	result.complete(permitted, rule, outsidePort)
	result.access = access
}

// decideInbound is decide for a packet from the outside, whose destination is a public address.
func (t *tenant) decideInbound(q *question, version uint64) verdict {
	result := verdict{lifetime: lifetime{version, noEnd}}
	until := &result.to
	public := netip.AddrPortFrom(q.destination, q.service.port)
	var receiver *portState
	for _, port := range t.accessPorts[q.destination] {
		if port.access.canTranslate(public.Port(), public) && port.observe(version, until) {
			receiver = port
		}
	}
	if receiver != nil {
		result.access = receiver.access
	} else if balancer := t.findPublicBalancer(q.destination, q.service, version, until); balancer != nil {
		receiver, result.access = t.selectBackend(balancer, q, version, until), &balancer.access
	}
	if receiver == nil || receiver.host == noHost {
		result.reason = "no bound port has the public address or the block, or is the backend"
		return result
	}
	private := receiver.getFirstAddress(q.destination)
	if !isPermittedPeer(q, q.source) || !t.isOutside(q.source, version, until) {
		result.reason = "the source address is not one of the outside"
		return result
	}
	from, to := party{port: outsidePort, address: q.source}, party{port: receiver, address: private}
	var permitted bool
	var rule *ruleState
	if !result.access.block.contains(public) {
		permitted, rule = t.applyFirewall(from, to, q.service, version, until)
	}
	if !permitted && q.isReply && q.openerPortID == receiver.id {
		permitted, rule = t.applyFirewall(to, from, q.opening, version, until)
	}
	result.complete(permitted, rule, receiver)
	return result
}

// getReservedPrefix returns the unit of reservation that contains a public address.
func getReservedPrefix(address netip.Addr) netip.Prefix {
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

// publicAddressState is a reservation of the tenant.
type publicAddressState struct {
	lifetime
	name   string
	prefix netip.Prefix
}

// createPublicAddress ignores a result without an address, as the histories of workloads without an outside have.
func (r *replayer) createPublicAddress(request, result *fathomv1.PublicAddress) (err error) {
	state := &publicAddressState{name: strings.TrimSpace(request.Name)}
	if result.GetAddress() != "" {
		if state.prefix, err = parsePrefix(result.Address); err != nil {
			return err
		}
	}
	r.tenant.publicAddresses = append(r.tenant.publicAddresses, state)
	return addResource(r.publicAddresses, state.name, state, r.version)
}

func (r *replayer) deletePublicAddress(name string) error {
	state, err := removeResource(r.publicAddresses, name, r.version)
	if err != nil {
		return err
	}
	for _, port := range r.ports {
		if slices.ContainsFunc(port.access.listAddresses(), state.prefix.Contains) {
			return fmt.Errorf("port %q has the public address %s", port.name, state.prefix)
		}
	}
	return nil
}

// listAddresses accepts nil.
func (a *outsideAccess) listAddresses() []netip.Addr {
	if a == nil {
		return nil
	}
	return slices.DeleteFunc(append(a.publicAddresses[:], a.block.address), func(address netip.Addr) bool { return !address.IsValid() })
}

// parseAccess returns nil for a port that has no public address and no block.
func parseAccess(port *fathomv1.Port) (*outsideAccess, error) {
	if len(port.GetPublicIpAddresses()) == 0 && port.GetNatBlock() == "" {
		return nil, nil
	}
	access := &outsideAccess{}
	addresses, err := parseEach(port.PublicIpAddresses, netip.ParseAddr)
	for _, address := range addresses {
		access.publicAddresses[getFamily(address)] = address
	}
	if address, ports, hasBlock := strings.Cut(port.NatBlock, ":"); hasBlock && err == nil {
		if access.block.address, err = netip.ParseAddr(address); err == nil {
			access.block.ports, err = parsePortRange(ports)
		}
	}
	return access, err
}

// addAccess requires that the tenant has reserved the addresses of port, and that no other port has its part of them.
func (r *replayer) addAccess(port *portState) error {
	t := r.tenant
	for _, address := range port.access.listAddresses() {
		if !slices.ContainsFunc(t.publicAddresses, func(s *publicAddressState) bool { return s.to == noEnd && s.prefix.Contains(address) }) {
			return fmt.Errorf("the tenant has not reserved the public address %s", address)
		}
		for _, other := range t.accessPorts[address] {
			own, theirs := port.access.block, other.access.block
			areDisjoint := own.address == address && theirs.address == address &&
				(own.ports.last < theirs.ports.first || theirs.ports.last < own.ports.first)
			if other.to == noEnd && !areDisjoint {
				return fmt.Errorf("port %q has the public address %s, or an overlapping block of it", other.name, address)
			}
		}
	}
	t.indexAccess(port)
	return nil
}

func (t *tenant) indexAccess(port *portState) {
	for _, address := range port.access.listAddresses() {
		if t.accessPorts == nil {
			t.accessPorts = map[netip.Addr][]*portState{}
		}
		t.accessPorts[address] = append(t.accessPorts[address], port)
	}
}
