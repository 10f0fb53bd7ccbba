package checker

import (
	"slices"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// The time limits of the exemptions. docs/guarantees.md lists them.
const (
	// faultLeadTime is how long before a fault a packet may have been sent and
	// still be lost to it. It covers history.FlushInterval.
	faultLeadTime = int64(500 * time.Millisecond)
	// recoveryTime is how long forwarding may take to resume after a fault has
	// ended, or to leave a direct path that was cut.
	recoveryTime = int64(time.Second)
	// gatewayFailoverTime is how long a flow may keep using a gateway that has failed.
	gatewayFailoverTime = int64(1500 * time.Millisecond)
	// gatewayDetectionLossCount is how many packets a sparse flow may lose while its host alone detects that failure.
	gatewayDetectionLossCount = 2
	// bootDeadline is how long after the acknowledgement of its binding a VM may be unreachable.
	// The promise is 1 s at p99; this limit is for every single VM.
	bootDeadline = int64(3 * time.Second)
	// reconnectTime is how long a host may take to be current after its own fault has ended.
	reconnectTime = int64(5 * time.Second)
	// outageRecoveryTime is how long all hosts may take to be current after an outage of the control plane.
	outageRecoveryTime = int64(10 * time.Second)
)

// findExemption returns the reason that excuses the loss, or "".
func (f *flowVerifier) findExemption(lost *lostPacket) string {
	canHostDrop := func(host uint32) bool { return f.faults.canHostDrop(host, lost.sendTime, lost.arrivalTime) }
	canPathDrop := func(host uint32) bool { return f.faults.canDirectPathDrop(host, lost.sendTime, lost.arrivalTime) }
	switch {
	case f.flow.BestEffort:
		return exemptBestEffort
	case lost.Hop > maxSafeHop:
		return exemptTTLExpired
	case lost.tenant.unknownTime <= lost.arrivalTime+maxTransitTime:
		return ExemptUnknownState
	case lost.involvesHost(canHostDrop), !lost.isSenderCurrent && f.canBeBehind(lost.Sender.Host, lost):
		return exemptHostFault
	case lost.involvesHost(canPathDrop):
		return exemptDirectPathFault
	}
	for _, receiver := range lost.receivers {
		if reason := f.findReceiverExemption(lost, receiver); reason != "" {
			return reason
		}
	}
	if !lost.Refused && !lost.wasOnDirectPath() && f.canGatewayHaveDropped(lost) {
		return exemptGatewayFault
	}
	return f.findOutsideExemption(lost)
}

func (f *flowVerifier) canBeBehind(host uint32, lost *lostPacket) bool {
	return f.faults.canHostBeBehind(host, lost.sendTime, lost.arrivalTime+maxTransitTime)
}

// findReceiverExemption returns the reason why receiver's VM may not have been running or recorded, or "".
func (f *flowVerifier) findReceiverExemption(lost *lostPacket, receiver *portState) string {
	origin := f.sources.findSource(receiver.host)
	clockError := origin.getClockError(lost.sendTime)
	if lost.sendTime-clockError < origin.startTime || origin.endTime < lost.arrivalTime+clockError+maxTransitTime {
		return exemptNotRecorded
	}
	reports := origin.getReports(receiver.host, lost.tenant.id)
	binding, isCurrent := f.findBindingReport(receiver.host, reports, lost.sendTime-clockError, lost.arrivalTime)
	canBeBehind := f.canBeBehind(receiver.host, lost)
	// A moved VM has no boot: its new host must learn the port while it holds the port's packets.
	isBooting := !receiver.moved && lost.sendTime <= lost.tenant.commits[receiver.boundVersion-1].returnTime+bootDeadline
	switch {
	case !isCurrent && canBeBehind:
		return exemptHostFault
	case binding.version < receiver.boundVersion && (canBeBehind || isBooting):
		return exemptVMNotStarted
	default:
		return ""
	}
}

// detectionKey identifies the losses of one direction of a flow during one gateway fault.
type detectionKey struct {
	fault  *fault
	sender uint32
}

// detection counts the packets that a host lost while it found out about a gateway fault by itself.
type detection struct {
	firstLossTime int64
	lossCount     int
}

// canGatewayHaveDropped reports whether a fault of a gateway explains the loss.
func (f *flowVerifier) canGatewayHaveDropped(lost *lostPacket) bool {
	if f.faults.forwardingOutages.overlap(lost.sendTime-recoveryTime, lost.arrivalTime+faultLeadTime) {
		return true
	}
	return f.isBindingUnknownToAllGateways(lost) ||
		hasFault(f.faults.gateways, func(candidate *fault) bool { return f.isFailoverPending(candidate, lost) })
}

// isBindingUnknownToAllGateways reports whether a port of the packet was bound while no gateway could receive changes.
func (f *flowVerifier) isBindingUnknownToAllGateways(lost *lostPacket) bool {
	t := lost.tenant
	ports := slices.Concat(lost.receivers, t.ports[lost.Sender.PortID])
	newestVersion := t.getNewestVersion(lost.arrivalTime + maxTransitTime)
	for _, outage := range f.faults.gatewayFeedOutages {
		knownVersion := t.getNewestVersion(outage.startTime - maxTransitTime)
		isUnknown := func(port *portState) bool {
			return knownVersion < port.boundVersion && port.boundVersion <= newestVersion
		}
		if outage.overlaps(lost.sendTime-recoveryTime, lost.arrivalTime) && slices.ContainsFunc(ports, isUnknown) {
			return true
		}
	}
	return false
}

// isFailoverPending reports whether the hosts of the packet may still have used the gateways of gatewayFault.
func (f *flowVerifier) isFailoverPending(gatewayFault *fault, lost *lostPacket) bool {
	if !gatewayFault.isLossy() || !gatewayFault.affects(simv1.Plane_PLANE_DATA) ||
		!gatewayFault.overlaps(lost.sendTime-recoveryTime, lost.arrivalTime+faultLeadTime) {
		return false
	}
	if gatewayFault.isStall() || gatewayFault.kind == simv1.FaultKind_FAULT_KIND_PAUSE && lost.sendTime > gatewayFault.endTime {
		return false
	}
	isUninformed := lost.involvesHost(func(host uint32) bool { return f.canBeBehind(host, lost) })
	switch {
	case gatewayFault.kind == simv1.FaultKind_FAULT_KIND_LOSS:
		// The gateway answers most liveness requests, so hosts may use it for as long as the fault lasts.
		return true
	case gatewayFault.kind == simv1.FaultKind_FAULT_KIND_GRACEFUL_STOP && !isUninformed:
		return false
	case lost.sendTime <= gatewayFault.startTime+gatewayFailoverTime:
		return true
	case gatewayFault.plane != simv1.Plane_PLANE_DATA && !isUninformed:
		return false
	}
	// The control plane cannot announce this fault, so the time limit starts with the flow's first loss.
	key := detectionKey{gatewayFault, lost.Sender.Host}
	if f.detections == nil {
		f.detections = map[detectionKey]*detection{}
	}
	if f.detections[key] == nil {
		f.detections[key] = &detection{firstLossTime: lost.sendTime}
	}
	state := f.detections[key]
	state.lossCount++
	return state.lossCount <= gatewayDetectionLossCount || lost.sendTime <= state.firstLossTime+gatewayFailoverTime
}
