package core

import (
	"net/netip"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessioncodec"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	// maxPendingFlows bounds the reports that wait for a session. A flow whose report is discarded is reported again
	// in its next interval.
	maxPendingFlows = 4 * sessioncodec.MaxFlowsPerReport
	// maxListedCount bounds the ports, the versions and the attachments of one message, which then fits in a frame.
	maxListedCount = 200_000
	// maxUnreportedUpdateCount is below the frontend's windows of unacknowledged updates.
	maxUnreportedUpdateCount = 12
	// peerRequestWindow is the time in which a peer's flow is requested at most once.
	peerRequestWindow = 100 * time.Millisecond
	// dropReportInterval is the period of reports of the drop counters while they change.
	dropReportInterval = 2 * time.Second
)

type portFlow struct {
	portID uint64
	key    flowKey
}

type pendingFlowKey struct {
	portFlow
	kind       sessionv1.FlowReport_Kind
	peerPortID uint64
}

// flowMeasurement is the latest state of a reported flow.
type flowMeasurement struct {
	bytesPerSecond uint64
	services       servicePair
}

// pendingReport accumulates what the frontend has not been told.
type pendingReport struct {
	// hasDurableProgress is true if a save has finished since the last report.
	hasDurableProgress bool
	// appliedSequence is the session's last Report.applied_sequence.
	appliedSequence uint64
	isDiskSlow      bool
	// largeSequence is that of the session's last update with minLargeUpdatePortCount ports.
	largeSequence uint64
	// failedGateways holds encoded addresses.
	failedGateways [][]byte
	// underlayFault is nil unless it has changed.
	underlayFault *string
	flows         densemap.Map[pendingFlowKey, flowMeasurement]
	attachments   densemap.Map[uint64, attachmentState]

	// paths waits for a report that has another cause, unless arePathsDue is true, so that an offload costs no message.
	paths       densemap.Map[portFlow, sessionv1.RulePath]
	arePathsDue bool

	drops       packet.DropCounters
	dropsDueAt  Time
	areDropsDue bool

	peerRequests         densemap.Map[portFlow, peerRequest]
	peerRequestWindowEnd Time
}

func (r *pendingReport) addFlow(kind sessionv1.FlowReport_Kind, portID uint64, key flowKey, latest flowMeasurement) {
	r.setFlow(pendingFlowKey{portFlow: portFlow{portID, key}, kind: kind}, latest)
}

func (r *pendingReport) setFlow(flow pendingFlowKey, latest flowMeasurement) {
	if r.flows.Len() < maxPendingFlows {
		r.flows.Set(flow, latest)
	}
}

// peerRequest is a probe with pathSolicit that found no rule.
type peerRequest struct {
	local, peer  geneve.Binding
	subpathIndex uint8
	message      pathMessage
	receivedAt   Time
}

// addPeerRequest asks the frontend for this host's side of a flow that a peer wants to offload.
func (r *pendingReport) addPeerRequest(request peerRequest) {
	if request.receivedAt >= r.peerRequestWindowEnd {
		r.peerRequestWindowEnd = request.receivedAt + peerRequestWindow
		r.peerRequests = densemap.Map[portFlow, peerRequest]{}
	}
	flow := portFlow{request.local.PortID, request.message.key}
	if earlier := r.peerRequests.Find(flow); earlier != nil {
		*earlier = request
	} else if r.peerRequests.Len() < sessioncodec.MaxFlowsPerReport {
		r.peerRequests.Set(flow, request)
		r.setFlow(pendingFlowKey{flow, sessionv1.FlowReport_KIND_PEER_REQUEST, request.peer.PortID},
			flowMeasurement{bytesPerSecond: request.message.bytesPerSecond})
	}
}

// findPeerRequest returns the recent request that rule accepts, or nil.
func (r *pendingReport) findPeerRequest(now Time, rule *directRule) *peerRequest {
	request := r.peerRequests.Find(portFlow{rule.local.PortID, rule.key})
	if request == nil || now-request.receivedAt >= peerRequestWindow || request.local != rule.local || !rule.acceptsFrom(request.peer) {
		return nil
	}
	return request
}

// maxFailedGatewayCount bounds the failures in one report.
const maxFailedGatewayCount = 4

func (r *pendingReport) addFailedGateway(address netip.AddrPort) {
	if len(r.failedGateways) < maxFailedGatewayCount {
		r.failedGateways = append(r.failedGateways, netipcodec.Encode(address))
	}
}

func (r *pendingReport) addDrops(now Time, tenantID uint64, reason packet.DropReason, count uint64) {
	r.drops.Add(packet.DropKey{TenantID: tenantID, Reason: reason}, count)
	if r.dropsDueAt == 0 {
		r.dropsDueAt = now + dropReportInterval
	}
}

// minLargeUpdatePortCount ports close the frontend's window, so their update is reported before its save.
const minLargeUpdatePortCount = 4096

// SetDiskSlow makes the host report each update that it has applied, without waiting for the save.
func (s *synchronizer) SetDiskSlow(isSlow bool) { s.report.isDiskSlow = isSlow }

func (s *synchronizer) isAppliedSequenceDue() bool {
	unreportedCount := s.sequence.applied - max(s.sequence.durable, s.report.appliedSequence)
	isUrgent := s.report.isDiskSlow || s.report.largeSequence > s.sequence.applied-unreportedCount
	return unreportedCount >= maxUnreportedUpdateCount || unreportedCount > 0 && isUrgent
}

// HasReport returns true if FillOutbox may have something to send. Attachments wait for an acknowledgement that is
// about to be sent, so that a boot causes one report.
func (s *synchronizer) HasReport() bool {
	r := &s.report
	return r.hasDurableProgress || r.areDropsDue || r.arePathsDue || r.flows.Len() > 0 || len(r.failedGateways) > 0 ||
		s.hasDueReceipt() || s.isAppliedSequenceDue() || r.underlayFault != nil ||
		r.attachments.Len() > 0 && s.sequence.durable == s.sequence.applied
}

// Outbox is what a host tells its frontend at one time.
type Outbox struct {
	// Report has every version that the host reports now. It is sent on the connection if NeedsConnection is true.
	// Otherwise Receipts stand for it.
	Report          sessionv1.Report
	NeedsConnection bool
	// Receipts are passed to SendReceipts.
	Receipts []PendingReceipt
}

// FillOutbox overwrites outbox, reusing its arrays, and returns false if there is nothing to send. The caller must send
// it on the session that StartSession started last.
func (s *synchronizer) FillOutbox(outbox *Outbox) bool {
	report := &outbox.Report
	hasReport := s.TakeReport(report)
	outbox.Receipts = s.takeDueReceipts(outbox.Receipts[:0])
	hasOnlyVersions := report.AcknowledgedSequence == 0 && countEvents(report) == 0
	outbox.NeedsConnection = hasReport && (!hasOnlyVersions || len(outbox.Receipts) == 0)
	return hasReport || len(outbox.Receipts) > 0
}

// TakeReport overwrites report with what changed since the last one, reusing its Versions array. It returns false if
// report is empty.
func (s *synchronizer) TakeReport(report *sessionv1.Report) bool {
	*report = sessionv1.Report{Versions: report.Versions[:0]}
	r := &s.report
	if s.isAppliedSequenceDue() {
		report.AppliedSequence = s.sequence.applied
		r.appliedSequence = s.sequence.applied
	}
	if s.sequence.durable > s.sequence.reported {
		report.AcknowledgedSequence = s.sequence.durable
		s.sequence.reported = s.sequence.durable
	}
	for tenantID, t := range s.tenants.All() {
		if len(report.Versions) == 2*maxListedCount {
			break
		}
		if version := &t.version; version.durable > version.reported {
			report.Versions = append(report.Versions, tenantID, version.durable)
			version.reported = version.durable
		}
	}
	r.flows.DeleteFunc(func(flow pendingFlowKey, latest *flowMeasurement) bool {
		if len(report.Flows) == sessioncodec.MaxFlowsPerReport {
			return false
		}
		report.Flows = append(report.Flows, &sessionv1.FlowReport{
			Kind: flow.kind, Key: encodeFlowKey(flow.portID, flow.key), PeerPortId: flow.peerPortID,
			BytesPerSecond: latest.bytesPerSecond,
			Service:        sessioncodec.EncodeService(latest.services.server),
			ClientService:  sessioncodec.EncodeService(latest.services.client),
		})
		return true
	})
	r.attachments.DeleteFunc(func(portID uint64, state *attachmentState) bool {
		if len(report.Attachments) == maxListedCount {
			return false
		}
		report.Attachments = append(report.Attachments, &sessionv1.Attachment{PortId: portID, Attached: state.isAttached, LacksCarrier: state.lacksCarrier})
		return true
	})
	report.FailedGateways = r.failedGateways
	r.failedGateways = nil
	report.UnderlayFault = r.underlayFault
	r.underlayFault = nil
	if r.areDropsDue {
		report.DropCounters = r.encodeDrops()
	}
	if r.arePathsDue || report.AcknowledgedSequence != 0 || countEvents(report) > 0 {
		report.PathChanges = r.takePathChanges()
	}
	s.changes.reported = s.changes.durable
	r.hasDurableProgress = len(report.Versions) == 2*maxListedCount
	r.areDropsDue = false
	return report.AcknowledgedSequence != 0 || len(report.Versions)+countEvents(report) > 0
}

// countEvents returns the number of the elements of report that no later report repeats.
func countEvents(report *sessionv1.Report) int {
	count := len(report.Flows) + len(report.Attachments) + len(report.DropCounters) + len(report.FailedGateways) +
		len(report.PathChanges)
	if report.UnderlayFault != nil || report.AppliedSequence != 0 {
		count++
	}
	return count
}

func (r *pendingReport) encodeDrops() (encoded []*sessionv1.DropCounter) {
	for key, count := range r.drops.All() {
		encoded = append(encoded, &sessionv1.DropCounter{TenantId: key.TenantID, Reason: key.Reason.String(), PacketCount: count})
	}
	return encoded
}

// StartSession abandons the previous session and returns the first message of a new one, whose Greeting had
// tickKey.
func (s *synchronizer) StartSession(tickKey []byte) *sessionv1.Hello {
	s.ticks = tickState{key: sessiontick.NewKey(tickKey)}
	s.sessionCount++
	hello := &sessionv1.Hello{
		AgentProcessId: s.config.ProcessID, SessionNumber: s.sessionCount,
		Epoch: s.epoch, Indexes: slices.Clone(s.indexes),
		Restarted: s.needsBarrier(), Report: &sessionv1.Report{},
		FeatureVersion: uint32(feature.Latest), Release: feature.GetRelease(),
		AcceptsTicks: s.ticks.key != nil, PortDigests: s.sumPortDigests(),
	}
	s.permissionSets = nil
	s.isSessionFenced = false
	s.sequence = progress{}
	for _, t := range s.tenants.All() {
		t.version.reported = 0
	}
	r := &s.report
	r.flows = densemap.Map[pendingFlowKey, flowMeasurement]{}
	r.attachments = densemap.Map[uint64, attachmentState]{}
	r.paths = densemap.Map[portFlow, sessionv1.RulePath]{}
	r.areDropsDue = true
	r.appliedSequence, r.largeSequence = 0, 0
	r.failedGateways = nil
	if s.checker.fault != "" {
		r.underlayFault = new(s.checker.fault)
	}
	for _, entry := range s.ports.Entries() {
		p := entry.Value
		if p.isProvisional() {
			continue
		}
		isListed := len(hello.Ports) < maxListedCount
		if p.isAttached {
			r.addAttachment(p)
		}
		for rule := range p.rules.all() {
			hello.Flows = append(hello.Flows, &sessionv1.HeldFlow{
				Key: encodeFlowKey(p.ID, rule.key), Initiator: rule.isInitiator, PeerPortId: rule.peer.PortID, Path: rule.reportedPath,
				PeerHostId: rule.peerHostID,
			})
			isListed = true
		}
		if isListed {
			hello.Ports = append(hello.Ports, &sessionv1.HeldPort{TenantId: p.TenantID, PortId: p.ID, Generation: p.Generation})
		}
	}
	s.TakeReport(hello.Report)
	return hello
}

// sumPortDigests returns Hello.port_digests.
func (s *synchronizer) sumPortDigests() []uint64 {
	if s.ports.Len() < sessioncodec.MinCrowdedPortCount {
		return nil
	}
	var digests sessioncodec.BucketDigests
	for _, entry := range s.ports.Entries() {
		if !entry.Value.isProvisional() {
			digests.AddPort(entry.Key, entry.Value.digest)
		}
	}
	return digests[:]
}

func encodeFlowKey(portID uint64, key flowKey) *sessionv1.FlowKey {
	return sessioncodec.FlowKey{PortID: portID, Local: key.local, Remote: key.remote, BackendPortID: key.backendPortID}.Encode()
}

type attachmentState struct{ isAttached, lacksCarrier bool }

func (r *pendingReport) addAttachment(p *port) {
	r.attachments.Set(p.ID, attachmentState{p.isAttached, p.lacksCarrier})
}
