package core

// A wait that skips a silent frontend still needs its hosts that have a changed port, and one host of each direct rule with
// both ends there. A controller names them, and their standby frontends take over their sessions.

import (
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
)

// awaitedSessionDuration is the time after such a hint in which the host may arrive, and after its arrival in which each of its
// acknowledgements is published at once.
const awaitedSessionDuration = 500 * time.Millisecond

// HintAwaitedHosts asks those of the hosts that have their standby connection here to leave their frontend. A frontend that is
// starved or slow itself asks none.
func (f *Frontend) HintAwaitedHosts(now time.Duration, awaited *queryv1.AwaitedHosts) {
	if f.IsStarved(now) || f.IsSlow() {
		return
	}
	for _, hostID := range awaited.HostIds {
		loop := f.GetLoop(hostID)
		if standby := loop.hints.byHost[hostID]; standby != nil && standby.primaryAddress == awaited.FrontendAddress {
			standby.pending.isAwaited = true
			loop.hints.restartHint(standby, now)
			loop.clearance.awaitedUntil = now + awaitedSessionDuration
		}
	}
}

// publishIfAwaited is called after each acknowledgement.
func (t *clearanceTracker) publishIfAwaited(session *Session) {
	if openedAt := session.times.phaseChangedAt; openedAt < t.awaitedUntil && t.loop.scheduler.now-openedAt < awaitedSessionDuration {
		t.loop.frontend.config.RequestClearance()
	}
}
