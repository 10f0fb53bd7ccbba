package core

import (
	"math/rand/v2"
	"net/netip"
	"time"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// batchSize is the number of packets decided under one acquisition of the state lock.
const batchSize = 64

// MaxQueueingDelay is the wait in the caller's receive queue above which the tenants take turns.
const MaxQueueingDelay = 500 * time.Microsecond

// Forwarder is the packet path of one core. It is not safe for concurrent use, except for Counters
// and AddDropCounts.
//
// Packets go through three stages in batches: authentication and parsing, the decision, and
// sealing. Only the decision holds the state lock.
type Forwarder struct {
	Counters Counters

	gateway *Gateway
	output  Output
	codec   geneve.Codec
	// ring has the keys of keySet; it is nil until the state has keys.
	ring   *geneve.KeyRing
	keySet *statev1.PacketKeySet

	// jobs is the current batch.
	jobs       []job
	prefetcher model.Prefetcher
	backlog    backlog
	reserved   reservation
	quotas     tenantPacketQuotas
	// queueingDelay is the last argument of SetQueueingDelay.
	queueingDelay time.Duration
	// sampler selects the packet to whose tenant a mixed batch is charged.
	sampler rand.PCG
	scanned scanResult
	// controlBuffer holds the control messages that are queued in output.
	controlBuffer []byte
	drops         dropCounters
	// isInjecting is containment.IsInjecting at the start of the batch.
	isInjecting bool

	// uplink is nil in a gateway without an uplink device.
	uplink         Uplink
	inbound        []inboundPacket
	inboundBacklog backlog
	denials        denialQueue
	// outboundCount is what the next flush adds to Counters.Outbound.
	outboundCount uint64
}

// job is one data packet of a batch.
type job struct {
	datagram []byte
	sender   netip.AddrPort
	header   geneve.Header
	digest   geneve.TailDigest
	request  request
	verdict  verdict
	// isRepeat is true if the previous job has the same request, and so the same verdict. The packets of a
	// heavy flow arrive in runs.
	isRepeat bool
}

// NewForwarder returns a Forwarder that sends through output.
func (g *Gateway) NewForwarder(output Output) *Forwarder {
	return &Forwarder{
		gateway: g, output: output, jobs: make([]job, 0, batchSize), backlog: newBacklog(g.config.Capacity),
		inboundBacklog: newBacklog(g.config.Capacity),
		denials:        denialQueue{byteCounts: map[uint64]int{}},
		drops:          dropCounters{counts: packet.DropCounters{MaxKeyCount: MaxDropKeyCount}},
	}
}

// SetQueueingDelay states the longest time that the datagrams of later calls of Receive may have waited.
func (f *Forwarder) SetQueueingDelay(delay time.Duration) { f.queueingDelay = delay }

// NotifyDrained reports that the caller's receive queue has been empty. A new round starts if every tenant of the
// backlog has had its turn. Until then more and more tenants use up their quota, which speeds up reading.
func (f *Forwarder) NotifyDrained() {
	if f.backlog.remainingTurnCount <= 0 {
		f.backlog.remainingTurnCount = len(f.backlog.tenants)
		f.quotas.round++
	}
}

// Receive handles datagrams, and may modify their data. It forwards them at once, unless there is a backlog or the
// queueing delay is high. Then it moves the packets of heavy tenants to the backlog, which Poll serves.
func (f *Forwarder) Receive(now time.Time, datagrams []packet.Datagram) {
	if len(datagrams) == 0 {
		return
	}
	f.updateKeys()
	f.gateway.backendMarks.recordQueueingDelay(now, f.queueingDelay)
	isCongested := f.HasBacklog() || f.queueingDelay > MaxQueueingDelay
	admittedCount := 0
	if !f.HasBacklog() || f.gateway.config.Capacity == 0 {
		admittedCount = f.gateway.limiter.take(now, len(datagrams))
	}
	sampleIndex := int(f.sampler.Uint64() % uint64(len(datagrams)))
	var receivedCount, sampledTenantID uint64
	var header geneve.Header
	var digest geneve.TailDigest
	var index int
	f.runPacketLoop(&index, func() {
		for ; index < len(datagrams); index++ {
			datagram := &datagrams[index]
			if !f.authenticate(&header, &digest, datagram.Data) {
				continue
			}
			datagram.Source = header.GetReplyAddress(datagram.Source)
			if !isTenantWork(header.Control) {
				f.handleControl(now, &header, datagram)
				continue
			}
			if index == sampleIndex {
				sampledTenantID = header.TenantID
			}
			if header.Control == geneve.ControlNone {
				receivedCount++
				if !f.receiveDataPacket(&header, datagram) {
					continue
				}
			}
			isLight := !isCongested || f.quotas.take(header.TenantID) && !f.backlog.hasQueue(header.TenantID)
			if isLight && admittedCount > 0 {
				admittedCount--
				f.addJob(now, &header, &digest, datagram.Source, datagram.Data)
			} else if !f.backlog.push(header.TenantID, datagram, &digest) {
				f.drops.add(header.TenantID, packet.DropOverload)
			}
		}
	}, func() uint64 { return header.TenantID })
	f.Counters.Received.Add(receivedCount)
	f.flush(now)
	byteCount := len(datagrams) * len(datagrams[sampleIndex].Data)
	f.gateway.config.ChargeTenant(sampledTenantID, f.measureCost(now, len(datagrams)), byteCount)
}

// isTenantWork reports whether a guest causes messages of this type, which therefore take turns in its tenant's queue.
func isTenantWork(control geneve.ControlType) bool {
	return control == geneve.ControlNone || control == geneve.ControlNameQuery
}

// receiveDataPacket does what must not wait for the tenant's turn. It returns false if it has dropped the packet.
func (f *Forwarder) receiveDataPacket(header *geneve.Header, datagram *packet.Datagram) bool {
	if header.Flags&geneve.FlagReturned != 0 {
		f.Counters.Returned.Add(1)
	}
	if header.Flags&geneve.FlagConfirm != 0 {
		f.sendAnswer(*header, geneve.ControlGatewayReply, datagram.Source, nil)
	}
	if !packet.DecapsulateECN(datagram.Data[geneve.HeaderLength:], datagram.ECN) {
		f.drops.add(header.TenantID, packet.DropCongestionMark)
		return false
	}
	return true
}

// measureCost returns the CPU time of the packetCount packets that were handled since startedAt.
func (f *Forwarder) measureCost(startedAt time.Time, packetCount int) time.Duration {
	if f.gateway.config.ReadClock == nil {
		return time.Duration(packetCount) * limitedPacketCost
	}
	return f.gateway.config.ReadClock().Sub(startedAt)
}

// HasBacklog reports whether packets wait for their turn.
func (f *Forwarder) HasBacklog() bool { return f.backlog.first != nil }

// Poll forwards one batch of the backlog, and the held packets that no longer need to wait. It
// returns when it is next due, or the zero time if nothing waits.
func (f *Forwarder) Poll(now time.Time) time.Time {
	var backlogDueAt time.Time
	if f.HasBacklog() {
		backlogDueAt = f.serveBacklog(now, &f.backlog)
	}
	if f.inboundBacklog.first != nil {
		backlogDueAt = selectEarlier(backlogDueAt, f.serveInboundBacklog(now))
	}
	backlogDueAt = selectEarlier(backlogDueAt, f.pollUplinks(now))
	if scanAt := f.gateway.hold.getNextScanTime(); !scanAt.IsZero() && !now.Before(scanAt) {
		f.scanHold(now)
	}
	backlogDueAt = selectEarlier(backlogDueAt, f.pollDenials(now))
	backlogDueAt = selectEarlier(backlogDueAt, f.pollBackends(now)) // The packets above may have started a watch.
	return selectEarlier(backlogDueAt, f.gateway.hold.getNextScanTime())
}

// authenticate decodes and verifies datagram, or counts its drop and returns false.
func (f *Forwarder) authenticate(header *geneve.Header, digest *geneve.TailDigest, datagram []byte) bool {
	var tenantID uint64
	var reason packet.DropReason
	switch {
	case header.Decode(datagram) != nil:
		reason = packet.DropMalformed
	case f.ring == nil:
		reason = packet.DropNotReady
	case header.Control == geneve.ControlFenceQuery && len(datagram) > geneve.HeaderLength: // A fenced host may have only retired keys.
	case f.HasBacklog() && isTenantWork(header.Control) && header.Flags&geneve.FlagConfirm == 0 &&
		f.backlog.refuseIfFull(header.TenantID):
		// The packet is dropped whatever its tag is, so a flood costs no authentication.
		tenantID = header.TenantID
		reason = packet.DropOverload
	default:
		reason = f.codec.Verify(f.ring, datagram, digest)
	}
	if reason != packet.DropNone {
		f.drops.add(tenantID, reason)
	}
	return reason == packet.DropNone
}

// updateKeys precedes each batch.
func (f *Forwarder) updateKeys() {
	f.isInjecting = containment.IsInjecting()
	f.gateway.config.StateReadLock.Lock()
	keySet := f.gateway.config.State.Registry.PacketKeys()
	f.denials.registryVersion = f.gateway.config.State.Registry.Version()
	f.gateway.config.StateReadLock.Unlock()
	if keySet == f.keySet {
		return
	}
	var keys []geneve.Key
	for _, key := range keySet.Keys {
		keys = append(keys, geneve.Key{ID: key.Id, Secret: key.Secret})
	}
	f.keySet = keySet
	// The only set that controllers issue and NewKeyRing refuses is the empty one before the first key.
	if ring, err := geneve.NewKeyRing(keys, keySet.SendingKeyId); err == nil {
		f.ring = ring
	}
}

// addJob adds an authenticated data packet to the batch, or answers a name query.
func (f *Forwarder) addJob(now time.Time, header *geneve.Header, digest *geneve.TailDigest, sender netip.AddrPort, datagram []byte) {
	if header.Control == geneve.ControlNameQuery {
		f.answerNameQuery(*header, sender, datagram[geneve.HeaderLength:])
		return
	}
	var info packet.Info
	if info.Parse(datagram[geneve.HeaderLength:]) != nil {
		f.drops.add(header.TenantID, packet.DropMalformed)
		return
	}
	jobs := f.jobs[:len(f.jobs)+1]
	added := &jobs[len(jobs)-1]
	added.datagram = datagram
	added.sender = sender
	added.header = *header
	added.digest = *digest
	added.request.set(header, &info, datagram[geneve.HeaderLength:])
	if f.isInjecting {
		containment.InjectPanic(containment.SiteParse, header.TenantID)
	}
	f.jobs = jobs // A panic leaves no incomplete job.
	if len(f.jobs) == batchSize {
		f.runBatch(now)
	}
}

func (f *Forwarder) runBatch(now time.Time) {
	if len(f.jobs) > 0 {
		f.decideBatch(now)
		f.sendBatch(now)
		f.jobs = f.jobs[:0]
	}
}

func (f *Forwarder) decideBatch(now time.Time) {
	config := &f.gateway.config
	config.StateReadLock.Lock()
	defer config.StateReadLock.Unlock()
	if config.State.IsUnverified {
		f.holdUnverifiedBatch(now)
		return
	}
	if config.State.Provisional != nil {
		f.dropJobsWithLaterStamps(config.State)
	}
	f.prefetchJobs(config.State)
	var index int
	f.gateway.failures.RunBatch(containment.StagePacket, &index, func() {
		for ; index < len(f.jobs); index++ {
			current := &f.jobs[index]
			if f.isInjecting {
				containment.InjectPanic(containment.SiteVerdict, current.request.tenantID)
			}
			if current.isRepeat && (f.jobs[index-1].verdict.balancing == 0 || current.sharesBalancedVerdict(&f.jobs[index-1])) {
				current.verdict = f.jobs[index-1].verdict
			} else {
				current.verdict = f.gateway.computeVerdict(config.State, current)
			}
			if current.verdict.dropReason != packet.DropNone {
				current.awaitPinVersion(config.State)
			}
			if current.verdict.isStateTooOld {
				current.verdict.nextHop, current.verdict.dropReason = f.gateway.hold.admit(now, config.State, current)
			}
		}
	}, func() uint64 {
		f.jobs[index].verdict = verdict{dropReason: packet.DropInternalError}
		return f.jobs[index].request.tenantID
	})
}

// checkRemovalStamp returns false if a wait may have skipped the sender of header for a version that state lacks. Only a packet
// that comes straight from its host refutes the start, because a peer may pass one to a gateway that has left the host's pool.
func checkRemovalStamp(state *model.State, header *geneve.Header) bool {
	start := state.Provisional
	if start == nil || !start.Precedes(header.GatewayToken) {
		return true
	}
	// The version tells the stamp's epoch: a restore raises the existing tenants to its epoch, and state decides no later version.
	ownVersion := getTenantVersion(state, header.TenantID)
	isOtherEpoch := header.Version < start.Epoch && ownVersion >= start.Epoch || header.Version > ownVersion
	// An agent of release 5 returns a packet with the token of the gateway that has sent it.
	mayBeToken := start.RemovalCount == 0 && header.Flags&geneve.FlagReturned != 0
	if isOtherEpoch || mayBeToken {
		return true
	}
	// A host of an earlier epoch can reply with its peer's version.
	if header.HopCount == 0 && header.Flags&geneve.FlagReply == 0 {
		start.Refute()
	}
	return false
}

func (f *Forwarder) dropJobsWithLaterStamps(state *model.State) {
	keptCount := 0
	for index := range f.jobs {
		if header := &f.jobs[index].header; !checkRemovalStamp(state, header) {
			f.drops.add(header.TenantID, packet.DropNotReady)
			continue
		}
		if keptCount != index {
			f.jobs[keptCount] = f.jobs[index]
		}
		keptCount++
	}
	f.jobs = f.jobs[:keptCount]
}

// holdUnverifiedBatch keeps the hosts' packets until the replica is verified. Frontends give a gateway to hosts once it is listed,
// which its verification follows, and hosts that are cut off use it whatever its state.
func (f *Forwarder) holdUnverifiedBatch(now time.Time) {
	for index := range f.jobs {
		current := &f.jobs[index]
		current.verdict = verdict{dropReason: packet.DropNotReady}
		if current.sender.IsValid() { // One from the outside could not be returned.
			current.verdict.isStateTooOld = true
			_, current.verdict.dropReason = f.gateway.hold.admit(now, f.gateway.config.State, current)
		}
	}
}

func (f *Forwarder) sendBatch(now time.Time) {
	var forwardedCount, forwardedBytes uint64
	var index int
	f.runPacketLoop(&index, func() {
		for ; index < len(f.jobs); index++ {
			current := &f.jobs[index]
			header := &current.header
			payload := current.datagram[geneve.HeaderLength:]
			reason := current.verdict.dropReason
			if f.isInjecting {
				containment.InjectPanic(containment.SiteRewrite, header.TenantID)
			}
			header.Flags &^= geneve.FlagDirect | geneve.FlagDecided
			switch {
			case reason == packet.DropFirewall && current.verdict.needsLiveBackend && f.holdForBackend(now, current):
				continue // The rules of a dead backend do not decide.
			case reason != packet.DropNone:
				if header.Source.PortID == geneve.ExternalPortID && current.verdict.isDeniedByState() &&
					f.deferDenial(now, header.TenantID, current.sender, current.datagram) {
					continue
				}
			case current.verdict.outbound != notOutbound:
				if reason = f.sendOutbound(now, current); reason == packet.DropNone {
					continue
				}
			case !current.verdict.nextHop.IsValid():
				f.Counters.Held.Add(1)
				continue
			case current.verdict.needsLiveBackend && f.holdForBackend(now, current),
				current.verdict.needsCurrentState && f.deferReset(now, current):
				continue
			case !f.gateway.backendMarks.admitsAttempt(&current.verdict):
				reason = packet.DropReturnLimit
			case !header.AddHop():
				reason = packet.DropHopLimit
			case current.verdict.isStateTooOld:
				f.Counters.Passed.Add(1)
				header.Flags &^= geneve.FlagConfirm
				header.SubpathIndex = 0 // The peer has answered a version query on this subpath.
			default:
				if current.verdict.balancing != 0 {
					f.recordAttempt(current)
				}
				reason = current.verdict.apply(header, payload)
				if reason == packet.DropNone {
					var openerToken uint32
					if current.verdict.isForPublicAddress && !current.sender.IsValid() {
						openerToken = f.gateway.history.markUnknownOpener(now, header, &current.request)
					}
					host := current.verdict.nextHop
					current.verdict.nextHop = f.selectLastHop(now, current)
					if openerToken != 0 && current.verdict.nextHop == host {
						header.Token = openerToken
					}
					forwardedCount++
					forwardedBytes += uint64(len(payload))
				}
			}
			if reason != packet.DropNone {
				f.drops.addCount(packet.DropKey{TenantID: header.TenantID, Reason: reason, RuleID: current.verdict.ruleID}, 1)
				continue
			}
			header.ReplyPort = f.gateway.config.Port
			f.codec.Reseal(f.ring, header, current.datagram, &current.digest)
			f.output.Send(current.verdict.nextHop, current.datagram)
		}
	}, func() uint64 { return f.jobs[index].header.TenantID })
	f.Counters.Forwarded.Add(forwardedCount)
	f.Counters.ForwardedBytes.Add(forwardedBytes)
}

// flush completes the batch and hands everything to the output.
func (f *Forwarder) flush(now time.Time) {
	f.runBatch(now)
	f.output.Flush()
	if f.uplink != nil {
		f.flushUplink()
	}
	f.controlBuffer = f.controlBuffer[:0]
}

// forwardQueued runs packets from a queue through the packet path.
func (f *Forwarder) forwardQueued(now time.Time, packets []*queuedPacket) {
	var header geneve.Header
	var index int
	f.runPacketLoop(&index, func() {
		for ; index < len(packets); index++ {
			queued := packets[index]
			_ = header.Decode(queued.data) // It succeeded before the packet was queued.
			f.addJob(now, &header, &queued.digest, queued.sender, queued.data)
		}
	}, func() uint64 { return header.TenantID })
	f.flush(now)
}

// serveBacklog forwards up to one batch, and returns when the next is due or the zero time.
func (f *Forwarder) serveBacklog(now time.Time, served *backlog) time.Time {
	f.updateKeys()
	var buffer [maxTurnBatchSize]*queuedPacket
	requestedCount, owner := served.planBatch()
	packets := buffer[:f.gateway.limiter.takeInTurn(now, requestedCount, &f.reserved)]
	served.popBatch(packets, owner)
	f.forwardQueued(now, packets)
	for _, queued := range packets {
		queued.recycle()
	}
	if owner != nil && len(packets) > 0 {
		cost := f.measureCost(now, len(packets))
		f.gateway.config.ChargeTenant(owner.id, cost, 0)
		if f.gateway.config.Capacity > 0 {
			cost = time.Duration(len(packets)) * limitedPacketCost
		}
		served.chargeBatch(len(packets), cost)
	}
	switch {
	case served.first == nil:
		return time.Time{}
	case len(packets) < requestedCount:
		return now.Add(limiterPollInterval)
	}
	return now
}

func (f *Forwarder) scanHold(now time.Time) {
	f.updateKeys()
	f.scanned = scanResult{released: f.scanned.released[:0], returned: f.scanned.returned[:0], queries: f.scanned.queries[:0]}
	f.gateway.config.StateReadLock.Lock()
	f.gateway.hold.scan(now, f.gateway.config.State, &f.scanned, &f.drops)
	f.gateway.config.StateReadLock.Unlock()
	for _, query := range f.scanned.queries {
		f.sendControl(&geneve.Header{Control: geneve.ControlVersionQuery, TenantID: query.tenantID}, query.peer, nil)
	}
	for _, queued := range f.scanned.returned {
		f.returnToSender(queued)
	}
	// These packets are not recycled, because another Forwarder may still be sending earlier ones of their chunk.
	f.forwardQueued(now, f.scanned.released)
	clear(f.scanned.released)
	clear(f.scanned.returned)
}

// returnToSender sends a packet back undecided, so that its host tries another gateway.
func (f *Forwarder) returnToSender(queued *queuedPacket) {
	var header geneve.Header
	_ = header.Decode(queued.data) // It succeeded before the packet was queued.
	if !queued.sender.IsValid() {  // It is from the outside.
		f.drops.add(header.TenantID, packet.DropHoldTimeout)
		return
	}
	if !header.AddHop() {
		f.drops.add(header.TenantID, packet.DropHopLimit)
		return
	}
	header.Flags &^= geneve.VerdictFlags | geneve.FlagDirect | geneve.FlagConfirm
	header.ReplyPort = f.gateway.config.Port
	f.codec.Reseal(f.ring, &header, queued.data, &queued.digest)
	f.output.Send(queued.sender, queued.data)
}
