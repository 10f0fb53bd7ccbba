package core

import (
	"net/netip"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/dnscodec"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// DNSPort is the UDP and TCP port of the resolver, at each router address.
	DNSPort = 53

	maxQueriesPerSecond = 5000
)

// pendingLimit bounds the queries that wait for one kind of server. A port may have maxCount of them while the host has fewer
// than sharedCount, and always reservedCount, so that no tenant can take all of another's.
type pendingLimit struct{ maxCount, sharedCount, reservedCount int }

var (
	// gatewayQueryLimit covers the burst of a port's rate limit. Its sharedCount bounds the retries after an outage of the
	// gateways, which delay every port of the host.
	gatewayQueryLimit = pendingLimit{maxCount: 1280, sharedCount: 2048, reservedCount: 64}
	// Each query at the upstream has a socket.
	upstreamQueryLimit = pendingLimit{maxCount: 256, sharedCount: 4096, reservedCount: 16}
)

func (l pendingLimit) isReached(portQueryCount, hostQueryCount int) bool {
	return portQueryCount >= l.maxCount || portQueryCount >= l.reservedCount && hostQueryCount >= l.sharedCount
}

// dnsResolver answers the DNS queries that guests send to their router addresses. It caches nothing.
type dnsResolver struct {
	*hostTables
	selector *pathSelector

	// queries holds those that wait for a gateway or the upstream, by token.
	queries            densemap.Map[uint32, *pendingQuery]
	lastToken          uint64
	upstreamQueryCount int
	substitute         substituteGateway
	// queriesDueAt is no later than the earliest retryAt, or 0.
	queriesDueAt Time
}

// dnsLimiter holds what a port has used of its limits.
type dnsLimiter struct {
	updatedAt                             Time
	queries                               rateBucket
	gatewayQueryCount, upstreamQueryCount int
}

// dnsClient is the destination of a response.
type dnsClient struct {
	// respond is nil for UDP, which uses guest and router.
	respond       func(response []byte)
	guest, router netip.AddrPort
	// setPermission replaces the other fields in a query of RequestUpstreamPermission, which has no response.
	setPermission func(isPermitted bool)
}

type pendingQuery struct {
	dnscodec.Query
	gatewayAttempts
	port   *port
	client dnsClient
}

// GetDNSSettings returns the resolver configuration for a guest with p.Addresses[index]. The router address is the default only if
// none of the port's subnets names a server, because a guest treats all its servers as equivalent. A subnet's own search
// domain precedes the internal one.
func (p *Port) GetDNSSettings(index int) (servers []netip.Addr, searchDomains []string) {
	address := p.Message.Addresses[index]
	for _, encoded := range address.DnsServers {
		server, _ := netip.AddrFromSlice(encoded) // DecodePort has checked its length.
		servers = append(servers, server)
	}
	if address.SearchDomain != "" {
		searchDomains = append(searchDomains, address.SearchDomain)
	}
	if p.HasResolver && !slices.ContainsFunc(p.Message.Addresses, namesServers) {
		servers = append(servers, p.Routers[index])
		if address.SearchDomain != dnscodec.Domain {
			searchDomains = append(searchDomains, dnscodec.Domain)
		}
	}
	return servers, searchDomains
}

func namesServers(address *sessionv1.PortAddress) bool { return len(address.DnsServers) > 0 }

// isDNSQuery reports whether a packet of p is a UDP datagram for its resolver.
func (p *Port) isDNSQuery(info *packet.Info) bool {
	return info.DestinationPort == DNSPort && info.Protocol == packet.ProtocolUDP && p.HasResolver && !info.IsFragment() &&
		slices.Contains(p.Routers, info.Destination)
}

// receiveUDPQueries handles a run of packets for which isDNSQuery is true.
func (r *dnsResolver) receiveUDPQueries(now Time, p *port, run [][]byte, info *packet.Info, output Output) {
	client := dnsClient{guest: netip.AddrPortFrom(info.Source, info.SourcePort), router: netip.AddrPortFrom(info.Destination, DNSPort)}
	for _, data := range run {
		r.startQuery(now, p, client, data[info.PayloadOffset:], output)
	}
}

// ReceiveTCPQuery resolves a message that the driver has read from a TCP connection of the VM of portID. respond is called
// once, during this or a later call of the Machine, with nil if the query was dropped. It must not block or call the Machine.
func (r *dnsResolver) ReceiveTCPQuery(now Time, portID uint64, message []byte, respond func(response []byte), output Output) {
	if p := r.ports.Get(portID); p != nil && p.HasResolver {
		r.startQuery(now, p, dnsClient{respond: respond}, message, output)
	} else {
		r.CountDrops(now, portID, packet.DropPortInactive, 1)
		respond(nil)
	}
}

func (r *dnsResolver) startQuery(now Time, p *port, client dnsClient, message []byte, output Output) {
	if p.dns == nil {
		p.dns = new(dnsLimiter)
	}
	if !p.dns.admitQuery(now) {
		r.dropQuery(now, p, client, packet.DropDNSLimit)
		return
	}
	p.counters.events[counterDNSQueries]++
	transport := dnscodec.TransportUDP
	if client.respond != nil {
		transport = dnscodec.TransportTCP
	}
	query := &pendingQuery{port: p, client: client}
	response, isValid := query.Parse(message, transport)
	switch {
	case !isValid && response == nil:
		r.dropQuery(now, p, client, packet.DropMalformed)
	case !isValid:
		r.sendResponse(query, response, output)
	default:
		r.resolveQuery(now, query, output)
	}
}

// resolveQuery answers a query that is not pending, or asks a gateway.
func (r *dnsResolver) resolveQuery(now Time, query *pendingQuery, output Output) {
	p := query.port
	switch failure := r.findUpstreamFailure(p); {
	case query.Responder == dnscodec.ResponderAgent:
		r.sendResponse(query, query.BuildLocalResponse(), output)
	case query.Responder == dnscodec.ResponderUpstream && failure != nil:
		r.sendResponse(query, query.buildRefusal(*failure), output)
	case gatewayQueryLimit.isReached(p.dns.gatewayQueryCount, r.queries.Len()-r.upstreamQueryCount):
		r.dropQuery(now, p, query.client, packet.DropDNSLimit)
	default:
		// The pool is not empty, because it turns the resolver on.
		token := r.allocateToken(now)
		query.gatewayAttempts = gatewayAttempts{version: r.getSendVersion(p), expiresAt: now + gatewayQueryTimeout}
		p.dns.gatewayQueryCount++
		r.queries.Set(token, query)
		r.askNextGateway(now, token, query, output)
	}
}

// buildRefusal counts and answers a query that may not use the upstream. glibc ends its search at a refusal, so a name in one of
// the port's search domains gets NXDOMAIN, and the client goes on to the internal domain.
func (query *pendingQuery) buildRefusal(failure dnscodec.Failure) []byte {
	query.port.counters.events[counterDNSRefusals]++
	for _, address := range query.port.Message.Addresses {
		if address.SearchDomain != "" && query.IsBelow(address.SearchDomain) {
			return query.BuildFailure(failure.AsNameError())
		}
	}
	return query.BuildFailure(failure)
}

func (l *dnsLimiter) admitQuery(now Time) bool {
	capacity := l.queries.drain(maxQueriesPerSecond, now-l.updatedAt)
	l.updatedAt = now
	if l.queries.level >= capacity {
		return false
	}
	l.queries.level++
	return true
}

// allocateToken follows the clock, so that an answer from before a restart matches no query. A token repeats after 71 minutes.
func (r *dnsResolver) allocateToken(now Time) uint32 {
	r.lastToken = max(r.lastToken+1, uint64(now.Microseconds()))
	for r.queries.Find(uint32(r.lastToken)) != nil {
		r.lastToken++
	}
	return uint32(r.lastToken)
}

// findUpstreamFailure returns nil if p may use the upstream. Without outside access, DNS would be a way out of its tenant.
func (r *dnsResolver) findUpstreamFailure(p *port) *dnscodec.Failure {
	switch access := p.Message.ExternalAccess; {
	case len(access.GetPublicAddresses()) == 0 && len(access.GetNatAddress()) == 0:
		return &dnscodec.FailureNoOutsideAccess
	case r.config.ForwardDNSQuery == nil:
		return &dnscodec.FailureNoUpstream
	}
	return nil
}

// forwardQuery passes a query that a gateway has permitted to the upstream.
func (r *dnsResolver) forwardQuery(now Time, token uint32, query *pendingQuery) {
	p := query.port
	r.removeQuery(token, query)
	query.retryAt = 0
	if query.client.setPermission != nil {
		query.client.setPermission(true)
		return
	}
	if upstreamQueryLimit.isReached(p.dns.upstreamQueryCount, r.upstreamQueryCount) {
		r.dropQuery(now, p, query.client, packet.DropDNSLimit)
		return
	}
	p.dns.upstreamQueryCount++
	r.upstreamQueryCount++
	r.queries.Set(token, query)
	p.counters.events[counterDNSForwarded]++
	r.config.ForwardDNSQuery(token, &query.Query)
}

// RequestUpstreamPermission asks a gateway whether the query of a call of Config.ForwardDNSQuery may be sent again.
// setPermission is called once, during this or a later call of the Machine. It must not block or call the Machine.
func (r *dnsResolver) RequestUpstreamPermission(now Time, token uint32, setPermission func(isPermitted bool), output Output) {
	if query := r.queries.Get(token); query != nil && query.retryAt == 0 {
		r.resolveQuery(now, &pendingQuery{Query: query.Query, port: query.port, client: dnsClient{setPermission: setPermission}}, output)
	} else {
		setPermission(false)
	}
}

// FinishUpstreamQuery takes the result of a call of Config.ForwardDNSQuery. hasFailed is true if the upstream did not answer.
func (r *dnsResolver) FinishUpstreamQuery(now Time, token uint32, response []byte, hasFailed bool, output Output) {
	query := r.queries.Get(token)
	if query == nil || query.retryAt != 0 {
		return // An earlier Machine of the host has started it.
	}
	if failure := r.findUpstreamFailure(query.port); failure != nil {
		response = query.BuildFailure(*failure) // The port has lost its outside access meanwhile.
	} else if query.Alias != nil && r.isBound(query.port) {
		r.removeQuery(token, query)
		r.resolveQuery(now, query, output)
		return
	}
	if hasFailed {
		query.port.counters.events[counterDNSFailures]++
	}
	r.finishQuery(token, query, response, output)
}

func (r *dnsResolver) failQuery(token uint32, query *pendingQuery, failure dnscodec.Failure, output Output) {
	query.port.counters.events[counterDNSFailures]++
	r.finishQuery(token, query, query.BuildFailure(failure), output)
}

func (r *dnsResolver) finishQuery(token uint32, query *pendingQuery, response []byte, output Output) {
	r.removeQuery(token, query)
	r.sendResponse(query, response, output)
}

func (r *dnsResolver) removeQuery(token uint32, query *pendingQuery) {
	r.queries.Delete(token)
	if query.retryAt != 0 {
		query.port.dns.gatewayQueryCount--
	} else {
		query.port.dns.upstreamQueryCount--
		r.upstreamQueryCount--
	}
}

func (r *dnsResolver) dropQuery(now Time, p *port, client dnsClient, reason packet.DropReason) {
	r.dropOnPort(now, p, reason)
	if client.setPermission != nil {
		client.setPermission(false)
	} else if client.respond != nil {
		client.respond(nil)
	}
}

// sendResponse discards response if the binding that asked has ended.
func (r *dnsResolver) sendResponse(query *pendingQuery, response []byte, output Output) {
	if !r.isBound(query.port) {
		response = nil
	}
	if client := &query.client; client.setPermission != nil {
		client.setPermission(false)
	} else if client.respond != nil {
		client.respond(response)
	} else if response != nil {
		data := make([]byte, 0, packet.IPv6HeaderLength+packet.UDPHeaderLength+len(response))
		data = packet.AppendUDP(data, client.router, client.guest, response)
		output.DeliverPacket(query.port.ID, Delivery{Packet: data, Path: PathLocal, HasValidChecksum: true})
	}
}

func (r *dnsResolver) isBound(p *port) bool { return r.ports.Get(p.ID) == p }

// setResolverEnabled gives all ports the value isEnabled of Port.HasResolver.
func (h *hostTables) setResolverEnabled(isEnabled bool) {
	if isEnabled == h.hasResolver {
		return
	}
	h.hasResolver = isEnabled
	for _, entry := range h.ports.Entries() {
		changed := *entry.Value.Port
		changed.HasResolver = isEnabled
		entry.Value.Port = &changed
	}
}
