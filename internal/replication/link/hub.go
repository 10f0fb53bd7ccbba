package link

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/renewal"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
)

// Member is a controller's view of one frontend or gateway.
type Member struct {
	Identity     auth.Identity
	Info         *feedv1.MemberInfo
	State        feedv1.MemberState
	Acknowledged model.Positions
	// Lag is the age of the oldest change that the member lacked at its last report, plus any delay of its next one.
	Lag         time.Duration
	LastContact time.Time
	// Failures is immutable. It is nil for an earlier release.
	Failures *feedv1.TenantFailures
}

// IsResponsive reports whether the member has a working link and has caught up since its start.
func (m Member) IsResponsive() bool {
	return m.State != feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE && m.State != feedv1.MemberState_MEMBER_STATE_STARTING
}

// GetBuild returns what the member has declared.
func (m Member) GetBuild() feature.Build {
	return feature.DecodeBuild(m.Info.GetRelease(), m.Info.GetFeatureVersion())
}

// HubConfig connects a Hub to its controller.
type HubConfig struct {
	Credentials *auth.Credentials
	Source      *feed.Source
	// ListControllers returns the feed addresses of the cluster's controllers.
	ListControllers func() []string
	// ListOtherControllerAddresses, if set, returns feedv1.Membership.OtherControllerAddresses.
	ListOtherControllerAddresses func() []string
	// RenewCertificate serves the members and their hosts.
	RenewCertificate renewal.RenewFunc
	// HandleSettlement receives each frontend's publications in order. It must not call the Hub.
	HandleSettlement func(frontend auth.Identity, settlement *queryv1.Settlement)
	// HandleClearance is HandleSettlement for clearances.
	HandleClearance func(frontend auth.Identity, clearance *queryv1.Clearance)
}

// Hub is a controller's end of the links. Its methods are safe for concurrent use.
type Hub struct {
	config HubConfig
	// enforced is what each of awaitedGateways has acknowledged. Waits read it without the mutex.
	enforced        atomic.Pointer[model.Positions]
	enforcedChanged notify.Signal
	status          atomic.Pointer[hubStatus]
	statusUpdatedAt atomic.Pointer[time.Time]
	serverView      atomic.Pointer[ServerView]
	// ServerViewChanged fires after each change of the result of GetServerView.
	ServerViewChanged notify.Signal
	versionAwaited    notify.Signal

	mutex           sync.Mutex
	members         map[auth.Identity]*memberRecord
	linkedServers   map[auth.Identity]LinkedServer
	releaseRefusals map[auth.Identity]releaseRefusal
	awaitedGateways []*memberRecord
	// awaitedVersions holds those of AwaitVersion that the frontends have not been sent.
	awaitedVersions []*queryv1.AwaitedVersion
	tracker         stableTracker
	// serverList is nil until SetServerList. listEpoch is its epoch.
	serverList *model.ServerList
	listEpoch  uint64
	isWarm     bool
	// frontendsKnownSince is the start of the hub, or the last contact with a frontend that it has forgotten.
	frontendsKnownSince time.Time
}

// hubStatus is what a hub tells its members. It is immutable.
type hubStatus struct {
	model.FeedStatus
	responsiveMemberCount uint32
}

// NewHub returns a hub that starts with Run.
func NewHub(config HubConfig) *Hub {
	h := &Hub{config: config, members: map[auth.Identity]*memberRecord{}, frontendsKnownSince: time.Now()}
	h.linkedServers = map[auth.Identity]LinkedServer{}
	h.releaseRefusals = map[auth.Identity]releaseRefusal{}
	h.status.Store(&hubStatus{})
	h.enforced.Store(&model.Positions{})
	return h
}

// Run serves links on listener, and runs the source, until ctx ends.
func (h *Hub) Run(ctx context.Context, listener net.Listener) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { h.config.Source.Run(ctx) })
	tasks.Go(func() { h.runUpdates(ctx) })
	tasks.Go(func() { h.sendAwaitedVersions(ctx) })
	endpoint := wire.NewEndpoint(h.config.Credentials, Protocol, auth.RoleFrontend, auth.RoleGateway)
	renewal.AddService(endpoint, h.config.Credentials, h.config.RenewCertificate)
	return endpoint.Serve(ctx, listener, h.serveLink)
}

// memberLink is the hub's state of one link.
type memberLink struct {
	*downlink
	queries        querySender
	isStatusSource atomic.Bool
	// These three are guarded by Hub.mutex. isImmediate is the last needs_immediate_acknowledgements.
	isAdopted, isRefused, isImmediate bool
	// witnessState and progress are guarded by Hub.mutex. Each is nil if the member has reported none.
	witnessState *witnessv1.State
	progress     *witnessv1.Progress
	// sent belongs to the writing goroutine.
	sent model.FeedStatus
}

func (h *Hub) serveLink(ctx context.Context, conn *wire.Conn) {
	if conn.ReadMessageWithTimeout(&feedv1.Hello{}, linkTimeout) != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current := &memberLink{downlink: newDownlink(conn)}
	current.queries = querySender{frames: current.frames, closed: ctx.Done(), slots: make(chan struct{}, maxQueryCount)}
	current.handleRequest = func(request *feedv1.Request) { h.handleRequest(current, request) }
	current.completeFrame = func(frame *feedv1.Frame) { current.addStatus(frame, h.getStatus(time.Now())) }
	err := current.serve(ctx, h.config.Source)
	if current.isRefused { // The goroutine that sets it has ended.
		return
	}
	slog.Info("link ended", "member", conn.Peer.String(), "error", err)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if record := h.members[conn.Peer]; record != nil && record.link == current {
		record.link = nil
	}
}

func (l *memberLink) needsImmediateStable() bool {
	return l.isStatusSource.Load() && l.conn.Peer.Role == auth.RoleFrontend
}

func (l *memberLink) addStatus(frame *feedv1.Frame, status *hubStatus) {
	if frame.Heartbeat != nil {
		frame.ResponsiveMemberCount = status.responsiveMemberCount
		frame.IsRequestOverdue = l.readTimer.getElapsed(l.readClock()) >= 2*feed.HeartbeatInterval
		l.heartbeatCount.Add(1)
	}
	if (frame.Heartbeat != nil || l.needsImmediateStable()) && !l.sent.Stable.Covers(status.Stable) {
		frame.Stable = status.Stable.Encode()
		l.sent.Stable = status.Stable
	}
	if !l.isStatusSource.Load() {
		l.sent.Membership = nil
	} else if l.sent.Membership != status.Membership {
		frame.Membership = status.Membership
		l.sent.Membership = status.Membership
	}
}

// handleRequest replaces any earlier link of the member at the first request.
func (h *Hub) handleRequest(current *memberLink, request *feedv1.Request) {
	if request.Answer != nil {
		current.queries.deliverAnswer(request.Answer)
	}
	if request.IsStatusSource != nil {
		current.isStatusSource.Store(*request.IsStatusSource)
		current.frames.wake()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.refuseUnsupportedRelease(current, request) {
		return
	}
	identity := current.conn.Peer
	record := h.members[identity]
	if record == nil {
		record = &memberRecord{Member: Member{Identity: identity, State: feedv1.MemberState_MEMBER_STATE_STARTING}}
		h.members[identity] = record
	}
	if !current.isAdopted {
		if record.link != nil {
			record.link.conn.Close()
		}
		record.link = current
		record.lastConn = current.conn
		record.Failures = nil
		current.isAdopted = true
	}
	if record.link != current {
		return
	}
	record.LastContact = time.Now()
	record.excusedSilence = 0
	record.Failures = cmp.Or(request.TenantFailures, record.Failures)
	if request.Listing != nil {
		h.recordListing(record, request.Listing)
	}
	for _, settlement := range request.Settlements {
		if identity.Role == auth.RoleFrontend && h.config.HandleSettlement != nil {
			h.config.HandleSettlement(identity, settlement)
		}
	}
	if request.Clearance != nil && identity.Role == auth.RoleFrontend && h.config.HandleClearance != nil {
		h.config.HandleClearance(identity, request.Clearance)
	}
	current.witnessState = cmp.Or(request.WitnessState, current.witnessState)
	current.progress = cmp.Or(request.Progress, current.progress)
	if request.Info != nil {
		record.Info = request.Info
		h.linkedServers[identity] = LinkedServer{
			Identity: identity, Certificate: current.conn.DescribeCertificate(), StartTimeUs: request.Info.StartTimeUs,
			IsStopped: request.Info.IsDraining && request.Info.StartTimeUs != 0,
		}
	}
	if request.IsLast {
		current.conn.Close()
	}
	if request.Acknowledged != nil {
		record.Acknowledged = model.DecodePositions(request.Acknowledged)
		if identity.Role == auth.RoleGateway {
			h.advanceStable()
			h.updateEnforced()
			h.advanceServerView()
		}
	}
}

// ListMembers returns the members with role, sorted by name.
func (h *Hub) ListMembers(role auth.Role) []Member {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.listMembersLocked(role)
}

// HasResponsiveMember reports whether a member with role is responsive.
func (h *Hub) HasResponsiveMember(role auth.Role) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for identity, record := range h.members {
		if identity.Role == role && record.link != nil && record.IsResponsive() { // State follows the link with a delay.
			return true
		}
	}
	return false
}

func (h *Hub) listMembersLocked(role auth.Role) (members []Member) {
	for identity, record := range h.members {
		if identity.Role == role {
			members = append(members, record.Member)
		}
	}
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.Identity.Name, b.Identity.Name) })
	return members
}

// IsWarm reports whether every running member has had the time to connect since the hub started.
func (h *Hub) IsWarm() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.isWarm
}

// GetFrontendHistory returns the time for which ListMembers includes every frontend that had a link here.
func (h *Hub) GetFrontendHistory() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Since(h.frontendsKnownSince)
}

// GetHead returns the latest positions that this controller has published or a member has acknowledged.
func (h *Hub) GetHead() model.Positions {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.tracker.getHead()
}

// WaitForGateways returns when at least one gateway is responsive and each of selectAwaitedGateways
// has acknowledged index of shard in epoch; the error is that of ctx otherwise. It names the
// gateways that have not acknowledged, unresponsive ones included.
func (h *Hub) WaitForGateways(ctx context.Context, shard int, epoch, index uint64) (pendingNames []string, err error) {
	isEnforced := func() bool { return hasReached(*h.enforced.Load(), shard, epoch, index) }
	if !isEnforced() {
		h.visitPendingGateways(shard, epoch, index, func(gateway *memberRecord) {
			gateway.requestAcknowledgement(shard, epoch, index)
		})
		err = h.enforcedChanged.WaitUntil(ctx, isEnforced)
	}
	h.visitPendingGateways(shard, epoch, index, func(gateway *memberRecord) {
		pendingNames = append(pendingNames, gateway.Identity.Name)
	})
	slices.Sort(pendingNames)
	return pendingNames, err
}

func (h *Hub) visitPendingGateways(shard int, epoch, index uint64, visit func(*memberRecord)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for identity, member := range h.members {
		if identity.Role == auth.RoleGateway && !hasReached(member.Acknowledged, shard, epoch, index) {
			visit(member)
		}
	}
}

func hasReached(positions model.Positions, shard int, epoch, index uint64) bool {
	return positions.Epoch == epoch && shard < len(positions.Indexes) && positions.Indexes[shard] >= index
}

// requestAcknowledgement tells a gateway not to keep index of shard for its next periodic report.
func (r *memberRecord) requestAcknowledgement(shard int, epoch, index uint64) {
	if r.link == nil || shard >= len(r.Acknowledged.Indexes) || hasReached(r.awaited, shard, epoch, index) {
		return
	}
	requested := model.Positions{Epoch: epoch, Indexes: make([]uint64, len(r.Acknowledged.Indexes))}
	requested.Indexes[shard] = index
	r.awaited = r.awaited.Advance(requested)
	r.link.frames.send(func(frame *feedv1.Frame) { frame.Awaited = r.awaited.Encode() })
}
