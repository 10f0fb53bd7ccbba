package link

import (
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// A member is unresponsive after a silence that depends on its role. That of a frontend starts the calls to
	// its hosts, and outlasts a stall of 200 ms. A silent gateway is left out earlier, because it lags.
	frontendSilenceTimeout = 300 * time.Millisecond
	gatewaySilenceTimeout  = time.Second
	// frontendLagThreshold is the lag beyond which a frontend gets no further hosts.
	frontendLagThreshold = time.Second
	// gatewayLagThreshold is the lag beyond which a gateway is left out of the stable positions and hosts avoid it.
	gatewayLagThreshold = 100 * time.Millisecond
	// poolLagThreshold replaces gatewayLagThreshold while most gateways exceed that.
	poolLagThreshold = time.Second
	// Each change of a gateway's state is a message to every host, so a member stays in the lagging
	// state for a minimum duration. It doubles when the member lags again within maxLaggingDuration.
	minLaggingDuration = 2 * time.Second
	maxLaggingDuration = time.Minute
)

type memberRecord struct {
	Member
	impairment impairment
	// link is nil while the member is disconnected.
	link          *memberLink
	previousState feedv1.MemberState
	// awaited is what a gateway has been asked to acknowledge without delay.
	awaited         model.Positions
	laggingUntil    time.Time
	laggingDuration time.Duration
}

// computeLinkState returns the member's state without regard to its lag.
func (r *memberRecord) computeLinkState(now time.Time) feedv1.MemberState {
	silenceTimeout := gatewaySilenceTimeout
	if r.Identity.Role == auth.RoleFrontend {
		silenceTimeout = frontendSilenceTimeout
	}
	switch {
	case r.link == nil || now.Sub(r.LastContact) > silenceTimeout:
		return feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
	case r.Info.GetIsDraining():
		return feedv1.MemberState_MEMBER_STATE_DRAINING
	case !r.Info.GetIsReady():
		return feedv1.MemberState_MEMBER_STATE_STARTING
	default:
		return feedv1.MemberState_MEMBER_STATE_SERVING
	}
}

// markLagging replaces the serving state if isLagging is true or laggingDuration has not ended.
func (r *memberRecord) markLagging(now time.Time, isLagging bool) {
	if r.State != feedv1.MemberState_MEMBER_STATE_SERVING {
		return
	}
	if isLagging {
		if sinceRecovery := now.Sub(r.laggingUntil); sinceRecovery > maxLaggingDuration {
			r.laggingDuration = minLaggingDuration
		} else if sinceRecovery > 0 {
			r.laggingDuration = min(2*r.laggingDuration, maxLaggingDuration)
		}
		r.laggingUntil = now.Add(r.laggingDuration)
	}
	if now.Before(r.laggingUntil) {
		r.State = feedv1.MemberState_MEMBER_STATE_LAGGING
	}
}

// selectGateways marks the lagging ones among the responsive gateways, and returns the others. Hosts avoid at
// most half of the pool for a lag below poolLagThreshold, because the rest could not carry their traffic.
func selectGateways(now time.Time, gateways []*memberRecord) (selected []*memberRecord) {
	var laggingCount, avoidedCount int
	for _, gateway := range gateways {
		if gateway.Lag > gatewayLagThreshold {
			laggingCount++
		}
		if now.Before(gateway.laggingUntil) {
			avoidedCount++
		}
	}
	threshold := gatewayLagThreshold
	if 2*laggingCount > len(gateways) {
		threshold = poolLagThreshold
	}
	for _, gateway := range gateways {
		isLagging := gateway.Lag > threshold
		if !isLagging {
			selected = append(selected, gateway)
		} else if !now.Before(gateway.laggingUntil) {
			avoidedCount++
			isLagging = 2*avoidedCount <= len(gateways) || gateway.Lag > poolLagThreshold
		}
		gateway.markLagging(now, isLagging)
	}
	return selected
}
