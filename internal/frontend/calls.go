package frontend

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/frontend/successor"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/internal/replication/feed"
)

const (
	// maxPendingCallCount bounds the handshakes that are ahead of an urgent host.
	maxPendingCallCount = 128
	// maxUrgentWaitSize is the number of hosts up to which a wait's hosts are called before others.
	maxUrgentWaitSize = 256
)

// hostCaller sends the calls of a successor.Caller, which the replica's write lock guards.
type hostCaller struct {
	server *server
	caller *successor.Caller
	// activations holds a token while the caller may have become active.
	activations chan struct{}
	isActive    atomic.Bool
	callCount   prometheus.Counter
}

func newHostCaller(s *server, registerer prometheus.Registerer) *hostCaller {
	return &hostCaller{
		server:      s,
		activations: make(chan struct{}, 1),
		caller: successor.NewCaller(successor.Config{
			Address:         s.sessionAddress,
			State:           s.follower.State,
			HasSession:      func(hostID uint64) bool { return s.core.FindOpenSession(hostID) != nil },
			IsCongested:     func() bool { return false },
			MaxPendingCount: maxPendingCallCount,
		}),
		callCount: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "fathom_frontend_calls_total",
			Help: "Invitations sent to hosts whose frontend may have failed.",
		}),
	}
}

// isReceivingFeed is false if this frontend is cut off, and stays true through the election of some shards.
func (s *server) isReceivingFeed() bool { return s.follower.GetMinStaleness() < feed.FreshnessLimit }

// handleChange and handleMembership require the write lock.
func (c *hostCaller) handleChange(delta *model.Delta) {
	if len(delta.Ports) == 0 {
		return
	}
	now := c.server.readClock()
	for _, port := range delta.Ports {
		if port.After.Exists() {
			c.caller.MarkUrgent(now, port.After.HostID())
		}
	}
}

func (c *hostCaller) handleMembership(membership *feedv1.Membership) {
	now := c.server.readClock()
	c.caller.SetMembership(now, membership)
	if c.caller.IsActive(now) {
		notify.Wake(c.activations)
	}
}

// handleWait takes the write lock, but only during a failover.
func (c *hostCaller) handleWait(hostIDs []uint64) {
	if !c.isActive.Load() || len(hostIDs) == 0 || len(hostIDs) > maxUrgentWaitSize {
		return
	}
	c.server.callExclusively(func() {
		for _, hostID := range hostIDs {
			c.caller.MarkUrgent(c.server.readClock(), hostID)
		}
	})
}

func (c *hostCaller) run(ctx context.Context) error {
	writer := underlay.NewWriter()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-c.activations:
		}
		c.sendCalls(writer)
		for c.isActive.Load() && notify.Sleep(ctx, successor.PollInterval) == nil {
			c.sendCalls(writer)
		}
	}
}

func (c *hostCaller) sendCalls(writer *underlay.Writer) {
	var calls []successor.Datagram
	c.server.callExclusively(func() {
		now := c.server.readClock()
		c.isActive.Store(c.caller.IsActive(now))
		if c.server.isReceivingFeed() {
			calls = c.caller.Poll(now)
		}
	})
	for _, call := range calls {
		copy(writer.Allocate(c.server.loop.datagrams.socket, call.Destination, len(call.Data)), call.Data)
	}
	writer.Flush()
	c.callCount.Add(float64(len(calls)))
}
