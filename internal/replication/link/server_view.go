package link

import (
	"slices"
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
	// gateways holds the awaited gateways, all of which have acknowledged gatewayMinimum.
	gateways       []*memberRecord
	gatewayMinimum model.Positions
}

// CoversGateways reports whether no listed gateway will decide a packet before index of shard again.
func (v *ServerView) CoversGateways(shard int, epoch, index uint64) bool {
	return epoch == v.Epoch && (len(v.gateways) == 0 || hasReached(v.gatewayMinimum, shard, epoch, index))
}

// CheckConfirmations reports whether waits can use list of epoch. getListing returns nil if a server has reported none.
// A frontend need not confirm the resets of others, so that a wait can still skip a stalled one.
func CheckConfirmations(epoch uint64, list *model.ServerList, getListing func(*statev1.ListedServer) *feedv1.Listing) bool {
	return !slices.ContainsFunc(list.Servers, func(server *statev1.ListedServer) bool {
		requiredIndex := list.Index
		if server.Role == model.RoleFrontend {
			requiredIndex = list.GetProcessIndex()
		}
		return IsAwaited(list, server) && !hasConfirmedIndex(getListing(server), epoch, requiredIndex, server)
	})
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
			RequiredResetIndex: record.Info.GetRequiredResetIndex(),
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
	isUsable := CheckConfirmations(h.listEpoch, list, func(server *statev1.ListedServer) *feedv1.Listing {
		if record := h.findRecord(server); record != nil {
			return record.listing
		}
		return nil
	})
	if !isUsable {
		return nil
	}
	view := &ServerView{List: list, Epoch: h.listEpoch}
	for _, server := range list.Servers {
		if server.Role == model.RoleGateway && IsAwaited(list, server) {
			view.gateways = append(view.gateways, h.findRecord(server))
		}
	}
	view.gatewayMinimum = computeMinAcknowledged(view.gateways)
	return view
}

// advanceServerView is called after a gateway's acknowledgement.
func (h *Hub) advanceServerView() {
	view := h.serverView.Load()
	if view == nil {
		return
	}
	if minimum := computeMinAcknowledged(view.gateways); !view.gatewayMinimum.Covers(minimum) {
		h.serverView.Store(&ServerView{view.List, view.Epoch, view.gateways, minimum})
		h.ServerViewChanged.Broadcast()
	}
}
