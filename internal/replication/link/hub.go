package link

import (
	"cmp"
	"context"
	"slices"
	"sync"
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

	minUpdateInterval = 2 * time.Millisecond
	maxUpdateInterval = 20 * time.Millisecond
)

// Member is a controller's view of one frontend or gateway.
type Member struct {
	Identity     auth.Identity
	Info         *feedv1.MemberInfo
	State        feedv1.MemberState
	Acknowledged model.Positions
	// Lag is the age of the oldest published change that the member has not acknowledged.
	Lag         time.Duration
	LastContact time.Time
}

// IsResponsive reports whether the member has a working link and has caught up since its start.
func (m Member) IsResponsive() bool {
	return m.State != feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE && m.State != feedv1.MemberState_MEMBER_STATE_STARTING
}

// HubConfig connects a Hub to its controller.
type HubConfig struct {
	// GetHead returns the published positions, as feed.Source.GetHead does.
	GetHead func() (model.Positions, error)
	// SetStatus receives the stable positions and the membership, as feed.Source.SetStatus does.
	SetStatus func(model.FeedStatus)
	// ListControllers returns the feed addresses of the cluster's controllers.
	ListControllers func() []string
}

// Hub is the controller's end of the member links. Its methods are safe for concurrent use.
type Hub struct {
	config HubConfig
	// reported fires at each urgent report, and updated after each recomputation of the member states.
	reported, updated notify.Signal

	mutex   sync.Mutex
	members map[auth.Identity]*memberRecord
	isWarm  bool
}

// NewHub returns a hub that starts with Run. Pass its HandleLink to the feed source.
func NewHub() *Hub { return &Hub{members: map[auth.Identity]*memberRecord{}} }

// Run recomputes the status until ctx ends.
func (h *Hub) Run(ctx context.Context, config HubConfig) error {
	h.config = config
	var tracker stableTracker
	var status model.FeedStatus
	var membershipBuiltAt time.Time
	startedAt := time.Now()
	_ = h.reported.RunCoalesced(ctx, minUpdateInterval, maxUpdateInterval, func() error {
		now := time.Now()
		if head, err := config.GetHead(); err == nil {
			tracker.recordHead(now, head)
		}
		isWarm := now.Sub(startedAt) > warmUpDuration
		gateways := h.updateStates(now, &tracker, isWarm)
		if isWarm {
			status.Stable = tracker.advanceStable(gateways)
		}
		status.StableLag = tracker.getLag(now, status.Stable)
		if isWarm && now.Sub(membershipBuiltAt) >= reportInterval/2 {
			membershipBuiltAt = now
			if membership := h.buildMembership(); !membership.EqualVT(status.Membership) {
				status.Membership = membership
			}
		}
		config.SetStatus(status)
		h.updated.Broadcast()
		return nil
	})
	return nil
}

// updateStates returns the acknowledged positions of the gateways that the stable positions wait for.
func (h *Hub) updateStates(now time.Time, tracker *stableTracker, isWarm bool) []model.Positions {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isWarm = isWarm
	var gateways []*memberRecord
	for identity, record := range h.members {
		hasLeft := record.connection == nil && record.Info.GetIsDraining()
		if hasLeft || now.Sub(record.LastContact) > forgetAfter {
			delete(h.members, identity)
			continue
		}
		record.Lag = tracker.getLag(now, record.Acknowledged)
		record.State = record.computeLinkState(now)
		if identity.Role == auth.RoleFrontend {
			record.markLagging(now, record.Lag > frontendLagThreshold)
		} else if record.IsResponsive() {
			gateways = append(gateways, record)
		}
	}
	return selectGateways(now, gateways)
}

func (h *Hub) buildMembership() *feedv1.Membership {
	membership := &feedv1.Membership{ControllerFeedAddresses: h.config.ListControllers()}
	describe := func(role auth.Role) (described []*feedv1.Member) {
		for _, member := range h.ListMembers(role) {
			described = append(described, &feedv1.Member{Name: member.Identity.Name, Info: member.Info, State: member.State})
		}
		return described
	}
	membership.Gateways, membership.Frontends = describe(auth.RoleGateway), describe(auth.RoleFrontend)
	return membership
}

// ListMembers returns the members with role, sorted by name.
func (h *Hub) ListMembers(role auth.Role) []Member {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var members []Member
	for identity, record := range h.members {
		if identity.Role == role {
			members = append(members, record.Member)
		}
	}
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.Identity.Name, b.Identity.Name) })
	return members
}

// WaitForGateways returns when at least one gateway is responsive and every responsive gateway
// has acknowledged index of shard in epoch; the error is that of ctx otherwise. It names the
// gateways that have not acknowledged, unresponsive ones included.
func (h *Hub) WaitForGateways(ctx context.Context, shard int, epoch, index uint64) (pendingNames []string, err error) {
	err = h.updated.WaitUntil(ctx, func() bool {
		pendingNames = nil
		isBlocked, isAcknowledged := false, false
		for _, gateway := range h.ListMembers(auth.RoleGateway) {
			positions := gateway.Acknowledged
			if positions.Epoch == epoch && shard < len(positions.Indexes) && positions.Indexes[shard] >= index {
				isAcknowledged = isAcknowledged || gateway.IsResponsive()
				continue
			}
			pendingNames = append(pendingNames, gateway.Identity.Name)
			isBlocked = isBlocked || gateway.IsResponsive()
		}
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return h.isWarm && isAcknowledged && !isBlocked
	})
	return pendingNames, err
}
