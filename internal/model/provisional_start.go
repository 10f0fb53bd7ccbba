package model

import "sync/atomic"

const (
	// A removal stamp is a number from 1 to removalStampCount. Stamps of different epochs are not comparable.
	removalStampCount     = 1<<16 - 1
	removalStampsPerEpoch = 1 << 12
	// maxRemovalStampLead is the number of stamps that count as later than a given one.
	maxRemovalStampLead = removalStampsPerEpoch / 2
)

func computeRemovalStamp(epoch, removalCount uint64) uint16 {
	return uint16(1 + (epoch*removalStampsPerEpoch+removalCount)%removalStampCount)
}

// GetRemovalStamp returns the stamp of the hosts that have the list of epoch, or 0 if no removal is confirmed.
func (l *ServerList) GetRemovalStamp(epoch uint64) uint16 {
	if l.ConfirmedRemovalCount == 0 {
		return 0
	}
	return computeRemovalStamp(epoch, l.ConfirmedRemovalCount)
}

// ProvisionalStart is a verification without a quorum. It covers the waits under the server lists of Epoch that have up to
// RemovalCount removals. The server's disk says that it has confirmed no later removal, so a later confirmed one shows that the
// disk was rolled back. spec/removal_stamps.pml models this.
type ProvisionalStart struct {
	Epoch, RemovalCount uint64
	// HandleRefutation, if set, is called by the first Refute. It must not take the replica's lock.
	HandleRefutation func()
	isRefuted        atomic.Bool
}

// GetVerifiedRemovalCount returns the removal count up to which the replica covers the waits. A provisional start passes its
// limit on to the servers that rely on it.
func (s *State) GetVerifiedRemovalCount() uint64 {
	if s.Provisional != nil {
		return s.Provisional.RemovalCount
	}
	return s.Registry.Servers().RemovalCount
}

// Precedes reports whether a host's removal stamp, which must be of Epoch, is later than RemovalCount.
func (p *ProvisionalStart) Precedes(stamp uint16) bool {
	lead := (int(stamp) + removalStampCount - int(computeRemovalStamp(p.Epoch, p.RemovalCount))) % removalStampCount
	return stamp != 0 && lead > 0 && lead <= maxRemovalStampLead
}

// Refute records that a host has a later stamp. It needs only the replica's read lock.
func (p *ProvisionalStart) Refute() {
	if !p.isRefuted.Swap(true) && p.HandleRefutation != nil {
		p.HandleRefutation()
	}
}

// IsRefuted reports whether Refute was called.
func (p *ProvisionalStart) IsRefuted() bool { return p.isRefuted.Load() }
