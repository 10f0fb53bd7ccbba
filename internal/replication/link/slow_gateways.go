package link

// A gateway on a starved machine stalls again and again, and is healthy in between. Hosts leave it during each stall, but
// only after their packets have waited for it. See journal/decisions/slow-gateways.md.

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/replication/feed"
)

const (
	// A gateway is late while it has been silent for over lateSilence, or lags by over lateLag.
	lateSilence = feed.HeartbeatInterval + 25*time.Millisecond
	lateLag     = 50 * time.Millisecond
	// The late time decays with lateTimeConstant, so slowLateTime is 1% of the time: enough to set a p99. One stall adds at
	// most maxStallLateTime, so that it takes two, or maxRepeatedLateTime if another has reached that within lateTimeConstant.
	// The gateway is slow until its late time is below recoveredLateTime, which takes 33 s from slowLateTime and 102 s from maxLateTime.
	lateTimeConstant    = 30 * time.Second
	maxStallLateTime    = 200 * time.Millisecond
	maxRepeatedLateTime = time.Second
	slowLateTime        = 300 * time.Millisecond
	recoveredLateTime   = 100 * time.Millisecond
	maxLateTime         = 3 * time.Second
	// If the whole pool is noisy, moving hosts gains nothing. So slowFactor times the median late time of the others is
	// added to slowLateTime, and that median itself to recoveredLateTime.
	slowFactor = 2
	// At most 1/slowPoolDivisor of the pool is slow, or one gateway. That leaves room to avoid one that fails outright.
	slowPoolDivisor = 4
	// hostDepartureTime after the start of the avoidance, hosts have received pools that do not prefer the gateway.
	hostDepartureTime = 2 * time.Second
)

// lateness is a controller's record of one gateway's stalls.
type lateness struct {
	updatedAt time.Time
	lateTime  time.Duration
	// stallLateTime is what the current stall has added to lateTime.
	stallLateTime time.Duration
	// longStallEndedAt is the end of the last stall that reached maxStallLateTime.
	longStallEndedAt time.Time
	isLate, isSlow   bool
}

// advanceTime adds the time since the last call to the late time if isCounted is true.
func (l *lateness) advanceTime(now time.Time, isCounted bool) {
	elapsed := now.Sub(l.updatedAt)
	l.updatedAt = now
	l.lateTime = time.Duration(float64(l.lateTime) * math.Exp(-elapsed.Seconds()/lateTimeConstant.Seconds()))
	if !l.isLate {
		if l.stallLateTime >= maxStallLateTime {
			l.longStallEndedAt = now
		}
		l.stallLateTime = 0
	} else if isCounted {
		limit := maxStallLateTime
		if now.Sub(l.longStallEndedAt) < lateTimeConstant {
			limit = maxRepeatedLateTime
		}
		addedTime := min(elapsed, 2*updateInterval, max(0, limit-l.stallLateTime)) // A longer gap is this controller's stall.
		l.stallLateTime += addedTime
		l.lateTime = min(l.lateTime+addedTime, maxLateTime)
	}
}

// markSlowGateways updates the lateness of the responsive gateways, whose State must not yet reflect their lag.
func markSlowGateways(now time.Time, gateways []*memberRecord, poolSize int) {
	var lateCount int
	for _, gateway := range gateways {
		gateway.lateness.isLate = gateway.State == feedv1.MemberState_MEMBER_STATE_SERVING &&
			(now.Sub(gateway.LastContact) > lateSilence || gateway.Lag > lateLag)
		if gateway.lateness.isLate {
			lateCount++
		}
	}
	for _, gateway := range gateways {
		// If most are late at once, the cause is a burst of changes or this controller.
		gateway.lateness.advanceTime(now, 2*lateCount <= len(gateways))
	}
	// A slow gateway keeps its rank until another is twice as late, so that similar ones do not alternate.
	getWeightedTime := func(gateway *memberRecord) time.Duration {
		if gateway.lateness.isSlow {
			return 2 * gateway.lateness.lateTime
		}
		return gateway.lateness.lateTime
	}
	ordered := slices.SortedFunc(slices.Values(gateways), func(a, b *memberRecord) int {
		return cmp.Compare(getWeightedTime(b), getWeightedTime(a))
	})
	for index, gateway := range ordered {
		l := &gateway.lateness
		isSlow := false
		if others := ordered[index+1:]; len(others) > 0 && index < max(1, poolSize/slowPoolDivisor) {
			medianTime := others[len(others)/2].lateness.lateTime
			isSlow = l.lateTime >= slowLateTime+slowFactor*medianTime || l.isSlow && l.lateTime >= recoveredLateTime+medianTime
		}
		if isSlow != l.isSlow {
			slog.Info("gateway speed changed", "gateway", gateway.Identity.Name, "is_slow", isSlow, "late_time", l.lateTime.String())
		}
		l.isSlow = isSlow
	}
}

// isAvoidedAsSlow reports whether the gateway is slow and the pool has room to avoid it.
func (r *memberRecord) isAvoidedAsSlow() bool {
	return r.lateness.isSlow && r.State == feedv1.MemberState_MEMBER_STATE_LAGGING
}

// isStalledWithoutHosts reports whether the gateway is late now, and hosts have left it for being slow.
func (r *memberRecord) isStalledWithoutHosts() bool {
	l := &r.lateness
	return r.isAvoidedAsSlow() && l.isLate && l.updatedAt.Sub(r.avoidedSince) >= hostDepartureTime
}
