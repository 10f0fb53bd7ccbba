package link

import (
	"context"
	"maps"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// forgetAfter is the silence after which a member leaves the membership.
	forgetAfter = 5 * time.Minute
	// warmUpDuration lets members connect to a started controller before it reports a membership.
	warmUpDuration = 3 * redialDelay
	updateInterval = 20 * time.Millisecond
	// stallThreshold is the time between two updates that shows that this controller itself was stalled.
	stallThreshold = 5 * updateInterval
	// membershipInterval is the period of memberships in which no state has changed, only loads.
	membershipInterval = 200 * time.Millisecond
)

// runUpdates keeps the member states and the status current until ctx ends.
func (h *Hub) runUpdates(ctx context.Context) {
	startedAt := time.Now()
	lastUpdateAt := startedAt
	var membershipBuiltAt time.Time
	var wasSkipped bool
	for notify.Sleep(ctx, updateInterval) == nil {
		head := h.config.Source.GetHead()
		membership := h.describeControllers()
		now := time.Now()
		// After a stall, the members' reports are read before their silence is judged.
		stallDuration := now.Sub(lastUpdateAt) - stallThreshold
		if stallDuration > 0 {
			h.excuseSilence(now, stallDuration)
		}
		wasSkipped = !wasSkipped && stallDuration > 0
		lastUpdateAt = now
		if wasSkipped {
			continue
		}
		h.mutex.Lock()
		h.isWarm = now.Sub(startedAt) > warmUpDuration
		hasStateChanged := h.updateStates(now, head)
		h.advanceStable()
		h.updateEnforced()
		h.requestImmediateAcknowledgements()
		h.flushStable()
		if h.isWarm && (hasStateChanged || now.Sub(membershipBuiltAt) >= membershipInterval) {
			membershipBuiltAt = now
			h.publishMembership(membership)
		}
		h.mutex.Unlock()
		h.statusUpdatedAt.Store(&now)
	}
}

// describeControllers returns a membership without members. The caller must not hold h.mutex.
func (h *Hub) describeControllers() *feedv1.Membership {
	membership := &feedv1.Membership{ControllerFeedAddresses: h.config.ListControllers()}
	if h.config.ListOtherControllerAddresses != nil {
		membership.OtherControllerAddresses = h.config.ListOtherControllerAddresses()
	}
	return membership
}

// GetMembership returns the membership that the members last got, or the controllers alone until there is one.
func (h *Hub) GetMembership() *feedv1.Membership {
	if membership := h.status.Load().Membership; membership != nil {
		return membership
	}
	return h.describeControllers()
}

// excuseSilence keeps a stall of this controller that ended at now from counting as the silence of a frontend. Whatever
// stopped the controller may have stopped the frontend or the network too, so that no report is waiting to be read.
func (h *Hub) excuseSilence(now time.Time, stallDuration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, record := range h.members {
		record.excusedSilence = min(record.excusedSilence+stallDuration, now.Sub(record.LastContact))
	}
}

// getStatus omits the membership between a stall of this controller and its next update. A gateway that has stopped meanwhile
// is still serving in it, and the higher member count would make this controller the preferred status source.
func (h *Hub) getStatus(now time.Time) *hubStatus {
	status := h.status.Load()
	if updatedAt := h.statusUpdatedAt.Load(); updatedAt != nil && now.Sub(*updatedAt) > gatewaySilenceTimeout {
		return &hubStatus{FeedStatus: model.FeedStatus{Stable: status.Stable}}
	}
	return status
}

// updateStates requires h.mutex, as do the following methods.
func (h *Hub) updateStates(now time.Time, head model.Positions) (hasStateChanged bool) {
	// Of a shard that is placed elsewhere, this controller knows only what the members acknowledge.
	for _, record := range h.members {
		if record.Acknowledged.Epoch == head.Epoch {
			head = head.Advance(record.Acknowledged)
		}
	}
	h.tracker.recordHead(now, head)
	var gateways []*memberRecord
	var poolSize int
	silentZones := listSilentZones(now, maps.Values(h.members))
	for identity, record := range h.members {
		hasLeft := record.link == nil && (record.Info.GetIsDraining() || record.lastConn.IsRevoked())
		if hasLeft || now.Sub(record.LastContact) > forgetAfter {
			h.forgetMember(record)
			hasStateChanged = true
			continue
		}
		record.Lag = h.tracker.getMemberLag(now, record.Member)
		record.State = record.computeLinkState(now, silentZones)
		if identity.Role == auth.RoleFrontend {
			if record.recordLag(now, record.Lag > frontendLagThreshold) {
				record.State = feedv1.MemberState_MEMBER_STATE_LAGGING
			}
			continue
		}
		poolSize++
		if record.IsResponsive() {
			gateways = append(gateways, record)
		}
	}
	h.tracker.gateways = selectGateways(now, gateways, poolSize)
	h.awaitedGateways = selectAwaitedGateways(gateways)
	for _, record := range h.members {
		hasStateChanged = hasStateChanged || record.State != record.previousState
		record.previousState = record.State
		if record.link != nil && record.State == feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE {
			record.link.queries.failQueries("the member is unresponsive")
		}
	}
	return hasStateChanged
}

func (h *Hub) forgetMember(record *memberRecord) {
	delete(h.members, record.Identity)
	h.rebuildServerView()
	if record.Identity.Role == auth.RoleFrontend && record.LastContact.After(h.frontendsKnownSince) {
		h.frontendsKnownSince = record.LastContact
	}
}

func (h *Hub) advanceStable() {
	if !h.isWarm || !h.tracker.advanceStable() {
		return
	}
	status := *h.status.Load()
	status.Stable = h.tracker.stable
	h.status.Store(&status)
}

func (h *Hub) updateEnforced() {
	minimum := computeMinAcknowledged(h.awaitedGateways)
	previous := h.enforced.Load()
	if h.isWarm && (minimum.Epoch != previous.Epoch || !slices.Equal(minimum.Indexes, previous.Indexes)) {
		h.enforced.Store(&minimum)
		h.enforcedChanged.Broadcast()
	}
}

// flushStable sends the stable positions that no frame of changes has carried yet.
func (h *Hub) flushStable() {
	for _, record := range h.members {
		if link := record.link; link != nil && link.needsImmediateStable() {
			link.frames.wake()
		}
	}
}

// requestImmediateAcknowledgements tells the gateways whether a frontend depends on this controller's stable positions.
func (h *Hub) requestImmediateAcknowledgements() {
	isNeeded := false
	for _, record := range h.members {
		isNeeded = isNeeded || record.link != nil && record.link.needsImmediateStable()
	}
	for identity, record := range h.members {
		if identity.Role == auth.RoleGateway && record.link != nil && record.link.isImmediate != isNeeded {
			record.link.isImmediate = isNeeded
			record.link.frames.send(func(frame *feedv1.Frame) { frame.NeedsImmediateAcknowledgements = &isNeeded })
		}
	}
}

// publishMembership adds the members to a result of describeControllers.
func (h *Hub) publishMembership(membership *feedv1.Membership) {
	membership.Gateways, membership.Frontends = h.describeMembers(auth.RoleGateway), h.describeMembers(auth.RoleFrontend)
	status := *h.status.Load()
	if membership.EqualVT(status.Membership) {
		return
	}
	status.Membership = membership
	status.responsiveMemberCount = 0
	for _, member := range slices.Concat(membership.Gateways, membership.Frontends) {
		if member.State != feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE {
			status.responsiveMemberCount++
		}
	}
	h.status.Store(&status)
	for _, record := range h.members {
		if record.link != nil && record.link.isStatusSource.Load() {
			record.link.frames.wake()
		}
	}
}

func (h *Hub) describeMembers(role auth.Role) (described []*feedv1.Member) {
	for _, member := range h.listMembersLocked(role) {
		described = append(described, &feedv1.Member{Name: member.Identity.Name, Info: member.Info, State: member.State})
	}
	return described
}
