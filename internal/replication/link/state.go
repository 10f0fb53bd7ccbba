package link

import (
	"cmp"
	"iter"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
)

const (
	// A member is unresponsive after a silence that depends on its role. That of a frontend starts the calls to
	// its hosts, and outlasts a stall of 200 ms. A silent gateway is left out earlier, because it lags.
	// In a silent zone, a gateway has the timeout of a frontend.
	frontendSilenceTimeout = 300 * time.Millisecond
	gatewaySilenceTimeout  = time.Second
	// frontendLagThreshold is the lag beyond which a frontend gets no further hosts.
	frontendLagThreshold = time.Second
	// gatewayLagThreshold is the lag beyond which a gateway is left out of the stable positions.
	gatewayLagThreshold = 100 * time.Millisecond
	// poolLagThreshold replaces gatewayLagThreshold while most gateways exceed that.
	poolLagThreshold = time.Second
	// Each change of a gateway's state is a message to many hosts, and arrives after a short backlog has ended. A member that
	// is behind is therefore in the lagging state only if it is silent or after minLagDuration. That lasts for laggingDuration.
	minLagDuration  = time.Second
	laggingDuration = 2 * time.Second
	// Hosts leave a lagging gateway if the others' mean load stays below the first value, and return above the second.
	maxLoadBeforeAvoidance = 0.7
	maxLoadDuringAvoidance = 0.9
)

type memberRecord struct {
	Member
	// link is nil while the member is disconnected.
	link *memberLink
	// lastConn is the connection of the latest link.
	lastConn      *wire.Conn
	previousState feedv1.MemberState
	// listing is nil until the member reports one.
	listing *feedv1.Listing
	// awaited is what a gateway has been asked to acknowledge without delay.
	awaited model.Positions
	// behindSince is the zero time while the member's lag is below its threshold.
	behindSince, laggingUntil time.Time
	lateness                  lateness
	// avoidedSince is when a gateway last entered the lagging state.
	avoidedSince time.Time
	// excusedSilence is the part of the time since LastContact during which this controller itself was stalled.
	excusedSilence time.Duration
}

func (r *memberRecord) isSilent(now time.Time) bool {
	return now.Sub(r.LastContact) > frontendSilenceTimeout+r.excusedSilence
}

// listSilentZones returns the zones that have several members, all of which are silent, unless no member is heard at all.
// Hosts must leave such a zone's gateways also if the limit on lagging gateways is used up by slow ones.
func listSilentZones(now time.Time, records iter.Seq[*memberRecord]) (zones []string) {
	var heardZones, silentMemberZones []string
	for record := range records {
		switch zone := record.Info.GetZone(); {
		case record.isSilent(now):
			silentMemberZones = append(silentMemberZones, zone)
		case !slices.Contains(heardZones, zone):
			heardZones = append(heardZones, zone)
		}
	}
	for index, zone := range silentMemberZones {
		isSilent := zone != "" && len(heardZones) > 0 && !slices.Contains(heardZones, zone)
		if isSilent && slices.Contains(silentMemberZones[:index], zone) && !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	return zones
}

// computeLinkState returns the member's state without regard to its lag. silentZones is the result of listSilentZones.
func (r *memberRecord) computeLinkState(now time.Time, silentZones []string) feedv1.MemberState {
	isSilent := r.isSilent(now)
	if r.Identity.Role != auth.RoleFrontend && !slices.Contains(silentZones, r.Info.GetZone()) {
		isSilent = now.Sub(r.LastContact) > gatewaySilenceTimeout
	}
	switch {
	case r.link == nil || isSilent:
		return feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
	case r.Info.GetIsDraining():
		return feedv1.MemberState_MEMBER_STATE_DRAINING
	case !r.Info.GetIsReady():
		return feedv1.MemberState_MEMBER_STATE_STARTING
	default:
		return feedv1.MemberState_MEMBER_STATE_SERVING
	}
}

// recordLag reports whether the member is serving, and is or recently was in the lagging state.
func (r *memberRecord) recordLag(now time.Time, isBehind bool) bool {
	isServing := r.State == feedv1.MemberState_MEMBER_STATE_SERVING
	switch {
	case !isBehind || !isServing:
		r.behindSince = time.Time{}
	case r.behindSince.IsZero():
		r.behindSince = now.Add(-r.Lag)
	}
	isSilent := now.Sub(r.LastContact) > gatewayLagThreshold
	if !r.behindSince.IsZero() && (isSilent || now.Sub(r.behindSince) >= minLagDuration) {
		r.laggingUntil = now.Add(laggingDuration)
	}
	return isServing && now.Before(r.laggingUntil)
}

// selectAwaitedGateways is called after selectGateways, and returns those of the responsive gateways that a wait needs. One that
// hosts avoid and that lags by over gatewaySilenceTimeout, or is slow and stalls again, is left out like a silent one, unless
// no other remains.
func selectAwaitedGateways(gateways []*memberRecord) []*memberRecord {
	current := slices.DeleteFunc(slices.Clone(gateways), func(gateway *memberRecord) bool {
		return gateway.State == feedv1.MemberState_MEMBER_STATE_LAGGING && gateway.Lag > gatewaySilenceTimeout ||
			gateway.isStalledWithoutHosts()
	})
	if len(current) == 0 {
		return gateways
	}
	return current
}

// selectGateways returns those of the responsive gateways that the stable positions wait for. It marks the others, and
// those that are slow, as lagging, the slowest first, as far as the rest of the pool can carry their traffic. poolSize includes the unresponsive ones.
func selectGateways(now time.Time, gateways []*memberRecord, poolSize int) (selected []*memberRecord) {
	markSlowGateways(now, gateways, poolSize)
	var laggingCount, servingCount int
	var totalLoad float32
	for _, gateway := range gateways {
		totalLoad += gateway.Info.GetLoad()
		if gateway.Lag > gatewayLagThreshold {
			laggingCount++
		}
		if gateway.State == feedv1.MemberState_MEMBER_STATE_SERVING {
			servingCount++
		}
	}
	threshold := gatewayLagThreshold
	if 2*laggingCount > len(gateways) {
		threshold = poolLagThreshold
	}
	var candidates []*memberRecord
	for _, gateway := range gateways {
		if gateway.Lag <= threshold {
			selected = append(selected, gateway)
		}
		isServing := gateway.State == feedv1.MemberState_MEMBER_STATE_SERVING
		if gateway.recordLag(now, gateway.Lag > threshold) || isServing && gateway.lateness.isSlow {
			candidates = append(candidates, gateway)
		}
	}
	// Gateways that hosts avoid already come first, so that equal lags do not take turns.
	slices.SortFunc(candidates, func(a, b *memberRecord) int {
		return cmp.Or(cmp.Compare(b.getMaxPeerLoad(), a.getMaxPeerLoad()), cmp.Compare(b.Lag, a.Lag))
	})
	for _, gateway := range candidates {
		// A gateway's load shows only its CPU, not its network. A pool is sized to lose a zone, and no more.
		if servingCount > poolSize*2/3 && totalLoad < gateway.getMaxPeerLoad()*float32(servingCount-1) {
			gateway.State = feedv1.MemberState_MEMBER_STATE_LAGGING
			servingCount--
			if gateway.previousState != gateway.State {
				gateway.avoidedSince = now
			}
		}
	}
	if current := slices.DeleteFunc(slices.Clone(selected), (*memberRecord).isAvoidedAsSlow); len(current) > 0 {
		return current
	}
	return selected
}

// getMaxPeerLoad returns the mean load of the other serving gateways up to which hosts avoid this one.
func (r *memberRecord) getMaxPeerLoad() float32 {
	if r.previousState == feedv1.MemberState_MEMBER_STATE_LAGGING {
		return maxLoadDuringAvoidance
	}
	return maxLoadBeforeAvoidance
}
