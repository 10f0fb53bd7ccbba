package feed

import (
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

const (
	// silenceTimeout is the time without a frame after which an upstream's offers no longer count.
	silenceTimeout = 3 * HeartbeatInterval
	// avoidanceTime is how long an upstream ranks below the others after it was silent or late.
	avoidanceTime = 2 * time.Second
	// FreshnessLimit is the staleness up to which a shard counts as current.
	FreshnessLimit = 300 * time.Millisecond
)

// Upstream is a subscriber's link to a controller or to another member.
type Upstream struct {
	// Address is the feed address of the other end.
	Address      string
	IsController bool
	// Send calls fill with the link's next request. It must not block.
	Send func(fill func(*feedv1.Request))

	// The remaining fields belong to the subscriber. Their times are those of Subscriber.clock.
	epoch uint64
	// offers is indexed by shard, and has nil for a shard that is not offered.
	offers                []*feedv1.ShardOffer
	responsiveMemberCount uint32
	isMainLeader          bool
	hasPortLabels         bool
	lastFrameAt           time.Duration
	avoidedUntil          time.Duration
	// roundTrip is that of the last heartbeat, or 0 before the first.
	roundTrip time.Duration
	meter     *roundTripMeter
}

func (u *Upstream) isSilent(now time.Duration) bool {
	return now-u.lastFrameAt > u.meter.ExtendTimeout(silenceTimeout)
}

func (u *Upstream) isAvoided(now time.Duration) bool { return now < u.avoidedUntil }

func (u *Upstream) startAvoidance(now time.Duration) { u.avoidedUntil = now + avoidanceTime }

func (u *Upstream) recordFrame(now time.Duration, frame *feedv1.Frame) {
	if u.isSilent(now) {
		u.startAvoidance(now)
	}
	u.lastFrameAt = now
	heartbeat := frame.Heartbeat
	if heartbeat == nil {
		return
	}
	u.epoch = heartbeat.Epoch
	u.isMainLeader = heartbeat.IsMainLeader
	u.hasPortLabels = heartbeat.HasPortLabels
	u.responsiveMemberCount = frame.ResponsiveMemberCount
	u.offers = nil
	if len(heartbeat.Offers) > 0 {
		u.offers = make([]*feedv1.ShardOffer, heartbeat.ShardCount)
	}
	for _, offer := range heartbeat.Offers {
		if offer.Shard < heartbeat.ShardCount {
			u.offers[offer.Shard] = offer
		}
	}
}

// getOffer returns nil unless the last heartbeat offered shard in epoch.
func (u *Upstream) getOffer(epoch uint64, shard int) *feedv1.ShardOffer {
	if u.epoch != epoch || shard >= len(u.offers) {
		return nil
	}
	return u.offers[shard]
}

func isFresh(offer *feedv1.ShardOffer) bool {
	return offer != nil && getOfferStaleness(offer) <= FreshnessLimit
}
