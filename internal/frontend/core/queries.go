package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
)

const (
	// A wait with at most maxExpeditedHostCount pending hosts here suspends their
	// coalescing for expediteDuration.
	maxExpeditedHostCount = 16
	expediteDuration      = 50 * time.Millisecond

	defaultFlowLimit    = 1000
	maxFlowLimit        = 10_000
	maxDropCounterCount = 10_000
)

// CheckWait returns the current answer to request, and whether it is final: the
// replica has the version and no connected host is pending. It ignores the timeout.
func (f *Frontend) CheckWait(now time.Duration, request *queryv1.WaitRequest) (response *queryv1.WaitResponse, isFinal bool) {
	f.advanceTime(now)
	response = &queryv1.WaitResponse{}
	hasVersion := f.getTenantVersion(request.TenantId) >= request.Version || f.state.IsTenantDeleted(request.TenantId)
	var pendingSessions []*Session
	addHost := func(session *Session, isConfirmed bool) {
		switch {
		case isConfirmed:
			response.ConfirmedHostIds = append(response.ConfirmedHostIds, session.hostID)
		case session.phase != phaseClosed:
			pendingSessions = append(pendingSessions, session)
			fallthrough
		case len(request.HostIds) == 0:
			response.PendingHostIds = append(response.PendingHostIds, session.hostID)
		}
	}
	for _, hostID := range request.HostIds {
		if session := f.sessions[hostID]; session == nil {
			continue
		} else if entry := session.tenants[request.TenantId]; entry != nil {
			addHost(session, entry.reportedVersion >= request.Version)
		} else {
			addHost(session, hasVersion && session.isSynchronized())
		}
	}
	if tenant := f.tenants[request.TenantId]; tenant != nil && len(request.HostIds) == 0 {
		for _, entry := range tenant.hosts {
			addHost(entry.session, entry.reportedVersion >= request.Version)
		}
	}
	if len(pendingSessions) <= maxExpeditedHostCount {
		for _, session := range pendingSessions {
			session.times.expeditedUntil = f.now + expediteDuration
			f.scheduleSession(session)
		}
	}
	return response, hasVersion && len(pendingSessions) == 0
}

// ListSettledHosts returns the connected hosts that hold no tenant that has left them.
func (f *Frontend) ListSettledHosts() *queryv1.SettledHostsResponse {
	response := &queryv1.SettledHostsResponse{Epoch: f.state.Positions.Epoch, Indexes: slices.Clone(f.state.Positions.Indexes)}
	for _, session := range f.openSessions {
		if session.isSynchronized() && len(session.dirtyPortIDs) == 0 && len(session.removedTenants) == 0 {
			response.HostIds = append(response.HostIds, session.hostID)
		}
	}
	return response
}

// DescribeHost returns what this frontend knows of a host.
func (f *Frontend) DescribeHost(now time.Duration, hostID uint64) *queryv1.HostResponse {
	f.advanceTime(now)
	session := f.sessions[hostID]
	if session == nil {
		return &queryv1.HostResponse{}
	}
	response := &queryv1.HostResponse{
		Known:               true,
		Connected:           session.phase != phaseClosed,
		LastContactAgeMs:    uint64((f.now - session.lastContactAt).Milliseconds()),
		PacketKeySetVersion: session.acknowledgedKeySetVersion,
		Flows:               f.ListFlows(now, &queryv1.FlowsRequest{HostId: hostID, Limit: maxFlowLimit}).Flows,
		DropCounters:        sortDropCounters(session.dropCounters),
	}
	for _, tenantID := range sortKeys(session.tenants) {
		entry := session.tenants[tenantID]
		response.PortCount += uint32(entry.portCount)
		response.Tenants = append(response.Tenants, &queryv1.TenantVersions{
			TenantId: tenantID, SliceVersion: entry.sentSliceVersion, AppliedVersion: entry.reportedVersion,
		})
	}
	for _, portID := range sortKeys(session.ports) {
		if session.ports[portID].isAttached {
			response.AttachedPortIds = append(response.AttachedPortIds, portID)
		}
	}
	return response
}

// ListFlows returns the heaviest direct rules that match request.
func (f *Frontend) ListFlows(now time.Duration, request *queryv1.FlowsRequest) *queryv1.FlowsResponse {
	f.advanceTime(now)
	sessions := f.openSessions
	if request.HostId != 0 {
		if sessions = nil; f.sessions[request.HostId] != nil {
			sessions = append(sessions, f.sessions[request.HostId])
		}
	}
	var rules []*directRule
	for _, session := range sessions {
		for _, flow := range session.listFlows() {
			if matchesFilter(request.TenantId, flow.Value.tenant.id) && matchesFilter(request.PortId, flow.Key.PortID) && (flow.Initiator || !request.InitiatorsOnly) {
				rules = append(rules, flow.Value)
			}
		}
	}
	slices.SortFunc(rules, func(a, b *directRule) int { return cmp.Compare(b.flow.Rate(f.now), a.flow.Rate(f.now)) })
	response := &queryv1.FlowsResponse{TotalCount: uint64(len(rules))}
	for _, rule := range rules[:min(len(rules), int(cmp.Or(request.Limit, defaultFlowLimit)), maxFlowLimit)] {
		message := rule.message
		response.Flows = append(response.Flows, &queryv1.Flow{
			TenantId: message.TenantId, HostId: rule.session.hostID, PortId: message.Key.PortId,
			LocalPrefix: message.Key.LocalPrefix, RemotePrefix: message.Key.RemotePrefix,
			PeerPortId: message.PeerPortId, PeerHostId: message.PeerHostId, Initiator: message.Initiator,
			BytesPerSecond: rule.flow.Rate(f.now), AgeMs: uint64((f.now - rule.flow.CreatedAt).Milliseconds()),
		})
	}
	return response
}

func matchesFilter(filter, id uint64) bool { return filter == 0 || filter == id }

// ListKeyAcknowledgements returns the hosts that have acknowledged a packet key set or a later one.
func (f *Frontend) ListKeyAcknowledgements(keySetVersion uint64) *queryv1.PacketKeyResponse {
	response := &queryv1.PacketKeyResponse{}
	for _, hostID := range sortKeys(f.sessions) {
		if f.sessions[hostID].acknowledgedKeySetVersion >= max(1, keySetVersion) {
			response.AcknowledgedHostIds = append(response.AcknowledgedHostIds, hostID)
		}
	}
	return response
}

// SumDropCounters returns the sums over the connected hosts, of one tenant unless tenantID is 0.
func (f *Frontend) SumDropCounters(tenantID uint64) *queryv1.DropCountersResponse {
	sums := map[dropKey]uint64{}
	for _, session := range f.openSessions {
		for key, packetCount := range session.dropCounters {
			if matchesFilter(tenantID, key.tenantID) {
				sums[key] += packetCount
			}
		}
	}
	return &queryv1.DropCountersResponse{Counters: sortDropCounters(sums)}
}

// sortDropCounters returns the largest counters, in descending order.
func sortDropCounters(counts map[dropKey]uint64) []*queryv1.DropCounter {
	keys := slices.SortedFunc(maps.Keys(counts), func(a, b dropKey) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a.tenantID, b.tenantID), cmp.Compare(a.reason, b.reason))
	})
	var counters []*queryv1.DropCounter
	for _, key := range keys[:min(len(keys), maxDropCounterCount)] {
		counters = append(counters, &queryv1.DropCounter{TenantId: key.tenantID, Reason: key.reason, PacketCount: counts[key]})
	}
	return counters
}
