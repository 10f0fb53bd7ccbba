package link

import (
	"log/slog"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/backoff"
)

const (
	// A frontend is an outlier if its share of late updates is at least
	// minLateShare, and lateShareFactor times the median of the serving frontends.
	minLateShare    = 0.05
	lateShareFactor = 4
	// startupGrace follows the start of a frontend. While a fleet connects, some frontend is always an outlier.
	startupGrace = 20 * time.Second
	// An outlier is impaired after outlierTimeout, or after severeOutlierTimeout with severeLateShare.
	// Both outlast one burst of late reports, which a slow machine has every few seconds.
	outlierTimeout       = 2 * time.Second
	severeLateShare      = 0.6
	severeOutlierTimeout = 350 * time.Millisecond
)

// impairmentDurations applies because a frontend without hosts has no late updates, and so seems to have recovered.
var impairmentDurations = backoff.Exponential{Min: 8 * time.Second, Max: 2 * time.Minute}

// impairment is the history of a frontend's late updates.
type impairment struct {
	graceUntil time.Time
	// outlierSince is zero unless the frontend is an outlier.
	outlierSince time.Time
	until        time.Time
	duration     time.Duration
}

// markImpairedFrontends finds the frontends whose path to the hosts is much worse than that of the others. A fault
// at the hosts affects all alike and marks none. It leaves two thirds of the frontends, or one of two, to take the hosts.
func markImpairedFrontends(now time.Time, frontends []*memberRecord) {
	// Hosts are better served by an impaired frontend than by none.
	hasAlternative := slices.ContainsFunc(frontends, func(frontend *memberRecord) bool {
		return frontend.State == feedv1.MemberState_MEMBER_STATE_SERVING && !frontend.impairment.isActive(now)
	})
	var serving []*memberRecord
	var shares []float32
	for _, frontend := range frontends {
		if frontend.State == feedv1.MemberState_MEMBER_STATE_STARTING {
			frontend.impairment.graceUntil = now.Add(startupGrace)
		}
		if frontend.State == feedv1.MemberState_MEMBER_STATE_SERVING && frontend.impairment.isActive(now) && hasAlternative {
			frontend.State = feedv1.MemberState_MEMBER_STATE_IMPAIRED
		}
		if frontend.State == feedv1.MemberState_MEMBER_STATE_SERVING {
			serving = append(serving, frontend)
			shares = append(shares, frontend.Info.GetLateUpdateShare())
		} else {
			frontend.impairment.outlierSince = time.Time{}
		}
	}
	slices.Sort(shares)
	spareCount := max(1, len(frontends)/3) - (len(frontends) - len(serving))
	// While a frontend lags or is silent, the others are busy, and late for that reason.
	if slices.ContainsFunc(frontends, isOutOfService) {
		spareCount = 0
	}
	for _, frontend := range serving {
		share := frontend.Info.GetLateUpdateShare()
		if frontend.impairment.recordShare(now, share, shares[(len(shares)-1)/2]) && spareCount > 0 {
			spareCount--
			frontend.impairment.start(now)
			frontend.State = feedv1.MemberState_MEMBER_STATE_IMPAIRED
			slog.Warn("frontend's hosts answer late; moving them", "frontend", frontend.Identity.Name, "late_share", share)
		}
	}
}

func isOutOfService(frontend *memberRecord) bool {
	return frontend.State == feedv1.MemberState_MEMBER_STATE_LAGGING ||
		frontend.State == feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE && frontend.link != nil
}

func (i *impairment) isActive(now time.Time) bool { return now.Before(i.until) }

// recordShare reports whether the frontend has been an outlier for long enough.
func (i *impairment) recordShare(now time.Time, share, medianShare float32) bool {
	if now.Before(i.graceUntil) || share < max(minLateShare, lateShareFactor*medianShare) {
		i.outlierSince = time.Time{}
		return false
	}
	if i.outlierSince.IsZero() {
		i.outlierSince = now
	}
	duration := now.Sub(i.outlierSince)
	return duration >= outlierTimeout || share >= severeLateShare && duration >= severeOutlierTimeout
}

func (i *impairment) start(now time.Time) {
	// A slow frontend is late again only once it has been refilled, which takes many seconds.
	if now.Sub(i.until) > impairmentDurations.Max {
		i.duration = 0
	}
	i.duration = impairmentDurations.GetNextDelay(i.duration)
	i.until = now.Add(i.duration)
}
