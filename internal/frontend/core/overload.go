package core

import (
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

const (
	// A second is slow if the controllers see this frontend lag, or if slowPercent of its timed
	// messages, and at least minSlowMessageCount, were late or timed out.
	slowPercent         = 10
	minSlowMessageCount = 200
	// A frontend is overloaded after overloadSecondCount consecutive slow seconds. It then redirects
	// shedPercent of its hosts per second, if healthyPercent of all frontends can take them.
	overloadSecondCount = 2
	shedPercent         = 30
	healthyPercent      = 75
	// refillDelay is the time after shedding in which peers send no hosts back.
	refillDelay = time.Minute
)

// overloadState detects a frontend that is much slower than its peers, such as one on a failing machine.
type overloadState struct {
	// slowCount and timedCount are the totals at the last check.
	slowCount, timedCount uint64
	slowSecondCount       int
	refillAt              time.Duration
}

// GetLoad returns the load to report in the membership: 1 while peers must send no hosts here, otherwise 0.
func (f *Frontend) GetLoad() float32 {
	if f.overload.slowSecondCount >= overloadSecondCount || f.now < f.overload.refillAt {
		return 1
	}
	return 0
}

// shedOverload is called once per second. Shedding starts a second after the overload is
// reported, so that frontends that are all overloaded learn of each other and keep their hosts.
func (f *Frontend) shedOverload() {
	state, frontends := &f.overload, f.membership.latest.GetFrontends()
	slowCount, timedCount := f.scheduler.lateCount+f.counters.DatagramTimeoutCount, f.counters.VersionUpdateCount+f.counters.HeartbeatCount
	isLagging := slices.ContainsFunc(frontends, func(member *feedv1.Member) bool {
		return member.Name == f.config.Name && member.State == feedv1.MemberState_MEMBER_STATE_LAGGING
	})
	if state.slowSecondCount++; !isLagging && slowCount-state.slowCount < max(minSlowMessageCount, (timedCount-state.timedCount)*slowPercent/100) {
		state.slowSecondCount = 0
	}
	state.slowCount, state.timedCount = slowCount, timedCount
	if state.slowSecondCount <= overloadSecondCount {
		return
	}
	targets := slices.DeleteFunc(slices.Clone(f.membership.peers), func(p peer) bool { return !p.canTakeHosts(f.now) })
	if len(targets) > 0 && len(targets)*100 >= len(frontends)*healthyPercent {
		state.refillAt = f.now + refillDelay
		f.redirectSessions(1+len(f.openSessions)*shedPercent/100, targets)
	}
}
