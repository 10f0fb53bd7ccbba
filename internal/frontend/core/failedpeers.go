package core

import (
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/session/sessionorder"
)

const (
	// Ticks name a frontend that has been unresponsive for minFailureDuration, which exceeds the stalls that hosts wait out.
	// After maxFailureAnnouncement every host has checked its standby connection by itself.
	minFailureDuration     = 1500 * time.Millisecond
	maxFailureAnnouncement = 90 * time.Second
	// maxAnnouncedFailureCount keeps the hashes within a quarter of a bundle.
	maxAnnouncedFailureCount = 32
	// failoverDuration is the time after a frontend's failure in which its hosts move and dial new standbys. No host is
	// moved for balance then.
	failoverDuration = 5 * time.Second
	// outageBalanceDelay replaces it for balance while many frontends are unresponsive. Their return needs moves anyway.
	outageBalanceDelay = 90 * time.Second
)

// failedPeers holds the other frontends that the controllers do not hear.
type failedPeers []failedPeer

type failedPeer struct {
	key   uint64
	since time.Duration
}

func (f *failedPeers) update(now time.Duration, members []*feedv1.Member, ownName string) {
	previous := *f
	*f = nil
	for _, member := range members {
		if member.Name == ownName || member.State != feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE {
			continue
		}
		failed := failedPeer{sessionorder.HashAddress(member.Info.GetAddress()), now}
		if index := slices.IndexFunc(previous, func(other failedPeer) bool { return other.key == failed.key }); index >= 0 {
			failed = previous[index]
		}
		*f = append(*f, failed)
	}
}

func (m *membership) hasFailureWithin(now, maxAge time.Duration) bool {
	return slices.ContainsFunc(m.failedPeers, func(failed failedPeer) bool { return now-failed.since < maxAge })
}

// appendFailedPeers adds the frontends that hosts must not rely on as their standbys to hashes.
func (m *membership) appendFailedPeers(now time.Duration, hashes []uint64) []uint64 {
	for _, failed := range m.failedPeers[:min(len(m.failedPeers), maxAnnouncedFailureCount)] {
		if duration := now - failed.since; duration >= minFailureDuration && duration < maxFailureAnnouncement {
			hashes = append(hashes, failed.key)
		}
	}
	return hashes
}
