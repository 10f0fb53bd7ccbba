package listing

// A controller of release 5 may suspend a gateway, and its waits then skip that. This file keeps those waits true, and lets
// the gateway return. Later controllers suspend none.
//
// A suspension counts as a removal. Such a wait can do without a frontend's confirmation of it, so that frontend's next process
// may start from the suspended gateway. It then serves only hosts that lack the suspension, and is unverified again once it has
// it. A gateway that hosts use has saved the suspension before any such wait, so its next process refuses that peer.

import "fathom.example/fathom/internal/model"

// precedesSuspension reports whether this is a frontend, and a peer at position may have been a gateway that did not know of
// its suspension.
func (m *Member) precedesSuspension(position Removal) bool {
	index := m.getList().SuspensionIndex
	return m.config.Role == model.RoleFrontend && index != 0 && !position.Covers(Removal{m.state.Positions.Epoch, index})
}

// getReturn returns the entry from which this suspended gateway returns. Its index is 0 if there is none.
func (m *Member) getReturn() Removal {
	return Removal{m.state.Positions.Epoch, m.findEntry().GetSuspension().GetReturnIndex()}
}

// NeedsRead reports whether the process needs a linearizable read: to be verified, to stay so, or to end its suspension.
func (m *Member) NeedsRead() bool {
	returning := m.getReturn()
	return m.state.IsUnverified || m.peerPosition != nil || returning.Index != 0 && returning != m.readReturn
}
