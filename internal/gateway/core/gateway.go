// Package core decides the verdict and the next hop of every packet that reaches a gateway. It does
// no I/O, has no clock of its own and starts no goroutine: time and datagrams are arguments, so a seeded
// simulation can drive it.
//
// A Gateway holds what the cores of one process share; each core runs one Forwarder. A caller
// passes datagrams to Forwarder.Receive, then calls Forwarder.Poll, and calls Poll again at the time
// that it returns.
package core

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model"
)

// Config configures a Gateway.
type Config struct {
	// State is read, never changed, except that a name query can request deferred work.
	State *model.State
	// StateReadLock, if set, is held while State is read.
	StateReadLock sync.Locker
	// NotifyDeferredWork, if set, is called with that lock when State has new deferred work.
	NotifyDeferredWork func()
	// Capacity, if positive, limits the packets per second that all Forwarders together decide.
	Capacity int
	// Port is the UDP port on which the gateway receives.
	Port uint16
	// ReadClock, if set, is read after packets have been handled, to measure their CPU time.
	// Without it, all packets cost the same.
	ReadClock func() time.Time
	// ReadStaleness, if set, returns the time since State was last known to have every committed change. Without it, State
	// counts as current.
	ReadStaleness func() time.Duration
	// ChargeTenant, if set, receives unbiased samples of each tenant's cost.
	ChargeTenant func(tenantID uint64, cpuTime time.Duration, byteCount int)
}

// Output sends the datagrams of one Forwarder.
type Output interface {
	// Send queues datagram, which stays unchanged until the next Flush.
	Send(destination netip.AddrPort, datagram []byte)
	// Flush sends or copies everything queued. A Forwarder calls it before its methods return.
	Flush()
}

// Gateway is the state that all Forwarders share. It is safe for concurrent use.
type Gateway struct {
	config Config
	// failures is that of the state, which keeps it through snapshots.
	failures     *containment.Recorder
	isServing    atomic.Bool
	hold         hold
	hosts        hostTable
	peerPool     atomic.Pointer[peerPool]
	detourProbes *rate.Limiter
	limiter      limiter
	uplinks      uplinkTable
	fragments    fragmentTable
	backendMarks backendMarks
	history      inboundHistory
}

// NewGateway returns a gateway that is not serving and has no peers.
func NewGateway(config Config) *Gateway {
	if config.StateReadLock == nil {
		config.StateReadLock = new(sync.Mutex)
	}
	if config.NotifyDeferredWork == nil {
		config.NotifyDeferredWork = func() {}
	}
	if config.ChargeTenant == nil {
		config.ChargeTenant = func(uint64, time.Duration, int) {}
	}
	return &Gateway{
		config:       config,
		failures:     config.State.Failures,
		hold:         hold{tenants: map[uint64]*heldTenant{}},
		detourProbes: rate.NewLimiter(rate.Every(detourProbeInterval/maxDetourProbes), maxDetourProbes),
		limiter:      limiter{rate: float64(config.Capacity)},
	}
}

// SetServing sets whether the gateway answers probes, confirmation requests and version queries.
// It forwards either way, because the version check alone makes a decision safe.
func (g *Gateway) SetServing(isServing bool) { g.isServing.Store(isServing) }

// NotifyStateChange makes held packets due before the time that Poll last returned.
// If it returns true, the caller should call Poll on some Forwarder.
func (g *Gateway) NotifyStateChange() bool { return g.hold.requestScan() }

// GetHeldCount returns the number of packets that wait for a newer version, or for the answer of a backend's host.
func (g *Gateway) GetHeldCount() int {
	return g.hold.getPacketCount() + g.backendMarks.getWaitingCount()
}

// getDeletedTenantVersion returns the version that a deleted tenant counts as. A packet with a later one may be from a restore
// that brings the tenant back: that raises its version to the new epoch, a Unix time in microseconds.
func getDeletedTenantVersion(state *model.State) uint64 {
	const minEpoch, minEpochDistance = 1 << 40, 1_000_000
	return max(state.Positions.Epoch, minEpoch) + minEpochDistance
}

// getTenantVersion returns 0 for a tenant that state does not have yet.
func getTenantVersion(state *model.State, tenantID uint64) uint64 {
	if tenant := state.GetTenant(tenantID); tenant != nil {
		return tenant.Version()
	}
	if state.IsTenantDeleted(tenantID) {
		return getDeletedTenantVersion(state)
	}
	return 0
}

// selectEarlier returns the earlier of two times, where the zero time means never.
func selectEarlier(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}
