package listing

// A start without a quorum trusts the saved removal, which a rolled-back disk makes too old. Every listed server saves a removal
// before the list records it as confirmed, and no wait skips a host that lacks that record. So a confirmed removal that the
// start lacks, in the list or in a host's packet, proves a rollback, and a server with a sound disk never sees one.

import "fathom.example/fathom/internal/model"

// startProvisionally verifies the replica for the lists with up to removalCount removals, unless a later one is known.
func (m *Member) startProvisionally(removalCount uint64) {
	epoch := m.state.Positions.Epoch
	if (Removal{epoch, removalCount}).Covers(m.requiredRemovals) {
		m.state.IsUnverified = false
		m.setProvisionalStart(epoch, removalCount)
		m.reviewProvisionalStart()
	}
}

func (m *Member) setProvisionalStart(epoch, removalCount uint64) {
	m.state.Provisional = &model.ProvisionalStart{Epoch: epoch, RemovalCount: removalCount, HandleRefutation: m.config.HandleRefutation}
}

// reviewProvisionalStart voids a start that is refuted, and makes it final once the list names this process, because waits
// then count the process itself. The confirmations of a list that omits the server prove nothing about its disk.
func (m *Member) reviewProvisionalStart() {
	start := m.state.Provisional
	switch epoch := m.state.Positions.Epoch; {
	case start == nil:
	case start.IsRefuted() || start.Epoch == epoch && m.IsPermitted() && m.getList().ConfirmedRemovalCount > start.RemovalCount:
		m.requiredRemovals = Removal{start.Epoch, start.RemovalCount + 1}
		m.state.IsUnverified, m.state.Provisional, m.peerPosition = true, nil, nil
	case start.Epoch != epoch:
		m.setProvisionalStart(epoch, 0)
		m.reviewProvisionalStart()
	case m.IsListed():
		m.state.Provisional = nil
	}
}

// getRequiredRemovalCount returns the lowest removal count of epoch that a peer's answer must have.
func (m *Member) getRequiredRemovalCount(epoch uint64) (count uint64) {
	if epoch == m.state.Positions.Epoch {
		count = m.getList().ConfirmedRemovalCount
	}
	if epoch == m.requiredRemovals.Epoch {
		count = max(count, m.requiredRemovals.Index)
	}
	return count
}
