package core

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/session/sessioncodec"
)

const (
	defaultFlowLimit    = 1000
	maxFlowLimit        = 10_000
	maxDropCounterCount = 10_000
	// maxHostDropCounterCount is the number of counters that name their host. It covers all those of one host.
	maxHostDropCounterCount = sessioncodec.MaxDropCounters
	// A host reports a rule's rate in each interval with a packet, and the path "idle" within four intervals of the last.
	// After maxActiveRuleReportAge without either, its reports do not arrive, although its session may last for a minute.
	maxActiveRuleReportAge = 5 * offload.ReportInterval
)

// VisitSessions calls visit, from later calls of Poll, for the open and closed sessions that hold a tenant, or for all
// if tenantID is 0. It then calls complete, unless ctx ends first. The work is done in steps, at that tenant's cost.
func (l *Loop) VisitSessions(ctx context.Context, tenantID uint64, visit func(*Session), complete func()) {
	queueID := max(tenantID, operatorQueueID)
	var sessions []*Session
	var runStep func()
	runStep = func() {
		if sessions == nil && ctx.Err() == nil {
			sessions = l.listSessions(tenantID)
		}
		for len(sessions) > 0 && ctx.Err() == nil {
			if session := sessions[0]; l.sessions.byHost[session.hostID] == session {
				visit(session)
			}
			sessions = sessions[1:]
			if l.scheduler.isStepOver() {
				l.scheduler.enqueueJob(queueID, classQueries, runStep)
				return
			}
		}
		if ctx.Err() == nil {
			complete()
		}
	}
	l.scheduler.enqueueJob(queueID, classQueries, runStep)
}

func (l *Loop) listSessions(tenantID uint64) (sessions []*Session) {
	if tenantID == 0 {
		return slices.Concat(l.sessions.open, l.sessions.closed)
	}
	if tenant := l.tenants.byID[tenantID]; tenant != nil {
		for _, entry := range tenant.hosts {
			sessions = append(sessions, entry.session)
		}
	}
	return sessions
}

// HoldsOnlyCurrentTenants reports whether the host is connected, and has acknowledged the removal of every tenant that
// has left it in the replica.
func (s *Session) HoldsOnlyCurrentTenants() bool {
	return s.isSynchronized() && !s.hasPortChange && len(s.removedTenants) == 0
}

// HasPacketKeys reports whether the host has acknowledged a packet key set or a later one.
func (s *Session) HasPacketKeys(keySetVersion uint64) bool {
	return s.acknowledgedKeySetVersion >= max(1, keySetVersion)
}

// ConfirmHost calls complete if the host applies an update that is sent after this call. It returns false if the
// host has no open session.
func (l *Loop) ConfirmHost(hostID uint64, complete func()) bool {
	session := l.frontend.FindOpenSession(hostID)
	if session != nil {
		session.startRoundTrip(l.scheduler, complete)
	}
	return session != nil
}

// DescribeHost returns what this frontend knows of a host. It also has the host check its underlay, for the next call.
func (l *Loop) DescribeHost(now time.Duration, hostID uint64) *queryv1.HostResponse {
	return l.describeHost(now, &queryv1.HostRequest{HostId: hostID})
}

// StartHostQuery passes the part of DescribeHost that request selects to complete, from a later Poll, unless ctx ends first.
// The work is done at the cost of the request's tenant.
func (l *Loop) StartHostQuery(ctx context.Context, request *queryv1.HostRequest, complete func(*queryv1.HostResponse)) {
	l.scheduler.enqueueJob(max(request.TenantId, operatorQueueID), classPorts, func() {
		if ctx.Err() == nil {
			complete(l.describeHost(l.scheduler.now, request))
		}
	})
}

func (l *Loop) describeHost(now time.Duration, request *queryv1.HostRequest) *queryv1.HostResponse {
	l.advanceTime(now)
	now = l.scheduler.now
	historyMs := uint64((now - l.sessions.historyStartedAt).Milliseconds())
	session := l.sessions.byHost[request.HostId]
	if session == nil {
		return &queryv1.HostResponse{HistoryMs: historyMs}
	}
	if session.canTick() {
		l.underlay.requestBudgetedCheck(session, routineCheckBurst)
	}
	flows := FlowList{Request: &queryv1.FlowsRequest{Limit: maxFlowLimit, PortId: request.PortId}, Now: now}
	flows.AddSession(session)
	response := &queryv1.HostResponse{
		UnderlayFault:       session.underlayFault,
		AgentFeatureVersion: uint32(session.build.Value().Version),
		Known:               true,
		Connected:           session.phase != phaseClosed,
		HistoryMs:           historyMs,
		LastContactAgeMs:    uint64((now - session.times.lastContactAt).Milliseconds()),
		PacketKeySetVersion: session.acknowledgedKeySetVersion,
		Flows:               flows.Encode().Flows,
	}
	tenantIDs, portIDs := []uint64{request.TenantId}, []uint64{request.PortId}
	if request.PortId == 0 {
		tenantIDs, portIDs = sortIDs(&session.tenants), sortIDs(&session.ports)
		response.DropCounters = DropSums(session.dropCounters).Encode()
	}
	for _, tenantID := range tenantIDs {
		entry := session.tenants.Get(tenantID)
		if entry == nil {
			continue
		}
		response.PortCount += uint32(entry.portCount)
		response.Tenants = append(response.Tenants, &queryv1.TenantVersions{
			TenantId: tenantID, SliceVersion: entry.sentSliceVersion, AppliedVersion: entry.getCompleteVersion(),
		})
	}
	for _, portID := range portIDs {
		if port := session.ports.Get(portID); port.isAttached {
			response.AttachedPortIds = append(response.AttachedPortIds, portID)
			if port.lacksCarrier {
				response.PortIdsWithoutCarrier = append(response.PortIdsWithoutCarrier, portID)
			}
		}
	}
	return response
}

// FlowList collects the heaviest direct rules that match a request.
type FlowList struct {
	Request *queryv1.FlowsRequest
	Now     time.Duration

	// heaviest is keyed by rate.
	heaviest   keyedHeap[*listedFlow]
	totalCount uint64
}

type listedFlow struct {
	message  *queryv1.Flow
	position heapPosition
}

func (f *listedFlow) getHeapPosition() *heapPosition { return &f.position }

func matchesFilter(filter, id uint64) bool { return filter == 0 || filter == id }

// AddSession adds the matching rules of session.
func (l *FlowList) AddSession(session *Session) {
	if !matchesFilter(l.Request.HostId, session.hostID) {
		return
	}
	for _, flow := range session.listFlows() {
		rule := flow.Value
		if !matchesFilter(l.Request.TenantId, rule.entry.tenant.id) || !matchesFilter(l.Request.PortId, flow.Key.PortID) ||
			l.Request.InitiatorsOnly && !flow.Initiator {
			continue
		}
		l.totalCount++
		if !l.reserveEntry(flow.Rate(l.Now)) {
			continue
		}
		l.insertFlow(&queryv1.Flow{
			TenantId:       rule.entry.tenant.id,
			HostId:         session.hostID,
			PortId:         flow.Key.PortID,
			LocalPrefix:    netipcodec.Encode(flow.Key.Local),
			RemotePrefix:   netipcodec.Encode(flow.Key.Remote),
			PeerPortId:     rule.peerPortID,
			PeerHostId:     rule.sent.peerHostID,
			Initiator:      flow.Initiator,
			BytesPerSecond: flow.Rate(l.Now),
			AgeMs:          uint64(max(0, l.Now-flow.CreatedAt).Milliseconds()),
			Path:           rule.getPath(flow.GetReportAge(l.Now)),
			Coverage:       rule.encodeSentCoverage(),
		})
	}
}

// getPath returns the path of the rule's outbound packets, which is unspecified if the host's report is too old.
// reportAge is the time since the host reported the rule's rate.
func (r *directRule) getPath(reportAge time.Duration) sessionv1.RulePath {
	if reportAge > maxActiveRuleReportAge && r.reportedPath != sessionv1.RulePath_RULE_PATH_IDLE {
		return sessionv1.RulePath_RULE_PATH_UNSPECIFIED
	}
	if !r.isHeld || r.reportedPath == sessionv1.RulePath_RULE_PATH_UNSPECIFIED {
		return sessionv1.RulePath_RULE_PATH_GATEWAY
	}
	return r.reportedPath
}

// encodeSentCoverage returns nil unless the rule is narrowed.
func (r *directRule) encodeSentCoverage() []uint32 {
	if !r.sent.isNarrowed {
		return nil
	}
	sentUse := serviceUse{listed: r.use.listed[:r.sent.coveredServiceCount]}
	return sessioncodec.EncodeServiceSet(sentUse.computeCoverage())
}

// reserveEntry reports whether a flow with this rate belongs in the list, and evicts a lighter one if that is full.
func (l *FlowList) reserveEntry(rate uint64) bool {
	if len(l.heaviest.entries) < min(int(cmp.Or(l.Request.Limit, defaultFlowLimit)), maxFlowLimit) {
		return true
	}
	lightest := l.heaviest.getMin()
	if rate <= lightest.message.BytesPerSecond {
		return false
	}
	l.heaviest.remove(lightest)
	return true
}

func (l *FlowList) insertFlow(message *queryv1.Flow) {
	l.heaviest.setKey(&listedFlow{message: message}, time.Duration(message.BytesPerSecond))
}

// Encode returns the rules, heaviest first.
func (l *FlowList) Encode() *queryv1.FlowsResponse {
	response := &queryv1.FlowsResponse{TotalCount: l.totalCount}
	for _, entry := range l.heaviest.entries {
		response.Flows = append(response.Flows, entry.element.message)
	}
	slices.SortFunc(response.Flows, func(a, b *queryv1.Flow) int { return cmp.Compare(b.BytesPerSecond, a.BytesPerSecond) })
	return response
}

// DropSums adds up the drop counters of connected hosts.
type DropSums map[dropKey]uint64

// AddSession adds the session's counters, of one tenant unless tenantID is 0.
func (s DropSums) AddSession(session *Session, tenantID uint64) {
	for key, packetCount := range session.dropCounters {
		if session.phase != phaseClosed && matchesFilter(tenantID, key.tenantID) {
			s[key] += packetCount
		}
	}
}

// sortKeys returns the keys in the descending order of their sums.
func (s DropSums) sortKeys() []dropKey {
	return slices.SortedFunc(maps.Keys(s), func(a, b dropKey) int {
		return cmp.Or(
			cmp.Compare(s[b], s[a]), cmp.Compare(a.tenantID, b.tenantID), cmp.Compare(a.reason, b.reason),
			cmp.Compare(a.hostID, b.hostID),
		)
	})
}

// Encode returns the largest sums, in descending order. It first merges all but the very largest across hosts, so
// that the totals of a large fleet stay complete.
func (s DropSums) Encode() (counters []*queryv1.DropCounter) {
	keys := s.sortKeys()
	for _, key := range keys[min(len(keys), maxHostDropCounterCount):] {
		packetCount := s[key]
		delete(s, key)
		key.hostID = 0
		s[key] += packetCount
	}
	keys = s.sortKeys()
	for _, key := range keys[:min(len(keys), maxDropCounterCount)] {
		counters = append(counters, &queryv1.DropCounter{
			HostId: key.hostID, TenantId: key.tenantID, Reason: key.reason, PacketCount: s[key],
		})
	}
	return counters
}

// HostHealth is what a connected host has said about itself.
type HostHealth struct {
	Build         feature.Build
	DiskError     string
	UnderlayFault string
}

// GetHealth returns false if the session is closed.
func (s *Session) GetHealth() (health HostHealth, isConnected bool) {
	health = HostHealth{Build: s.build.Value(), DiskError: s.diskError, UnderlayFault: s.underlayFault}
	return health, s.phase != phaseClosed
}
