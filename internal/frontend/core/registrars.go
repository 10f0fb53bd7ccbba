package core

// A wait skips a stalled frontend if its last clearance names every direct rule that it can still send below the wait's
// version. Two other frontends, its registrars, attest to that. The frontend numbers the additions to its clearance, and uses
// one only after a registrar has that number and the replica has reached the registrar's positions. So a registrar that has
// published the wait's position either shows a number that the wait lacks, or raises the frontend to that position first.
//
// A frontend that drops its registrars publishes none, but an earlier clearance may still count at a controller. It is free of
// them after a registrar's answer, after a reset by shard 0 and a linearizable read, or after a gateway's peer barrier.
// spec/registrars.pml models this.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/session/sessionorder"
)

const (
	// RegistrarCount registrars let offload continue after the failure of one. A wait that skips the frontend needs all.
	RegistrarCount = 2
	// A frontend drops its registrars once it and one of them have been without a quorum for outageStaleness. No wait can end
	// then, and it needs no other frontend to offload flows or to answer a peer barrier. One that lags alone keeps them.
	outageStaleness = time.Second
	// maxUnsuitableDuration lets a registrar stall without being replaced. Every wait needs the frontend during a replacement.
	maxUnsuitableDuration = time.Second
	// maxRegistrarSilence is how long a frontend keeps its registrars while neither answers.
	maxRegistrarSilence = time.Second
	// maxCountedTimerInterval keeps a stall of the frontend itself from counting as its registrars' silence.
	maxCountedTimerInterval = 2 * TimerInterval
	// dropTimeout is how long a frontend waits for its registrars to confirm a drop, before it asks shard 0 for a reset.
	dropTimeout = 500 * time.Millisecond
	// resetTimeout is how long a frontend that reaches shard 0 leaves to the reset and the read, before it asks a gateway. That
	// is the second choice, because it ends the benefits of other servers' graceful stops.
	resetTimeout = 2 * time.Second
	// peerBarrierRetention is the time without registrars after a peer's request for a barrier, which outlasts its retries.
	peerBarrierRetention = 10 * time.Second
	// maxUnreachedAnswerCount bounds the answers whose positions a lagging replica has yet to reach.
	maxUnreachedAnswerCount = 16
)

// registrarSet is the frontend's part as a client of its registrars.
type registrarSet struct {
	frontend *Frontend
	// sequence is queryv1.Clearance.registration_sequence. The loops raise it concurrently.
	sequence atomic.Uint64
	// names has the registrars whose answers count. It is immutable. They are published, and registrations wait for them, only
	// while isActive is true. That needs a first answer, so that frontends which cannot reach each other still offload flows.
	names    []string
	isActive bool
	// confirmedSequences has, for each shard, the highest sequence of an answer whose index the replica has reached.
	confirmedSequences []uint64
	unreachedAnswers   []*queryv1.RegistrationAnswer
	// dropSequence, unless it is 0, is that of the first clearance without names. An earlier clearance may still count at a
	// controller, so names stays until that sequence is confirmed for every shard.
	dropSequence uint64
	// The drop began at droppedAt, when the replica had dropIndex of shard 0 in dropEpoch.
	droppedAt            time.Duration
	dropEpoch, dropIndex uint64
	// dropBarrier, unless it is 0, is a linearizable read that replaces that confirmation, because the server list has voided
	// the earlier clearances. Each wait that uses an earlier list has a version from before the read.
	dropBarrier uint64
	// gatewayBarrier is the last one that the replica has reached.
	gatewayBarrier GatewayBarrier
	// silence is the time for which the frontend has run without an answer, as of updatedAt.
	silence, updatedAt time.Duration
	// No registrars are chosen before suspendedUntil.
	suspendedUntil time.Duration
	// suitableAt is the last time at which all registrars were suitable.
	suitableAt time.Duration
	// isOutage is true from a stale registrar's answer to a stale frontend, until the frontend is current again.
	isOutage bool
}

// addRegistration returns the sequence of an addition to the next clearance.
func (r *registrarSet) addRegistration() uint64 {
	sequence := r.sequence.Add(1)
	if r.isActive {
		r.frontend.config.HandleRegistration()
	}
	return sequence
}

func (r *registrarSet) isConfirmed(sequence uint64, shard int) bool {
	return !r.isActive || r.hasGatewayBarrier() || r.confirmedSequences[shard] >= sequence
}

// getPublishedNames returns queryv1.Clearance.registrars.
func (r *registrarSet) getPublishedNames() []string {
	if !r.isActive || r.dropSequence != 0 {
		return nil
	}
	return r.names
}

// update drops registrars that are no longer suitable, and chooses new ones. It is called after each event that may allow that.
func (r *registrarSet) update() {
	f := r.frontend
	servers := f.state.Registry.Servers()
	r.isOutage = r.isOutage && f.staleness >= outageStaleness
	r.silence, r.updatedAt = r.silence+min(f.now-r.updatedAt, maxCountedTimerInterval), f.now
	isUseful := servers.IsActive() && !r.isOutage && f.now >= r.suspendedUntil
	if !slices.ContainsFunc(r.names, func(name string) bool { return !r.isSuitable(f.membership.findFrontend(name)) }) {
		r.suitableAt = f.now
	}
	switch keepsRegistrars := isUseful && f.now-r.suitableAt < maxUnsuitableDuration && !r.areSilent(); {
	case keepsRegistrars || r.dropSequence != 0:
	case r.isActive:
		r.dropSequence = r.addRegistration()
		r.droppedAt, r.dropEpoch, r.dropIndex = f.now, f.state.Positions.Epoch, f.state.Positions.Indexes[model.SystemShard]
	default:
		r.names = nil
	}
	isReset := f.state.Positions.Epoch > r.dropEpoch || servers.GetResetIndex(f.config.Name) > r.dropIndex
	if r.dropSequence != 0 && r.dropBarrier == 0 && isReset {
		r.dropBarrier = f.startedBarrier + 1
	}
	if r.dropSequence != 0 && (slices.Min(r.confirmedSequences) >= r.dropSequence || r.dropBarrier != 0 && f.hasReadAllShards(r.dropBarrier)) {
		r.names, r.isActive, r.unreachedAnswers, r.dropSequence, r.dropBarrier = nil, false, nil, 0, 0
		f.releaseRegisteredRules()
	}
	if len(r.names) > 0 || !isUseful {
		return
	}
	if r.names = r.chooseRegistrars(); len(r.names) > 0 {
		r.suitableAt = f.now
		f.config.HandleRegistration()
	}
}

// areSilent reports whether registrations wait in vain, although the controllers may hear both registrars.
func (r *registrarSet) areSilent() bool { return r.isActive && r.silence >= maxRegistrarSilence }

// isSuitable is false if member is nil.
func (r *registrarSet) isSuitable(member *feedv1.Member) bool {
	f := r.frontend
	return member.GetState() == feedv1.MemberState_MEMBER_STATE_SERVING && !member.Info.GetIsSlow() && member.Name != f.config.Name &&
		f.state.Registry.Servers().Permits(model.RoleFrontend, member.Name, member.Info.GetAddress())
}

// chooseRegistrars returns nil if too few frontends are suitable. It prefers two zones, so that the loss of one stops no
// offload, and then other zones than the frontend's, so that a wait can skip its whole zone.
func (r *registrarSet) chooseRegistrars() []string {
	f := r.frontend
	candidates := slices.DeleteFunc(slices.Clone(f.membership.latest.GetFrontends()), func(member *feedv1.Member) bool { return !r.isSuitable(member) })
	if len(candidates) < RegistrarCount {
		return nil
	}
	ownHash := sessionorder.HashAddress(f.config.Name)
	getRank := func(member *feedv1.Member) uint64 {
		rank := mixHash(ownHash, sessionorder.HashAddress(member.Name)) >> 1
		if member.Info.GetZone() == f.membership.ownZone {
			rank |= 1 << 63
		}
		return rank
	}
	slices.SortFunc(candidates, func(a, b *feedv1.Member) int { return cmp.Compare(getRank(a), getRank(b)) })
	secondIndex := slices.IndexFunc(candidates, func(member *feedv1.Member) bool { return member.Info.GetZone() != candidates[0].Info.GetZone() })
	return []string{candidates[0].Name, candidates[max(1, secondIndex)].Name}
}

// findFrontend returns nil if the membership has no frontend with name.
func (m *membership) findFrontend(name string) *feedv1.Member {
	members := m.latest.GetFrontends()
	if index := slices.IndexFunc(members, func(member *feedv1.Member) bool { return member.Name == name }); index >= 0 {
		return members[index]
	}
	return nil
}

// hasReadAllShards reports whether each shard has had the linearizable read with sequence, or a later one.
func (f *Frontend) hasReadAllShards(sequence uint64) bool {
	for _, lastRead := range f.lastReadBarriers {
		if lastRead < sequence {
			return false
		}
	}
	return f.completedBarrier >= sequence
}

// confirmReachedAnswers is called after an answer, and whenever the replica has advanced.
func (r *registrarSet) confirmReachedAnswers() {
	positions := r.frontend.state.Positions
	var hasProgress bool
	r.unreachedAnswers = slices.DeleteFunc(r.unreachedAnswers, func(answer *queryv1.RegistrationAnswer) bool {
		for shard, confirmed := range r.confirmedSequences {
			isReached := positions.Epoch > answer.Epoch ||
				positions.Epoch == answer.Epoch && shard < len(answer.Indexes) && positions.Indexes[shard] >= answer.Indexes[shard]
			if isReached && answer.Sequence > confirmed {
				r.confirmedSequences[shard], hasProgress = answer.Sequence, true
			}
		}
		return slices.Min(r.confirmedSequences) >= answer.Sequence
	})
	if hasProgress {
		r.frontend.releaseRegisteredRules()
		r.update()
	}
}

// FindRegistrar returns the name and the feed address of the registrar at index, which is below RegistrarCount. Both are empty
// if there is none. After each Config.HandleRegistration, the caller gives each registrar the result of GetRegistration.
func (f *Frontend) FindRegistrar(index int) (name, feedAddress string) {
	if index >= len(f.registrars.names) {
		return "", ""
	}
	name = f.registrars.names[index]
	return name, f.membership.findFrontend(name).GetInfo().GetFeedAddress()
}

// GetRegistration returns the latest registration. It needs no lock.
func (f *Frontend) GetRegistration() *queryv1.Registration {
	return &queryv1.Registration{Name: f.config.Name, Sequence: f.registrars.sequence.Load()}
}

// ConfirmRegistration takes the result of AnswerRegistration at the frontend with name, and retains it.
func (f *Frontend) ConfirmRegistration(name string, answer *queryv1.RegistrationAnswer) {
	r := &f.registrars
	// A wait does not count a process at a former address, which may still run.
	if !slices.Contains(r.names, name) || !f.state.Registry.Servers().Permits(model.RoleFrontend, name, answer.Address) {
		return
	}
	// Every listed server has saved the confirmed removals, so a registrar that lacks one has started from a rolled-back disk.
	confirmedCount := f.state.Registry.Servers().ConfirmedRemovalCount
	if confirmedCount != 0 && cmp.Or(cmp.Compare(answer.Epoch, f.state.Positions.Epoch), cmp.Compare(answer.RemovalCount, confirmedCount)) < 0 {
		return
	}
	if answer.Sequence > r.sequence.Load() {
		r.sequence.Store(answer.Sequence) // That of an earlier process would keep every wait from skipping this one.
	}
	r.isOutage, r.silence = answer.IsStale && f.staleness >= outageStaleness, 0
	if !r.isActive {
		r.isActive, r.confirmedSequences = true, slices.Repeat([]uint64{r.sequence.Load()}, len(f.state.Positions.Indexes))
		f.config.RequestClearance()
	}
	r.unreachedAnswers = append(r.unreachedAnswers[:min(len(r.unreachedAnswers), maxUnreachedAnswerCount-1)], answer)
	r.confirmReachedAnswers()
}

// AnswerRegistration makes this frontend a registrar of the one that registration names. The caller sets the answer's address.
func (f *Frontend) AnswerRegistration(registration *queryv1.Registration) (*queryv1.RegistrationAnswer, error) {
	if f.state.IsUnverified {
		return nil, errors.New("the replica is not verified, and may be behind the publications of an earlier process")
	}
	index, isFound := slices.BinarySearchFunc(f.registrations, registration.Name, func(known *queryv1.Registration, name string) int {
		return cmp.Compare(known.Name, name)
	})
	// Clearances share the slice.
	switch {
	case !isFound:
		f.registrations = slices.Insert(slices.Clone(f.registrations), index, registration)
	case registration.Sequence > f.registrations[index].Sequence:
		f.registrations = slices.Replace(slices.Clone(f.registrations), index, index+1, registration)
	}
	positions := f.state.Positions.Clone()
	return &queryv1.RegistrationAnswer{
		Sequence: f.registrations[index].Sequence, Epoch: positions.Epoch, Indexes: positions.Indexes, IsStale: f.staleness >= outageStaleness,
		RemovalCount: f.state.GetVerifiedRemovalCount(),
	}, nil
}

// PreparePeerBarrier returns nil if the replica covers every wait that has skipped this frontend. Otherwise it drops the
// registrars, so that a later call succeeds if one of them or a gateway answers.
func (f *Frontend) PreparePeerBarrier() error {
	r := &f.registrars
	r.suspendedUntil = f.now + peerBarrierRetention
	if r.update(); len(r.names) > 0 && !r.hasGatewayBarrier() {
		return fmt.Errorf("a wait may have skipped the peer, so it first needs an answer from a gateway or from one of its registrars %q", r.names)
	}
	return nil
}

// GetRequiredResetIndex returns feedv1.MemberInfo.required_reset_index.
func (f *Frontend) GetRequiredResetIndex() uint64 {
	if r := &f.registrars; r.dropSequence != 0 && r.dropBarrier == 0 && f.now-r.droppedAt >= dropTimeout {
		return r.dropIndex + 1
	}
	return 0
}

// NeedsBarrierForRegistrars reports whether the caller must call StartBarrier although no host has connected.
func (f *Frontend) NeedsBarrierForRegistrars() bool {
	return f.registrars.dropBarrier > f.startedBarrier
}

// CountRegistrars returns 0 if every wait needs this frontend.
func (f *Frontend) CountRegistrars() int { return len(f.registrars.getPublishedNames()) }
