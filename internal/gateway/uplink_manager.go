package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/durable"
	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/gateway/uplink"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/replication/follower"
)

const (
	// uplinkFileName is in the credentials directory.
	uplinkFileName = "uplink.json"
	// A gateway whose state is older than maxAnnouncedStaleness lacks new addresses. It stops announcing the pools if a
	// peer's is younger than maxCurrentStaleness, or if it is isolated. So the last uplinks keep announcing without the controllers.
	maxAnnouncedStaleness = 3 * time.Second
	maxCurrentStaleness   = 1500 * time.Millisecond
	// maxProbedHostCount is the size of the sample of hosts by which a stale uplink finds out whether it is isolated.
	maxProbedHostCount   = 128
	carrierCheckInterval = 100 * time.Millisecond
)

// registryPosition is the content of uplinkFileName.
type registryPosition struct {
	Epoch   uint64 `json:"epoch"`
	Version uint64 `json:"registry_version"`
}

func (p registryPosition) isBefore(other registryPosition) bool {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Version, other.Version)) < 0
}

// uplinkView is what the registry and the membership say about uplinks.
type uplinkView struct {
	position   registryPosition
	membership *feedv1.Membership
	isEnrolled bool
	mtu        int
	pools      []netip.Prefix
	peers      []netip.AddrPort
}

// uplinkManager opens the uplink, and keeps its routes current.
//
// The controllers reuse an address once every uplink has saved a version with its release. A restarted gateway may get its
// state from a stale peer, so it opens its uplink only with the saved version. Without a file, the state must have been
// in touch with a quorum since the start.
type uplinkManager struct {
	follower *follower.Follower
	datapath *Datapath
	// device is nil without Config.UplinkNamespace. Such a gateway still passes packets to the uplinks.
	device    *uplink.Device
	name      string
	path      string
	startedAt time.Time

	// These belong to the goroutine that calls update.
	view           uplinkView
	hasLostCarrier bool
	lacksRoute     [2]bool
	probedHosts    []netip.AddrPort
	carrierCheck   rate.Sometimes

	isOpen, isAnnounced atomic.Bool
	errorLog            rate.Sometimes

	// saveMutex serializes the writes of the file. saved is nil while there is none.
	saveMutex sync.Mutex
	saved     atomic.Pointer[registryPosition]
}

func newUplinkManager(config *Config, source *follower.Follower, datapath *Datapath) (_ *uplinkManager, err error) {
	m := &uplinkManager{
		follower: source, datapath: datapath, name: config.Credentials.Identity().Name, startedAt: time.Now(),
		errorLog: rate.Sometimes{Interval: time.Minute}, carrierCheck: rate.Sometimes{Interval: carrierCheckInterval},
	}
	if directory := config.Credentials.Directory(); directory != "" {
		m.path = filepath.Join(directory, uplinkFileName)
	}
	var saved registryPosition
	if content, err := os.ReadFile(m.path); err == nil && json.Unmarshal(content, &saved) == nil && saved.Version != 0 {
		m.saved.Store(&saved)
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

// readPosition needs the follower's read lock.
func (m *uplinkManager) readPosition() registryPosition {
	return registryPosition{m.follower.State.Positions.Epoch, m.follower.State.Registry.Version()}
}

func (m *uplinkManager) refreshView() {
	m.follower.RLock()
	defer m.follower.RUnlock()
	view := uplinkView{position: m.readPosition(), membership: m.follower.GetGatewayMembership()}
	if view.position == m.view.position && view.membership == m.view.membership {
		return
	}
	registry := m.follower.State.Registry
	isUplink := func(name string) bool {
		_, found := external.FindUplink(registry.GenericTables(), name)
		return found != nil
	}
	view.isEnrolled = isUplink(m.name)
	view.mtu, _ = geneve.ComputeTenantMTU(int(registry.PacketKeys().GetUnderlayMtu())) // The controllers have checked it.
	for _, pool := range external.GetPools(registry.GenericTables()).All() {
		view.pools = append(view.pools, pool.Prefix)
	}
	for _, member := range view.membership.GetGateways() {
		if address, err := netip.ParseAddrPort(member.GetInfo().GetAddress()); err == nil && member.Name != m.name && isUplink(member.Name) {
			view.peers = append(view.peers, address)
		}
	}
	m.view = view
}

// update is called periodically. A draining gateway forwards, but announces nothing.
func (m *uplinkManager) update(now time.Time, isReady, isDraining bool) {
	// The staleness is read first, so that it holds for the view.
	wasCurrent := m.device != nil && m.follower.GetShardStaleness(model.SystemShard) < now.Sub(m.startedAt)
	m.refreshView()
	view := &m.view
	isOpen := m.device != nil && view.isEnrolled && isReady
	if isOpen && m.saved.Load() == nil && wasCurrent {
		m.logError(m.savePosition(view.position))
	}
	if isOpen {
		m.carrierCheck.Do(m.checkOutsidePath)
	}
	saved := m.saved.Load()
	isOpen = isOpen && !m.hasLostCarrier && saved != nil && (m.isOpen.Load() || !view.position.isBefore(*saved))
	staleness := m.follower.GetStaleness()
	status := core.UplinkStatus{
		IsOpen: isOpen, IsCurrent: staleness < maxCurrentStaleness, LacksRoute: m.lacksRoute, Address: m.datapath.Address(), Peers: view.peers,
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
	var forwarded, announced []netip.Prefix
	if isOpen {
		forwarded = view.pools
	}
	if isAnnounced {
		announced = view.pools
	}
	m.logError(m.device.Configure(view.mtu, forwarded, announced))
	if wasOpen, wasAnnounced := m.isOpen.Swap(isOpen), m.isAnnounced.Swap(isAnnounced); wasOpen != isOpen || wasAnnounced != isAnnounced {
		slog.Info("uplink changed", "is_open", isOpen, "is_announced", isAnnounced)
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

// savePosition never lowers the saved position.
func (m *uplinkManager) savePosition(position registryPosition) error {
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	if saved := m.saved.Load(); saved != nil && !saved.isBefore(position) {
		return nil
	}
	content, err := json.Marshal(position)
	if err == nil {
		err = durable.WriteFile(m.path, content, 0o600)
	}
	if err != nil {
		return fmt.Errorf("save %s: %w", uplinkFileName, err)
	}
	m.saved.Store(&position)
	return nil
}

// answerQuery saves the registry's position if that has the required version. A lower one might be below an acknowledgement
// whose file is lost.
func (m *uplinkManager) answerQuery(ctx context.Context, request *queryv1.UplinkRequest) (*queryv1.UplinkResponse, error) {
	m.follower.RLock()
	position := m.readPosition()
	m.follower.RUnlock()
	response := &queryv1.UplinkResponse{IsOpen: m.isOpen.Load()}
	if required := request.GetRequiredVersion(); required == 0 || position.Version < required {
		return response, nil
	}
	if err := m.datapath.WaitForFlush(ctx); err != nil {
		return nil, err
	}
	response.SavedVersion = position.Version
	for _, w := range m.datapath.workers {
		response.SavedVersion = w.forwarder.LimitAcknowledgedVersion(response.SavedVersion)
	}
	err := m.savePosition(position)
	m.logError(err)
	return response, err
}
