package simulation

import (
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	gatewaycore "fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/geneve"
)

// bootTimeout is the time after a packet's send within which its destination host must have
// reported the port's binding. Otherwise the VM counts as not started.
const bootTimeout = 900 * time.Millisecond

// maxHostHoldTime bounds the time for which an agent holds a packet for an unknown binding.
const maxHostHoldTime = 1050 * time.Millisecond

// openerSilence is how long an opener must have sent nothing before its peer can replace it.
const openerSilence = time.Second

type hostTenant struct{ hostID, tenantID uint64 }

// reportedVersion is the version at which a host counts as being from since on.
type reportedVersion struct {
	since   time.Duration
	version uint64
}

type serverConnection struct {
	portID uint64
	connectionKey
}

type interval struct{ start, end time.Duration }

// oracle judges a history. Its violations have the names that docs/guarantees.md gives the promises.
type oracle struct {
	*simulation
	// tenants holds each tenant's versions by number. Version 0 is empty.
	tenants map[uint64][]*tenantVersion
	// reports can fall at the rollback of a disk, and highestReports cannot.
	reports        map[hostTenant][]reportedVersion
	highestReports map[hostTenant]uint64
	packets        []*sentPacket
	// openerPortIDs holds the senders of all requests that a port has received on any host.
	openerPortIDs map[serverConnection][]uint64
	// lastSends holds the times at which a port, as the key's server, last sent on a connection from each host.
	lastSends map[serverConnection]map[*host]time.Duration
	// reopeningHosts has, by the same keys, the host that has sent a reply after it lost the connection's entry.
	reopeningHosts map[serverConnection]*host
	// firstSendTimes holds, by the same keys, the time of the first send.
	firstSendTimes map[serverConnection]time.Duration

	// poolFaults are the times in which a stale gateway may not reach a current peer.
	poolFaults []interval
}

func newOracle(s *simulation) *oracle {
	return &oracle{
		simulation: s, tenants: map[uint64][]*tenantVersion{},
		reports: map[hostTenant][]reportedVersion{}, highestReports: map[hostTenant]uint64{},
		openerPortIDs: map[serverConnection][]uint64{}, lastSends: map[serverConnection]map[*host]time.Duration{},
		reopeningHosts: map[serverConnection]*host{}, firstSendTimes: map[serverConnection]time.Duration{},
	}
}

func (o *oracle) getLatestVersion(tenantID uint64) *tenantVersion {
	return o.tenants[tenantID][len(o.tenants[tenantID])-1]
}

func (o *oracle) recordWrite(tenantID uint64, operations []*fathomv1.Operation, results []*fathomv1.OperationResult) {
	if o.tenants[tenantID] == nil {
		o.tenants[tenantID] = []*tenantVersion{newTenantVersion()}
	}
	next := o.getLatestVersion(tenantID).applyWrite(operations, results)
	next.committedAt = o.now
	next.logIndex = uint64(len(o.controller.logs[model.ShardOfID(tenantID)]) + 1)
	o.tenants[tenantID] = append(o.tenants[tenantID], next)
}

// recordStop exempts the packets that h may be holding.
func (o *oracle) recordStop(h *host) {
	for _, p := range o.packets {
		p.isExempt = p.isExempt || slices.Contains(p.holders, h) && o.now-p.lastDecisionTime <= maxHostHoldTime
	}
}

func (o *oracle) recordPoolFault(end time.Duration) {
	o.poolFaults = append(o.poolFaults, interval{o.now, end})
}

// recordRollback makes a host count as being at its disk's versions until it reports again.
func (o *oracle) recordRollback(hostID uint64, diskVersions map[uint64]uint64) {
	for key := range o.reports {
		if key.hostID == hostID {
			o.reports[key] = append(o.reports[key], reportedVersion{
				o.now, min(diskVersions[key.tenantID], o.highestReports[key]),
			})
		}
	}
}

func (o *oracle) getReportedVersion(hostID, tenantID uint64, at time.Duration) uint64 {
	reports := o.reports[hostTenant{hostID, tenantID}]
	if count := sort.Search(len(reports), func(i int) bool { return reports[i].since >= at }); count > 0 {
		return reports[count-1].version
	}
	return 0
}

// getLowestVersion returns the lowest version at which a host has counted as being during period.
func (o *oracle) getLowestVersion(hostID, tenantID uint64, period interval) uint64 {
	lowest := o.getReportedVersion(hostID, tenantID, period.start)
	for _, report := range slices.Backward(o.reports[hostTenant{hostID, tenantID}]) {
		if report.since < period.start {
			break
		}
		if report.since <= period.end {
			lowest = min(lowest, report.version)
		}
	}
	return lowest
}

// verifyReport takes the (tenant ID, version) pairs of a report as it leaves the host.
func (o *oracle) verifyReport(h *host, pairs []uint64) {
	for pair := range slices.Chunk(pairs, 2) {
		key := hostTenant{h.id, pair[0]}
		version := pair[1]
		if latest := len(o.tenants[key.tenantID]) - 1; version < o.highestReports[key] || int(version) > latest {
			o.recordViolation("reports", "%s reported version %d of tenant %d: expected %d to %d", h.name, version,
				key.tenantID, o.highestReports[key], latest)
			return
		}
		o.verifyPorts(h, key.tenantID, version)
		o.statistics["reports"]++
		o.highestReports[key] = version
		o.reports[key] = append(o.reports[key], reportedVersion{o.now, version})
	}
}

// verifyFinalReports requires that every host with a port has reported its tenant's last version.
func (o *oracle) verifyFinalReports() {
	for _, tenantID := range slices.Sorted(maps.Keys(o.tenants)) {
		expected := uint64(len(o.tenants[tenantID]) - 1)
		for _, h := range o.hosts {
			isOnHost := func(port *referencePort) bool { return port.HostId == h.id }
			hasPort := o.getLatestVersion(tenantID).findPort(isOnHost) != nil
			if actual := o.getReportedVersion(h.id, tenantID, o.now); hasPort && actual != expected {
				o.recordViolation("reports", "%s ended at version %d of tenant %d: expected %d", h.name, actual,
					tenantID, expected)
			}
		}
	}
}

func (o *oracle) recordSend(p *sentPacket) {
	p.id = len(o.packets)
	p.sentAt = o.now
	p.lastDecisionTime = o.now
	o.packets = append(o.packets, p)
	o.statistics["packets"]++
	o.tracef("%v", p)
}

// findPacket returns the record of the IP packet at the end of data.
func (o *oracle) findPacket(data []byte) *sentPacket {
	return o.packets[binary.BigEndian.Uint64(data[len(data)-8:])]
}

// verifyTransmission requires that a packet with a spoofed source does not leave its host.
func (o *oracle) verifyTransmission(p *sentPacket) {
	if key := (serverConnection{p.sender.portID, p.getAnsweredConnection()}); p.kind != kindICMPError {
		if o.lastSends[key] == nil {
			o.lastSends[key] = map[*host]time.Duration{}
			o.firstSendTimes[key] = o.now
		}
		o.lastSends[key][p.sender.host] = o.now
		if p.kind == kindReply && !p.isTracked() && p.sender.host.connectionsLostAt != 0 {
			o.reopeningHosts[key] = p.sender.host
		}
	}
	floor := o.getReportedVersion(p.sender.host.id, p.sender.tenantID, p.sentAt)
	if !slices.ContainsFunc(o.tenants[p.sender.tenantID][floor:], func(version *tenantVersion) bool {
		return version.findSource(p) != nil
	}) {
		o.recordViolation("enforcement", "%v left its host, but no version from %d on permits its source", p, floor)
	}
}

// verifyDecision requires that the version and the destination binding that a gateway wrote belong together.
func (o *oracle) verifyDecision(p *sentPacket, header *geneve.Header) {
	port := o.tenants[header.TenantID][header.Version].ports[header.Destination.PortID]
	if port == nil || uint64(port.Generation) != header.Destination.Generation {
		o.recordViolation("protocol", "%v was decided for the binding %v, which version %d does not have", p,
			header.Destination, header.Version)
	}
}

// verifyDelivery requires that a version at or above the reports of both hosts delivers p to receiver.
func (o *oracle) verifyDelivery(p *sentPacket, receiver *vm) {
	o.tracef("%v receives %v", receiver, p)
	tenantID := p.sender.tenantID
	if receiver.tenantID != tenantID {
		o.recordViolation("isolation", "%v reached %v", p, receiver)
		return
	}
	p.isDelivered = true
	openerPortIDs := o.openerPortIDs[serverConnection{p.sender.portID, p.getAnsweredConnection()}]
	// Connections are picked up mid-stream. An answer opens one in the reverse direction if the
	// server has lost its entry, or if the client's address has a new owner.
	// It also does if the client has been silent for openerSilence, or if the client's host has lost its entry.
	receiverSends := o.lastSends[serverConnection{receiver.portID, p.getAnsweredConnection().reverse()}]
	lastSentAt, hasSent := receiverSends[receiver.host]
	isSilent := !hasSent || o.now-lastSentAt >= openerSilence || lastSentAt <= receiver.host.connectionsLostAt
	floor := max(
		o.getReportedVersion(p.sender.host.id, tenantID, p.sentAt),
		o.getLowestVersion(receiver.host.id, tenantID, interval{p.sentAt, o.now}),
		o.waiter.getVersionInForce(tenantID, p.sentAt),
		o.getPortVersionInForce(p.sentAt, func(wait *portWait) bool {
			return o.tenants[tenantID][wait.version].findDestination(p.destination) == wait.port
		}, p.sender, receiver),
	)
	key := serverConnection{receiver.portID, p.getAnsweredConnection().reverse()}
	// If both hosts have lost the entry, such a reply opens the connection when it is sent, even if p crosses it.
	hasSenderLostEntry := p.sender.host.connectionsLostAt > o.firstSendTimes[serverConnection{p.sender.portID, p.getAnsweredConnection()}]
	if o.reopeningHosts[key] == receiver.host && hasSenderLostEntry {
		openerPortIDs = append(slices.Clip(openerPortIDs), receiver.portID)
	}
	// A connection that a routed address has opened passes to another forwarding port, if the rules permit that port's
	// packet as an opening.
	isRouteFailover := len(o.openerPortIDs[key]) > 0 && !isInSubnet(p.source) &&
		slices.ContainsFunc(o.tenants[tenantID][floor:], func(version *tenantVersion) bool {
			port := version.findReceiver(p, nil)
			return port != nil && port.Id == receiver.portID
		})
	mayOpen := !p.isTracked() || p.tracked.openerPortID != receiver.portID || isSilent || isRouteFailover
	if p.kind != kindICMPError && mayOpen && !slices.Contains(o.openerPortIDs[key], p.sender.portID) {
		o.openerPortIDs[key] = append(o.openerPortIDs[key], p.sender.portID)
	}
	for _, version := range o.tenants[tenantID][floor:] {
		port := version.findReceiver(p, openerPortIDs)
		if port == nil && len(receiverSends) > 0 {
			port = version.findConditionalReceiver(p)
		}
		if port != nil && port.Id == receiver.portID && port.HostId == receiver.host.id {
			if version.findReceiver(p, nil) == nil {
				o.statistics["deliveries_only_as_reply"]++
			}
			if !isInSubnet(p.destination) {
				o.statistics["deliveries_by_route"]++
			}
			return
		}
	}
	o.recordViolation("enforcement", "%v reached %v, to which no version from %d on delivers it", p, receiver, floor)
}

// verifyLosses requires a reason for each packet that was not delivered.
func (o *oracle) verifyLosses() {
	for _, p := range o.packets {
		if !p.isExempt && o.isDeliveryRequired(p) {
			o.statistics["deliveries_required"]++
			if !p.isDelivered {
				o.recordViolation("delivery", "%v was lost by %v, although every applicable version permits it", p,
					p.lastDecisionTime)
			}
		}
	}
}

// isDeliveryRequired returns true if every applicable version delivers p to a VM that can receive it.
// Applicable are the versions from the source host's report or binding to the packet's last decision.
func (o *oracle) isDeliveryRequired(p *sentPacket) bool {
	if p.lastDecisionTime-p.sentAt >= gatewaycore.HoldTimeout &&
		slices.ContainsFunc(o.poolFaults, func(fault interval) bool {
			return fault.start <= p.lastDecisionTime && p.sentAt <= fault.end
		}) {
		return false
	}
	var openerPortIDs []uint64
	mayBeReversed := slices.Contains(
		o.openerPortIDs[serverConnection{p.tracked.openerPortID, p.connection.reverse()}],
		p.sender.portID,
	)
	if p.isTracked() && !mayBeReversed {
		openerPortIDs = []uint64{p.tracked.openerPortID}
	}
	floor := max(o.getReportedVersion(p.sender.host.id, p.sender.tenantID, p.sentAt), p.boundVersion)
	versions := o.tenants[p.sender.tenantID][floor:]
	for _, version := range versions {
		if version.committedAt > p.lastDecisionTime {
			break
		}
		receiver := version.findReceiver(p, openerPortIDs)
		if receiver == nil || !o.hasStarted(receiver, p) ||
			version.findSource(p).Generation != versions[0].findSource(p).Generation {
			return false
		}
	}
	return true
}

// hasStarted returns true if the host of port knew its binding in time for p.
func (o *oracle) hasStarted(port *referencePort, p *sentPacket) bool {
	return o.getLowestVersion(port.HostId, port.TenantId, interval{p.sentAt, p.lastDecisionTime}) >= port.BoundVersion ||
		o.getLowestVersion(port.HostId, port.TenantId, interval{p.sentAt + bootTimeout, p.lastDecisionTime}) >= port.BoundVersion
}
