// Package listing decides when a frontend or gateway may serve, and what it tells the controllers about its entry in the
// server list. It does no I/O, so that the seeded simulation can drive it. spec/servers.pml models it.
//
// A wait declares a version in force once every listed server has published it. No later process of those servers may
// decide at an earlier version, although it loads its state from a source of unknown age. A process is therefore
// unverified until it has passed one of two barriers:
//
//   - A linearizable read that starts after the process is listed. Every wait that ignores the process has an earlier version.
//   - A peer barrier: the positions of a verified, listed server. They cover every wait that has counted that peer. The peer
//     withdraws its confirmation of the list until shard 0 has recorded the barrier, and the previous process cannot confirm
//     that later list. So no wait combines an old publication of the previous process with a new one of the peer.
//
// A frontend that a wait may have skipped answers only after it has caught up with a server that the wait has counted.
//
// A peer that has been removed, and does not know it, is behind some waits. A server therefore saves each removal before it
// confirms the list, and accepts no barrier from a peer that lacks the saved one. The disk may have been rolled back, so
// such a start is provisional until the process is listed: see provisional.go.
package listing

import (
	"cmp"
	"errors"
	"fmt"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

// Removal is a model.ServerList.RemovalIndex with its epoch. The zero value precedes all others.
type Removal struct{ Epoch, Index uint64 }

// Covers reports whether r is other or a later removal.
func (r Removal) Covers(other Removal) bool {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.Index, other.Index)) >= 0
}

// Config describes one process.
type Config struct {
	Role, Name string
	// Address may be set later, by SetAddress.
	Address   string
	ProcessID uint64
	// PredecessorID is statev1.ListingRequest.PredecessorId.
	PredecessorID uint64
	// Saved is the removal on the server's disk, or the zero value.
	Saved Removal
	// PreparePeerBarrier returns an error while the replica may be behind a wait that has skipped this server. It is nil for a
	// server that no wait skips.
	PreparePeerBarrier func() error
	// HandleRefutation is that of model.ProvisionalStart. It makes the caller call Update.
	HandleRefutation func()
}

// Member is the state of one process. Its methods need exclusive access to the replica.
type Member struct {
	config           Config
	state            *model.State
	peerBarrierCount uint64
	// removalCount rises whenever the process finds itself removed. That voids the barriers in progress.
	removalCount uint64
	// peerPosition is the position in shard 0 of the peer barrier that has verified the process. It is nil after a read.
	peerPosition *Removal
	// readReturn is feedv1.Listing.ReadReturnIndex with its epoch.
	readReturn Removal
	// requiredRemovals has the lowest removal count that a provisional start must have, as its Index.
	requiredRemovals Removal
	// hasHistory is true if an earlier process has saved a removal.
	hasHistory, isSaveFailing, isStopped bool
}

// NewMember returns a member that has marked state as unverified.
func NewMember(config Config, state *model.State) *Member {
	state.IsUnverified = true
	return &Member{config: config, state: state, hasHistory: config.Saved != Removal{}}
}

func (m *Member) getList() *model.ServerList { return m.state.Registry.Servers() }

func (m *Member) getAppliedRemoval() Removal {
	return Removal{m.state.Positions.Epoch, m.getList().RemovalIndex}
}

// SetAddress sets Config.Address. It must precede the first Update.
func (m *Member) SetAddress(address string) { m.config.Address = address }

// IsPermitted reports whether the replica's list lets this server serve at its address.
func (m *Member) IsPermitted() bool {
	return m.getList().Permits(m.config.Role, m.config.Name, m.config.Address)
}

func (m *Member) findEntry() *statev1.ListedServer {
	return m.getList().Find(m.config.Role, m.config.Name)
}

// IsListed reports whether the replica's list names this process.
func (m *Member) IsListed() bool { return m.findEntry().GetProcessId() == m.config.ProcessID }

// GetUnsavedRemoval returns the removal that the caller must save and pass to RecordSave, if there is one.
func (m *Member) GetUnsavedRemoval() (removal Removal, isUnsaved bool) {
	removal = m.getAppliedRemoval()
	return removal, m.getList().IsActive() && !m.config.Saved.Covers(removal)
}

// RecordSave notes the result of an attempt to make removal durable.
func (m *Member) RecordSave(removal Removal, isSaved bool) {
	if m.isSaveFailing = !isSaved; isSaved {
		m.config.Saved = removal
	}
}

// HandleListChange is called whenever shard 0 has advanced, before anything else reads the replica. A removed frontend that
// knows of its removal can serve a tracked host, and must resolve no rule for it.
func (m *Member) HandleListChange() {
	m.state.IsUnlisted = !m.IsPermitted()
	if m.peerPosition != nil && m.precedesSuspension(*m.peerPosition) {
		m.state.IsUnverified, m.peerPosition = true, nil
	}
	m.reviewProvisionalStart()
}

// Update returns what the process now reports to the controllers. It is called once the replica has caught up with a
// source, and then after each change of the list and each call of another method. isCurrent tells whether shard 0 has a
// quorum that the process can reach: until then, a removed server keeps serving the hosts that do not know of the removal.
func (m *Member) Update(isCurrent bool) *feedv1.Listing {
	list := m.getList()
	listing := &feedv1.Listing{
		ProcessId: m.config.ProcessID, PeerBarrierCount: m.peerBarrierCount, Epoch: m.state.Positions.Epoch, IsSaveFailing: m.isSaveFailing,
	}
	if !list.IsActive() && m.getAppliedRemoval().Covers(m.config.Saved) && !m.isStopped && m.state.IsUnverified {
		m.startProvisionally(0)
	}
	m.reviewProvisionalStart()
	if _, isUnsaved := m.GetUnsavedRemoval(); !isUnsaved {
		listing.ListIndex = list.Index
	}
	if m.readReturn.Epoch == listing.Epoch {
		listing.ReadReturnIndex = m.readReturn.Index
	}
	if !m.IsPermitted() {
		if !isCurrent && !m.state.IsUnverified {
			return listing
		}
		m.state.IsUnverified = true
		m.removalCount++
	}
	entry := m.findEntry()
	if !m.IsListed() || entry.PeerBarrierCount != m.peerBarrierCount || m.isStopped && !list.IsStopped(entry) {
		listing.Request = &statev1.ListingRequest{
			Server: &statev1.ListedServer{
				Role: m.config.Role, Name: m.config.Name, Address: m.config.Address,
				ProcessId: m.config.ProcessID, PeerBarrierCount: m.peerBarrierCount,
			},
			Epoch: listing.Epoch, ListIndex: listing.ListIndex, ListedProcessId: entry.GetProcessId(),
			IsStop: m.isStopped, PredecessorId: m.config.PredecessorID,
		}
		// A server that cannot write must still be able to join. Without a saved removal, no successor starts from a peer.
		if m.isSaveFailing && m.config.Saved == (Removal{}) {
			listing.Request.ListIndex = list.Index
		}
	}
	return listing
}

// Stop ends the service of the process permanently.
func (m *Member) Stop() {
	m.isStopped = true
	m.state.IsUnverified = true
}

// IsStopRecorded reports whether the list has the stop of this process.
func (m *Member) IsStopRecorded() bool { return m.IsListed() && m.getList().IsStopped(m.findEntry()) }

// Barrier identifies the state in which a barrier has started.
type Barrier struct {
	// PeerRemovalCount is the feedv1.PeerBarrier.RemovalCount of the answer to a peer barrier. The caller sets it.
	PeerRemovalCount    uint64
	epoch, removalCount uint64
	// precedesListing is true for a read by a process that was not listed. It counts only if it finds the list inactive.
	precedesListing bool
	// isRead is false for a peer barrier. returning is the result of getReturn at the start of a read.
	isRead    bool
	returning Removal
}

func (m *Member) newBarrier() Barrier {
	return Barrier{epoch: m.state.Positions.Epoch, removalCount: m.removalCount}
}

func (m *Member) isVoid(barrier Barrier) bool {
	return barrier.epoch != m.state.Positions.Epoch || barrier.removalCount != m.removalCount ||
		barrier.precedesListing && m.getList().IsActive()
}

// StartRead reports whether a linearizable read of all shards that starts now is of use.
func (m *Member) StartRead() (barrier Barrier, isUseful bool) {
	barrier = m.newBarrier()
	barrier.precedesListing = !m.IsListed()
	barrier.isRead, barrier.returning = true, m.getReturn()
	return barrier, m.NeedsRead() && !m.isStopped && !m.isVoid(barrier)
}

// StartPeerBarrier returns nil unless a peer barrier may verify the replica. A server that started without a saved removal is
// new or has lost its disk. It can judge a peer only once it is listed, because it then has every removal that an earlier
// process has seen.
func (m *Member) StartPeerBarrier() (Barrier, *feedv1.PeerBarrierRequest) {
	if !m.state.IsUnverified || m.isStopped || !m.IsPermitted() || !m.hasHistory && !m.IsListed() {
		return Barrier{}, nil
	}
	removal := m.config.Saved
	if applied := m.getAppliedRemoval(); applied.Covers(removal) {
		removal = applied
	}
	return m.newBarrier(), &feedv1.PeerBarrierRequest{
		Address: m.config.Address, Epoch: removal.Epoch, RemovalIndex: removal.Index, RemovalCount: m.getRequiredRemovalCount(removal.Epoch),
	}
}

// CompleteBarrier verifies the replica, if it has reached the positions that barrier has returned.
func (m *Member) CompleteBarrier(barrier Barrier, positions model.Positions) {
	if m.isVoid(barrier) || m.isStopped || !m.IsPermitted() || !m.state.Positions.Covers(positions) {
		return
	}
	if barrier.isRead {
		m.state.IsUnverified, m.peerPosition, m.readReturn = false, nil, barrier.returning
		m.state.Provisional = nil
	} else if position := (Removal{positions.Epoch, positions.Indexes[model.SystemShard]}); m.state.IsUnverified && !m.precedesSuspension(position) {
		m.peerPosition = &position
		m.startProvisionally(barrier.PeerRemovalCount)
	}
}

// AnswerPeerBarrier returns the positions from which the server with role and name may serve. The result of the next
// Update must reach each controller before any later publication does.
func (m *Member) AnswerPeerBarrier(role, name string, request *feedv1.PeerBarrierRequest) (model.Positions, error) {
	switch list := m.getList(); {
	case m.state.IsUnverified || !list.IsActive() || !m.IsPermitted():
		return model.Positions{}, errors.New("the peer is not serving as a listed server")
	case m.findEntry().GetSuspension() != nil:
		return model.Positions{}, errors.New("the peer is suspended, and may be behind a wait")
	case role == m.config.Role && name == m.config.Name || !list.Permits(role, name, request.Address):
		return model.Positions{}, fmt.Errorf("the server list has no %s %s at address %q", role, name, request.Address)
	case !m.getAppliedRemoval().Covers(Removal{request.Epoch, request.RemovalIndex}):
		return model.Positions{}, fmt.Errorf("the peer lacks the removal at index %d of epoch %d", request.RemovalIndex, request.Epoch)
	case !(Removal{m.state.Positions.Epoch, m.state.GetVerifiedRemovalCount()}).Covers(Removal{request.Epoch, request.RemovalCount}):
		return model.Positions{}, fmt.Errorf("the peer lacks removal number %d of epoch %d", request.RemovalCount, request.Epoch)
	}
	if prepare := m.config.PreparePeerBarrier; prepare != nil {
		if err := prepare(); err != nil {
			return model.Positions{}, err
		}
	}
	m.peerBarrierCount++
	return m.state.Positions.Clone(), nil
}
