package conntrack

import (
	"time"

	"fathom.example/fathom/internal/network/packet"
)

// Observation is a period in which every packet that a guest sent has reached its host's state machine. Both fields are
// times before now.
type Observation struct {
	StartAge, EndAge time.Duration
}

// Observer returns the latest Observation of the guest of portID.
type Observer func(portID uint64) Observation

// RecordUntracked records a packet that the local port sent, and that the host may have dropped before TrackOutbound.
func (t *Table) RecordUntracked(now time.Duration, info *packet.Info) {
	if !info.HasTransportHeader() {
		return
	}
	if tracked := t.findByPacket(now, info, sideLocal); tracked != nil {
		tracked.localSentAt = now
	} else {
		t.unrecordedSendAt = now
	}
}

// hasObservedSilence reports whether the local port sent no packet of tracked in a recent period of openerSilence for
// which the table has all of the port's packets. Elapsed time alone does not show that.
func (t *Table) hasObservedSilence(now time.Duration, tracked *entry) bool {
	silentSince := max(t.ObservedSince, tracked.localSentAt)
	if tracked.ends[sideLocal]&endSent == 0 {
		silentSince = max(silentSince, t.unrecordedSendAt)
	}
	if now-silentSince < openerSilence {
		return false
	}
	if t.Observer == nil {
		return true
	}
	observed := t.Observer(t.owner.PortID)
	return observed.EndAge < openerSilence && min(now-silentSince, observed.StartAge)-observed.EndAge >= openerSilence
}
