package core

import (
	"math"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/offload"
)

const (
	// heartbeatInterval is the longest time between two messages to a host.
	heartbeatInterval = time.Second
	// livenessInterval is the silence after which a heartbeat asks for an acknowledgement.
	livenessInterval = 5 * time.Second
	// silenceTimeout is the silence after which a host looks for another frontend.
	silenceTimeout = heartbeatInterval + 750*time.Millisecond
	// minReportedStaleness is the staleness below which hosts are told 0.
	minReportedStaleness = time.Second
	// maxStaleness is the staleness at which a host looks for a fresher frontend.
	maxStaleness = time.Second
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

	allParts = partGateways | partFrontends | partPacketKeys | partSettings
	// urgentParts cause a message; the others wait for the next one on the connection.
	urgentParts = partGateways | partPacketKeys | partSettings | partRedirect
)

// updateBuilder assembles a loop's updates, in storage that each one reuses.
type updateBuilder struct {
	frontend *Frontend
	loop     *Loop

	message               sessionv1.FrontendMessage
	update                sessionv1.Update
	retransmissionMessage sessionv1.FrontendMessage
	retransmission        sessionv1.Update
}

// buildOutput returns what is due for the open session of next, if anything, and sets the session's timer.
func (b *updateBuilder) buildOutput(next task) (output Output) {
	session := next.session
	now := b.loop.scheduler.now
	b.loop.rules.checkExpiry(session)
	b.update = sessionv1.Update{Versions: b.update.Versions[:0], StalenessMs: encodeStaleness(b.frontend.staleness)}
	b.message.Update = &b.update
	switch {
	case b.appendSliceChange(next):
		output = Output{Session: session, Retransmission: b.takeRetransmission(session), Message: &b.message}
		b.finishOnConnection(session)
	case b.appendCoalescedWork(next):
		output = Output{Session: session, Message: &b.message, IsDatagram: b.finishAsDatagram(session)}
		if !output.IsDatagram {
			b.finishOnConnection(session)
		}
	case session.datagram.isOutstanding() && now >= session.datagram.retransmitAt:
		b.loop.counters.DatagramTimeoutCount++
		session.datagram.suspend(now)
		output = Output{Session: session, Message: b.takeRetransmission(session)}
	case now >= session.times.heartbeatAt:
		if session.phase != phaseCatchingUp {
			b.appendUnsequencedParts(session)
		}
		b.loop.counters.HeartbeatCount++
		output = Output{Session: session, Message: &b.message}
	}
	if output.Session != nil {
		session.times.heartbeatAt = now + max(heartbeatInterval, session.times.heartbeatInterval)
	}
	b.loop.scheduler.timers.setKey(session, b.loop.versions.computeTimer(session))
	return output
}

// appendSliceChange starts a sequenced update and returns true if ports, direct rules or a round trip call for one.
// Every sequenced update has all changed ports, because it claims that they are exact at its positions.
func (b *updateBuilder) appendSliceChange(next task) bool {
	session := next.session
	if !session.canServe(classPorts) {
		return false
	}
	update := &b.update
	hasPortChange := session.hasPortChange
	if session.needsReplace {
		b.startReplace(session)
	}
	if hasPortChange {
		appendPorts(b.frontend.state, session, update)
	}
	b.loop.rules.appendRules(next, update)
	hasChange := hasPortChange || len(update.Rules)+len(update.RemovedRules) > 0
	if !hasChange && !session.needsRoundTrip() {
		return false
	}
	if session.phase == phaseActive {
		b.loop.versions.appendVersions(session, update)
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

// appendCoalescedWork starts a sequenced update and returns true if versions, parts or a liveness check are due.
func (b *updateBuilder) appendCoalescedWork(next task) bool {
	session := next.session
	if session.phase != phaseActive || !session.canServe(classVersions) {
		return false
	}
	now := b.loop.scheduler.now
	isHeartbeatDue := now >= session.times.heartbeatAt
	isPrompt := next.class == classVersions && next.entry.needsPromptVersion()
	if !isPrompt && !isHeartbeatDue && now < session.getCoalescedWorkTime() {
		return false
	}
	b.deferStandbyGateways(session)
	if len(session.dirtyTenants) > 0 {
		b.loop.versions.appendVersions(session, &b.update)
	}
	isLivenessDue := isHeartbeatDue && now-session.times.lastContactAt >= livenessInterval
	if len(b.update.Versions) == 0 && session.dirtyParts&urgentParts == 0 && !isLivenessDue {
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

// finishAsDatagram records the sequenced update as sent and returns true, if it can be a datagram.
func (b *updateBuilder) finishAsDatagram(session *Session) bool {
	now := b.loop.scheduler.now
	if session.dirtyParts&urgentParts != 0 || b.needsSettings(session) || !session.datagram.canSend(now, &b.update) {
		return false
	}
	b.loop.counters.DatagramCount++
	session.datagram.recordDatagram(now, b.frontend.governor.scaleDuration(retransmissionTimeout), &b.update)
	session.recordSentUpdate(now, b.update.Sequence)
	b.loop.lateness.recordUpdate(now, session)
	if len(session.waits) > 0 {
		b.loop.versions.expectReport(session)
	}
	return true
}

// finishOnConnection adds the marked parts to the sequenced update, and records it as sent.
func (b *updateBuilder) finishOnConnection(session *Session) {
	now := b.loop.scheduler.now
	b.appendUnsequencedParts(session)
	if session.phase == phaseActive && session.dirtyParts&partPacketKeys != 0 {
		b.appendPacketKeys(session)
	}
	session.datagram.recordStreamUpdate(now, mixHash(session.hostID, b.update.Sequence))
	session.recordSentUpdate(now, b.update.Sequence)
	b.loop.lateness.recordUpdate(now, session)
}

// takeRetransmission returns the session's outstanding datagram as a message for the connection, or nil.
func (b *updateBuilder) takeRetransmission(session *Session) *sessionv1.FrontendMessage {
	datagram := &session.datagram
	if !datagram.isOutstanding() {
		return nil
	}
	datagram.retransmitAt = 0
	b.retransmission = sessionv1.Update{
		Sequence:    session.sentSequence,
		Versions:    datagram.versions,
		Indexes:     datagram.indexes,
		StalenessMs: b.update.StalenessMs,
	}
	b.retransmissionMessage.Update = &b.retransmission
	return &b.retransmissionMessage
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

func (b *updateBuilder) needsSettings(session *Session) bool {
	return session.dirtyParts&partSettings != 0 || session.times.heartbeatInterval != b.frontend.governor.heartbeatInterval
}

// appendUnsequencedParts adds the marked parts that a heartbeat may carry.
func (b *updateBuilder) appendUnsequencedParts(session *Session) {
	update := &b.update
	if session.dirtyParts&(partGateways|partStandbyGateways) != 0 {
		update.Gateways, session.leadingGatewaysHash = b.frontend.membership.orderGateways(session.hostID)
	}
	if session.dirtyParts&partFrontends != 0 {
		update.Frontends = b.frontend.membership.frontendList
	}
	if session.dirtyParts&partRedirect != 0 {
		update.RedirectAddress = session.redirectAddress
	}
	if b.needsSettings(session) {
		session.times.heartbeatInterval = b.frontend.governor.heartbeatInterval
		update.Settings = &sessionv1.Settings{
			SilenceTimeoutMs:     encodeMilliseconds(session.times.heartbeatInterval / heartbeatInterval * silenceTimeout),
			MaxStalenessMs:       encodeMilliseconds(maxStaleness),
			ReportBytesPerSecond: b.frontend.thresholds.OffloadRate(),
			ReportBurstBytes:     b.frontend.thresholds.BurstBytes(),
			FlowReportIntervalMs: encodeMilliseconds(offload.ReportInterval),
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
