package simulation

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/network/geneve"
)

const (
	// minFailoverTime exceeds both the interval and the shortest timeout of a direct path's confirmations.
	minFailoverTime = 200 * time.Millisecond
	// A host waits for 3 one-way delays before it asks the gateways, and for 12 until they have relayed three answers.
	failoverDelayCount = 16
	// maxRelayRetryDelay is the longest time until a lost probe through the gateways is repeated.
	maxRelayRetryDelay = 400 * time.Millisecond
)

// intruderAddress is the UDP source of replayed and forged datagrams.
var intruderAddress = getUnderlayAddress(200)

func getUnderlayAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), 6081)
}

// endpoint is a host or a gateway.
type endpoint interface {
	isRunning() bool
	// receiveDatagram takes ownership of datagram. carried is nil for a control message.
	receiveDatagram(source netip.AddrPort, datagram []byte, carried *sentPacket)
}

// link is one direction between two endpoints.
type link struct{ source, destination netip.AddrPort }

// partition is a time in which a link loses every datagram, or those of some subpaths.
type partition struct {
	end time.Duration
	// workingSubpaths has a bit for each subpath that still carries datagrams.
	workingSubpaths uint16
	// lastConfirmationAt is the start, or the later arrival of a delayed message that may have confirmed the path.
	lastConfirmationAt time.Duration
	// firstLossAt has, for each flow, the first loss of a direct packet after lastConfirmationAt+minFailoverTime.
	// That packet, or one before it, requested a confirmation.
	firstLossAt map[flowSubpath]time.Duration
}

type flowSubpath struct {
	flowEnds
	index uint8
}

// network is the underlay. It delays and reorders datagrams at all times.
type network struct {
	*simulation
	endpoints  map[netip.AddrPort]endpoint
	partitions map[link]*partition
	maxDelay   time.Duration
	// Each of these ends a fault that affects a random part of all datagrams.
	lossUntil, delayUntil, replayUntil, forgeryUntil time.Duration

	codec                   geneve.Codec
	clusterKeys, forgedKeys *geneve.KeyRing
}

func newNetwork(s *simulation) *network {
	newKeyRing := func(secret []byte) *geneve.KeyRing {
		ring, err := geneve.NewKeyRing([]geneve.Key{{ID: 1, Secret: secret}}, 1)
		mustSucceed(err)
		return ring
	}
	return &network{
		simulation: s, endpoints: map[netip.AddrPort]endpoint{}, partitions: map[link]*partition{},
		maxDelay:    drawElement(s, 200*time.Microsecond, 4*time.Millisecond, 50*time.Millisecond),
		clusterKeys: newKeyRing(packetKeySecret), forgedKeys: newKeyRing(bytes.Repeat([]byte{2}, len(packetKeySecret))),
	}
}

// sendDatagram takes ownership of datagram.
func (n *network) sendDatagram(source, destination netip.AddrPort, datagram []byte) {
	if n.slowLink != nil {
		n.scheduleAfter(n.slowLink.routeDatagram(source, destination, datagram), func() { n.deliverDatagram(source, destination, datagram, nil) })
		return
	}
	var header geneve.Header
	mustSucceed(header.Decode(datagram))
	var carried *sentPacket
	if header.Control == geneve.ControlNone && n.outside == nil {
		carried = n.oracle.findPacket(datagram)
		if index := slices.IndexFunc(carried.holders, func(h *host) bool { return h.address == source }); index >= 0 {
			carried.holders = slices.Delete(carried.holders, index, index+1)
		}
		if header.HopCount == 0 {
			n.oracle.verifyTransmission(carried)
		}
		if header.Flags&geneve.VerdictFlags != 0 {
			n.oracle.verifyDecision(carried, &header)
		}
		n.injectCopies(destination, header, datagram, carried)
	}
	if header.Control == geneve.ControlDetour && header.Flags&geneve.FlagConfirm != 0 {
		n.statistics["checks_during_detours"]++
	}
	if n.trace != nil {
		n.tracef("%v sends to %v: %+v with %v", source.Addr(), destination.Addr(), header, carried)
	}
	delay := n.drawDuration(n.maxDelay)
	if n.now < n.delayUntil && n.drawChance(0.2) {
		delay = n.drawDuration(time.Second)
	}
	// A host's check of its own underlay has no tenant, and affects no failover.
	isPeerProbe := header.Control == geneve.ControlRelay && header.TenantID != 0
	if isPeerProbe && delay > n.maxDelay {
		n.postponeFailovers(source, destination, datagram)
	}
	isDirect := header.Flags&geneve.FlagDirect != 0
	n.scheduleAfter(delay, func() {
		if reverse := n.partitions[link{destination, source}]; reverse != nil && carried == nil && delay > n.maxDelay {
			reverse.lastConfirmationAt = max(reverse.lastConfirmationAt, n.now)
			clear(reverse.firstLossAt)
		}
		cut := n.partitions[link{source, destination}]
		isCut := cut != nil && n.now < cut.end && cut.workingSubpaths>>header.SubpathIndex&1 == 0
		isLost := isCut || n.now < n.lossUntil && n.drawChance(0.2) ||
			!n.deliverDatagram(source, destination, datagram, carried)
		if isPeerProbe && (isLost || n.lacksPacketKey(destination)) {
			n.postponeFailovers(source, destination, datagram)
		}
		if isLost && carried != nil {
			n.tracef("a fault loses %v", carried)
			carried.isExempt = true
			if isCut && isDirect {
				n.verifyDirectLoss(cut, carried, header.SubpathIndex)
			}
		}
	})
}

// deliverDatagram returns false if nothing listens at destination.
func (n *network) deliverDatagram(source, destination netip.AddrPort, datagram []byte, carried *sentPacket) bool {
	receiver := n.endpoints[destination]
	if receiver == nil || !receiver.isRunning() {
		return false
	}
	if carried != nil {
		carried.lastDecisionTime = max(carried.lastDecisionTime, n.now)
	}
	receiver.receiveDatagram(source, datagram, carried)
	return true
}

// lacksPacketKey reports whether address is that of a host that discards every datagram. The host must be running.
func (n *network) lacksPacketKey(address netip.AddrPort) bool {
	h, isHost := n.endpoints[address].(*host)
	return isHost && !h.hasPacketKey()
}

// postponeFailovers accounts for a relayed message that a fault has lost or delayed. Its two hosts cannot tell yet that
// the gateways are better than their direct path.
func (n *network) postponeFailovers(source, destination netip.AddrPort, datagram []byte) {
	// The message names the host that is not an end of this hop.
	first, _ := geneve.CutRelayAddress(datagram[geneve.HeaderLength:])
	second := source
	if _, isHost := n.endpoints[destination].(*host); isHost {
		second = destination
	}
	for _, direction := range []link{{first, second}, {second, first}} {
		if cut := n.partitions[direction]; cut != nil {
			cut.lastConfirmationAt = n.now + maxRelayRetryDelay - minFailoverTime
			clear(cut.firstLossAt)
		}
	}
}

// verifyDirectLoss requires that a flow leaves a direct path or a subpath that is cut.
func (n *network) verifyDirectLoss(cut *partition, lost *sentPacket, subpathIndex uint8) {
	key := flowSubpath{lost.flowEnds, subpathIndex}
	if cut.workingSubpaths == 0 {
		key.index = 0 // The whole flow must leave.
	}
	firstLossAt, found := cut.firstLossAt[key]
	switch {
	case found && lost.sentAt > firstLossAt+max(minFailoverTime, failoverDelayCount*n.maxDelay):
		n.recordViolation("transition", "%v took a direct path that has been cut since %v", lost, cut.lastConfirmationAt)
	case !found && lost.sentAt > cut.lastConfirmationAt+minFailoverTime:
		cut.firstLossAt[key] = lost.sentAt
	}
}

// injectCopies replays and forges data packets during those faults.
func (n *network) injectCopies(destination netip.AddrPort, header geneve.Header, datagram []byte, carried *sentPacket) {
	if n.now < n.replayUntil && n.drawChance(0.3) {
		replayed := slices.Clone(datagram)
		target := drawElement(n.simulation, destination, drawElement(n.simulation, n.hosts...).address,
			drawElement(n.simulation, n.gateways...).address)
		n.scheduleAfter(n.drawDuration(drawElement(n.simulation, 0, time.Second)), func() {
			n.tracef("a replay to %v: %+v with %v", target.Addr(), header, carried)
			n.deliverDatagram(intruderAddress, target, replayed, carried)
		})
	}
	if n.now < n.forgeryUntil && n.drawChance(0.1) {
		n.forgeDatagram(header, slices.Clone(datagram), carried)
	}
}

// forgeDatagram addresses a packet to a VM of another tenant: either as an intruder would, with
// that tenant's ID and a wrong key, or as a defective gateway would, with only the binding changed.
func (n *network) forgeDatagram(header geneve.Header, datagram []byte, carried *sentPacket) {
	target := n.workload.drawVM()
	if target.tenantID == header.TenantID {
		return
	}
	header.Destination = geneve.Binding{PortID: target.portID, Generation: uint64(target.generation)}
	header.Flags = header.Flags&(geneve.FlagReply|geneve.FlagForwarded|geneve.FlagGuess) | geneve.FlagDecided | geneve.FlagReturned
	keys := n.clusterKeys
	if n.drawChance(0.5) {
		header.TenantID = target.tenantID
		keys = n.forgedKeys
	}
	n.codec.Seal(keys, &header, datagram)
	n.scheduleAfter(0, func() {
		n.tracef("a forgery to %s: %+v with %v", target.host.name, header, carried)
		n.deliverDatagram(intruderAddress, target.host.address, datagram, carried)
	})
}
