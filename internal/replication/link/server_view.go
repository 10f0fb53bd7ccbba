package link

import (
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

// ServerView is an active server list that its servers have confirmed, as far as a wait needs that. It is immutable.
type ServerView struct {
	List *model.ServerList
	// Epoch is that of List.
	Epoch uint64
	Confirmation
	// gateways holds the awaited gateways that no wait skips, and skippedGateways the other awaited ones if all of those have
	// confirmed List.
	gateways, skippedGateways gatewayGroup
}

// gatewayGroup holds what all of records have acknowledged.
type gatewayGroup struct {
	records []*memberRecord
	minimum model.Positions
}

func (g *gatewayGroup) hasReached(shard int, epoch, index uint64) bool {
	return len(g.records) == 0 || hasReached(g.minimum, shard, epoch, index)
}

// advance reports whether the minimum has risen.
func (g *gatewayGroup) advance() bool {
	minimum := computeMinAcknowledged(g.records)
	if g.minimum.Covers(minimum) {
		return false
	}
	g.minimum = minimum
	return true
}

// CoversGateways reports whether no listed gateway, except for the suspended ones, will decide a packet before index of shard again.
func (v *ServerView) CoversGateways(shard int, epoch, index uint64) bool {
	return epoch == v.Epoch && v.gateways.hasReached(shard, epoch, index)
}

// CoversSkippedGateways is CoversGateways for the suspended ones.
func (v *ServerView) CoversSkippedGateways(shard int, epoch, index uint64) bool {
	return !v.HasUnconfirmedGateway && v.skippedGateways.hasReached(shard, epoch, index)
}

// Confirmation names the servers that have not confirmed a list, although waits can use it.
type Confirmation struct {
	// UnconfirmedFrontends have confirmed all but resets and suspensions, which a zone's frontends miss together with its gateways.
	UnconfirmedFrontends []string
	// HasUnconfirmedGateway is true if a gateway for which model.IsSkipped is true has not confirmed the list.
	HasUnconfirmedGateway bool
}

// CheckConfirmations reports whether waits can use list of epoch. getListing returns nil if a server has reported none.
func CheckConfirmations(
	epoch uint64, list *model.ServerList, getListing func(*statev1.ListedServer) *feedv1.Listing,
) (confirmation Confirmation, isUsable bool) {
	for _, server := range list.Servers {
		switch listing := getListing(server); {
		case !IsAwaited(list, server) || IsConfirmed(listing, epoch, list, server):
		case model.IsSkipped(server):
			confirmation.HasUnconfirmedGateway = true
		case server.Role == model.RoleFrontend && hasConfirmedIndex(listing, epoch, list.GetProcessIndex(), server):
			confirmation.UnconfirmedFrontends = append(confirmation.UnconfirmedFrontends, server.Name)
		default:
			return Confirmation{}, false
		}
	}
	return confirmation, true
}

// GetServerView returns nil unless the list is active and CheckConfirmations accepts it.
//
// A frontend's publication counts only if it comes from the listed process, and if a call after the publication was read
// returns a view with the same List: a server that lets a peer start from its state withdraws its confirmation before
// HubConfig.HandleSettlement receives its next publication.
func (h *Hub) GetServerView() *ServerView { return h.serverView.Load() }

// SetServerList takes the list of this controller's replica of shard 0, which belongs to epoch.
func (h *Hub) SetServerList(epoch uint64, list *model.ServerList) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if list != h.serverList {
		h.serverList, h.listEpoch = list, epoch
		h.rebuildServerView()
	}
}

// IsAwaited reports whether a wait needs the publications of server. A stopped frontend is awaited, because only it
// knows the direct rules of the hosts that died in its sessions.
func IsAwaited(list *model.ServerList, server *statev1.ListedServer) bool {
	return server.Role == model.RoleFrontend || !list.IsStopped(server)
}

// IsConfirmed reports whether listing, which may be nil, lets the publications of server count under list of epoch. The
// process must have seen the list, which proves that it was running after each peer barrier that the list records.
func IsConfirmed(listing *feedv1.Listing, epoch uint64, list *model.ServerList, server *statev1.ListedServer) bool {
	return hasConfirmedIndex(listing, epoch, list.Index, server)
}

func hasConfirmedIndex(listing *feedv1.Listing, epoch, index uint64, server *statev1.ListedServer) bool {
	return listing.GetProcessId() == server.ProcessId && listing.GetPeerBarrierCount() == server.PeerBarrierCount &&
		listing.GetEpoch() == epoch && listing.GetListIndex() >= index
}

// HasReturned reports whether the suspension of server may end: its process covers every wait that has skipped the gateway.
func HasReturned(listing *feedv1.Listing, epoch uint64, list *model.ServerList, server *statev1.ListedServer) bool {
	returnIndex := server.Suspension.GetReturnIndex()
	return returnIndex != 0 && IsConfirmed(listing, epoch, list, server) && listing.ReadReturnIndex == returnIndex
}

// ServerReport is what a frontend or gateway has told this controller about its entry in the server list.
type ServerReport struct {
	Identity auth.Identity
	// Listing is nil for an earlier release.
	Listing *feedv1.Listing
	// IsRunning is set if the server was heard on an open link within maxRunningSilence.
	IsRunning bool
	// IsSlow is set for a gateway that hosts avoid because it keeps stalling.
	IsSlow bool
	// RequiredResetIndex is that of feedv1.MemberInfo.
	RequiredResetIndex uint64
}

// ListServerReports returns a report for each member, in no order.
func (h *Hub) ListServerReports() (reports []ServerReport) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for identity, record := range h.members {
		reports = append(reports, ServerReport{
			Identity: identity, Listing: record.listing, IsRunning: record.link != nil && time.Since(record.LastContact) < maxRunningSilence,
			IsSlow: record.isAvoidedAsSlow(), RequiredResetIndex: record.Info.GetRequiredResetIndex(),
		})
	}
	return reports
}

// recordListing requires h.mutex, as do the following methods.
func (h *Hub) recordListing(record *memberRecord, listing *feedv1.Listing) {
	if listing.ProcessId != record.listing.GetProcessId() {
		// The request that names a new process also has its positions, unless it has none yet.
		record.Acknowledged = model.Positions{}
	}
	record.listing = listing
	h.rebuildServerView()
}

func (h *Hub) findRecord(server *statev1.ListedServer) *memberRecord {
	return h.members[auth.Identity{ClusterID: h.config.Credentials.Identity().ClusterID, Role: auth.Role(server.Role), Name: server.Name}]
}

func (h *Hub) rebuildServerView() {
	view := h.buildServerView()
	if h.serverView.Swap(view) != view {
		h.ServerViewChanged.Broadcast()
	}
}

func (h *Hub) buildServerView() *ServerView {
	list := h.serverList
	if list == nil || !list.IsActive() {
		return nil
	}
	confirmation, isUsable := CheckConfirmations(h.listEpoch, list, func(server *statev1.ListedServer) *feedv1.Listing {
		if record := h.findRecord(server); record != nil {
			return record.listing
		}
		return nil
	})
	if !isUsable {
		return nil
	}
	view := &ServerView{List: list, Epoch: h.listEpoch, Confirmation: confirmation}
	for _, server := range list.Servers {
		switch {
		case server.Role != model.RoleGateway || !IsAwaited(list, server):
		case !model.IsSkipped(server):
			view.gateways.records = append(view.gateways.records, h.findRecord(server))
		case !confirmation.HasUnconfirmedGateway:
			view.skippedGateways.records = append(view.skippedGateways.records, h.findRecord(server))
		}
	}
	view.gateways.advance()
	view.skippedGateways.advance()
	return view
}

// advanceServerView is called after a gateway's acknowledgement.
func (h *Hub) advanceServerView() {
	view := h.serverView.Load()
	if view == nil {
		return
	}
	gateways, skippedGateways := view.gateways, view.skippedGateways
	if hasAdvanced := gateways.advance(); skippedGateways.advance() || hasAdvanced {
		h.serverView.Store(&ServerView{view.List, view.Epoch, view.Confirmation, gateways, skippedGateways})
		h.ServerViewChanged.Broadcast()
	}
}
