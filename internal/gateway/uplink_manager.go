package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/gateway/uplink"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/replication/follower"
	"fathom.example/fathom/internal/replication/witness"
)

const (
	// A gateway whose state is older than maxAnnouncedStaleness lacks new addresses. It stops announcing the pools if a
	// peer's is younger than maxCurrentStaleness, or if it is isolated. So the last uplinks keep announcing without the controllers.
	maxAnnouncedStaleness = 3 * time.Second
	maxCurrentStaleness   = 1500 * time.Millisecond
	// maxProbedHostCount is the size of the sample of hosts by which a stale uplink finds out whether it is isolated.
	maxProbedHostCount   = 128
	carrierCheckInterval = 100 * time.Millisecond
	// repairInterval is how long the routes and rules of the device can be missing.
	repairInterval = time.Second
)

// uplinkView is what the registry and the membership say about uplinks.
type uplinkView struct {
	position   registryPosition
	membership *feedv1.Membership
	// uplinkID is 0 unless this gateway is enrolled.
	uplinkID uint64
	mtu      int
	pools    []netip.Prefix
	peers    []netip.AddrPort
	// serverAddresses is nil without a pool. hasControllerMembership is true if it has the addresses that a controller has named.
	serverAddresses         *policy.ServerAddresses
	hasControllerMembership bool
}

// uplinkManager opens the uplink, and keeps its routes current.
//
// The controllers reuse an address once every enrolled uplink has acknowledged its release. The operator may delete an uplink
// while it is closed, and neither its disk nor a peer can show that this has not happened. So each opening follows a
// linearizable read of shard 0 that has started after the uplink had everything else that it needs. An open uplink needs no
// controller.
type uplinkManager struct {
	follower *follower.Follower
	datapath *Datapath
	// device is nil without Config.UplinkNamespace. Such a gateway still passes packets to the uplinks.
	device   *uplink.Device
	recorder *uplinkRecorder
	name     string

	// These belong to the goroutine that calls update.
	view                 uplinkView
	read                 *openingRead
	hasLostCarrier       bool
	lacksRoute           [2]bool
	probedHosts          []netip.AddrPort
	carrierCheck, repair rate.Sometimes

	isOpen, isAnnounced, lacksAllRoutes atomic.Bool
	// closedReason holds a string, which is empty while the uplink is open.
	closedReason   atomic.Value
	configureError atomic.Pointer[error]
	errorLog       rate.Sometimes
}

// openingRead is a linearizable read of shard 0. It holds for as long as the uplink with uplinkID stays open.
type openingRead struct {
	uplinkID uint64
	cancel   context.CancelFunc
	// The read is not complete while the state has reverted reservations.
	isComplete, hasRevertedReservations atomic.Bool
}

func newUplinkManager(config *Config, source *follower.Follower, datapath *Datapath) (_ *uplinkManager, err error) {
	m := &uplinkManager{
		follower: source, datapath: datapath, name: config.Credentials.Identity().Name,
		recorder: newUplinkRecorder(config.Credentials, source.State, source.RLocker()),
		errorLog: rate.Sometimes{Interval: time.Minute}, carrierCheck: rate.Sometimes{Interval: carrierCheckInterval},
		repair: rate.Sometimes{Interval: repairInterval},
	}
	if config.UplinkNamespace == "" {
		return m, nil
	}
	if m.device, err = uplink.Open(config.UplinkNamespace, config.WorkerCount); err == nil {
		err = datapath.addUplink(m.device)
	}
	return m, err
}

func (m *uplinkManager) close() {
	if m.device != nil {
		_ = m.device.Close() // The process is ending.
	}
}

func (m *uplinkManager) refreshView() {
	m.follower.RLock()
	defer m.follower.RUnlock()
	view := uplinkView{position: readRegistryPosition(m.follower.State), membership: m.follower.GetGatewayMembership()}
	if view.position == m.view.position && view.membership == m.view.membership {
		return
	}
	registry := m.follower.State.Registry
	view.uplinkID, _ = external.FindUplink(registry.GenericTables(), m.name)
	view.mtu, _ = geneve.ComputeTenantMTU(int(registry.PacketKeys().GetUnderlayMtu())) // The controllers have checked it.
	for _, pool := range external.GetPools(registry.GenericTables()).All() {
		view.pools = append(view.pools, pool.Prefix)
	}
	if len(view.pools) > 0 {
		view.serverAddresses = policy.CollectServerAddresses(registry.Servers(), view.membership)
	}
	view.hasControllerMembership = view.membership != nil && view.membership == m.follower.GetStatus().Membership
	// The membership forgets a gateway at its graceful stop, and a gateway without a controller would not learn of its return.
	addresses := map[string]string{}
	for _, member := range view.membership.GetGateways() {
		addresses[member.Name] = member.GetInfo().GetAddress()
	}
	for _, peer := range external.GetUplinks(registry.GenericTables()).All() {
		listedAddress := registry.Servers().Find(model.RoleGateway, peer.Name).GetAddress()
		if address, err := netip.ParseAddrPort(cmp.Or(addresses[peer.Name], listedAddress)); err == nil && peer.Name != m.name {
			view.peers = append(view.peers, address)
		}
	}
	m.view = view
}

// findUnmetCondition returns why the uplink is closed whatever a read of shard 0 shows, or "".
func (m *uplinkManager) findUnmetCondition(isReady bool) string {
	switch {
	case m.device == nil:
		return "its gateway lacks --uplink-netns"
	case !isReady:
		return "its gateway has not caught up"
	case m.view.uplinkID == 0:
		return "its gateway knows of no enrollment"
	}
	if m.carrierCheck.Do(m.checkOutsidePath); m.hasLostCarrier {
		return "no outside interface has a carrier"
	}
	return ""
}

// findClosedReason refreshes the view, and returns "" if the uplink may be open. It starts the read that an opening needs.
func (m *uplinkManager) findClosedReason(ctx context.Context, isReady bool) string {
	// This precedes the view, so that the view has everything that the read has found.
	isReadComplete := m.read != nil && m.read.isComplete.Load()
	m.refreshView()
	reason := m.findUnmetCondition(isReady)
	if m.read != nil && (reason != "" || m.read.uplinkID != m.view.uplinkID) {
		m.read.cancel()
		m.read, isReadComplete = nil, false
	}
	if reason == "" && m.read == nil {
		m.read = m.startRead(ctx)
	}
	switch {
	case reason != "":
		return reason
	case m.read.hasRevertedReservations.Load():
		return "a restore or recovery has returned reused addresses to their former tenants, which the controllers have yet to release"
	case !isReadComplete || !m.view.hasControllerMembership && !m.isOpen.Load():
		return "it opens only after it has reached a quorum of shard 0"
	case !m.isOpen.Load() && m.view.position.isBefore(m.recorder.getSavedPosition()):
		return "its controllers are behind its " + witness.UplinkFileName
	}
	return ""
}

func (m *uplinkManager) startRead(ctx context.Context) *openingRead {
	ctx, cancel := context.WithCancel(ctx)
	read := &openingRead{uplinkID: m.view.uplinkID, cancel: cancel}
	go func() {
		_, err := m.follower.ReadBarrier(ctx) // Shard 0 is never among the unread shards.
		for ; err == nil; err = notify.Sleep(ctx, minRecordInterval) {
			// The pools may have been confirmed before this uplink was enrolled. The controllers ask each new one for these IDs.
			_, revertedIDs := m.recorder.recordVersion(0)
			if read.hasRevertedReservations.Store(len(revertedIDs) > 0); len(revertedIDs) == 0 {
				read.isComplete.Store(true)
				return
			}
		}
	}()
	return read
}

// update is called periodically. A draining gateway forwards, but announces nothing.
func (m *uplinkManager) update(ctx context.Context, now time.Time, isReady, isDraining bool) {
	closedReason := m.findClosedReason(ctx, isReady)
	hasReasonChanged := m.closedReason.Swap(closedReason) != closedReason
	view, isOpen := &m.view, closedReason == ""
	staleness := m.follower.GetStaleness()
	status := core.UplinkStatus{
		IsOpen: isOpen, IsCurrent: staleness < maxCurrentStaleness, LacksRoute: m.lacksRoute, Address: m.datapath.Address(), Peers: view.peers,
		ServerAddresses: view.serverAddresses,
	}
	if !isOpen || status.IsCurrent || len(view.peers) == 0 {
		m.probedHosts = nil
	} else if m.probedHosts == nil {
		m.probedHosts = m.sampleHosts()
	}
	status.Hosts = m.probedHosts
	if m.datapath.SetUplinkStatus(now, status) {
		m.datapath.workers[0].poller.Wake()
	}
	if m.device == nil || view.mtu == 0 {
		return
	}
	isAnnounced := isOpen && !isDraining &&
		(staleness < maxAnnouncedStaleness || !m.datapath.HasCurrentUplinkPeer() && !m.datapath.IsUplinkIsolated(now))
	config := uplink.Config{MTU: view.mtu, IsStale: staleness >= maxAnnouncedStaleness}
	if isOpen {
		config.Forwarded = view.pools
	}
	if isAnnounced {
		config.Announced = view.pools
	}
	m.repair.Do(m.device.Invalidate)
	err := m.device.Configure(config)
	m.logError(err)
	m.configureError.Store(&err)
	m.isOpen.Store(isOpen)
	if m.isAnnounced.Swap(isAnnounced) != isAnnounced || hasReasonChanged {
		slog.Info("uplink changed", "is_open", isOpen, "is_announced", isAnnounced, "closed_reason", closedReason)
	}
}

// sampleHosts returns the addresses of up to maxProbedHostCount hosts, evenly spaced in the registry.
func (m *uplinkManager) sampleHosts() (addresses []netip.AddrPort) {
	m.follower.RLock()
	defer m.follower.RUnlock()
	registry := m.follower.State.Registry
	stride, index := registry.HostCount()/maxProbedHostCount+1, 0
	for host := range registry.Hosts() {
		if index%stride == 0 && host.UnderlayAddress.IsValid() {
			addresses = append(addresses, host.UnderlayAddress)
		}
		index++
	}
	return addresses
}

// checkOutsidePath reads the carrier and the default routes.
func (m *uplinkManager) checkOutsidePath() {
	lacksRoute := m.device.FindMissingDefaultRoutes()
	if lacksRoute != m.lacksRoute {
		slog.Info("default routes of the uplink changed", "has_ipv4", !lacksRoute[0], "has_ipv6", !lacksRoute[1])
	}
	m.lacksRoute = lacksRoute
	m.lacksAllRoutes.Store(lacksRoute[0] && lacksRoute[1])
	hasLostCarrier, err := m.device.HasLostCarrier()
	m.logError(err)
	if hasLostCarrier && !m.hasLostCarrier {
		slog.Warn("closing the uplink, because every outside interface is down")
	}
	m.hasLostCarrier = hasLostCarrier
}

func (m *uplinkManager) logError(err error) {
	if err != nil {
		m.errorLog.Do(func() { slog.Warn("cannot configure the uplink", "error", err) })
	}
}

// answerQuery acknowledges the registry's version if that is at least the required one.
func (m *uplinkManager) answerQuery(ctx context.Context, request *queryv1.UplinkRequest) (*queryv1.UplinkResponse, error) {
	response := &queryv1.UplinkResponse{IsOpen: m.isOpen.Load(), RecordedUplinkNames: m.recorder.latest.Load().GetUplinkNames()}
	if required := request.GetRequiredVersion(); required != 0 {
		response.SavedVersion, response.RevertedReservationIds = m.recorder.recordVersion(required)
	}
	if response.SavedVersion != 0 {
		if err := m.datapath.WaitForFlush(ctx); err != nil {
			return nil, err
		}
		for _, w := range m.datapath.workers {
			response.SavedVersion = w.forwarder.LimitAcknowledgedVersion(response.SavedVersion)
		}
	}
	if reason, _ := m.closedReason.Load().(string); reason != "" && !response.IsOpen {
		response.Problems = append(response.Problems, "is closed: "+reason)
	}
	if err := m.configureError.Load(); err != nil && *err != nil {
		response.Problems = append(response.Problems, "announces nothing: "+(*err).Error())
	}
	if response.IsOpen && m.lacksAllRoutes.Load() {
		response.Problems = append(response.Problems, "has no default route in its namespace")
	}
	if m.recorder.isSaveFailing.Load() {
		response.Problems = append(response.Problems, "cannot write "+witness.UplinkFileName+
			" to its credentials directory, so new pools and the reuse of addresses wait for it")
	}
	return response, nil
}
