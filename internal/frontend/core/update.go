package core

import (
	"math"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/session/sessioncodec"
)

const (
	// heartbeatInterval is the longest time between two messages to a host.
	heartbeatInterval = time.Second
	// connectionVersionInterval is the period of versions for a host that ticks do not reach. It is a fixed budget, so
	// that a loss of ticks cannot multiply an overload.
	connectionVersionInterval = 600 * time.Millisecond
	// connectionCheckInterval is the longest time without a sequenced update. Each host uses between half and all of it.
	connectionCheckInterval = time.Minute
	// livenessInterval is the silence after which a heartbeat asks for an acknowledgement.
	livenessInterval = 5 * time.Second
	// silenceTimeout is the silence after which a host that gets no ticks sends a probe.
	silenceTimeout = heartbeatInterval + 750*time.Millisecond
	// minReportedStaleness is the staleness below which hosts are told 0.
	minReportedStaleness = MaxStaleness / 2
	// MaxStaleness is the staleness beyond which a host looks for a frontend that has at most half of it.
	MaxStaleness = 400 * time.Millisecond
)

// partSet is a set of the parts of an update that are the same for all tenants.
type partSet uint8

const (
	partGateways partSet = 1 << iota
	// partStandbyGateways is a change to the pool that leaves the host's leading gateways alone.
	partStandbyGateways
	partFrontends
	partPacketKeys
	partSettings
	partRedirect
	// partUnderlayCheck can also travel in a tick.
	partUnderlayCheck

	allParts = partGateways | partFrontends | partPacketKeys | partSettings
	// urgentParts cause a message; the others wait for the next one on the connection.
	urgentParts          = urgentHeartbeatParts | partPacketKeys
	urgentHeartbeatParts = partGateways | partSettings | partRedirect
)

// updateBuilder assembles the updates, in storage that each one reuses.
type updateBuilder struct {
	frontend *Frontend
	loop     *Loop

	message sessionv1.FrontendMessage
	update  sessionv1.Update
}

// buildOutput returns what is due on the connection of the open session of next, if anything.
func (b *updateBuilder) buildOutput(next task) Output {
	session := next.session
	b.update = sessionv1.Update{Versions: b.update.Versions[:0], StalenessMs: encodeStaleness(b.frontend.staleness)}
	b.message.Update = &b.update
	b.deferStandbyGateways(session)
	switch {
	case b.appendSliceChange(next) || b.appendCoalescedWork(next):
		b.finishSequencedUpdate(session)
	case b.isHeartbeatDue(session) || session.phase != phaseCatchingUp && session.dirtyParts&urgentHeartbeatParts != 0:
		if session.phase != phaseCatchingUp {
			b.appendUnsequencedParts(session)
		}
		b.loop.counters.HeartbeatCount++
	default:
		return Output{}
	}
	session.times.heartbeatAt = b.loop.scheduler.now + heartbeatInterval
	return Output{Session: session, Message: &b.message}
}

// isHeartbeatDue is true from the last tick of the session's group before the heartbeat would be late.
func (b *updateBuilder) isHeartbeatDue(session *Session) bool {
	return !session.usesTicks() && b.loop.scheduler.now+session.member.group.interval > session.times.heartbeatAt
}

// needsMaintenance reports whether a message is due on the connection, for lack of ticks or as a check.
func (b *updateBuilder) needsMaintenance(session *Session, lacksVersion bool) bool {
	now := b.loop.scheduler.now
	isUpdateDue := now >= session.times.connectionCheckAt || session.dirtyParts&urgentParts != 0 ||
		lacksVersion && now >= session.times.versionAt
	return isUpdateDue && session.hasAppliedAllUpdates() || b.isHeartbeatDue(session)
}

// appendSliceChange starts a sequenced update and returns true if ports, direct rules or a round trip call for one.
// Every sequenced update has all changed ports, because it claims that their bindings are exact at its positions.
func (b *updateBuilder) appendSliceChange(next task) bool {
	session := next.session
	if !session.canServe(classPorts) {
		return false
	}
	update := &b.update
	if next.entry != nil && next.entry.refresh != nil && next.class == classPorts && !session.needsReplace {
		b.loop.continueRefresh(next.entry)
	}
	hasPortChange := session.hasPortChange
	var heldDigests *sessioncodec.BucketDigests
	if session.needsReplace {
		heldDigests = session.takeHeldDigests()
		b.startReplace(session)
	}
	if hasPortChange {
		b.loop.appendPorts(session, update, heldDigests)
	}
	b.loop.rules.appendRules(next, update)
	hasChange := hasPortChange || len(update.Rules)+len(update.RemovedRules) > 0
	if !hasChange && !session.needsRoundTrip() {
		return false
	}
	if session.phase == phaseActive {
		// The removal of a direct rule releases a version, which a wait may need before the next tick.
		b.loop.versions.appendVersions(session, update, !session.member.areVersionsInTick || len(update.RemovedRules) > 0)
	}
	b.assignSequence(session)
	if counters := &b.loop.counters; update.Replace {
		counters.ReplaceUpdateCount++
	} else if hasChange {
		counters.SliceUpdateCount++
	}
	return true
}

func (b *updateBuilder) startReplace(session *Session) {
	if session.requiredBarrier != 0 && session.replaceSequence == 0 {
		b.loop.rules.withdrawStaleRules(session) // A restarted host starts at its slice versions, whatever the lag.
	}
	b.update.Replace = true
	b.update.KeepsRules = true
	b.update.Epoch = b.frontend.state.Positions.Epoch
	b.update.UnreadShards = b.loop.sessions.takeUnreadShards(session)
	session.needsReplace = false
	session.replaceSequence = session.sentSequence + 1
	for _, tenantID := range sortIDs(&session.tenants) {
		session.tenants.Get(tenantID).markAllPorts()
	}
	for port := range iteratePortsOnHost(b.frontend.state, session.hostID) {
		b.loop.tenants.ensureEntry(session, port.TenantID()).markPort(port.ID(), 0)
	}
}

// appendCoalescedWork starts a sequenced update and returns true if versions, packet keys or a check are due.
func (b *updateBuilder) appendCoalescedWork(next task) bool {
	session := next.session
	if !session.hasAppliedAllUpdates() || next.entry != nil && !next.entry.needsImmediateVersion() {
		return false
	}
	now := b.loop.scheduler.now
	if next.entry != nil || now >= session.times.versionAt && !session.member.areVersionsInTick {
		b.loop.versions.appendVersions(session, &b.update, true)
	}
	isCheckDue := now >= session.times.connectionCheckAt ||
		b.isHeartbeatDue(session) && now-session.times.lastContactAt >= livenessInterval
	if len(b.update.Versions) == 0 && session.dirtyParts&partPacketKeys == 0 && !isCheckDue {
		return false
	}
	b.assignSequence(session)
	b.loop.counters.VersionUpdateCount++
	return true
}

func (b *updateBuilder) assignSequence(session *Session) {
	b.update.Sequence = session.sentSequence + 1
	if session.phase == phaseActive {
		b.update.Indexes = b.frontend.state.Positions.Indexes
	}
}

// finishSequencedUpdate adds the marked parts to the update, and records it as sent.
func (b *updateBuilder) finishSequencedUpdate(session *Session) {
	now := b.loop.scheduler.now
	b.loop.clearance.prepareUpdate(session)
	b.appendUnsequencedParts(session)
	if session.phase == phaseActive && session.dirtyParts&partPacketKeys != 0 {
		b.appendPacketKeys(session)
	}
	if len(b.update.Versions) > 0 {
		session.times.versionAt = now + connectionVersionInterval
	}
	jitter := time.Duration(mixHash(session.hostID, b.update.Sequence) % uint64(connectionCheckInterval/2))
	session.times.connectionCheckAt = now + connectionCheckInterval - jitter
	session.recordSentUpdate(now, &b.update)
	b.loop.clearance.recordSentUpdate(session, &b.update)
	if session.phase == phaseActive && (!session.member.areVersionsInTick || session.mayBeAbandoned()) {
		b.frontend.settlement.proposeByUpdate(session)
	}
}

// deferStandbyGateways takes the urgency from a change to the pool that does not affect the host's traffic.
func (b *updateBuilder) deferStandbyGateways(session *Session) {
	if session.dirtyParts&partGateways == 0 {
		return
	}
	_, leadingHash := b.frontend.membership.orderGateways(session.hostID)
	if leadingHash == session.leadingGatewaysHash {
		session.dirtyParts = session.dirtyParts&^partGateways | partStandbyGateways
	}
}

// appendUnsequencedParts adds the marked parts that a heartbeat may carry.
func (b *updateBuilder) appendUnsequencedParts(session *Session) {
	update := &b.update
	if session.dirtyParts&(partGateways|partStandbyGateways) != 0 {
		update.Gateways, session.leadingGatewaysHash = b.frontend.membership.orderGateways(session.hostID)
		if state := b.frontend.state; update.Gateways != nil {
			update.Gateways.RemovalStamp = uint32(state.Registry.Servers().GetRemovalStamp(state.Positions.Epoch))
		}
	}
	update.CheckUnderlay = session.dirtyParts&partUnderlayCheck != 0
	if session.dirtyParts&partFrontends != 0 {
		update.Frontends = b.frontend.membership.frontendList
	}
	if session.dirtyParts&partRedirect != 0 {
		update.RedirectAddress = session.redirectAddress
	}
	if session.dirtyParts&partSettings != 0 {
		update.Settings = &sessionv1.Settings{
			SilenceTimeoutMs:     encodeMilliseconds(silenceTimeout),
			MaxStalenessMs:       encodeMilliseconds(MaxStaleness),
			StandbyDelayMs:       encodeMilliseconds(b.frontend.standbyDelay),
			ReportBytesPerSecond: b.frontend.thresholds.OffloadRate(),
			ReportBurstBytes:     b.frontend.thresholds.BurstBytes(),
			FlowReportIntervalMs: encodeMilliseconds(offload.ReportInterval),
			UnderlayAddress:      netipcodec.Encode(b.frontend.FindHostAddress(session.hostID)),
			UnderlayMtu:          b.frontend.state.Registry.PacketKeys().GetUnderlayMtu(),
		}
	}
	session.dirtyParts &= partPacketKeys
}

func (b *updateBuilder) appendPacketKeys(session *Session) {
	session.dirtyParts &^= partPacketKeys
	keySet := b.frontend.state.Registry.PacketKeys()
	if len(keySet.Keys) == 0 {
		return
	}
	keys := &sessionv1.PacketKeys{SendKeyId: keySet.SendingKeyId, CertificatePolicy: keySet.CertificatePolicy}
	for _, key := range keySet.Keys {
		keys.Keys = append(keys.Keys, &sessionv1.PacketKey{Id: key.Id, Secret: key.Secret})
	}
	b.update.PacketKeys = keys
	session.keySetSequence = b.update.Sequence
	session.sentKeySetVersion = keySet.Version
}

func encodeStaleness(staleness time.Duration) uint32 {
	if staleness < minReportedStaleness {
		return 0
	}
	return encodeMilliseconds(staleness)
}

func encodeMilliseconds(duration time.Duration) uint32 {
	return uint32(min(duration.Milliseconds(), math.MaxUint32))
}
