package core

import (
	"math"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/offload"
)

const (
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
	// promptParts are sent within the version interval; the others wait for the next message on the connection.
	promptParts = partGateways | partPacketKeys | partSettings | partRedirect
)

// updateScratch is the storage of the message that Poll returns.
type updateScratch struct {
	message sessionv1.FrontendMessage
	update  sessionv1.Update
}

// Output is one message for a host.
type Output struct {
	Session *Session
	// Message is valid until the next call of any method or change to the replica.
	Message *sessionv1.FrontendMessage
	// IsDatagram is true if Message.Update is to be sent as a datagram, which may be
	// lost, repeated or late. It is only set if the host's Hello accepts datagrams.
	IsDatagram bool
}

// Poll returns the next message that is due; its Session is nil if there is none. The
// caller writes a session's other messages to its connection in order, and closes that
// after a Refusal.
func (f *Frontend) Poll(now time.Duration) Output {
	f.advanceTime(now)
	f.refreshStaleRules()
	for {
		session := f.scheduler.takeDueSession(f.now)
		if session == nil {
			return Output{}
		}
		if refusal := session.refusal; refusal != nil {
			session.refusal = nil
			return Output{Session: session, Message: &sessionv1.FrontendMessage{Refusal: refusal}}
		}
		if session.phase == phaseClosed {
			continue
		}
		update, isDatagram := f.buildUpdate(session)
		if update != nil {
			session.times.heartbeatAt = (f.now + heartbeatInterval).Truncate(TimerResolution)
			f.scheduler.pacer.recordMessage(f.now)
		}
		f.scheduler.setDueTime(session, f.computeDueTime(session))
		if session.canSendSliceChange() { // The update was a retransmission.
			f.scheduler.enqueueUrgent(session)
		}
		if update != nil {
			f.scratch.message.Update = update
			return Output{Session: session, Message: &f.scratch.message, IsDatagram: isDatagram}
		}
	}
}

// buildUpdate returns what is due for an open session, or nil if that is nothing.
func (f *Frontend) buildUpdate(session *Session) (update *sessionv1.Update, isDatagram bool) {
	update = &f.scratch.update
	*update = sessionv1.Update{Versions: update.Versions[:0], StalenessMs: f.encodeStaleness()}
	isHeartbeatDue := f.now >= session.times.heartbeatAt
	isLivenessDue := isHeartbeatDue && session.isSynchronized() &&
		session.acknowledgedSequence == session.sentSequence && f.now-session.lastContactAt >= livenessInterval
	var canUseDatagram bool
	switch {
	case f.buildRetransmission(session, update):
		return update, false
	case session.canSendSliceChange():
		f.appendSlice(session, update)
		f.appendUnsequencedParts(session, update)
		if update.Replace {
			f.counters.ReplaceUpdateCount++
		} else {
			f.counters.SliceUpdateCount++
			f.counters.SliceUpdateByteCount += uint64(update.SizeVT())
		}
	case isLivenessDue || session.canSendCoalescedWork() && (isHeartbeatDue || f.now >= session.times.versionAt):
		f.deferStandbyGateways(session)
		hasOnlyVersions := session.dirtyParts&promptParts == 0
		f.appendSlice(session, update)
		if len(update.Versions) == 0 && hasOnlyVersions && !isHeartbeatDue {
			return nil, false
		}
		if canUseDatagram = hasOnlyVersions && session.datagram.isUsable(f.now); !canUseDatagram {
			f.appendUnsequencedParts(session, update)
		}
		session.times.idleAt = f.now + idleIntervalCount*f.getVersionInterval()
		f.counters.VersionUpdateCount++
	case isHeartbeatDue:
		if session.phase != phaseCatchingUp {
			f.appendUnsequencedParts(session, update)
		}
		f.counters.HeartbeatCount++
		return update, false
	default:
		return nil, false
	}
	if session.acknowledgedSequence == session.sentSequence {
		session.lastProgressAt = f.now
	}
	session.sentSequence = update.Sequence
	if isDatagram = session.chooseDatagram(f.now, update, canUseDatagram); isDatagram {
		f.counters.DatagramCount++
	}
	return update, isDatagram
}

// appendSlice makes update the session's next sequenced update, with its marked slice, versions and packet keys.
func (f *Frontend) appendSlice(session *Session, update *sessionv1.Update) {
	update.Sequence, update.Indexes = session.sentSequence+1, f.state.Positions.Indexes
	if session.needsReplace {
		update.Replace, update.Epoch = true, f.state.Positions.Epoch
		session.needsReplace, session.replaceSequence = false, update.Sequence
	}
	f.appendPorts(session, update)
	f.appendRules(session, update)
	f.appendVersions(session, update)
	if session.dirtyParts&partPacketKeys != 0 {
		session.dirtyParts &^= partPacketKeys
		f.appendPacketKeys(session, update)
	}
}

// deferStandbyGateways takes the urgency from a change to the pool that does not affect the host's traffic.
func (f *Frontend) deferStandbyGateways(session *Session) {
	if session.dirtyParts&partGateways == 0 {
		return
	}
	if _, leadingHash := f.membership.orderGateways(session.hostID); leadingHash == session.leadingGatewaysHash {
		session.dirtyParts = session.dirtyParts&^partGateways | partStandbyGateways
	}
}

// appendUnsequencedParts adds the marked parts that a heartbeat may carry.
func (f *Frontend) appendUnsequencedParts(session *Session, update *sessionv1.Update) {
	if session.dirtyParts&(partGateways|partStandbyGateways) != 0 {
		update.Gateways, session.leadingGatewaysHash = f.membership.orderGateways(session.hostID)
	}
	if session.dirtyParts&partFrontends != 0 {
		update.Frontends = f.membership.frontendList
	}
	if session.dirtyParts&partRedirect != 0 {
		update.RedirectAddress = session.redirectAddress
	}
	if session.dirtyParts&partSettings != 0 {
		update.Settings = &sessionv1.Settings{
			SilenceTimeoutMs:     encodeMilliseconds(silenceTimeout),
			MaxStalenessMs:       encodeMilliseconds(maxStaleness),
			ReportBytesPerSecond: f.thresholds.OffloadRate(),
			ReportBurstBytes:     f.thresholds.BurstBytes(),
			FlowReportIntervalMs: encodeMilliseconds(offload.ReportInterval),
		}
	}
	session.dirtyParts &= partPacketKeys
}

func (f *Frontend) appendPacketKeys(session *Session, update *sessionv1.Update) {
	keySet := f.state.Registry.PacketKeys()
	if len(keySet.Keys) == 0 {
		return
	}
	update.PacketKeys = &sessionv1.PacketKeys{SendKeyId: keySet.SendingKeyId}
	for _, key := range keySet.Keys {
		update.PacketKeys.Keys = append(update.PacketKeys.Keys, &sessionv1.PacketKey{Id: key.Id, Secret: key.Secret})
	}
	session.keySetSequence, session.sentKeySetVersion = update.Sequence, keySet.Version
}

// broadcast marks parts on every open session.
func (f *Frontend) broadcast(parts partSet) {
	for _, session := range f.openSessions {
		session.dirtyParts |= parts
		f.scheduleSession(session)
	}
}

func (f *Frontend) encodeStaleness() uint32 {
	if f.staleness < minReportedStaleness {
		return 0
	}
	return encodeMilliseconds(f.staleness)
}

func encodeMilliseconds(duration time.Duration) uint32 {
	return uint32(min(duration.Milliseconds(), math.MaxUint32))
}
