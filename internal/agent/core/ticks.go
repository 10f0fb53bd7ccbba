package core

import (
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessioncodec"
	"fathom.example/fathom/internal/session/sessiontick"
)

// maxPendingReceiptCount bounds the receipts that wait for a slow disk. The frontend repeats what the others would report.
const maxPendingReceiptCount = 4

// receiptRoute says how a receipt is sent. The zero value stands for this host's own relay.
type receiptRoute struct {
	destination netip.AddrPort
	// paddedLength is that of the tick, or 0.
	paddedLength int
}

// PendingReceipt is the answer to a tick.
type PendingReceipt struct {
	route   receiptRoute
	number  uint64
	receipt sessiontick.Receipt
	// changeCount is the value that synchronizer.changes must have durably before the receipt is sent.
	changeCount uint64
	// appliedAt is the time at which the tick was applied.
	appliedAt Time
}

// tickState is the state of the current session's ticks.
type tickState struct {
	// key is nil if the session has none.
	key        *sessiontick.Key
	lastNumber uint64
	// lastHintNumber is that of the last hint under key.
	lastHintNumber uint64
	pending        []PendingReceipt
	relay          tickRelay
	// early is the last tick that arrived before its update, or nil.
	early *earlyTick
}

type earlyTick struct {
	sessiontick.Tick
	route receiptRoute
}

// ReceiveSessionDatagram takes a datagram for which sessiontick.GetKind succeeds. It returns true if that held a tick for
// this host which is newer than all before and was applied. tick, whose arrays are reused, then has its content.
func (s *synchronizer) ReceiveSessionDatagram(
	now Time, datagram packet.Datagram, tick *sessiontick.Tick, output Output,
) (isHeartbeat bool) {
	state := &s.ticks
	data, paddedLength := sessiontick.RemovePadding(datagram.Data)
	switch kind, _ := sessiontick.GetKind(data); {
	case kind == sessiontick.KindLinkAnswer:
		s.selector.gateways.receiveFrontendAnswer(now, data)
	case state.key == nil:
	case kind == sessiontick.KindReceipts:
		number, receipts := sessiontick.ParseReceipts(data)
		for receipt := range receipts {
			state.relay.addReceipt(now, number, receipt, output)
		}
	case kind == sessiontick.KindTick:
		return state.key.Open(data, tick) && s.applyTick(now, tick, receiptRoute{datagram.Source, paddedLength}, output)
	case kind == sessiontick.KindBundle:
		bundle, isAuthentic := state.key.OpenBundle(data)
		maxLength := geneve.HeaderLength + s.checker.tenantMTU
		return isAuthentic && state.relay.forwardBundle(bundle, datagram.Source, maxLength, output, func(ownTick []byte) bool {
			return state.key.Open(ownTick, tick) && s.applyTick(now, tick, receiptRoute{}, output)
		})
	}
	return false
}

// ApplyEarlyTick is called after ApplyUpdate. It returns the tick that waited for that update, if that is a heartbeat.
func (s *synchronizer) ApplyEarlyTick(now Time, output Output) *sessiontick.Tick {
	early := s.ticks.early
	s.ticks.early = nil
	if early == nil || !s.applyTick(now, &early.Tick, early.route, output) {
		return nil
	}
	return &early.Tick
}

// applyTick raises the versions, and has the receipt sent on route.
// A repeated or late tick is harmless, because later updates only make the slice exact at later versions.
func (s *synchronizer) applyTick(now Time, tick *sessiontick.Tick, route receiptRoute, output Output) (isNew bool) {
	if tick.Number > s.ticks.lastNumber {
		s.applySuspicions(now, tick.SuspectedGateways)
		s.recordPendingSave(now)
		s.selector.gateways.recordReceiptDelay(&tick.Part)
	}
	if tick.Sequence > s.sequence.applied || !s.isSynchronized {
		s.ticks.early = &earlyTick{*tick, route}
		s.ticks.early.Versions = slices.Clone(tick.Versions)
		s.ticks.early.Indexes = slices.Clone(tick.Indexes)
		s.ticks.early.SuspectedGateways = slices.Clone(tick.SuspectedGateways)
		return false
	}
	isReportable := true
	hasChanged := false
	for pair := range slices.Chunk(tick.Versions, 2) {
		t := s.findSessionTenant(pair[0])
		if t == nil {
			isReportable = false // A later update has removed the tenant.
			continue
		}
		hasChanged = hasChanged || pair[1] > t.version.applied
		t.sliceVersion = max(t.sliceVersion, pair[1])
		t.version.applied = max(t.version.applied, pair[1])
		isReportable = isReportable && t.version.applied >= t.minReportedVersion
	}
	if hasChanged {
		s.recordChange()
		s.advanceIndexes(tick)
	}
	state := &s.ticks
	pending := PendingReceipt{route, tick.Number, tick.Receipt, s.changes.applied, now}
	switch {
	case !isReportable:
	case len(tick.Versions) == 0 && s.changes.reported == s.changes.applied:
		s.SendReceipts(now, []PendingReceipt{pending}, output)
	case len(state.pending) < maxPendingReceiptCount:
		state.pending = append(state.pending, pending)
	}
	isNew = tick.Number > state.lastNumber
	if isNew {
		state.lastNumber = tick.Number
		s.selector.gateways.recordTick(now, tick)
		s.recordStaleness(now, tick.StalenessMs)
		if tick.CheckUnderlay || tick.IsPadded && s.checker.hasNewLocalMTUFault() {
			s.checker.startCheck(now, output)
		}
	}
	return isNew
}

// recordPendingSave keeps a hanging disk from counting as a slow link, which would delay the detection of a failed gateway.
// The frontend's estimate for a missing receipt is up to twice its age.
func (s *synchronizer) recordPendingSave(now Time) {
	if link := &s.selector.gateways.link; len(s.ticks.pending) > 0 && !s.hasDueReceipt() {
		link.saveDelay = max(link.saveDelay, 2*(now-s.ticks.pending[0].appliedAt))
	}
}

// applySuspicions skips a gateway that an earlier message of the same suspicion has failed. It also skips one that the pool
// already keeps out of use, which an idle host would otherwise go on avoiding after its return.
func (s *synchronizer) applySuspicions(now Time, hashes []uint64) {
	if len(hashes) == 0 {
		return
	}
	selector := &s.selector.gateways
	var indexes []uint32
	for index, address := range s.gatewayPool.GetAddresses() {
		suspectedAt := selector.pool[index].suspectedAt
		isRepeated := suspectedAt != 0 && now-suspectedAt < sessioncodec.SuspicionLifetime
		isAvoided := index >= selector.preferredCount && !selector.isInUse(index)
		if !isRepeated && !isAvoided && slices.Contains(hashes, sessioncodec.HashGateway(address)) {
			indexes = append(indexes, uint32(index))
		}
	}
	if len(indexes) > 0 {
		selector.suspectGateways(now, indexes)
	}
}

// advanceIndexes keeps a frontend that lacks the tick's versions from updating this host. A later update has done so.
func (s *synchronizer) advanceIndexes(tick *sessiontick.Tick) {
	if tick.Sequence == s.sequence.applied && len(tick.Indexes) == len(s.indexes) {
		for shard, index := range tick.Indexes {
			s.indexes[shard] = max(s.indexes[shard], index)
		}
	}
}

func (s *synchronizer) hasDueReceipt() bool {
	return len(s.ticks.pending) > 0 && s.ticks.pending[0].changeCount <= s.changes.durable
}

// takeDueReceipts appends the receipts whose ticks are durable to receipts.
func (s *synchronizer) takeDueReceipts(receipts []PendingReceipt) []PendingReceipt {
	for s.hasDueReceipt() {
		receipts = append(receipts, s.ticks.pending[0])
		s.ticks.pending = slices.Delete(s.ticks.pending, 0, 1)
	}
	return receipts
}

// SendReceipts sends the receipts of an Outbox.
func (s *synchronizer) SendReceipts(now Time, receipts []PendingReceipt, output Output) {
	for _, pending := range receipts {
		s.selector.gateways.link.saveDelay = now - pending.appliedAt
		if route := pending.route; route.destination.IsValid() {
			datagram := sessiontick.AppendReceipts(nil, pending.number, pending.receipt)
			if route.paddedLength != 0 {
				datagram = sessiontick.AppendPadded(nil, datagram, route.paddedLength)
			}
			output.SendSessionDatagram(route.destination, datagram)
		} else {
			s.ticks.relay.addReceipt(now, pending.number, pending.receipt, output)
		}
	}
}
