package link

import (
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
)

const (
	// unresponsiveAfter is the silence after which a member is unresponsive.
	unresponsiveAfter = time.Second
	// frontendLagThreshold allows for the interval between the reports of a frontend.
	frontendLagThreshold = time.Second
	// gatewayLagThreshold is the lag beyond which a gateway is left out of the stable positions and hosts avoid it.
	gatewayLagThreshold = 100 * time.Millisecond
	// poolLagThreshold replaces gatewayLagThreshold while most gateways exceed that.
	poolLagThreshold = time.Second
	// Each change of a gateway's state is a message to every host, so a member stays in the lagging
	// state for a hold time. It doubles when the member lags again within maxLaggingHoldTime.
	minLaggingHoldTime = 2 * time.Second
	maxLaggingHoldTime = time.Minute
)

type memberRecord struct {
	Member
	// connection is nil while the member is disconnected.
	connection   *connection
	laggingUntil time.Time
	holdTime     time.Duration
}

// computeLinkState returns the member's state without regard to its lag.
func (r *memberRecord) computeLinkState(now time.Time) feedv1.MemberState {
	switch {
	case r.connection == nil || now.Sub(r.LastContact) > unresponsiveAfter:
		return feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
	case r.Info.GetIsDraining():
		return feedv1.MemberState_MEMBER_STATE_DRAINING
	case !r.Info.GetIsReady():
		return feedv1.MemberState_MEMBER_STATE_STARTING
	default:
		return feedv1.MemberState_MEMBER_STATE_SERVING
	}
}

// markLagging replaces the serving state if isLagging is true or the hold time has not ended.
func (r *memberRecord) markLagging(now time.Time, isLagging bool) {
	if r.State != feedv1.MemberState_MEMBER_STATE_SERVING {
		return
	}
	if isLagging {
		if sinceRecovery := now.Sub(r.laggingUntil); sinceRecovery > maxLaggingHoldTime {
			r.holdTime = minLaggingHoldTime
		} else if sinceRecovery > 0 {
			r.holdTime = min(2*r.holdTime, maxLaggingHoldTime)
		}
		r.laggingUntil = now.Add(r.holdTime)
	}
	if now.Before(r.laggingUntil) {
		r.State = feedv1.MemberState_MEMBER_STATE_LAGGING
	}
}

// selectGateways marks the lagging ones among the responsive gateways, and returns the acknowledged positions of the others.
// Hosts avoid at most half of the pool for a lag below poolLagThreshold, because the rest could not carry their traffic.
func selectGateways(now time.Time, gateways []*memberRecord) (selected []model.Positions) {
	laggingCount, heldCount := 0, 0
	for _, gateway := range gateways {
		if gateway.Lag > gatewayLagThreshold {
			laggingCount++
		}
		if now.Before(gateway.laggingUntil) {
			heldCount++
		}
	}
	threshold := gatewayLagThreshold
	if 2*laggingCount > len(gateways) {
		threshold = poolLagThreshold
	}
	for _, gateway := range gateways {
		isLagging := gateway.Lag > threshold
		if !isLagging {
			selected = append(selected, gateway.Acknowledged)
		} else if !now.Before(gateway.laggingUntil) {
			heldCount++
			isLagging = 2*heldCount <= len(gateways) || gateway.Lag > poolLagThreshold
		}
		gateway.markLagging(now, isLagging)
	}
	return selected
}
