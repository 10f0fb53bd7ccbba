// Package gateway runs the gateway role: a full replica of the cluster's state, and the workers that
// forward packets on the default path. Package core makes every decision; this package adds sockets,
// the clock, the feed and the process's life cycle.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/follower"
)

const (
	// gcPercent is low because the replica has few pointers, so that a collection is cheap.
	gcPercent = 25
	// statusInterval is how often readiness, load and the progress of a drain are sampled.
	statusInterval = 20 * time.Millisecond
	// minAcknowledgeInterval keeps a high change rate from taking the state lock for every batch.
	minAcknowledgeInterval = time.Millisecond
)

// server is one gateway process. It implements model.Observer.
type server struct {
	hops        *hoptrace.Recorder
	config      Config
	follower    *follower.Follower
	datapath    *Datapath
	uplink      *uplinkManager
	load        loadMeter
	feedAddress string

	stateChanged notify.Signal
	// membership is the last one that HandleStatus saw; the follower's lock guards it.
	membership *feedv1.Membership
	// isReady is true while the replica is verified, however stale it becomes: a gateway serves without a controller.
	isReady    atomic.Bool
	isDraining atomic.Bool
	startGate  startGate
}

// Run serves until ctx ends, then drains.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	s := &server{config: config, load: loadMeter{workerCount: config.WorkerCount, capacity: config.Capacity}}
	s.hops = config.Monitor.Hops
	feedListener, err := wire.Listen(config.UnderlayAddress.String())
	if err != nil {
		return fmt.Errorf("underlay-address: %w", err)
	}
	defer feedListener.Close()
	s.feedAddress = feedListener.Addr().String()
	s.follower = follower.NewFollower(follower.Config{
		Credentials: config.Credentials, LocalAddress: config.UnderlayAddress.Addr(), Monitor: config.Monitor,
		Controllers: config.Controllers, Peers: config.Peers, FeedListener: feedListener,
		IndexLabels: true, Observer: s, GetInfo: s.getInfo, HandleQuery: s.handleQuery,
	})
	s.datapath, err = NewDatapath(config.UnderlayAddress, config.WorkerCount, core.Config{
		State: s.follower.State, StateReadLock: s.follower.RLocker(), ReadStaleness: s.follower.GetStaleness,
		Capacity: config.Capacity, ChargeTenant: config.Monitor.Usage.Charge, NotifyDeferredWork: s.follower.NotifyDeferredWork,
	})
	if err != nil {
		return fmt.Errorf("underlay-address: %w", err)
	}
	defer s.datapath.Close()
	s.datapath.RecordExpiredPackets(&config.Monitor.ExpiredPackets)
	if config.XDPInterface != "" {
		if err := s.datapath.EnableXDP(config.XDPInterface); err != nil {
			return fmt.Errorf("xdp-interface: %w", err)
		}
	}
	s.uplink, err = newUplinkManager(&config, s.follower, s.datapath)
	defer s.uplink.close()
	if err != nil {
		return fmt.Errorf("uplink-netns: %w", err)
	}
	daemon.SetDefaultGCPercent(gcPercent)
	metrics := &collector{s.datapath, &s.load, s.uplink, s.follower.CountShardsWithoutLabels}
	config.Monitor.Registry.MustRegister(metrics)
	defer config.Monitor.Registry.Unregister(metrics)
	config.Monitor.SetReadinessCheck(s.checkStart)

	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	group, serveContext := errgroup.WithContext(serveContext)
	group.Go(func() error { return s.follower.Run(serveContext) })
	group.Go(func() error { return s.datapath.Run(serveContext) })
	group.Go(func() error { return s.acknowledgePositions(serveContext) })
	group.Go(func() error { return s.datapath.feedWatchdog(serveContext) })
	group.Go(func() error { return s.uplink.recorder.run(serveContext) })
	s.reportStatus(ctx, serveContext)
	stopServing()
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// reportStatus keeps readiness, load and the number of active workers current. It returns when serveContext ends, or when the
// drain that follows the end of ctx is complete.
func (s *server) reportStatus(ctx, serveContext context.Context) {
	var drain drainTimer
	var receivedCount uint64
	for notify.Sleep(serveContext, statusInterval) == nil {
		now := time.Now()
		statistics := s.datapath.GetStatistics()
		s.load.update(now, statistics)
		if s.isReady.Load() { // The loading of the replica delays this loop too.
			s.datapath.starvation.addSample(now)
		}
		// More workers than processors would add wake-ups and no capacity.
		if err := s.datapath.LimitActiveWorkers(runtime.GOMAXPROCS(0)); err != nil {
			filterErrorLog.Do(func() { slog.Warn("cannot set the number of active workers", "error", err) })
		}
		hasPackets := statistics.Received+statistics.Inbound != receivedCount || s.datapath.GetHeldCount() > 0 || statistics.OverloadedWorkerCount > 0
		receivedCount = statistics.Received + statistics.Inbound
		if isReady := s.follower.CheckReadiness() == nil; !s.isReady.Swap(isReady) && isReady {
			slog.Info("ready", "underlay_address", s.datapath.Address(), "worker_count", s.config.WorkerCount)
		}
		if s.isReady.Load() && !s.startGate.isOpen.Load() {
			s.startGate.update(now, s.follower.CountShardsAwaitingLabels())
		}
		if ctx.Err() != nil && !s.isDraining.Swap(true) {
			slog.Info("draining", "timeout", s.config.DrainTimeout.String())
			drain = startDrainTimer(now, s.config.DrainTimeout)
		}
		// A draining gateway forwards but answers no probe, so that hosts without a frontend leave it too.
		s.datapath.SetServing(s.checkReadiness() == nil)
		s.uplink.update(serveContext, now, s.isReady.Load(), s.isDraining.Load())
		if s.isDraining.Load() && drain.addSample(now, hasPackets) {
			return
		}
	}
}

func (s *server) checkReadiness() error {
	switch {
	case s.isDraining.Load():
		return errors.New("draining")
	case !s.isReady.Load():
		return errors.Join(errors.New("the replica has not caught up"), s.follower.CheckReadiness())
	}
	return nil
}

// checkStart is the readiness that operators see.
func (s *server) checkStart() error {
	err := s.checkReadiness()
	if err == nil && !s.startGate.isOpen.Load() {
		return errors.New("the names of ports are not loaded yet")
	}
	return err
}

func (s *server) getInfo() *feedv1.MemberInfo {
	return &feedv1.MemberInfo{
		Address:     s.datapath.Address().String(),
		IsReady:     s.isReady.Load(),
		IsDraining:  s.isDraining.Load(),
		Load:        float32(s.load.get()),
		Zone:        s.config.Zone,
		FeedAddress: s.feedAddress,
	}
}

// acknowledgePositions reports the replica's positions once no packet decided before them is unsent.
// Hosts raise their applied versions on that report, and would return such a packet.
func (s *server) acknowledgePositions(ctx context.Context) error {
	return s.stateChanged.RunCoalesced(ctx, minAcknowledgeInterval, time.Second, func() error {
		s.follower.RLock()
		positions := s.follower.State.Positions.Clone()
		s.follower.RUnlock()
		if err := s.datapath.WaitForFlush(ctx); err != nil {
			return err
		}
		s.follower.Acknowledge(positions)
		return nil
	})
}

func (s *server) handleStateChange() {
	s.datapath.ReleaseHeldPackets()
	s.stateChanged.Broadcast()
}

// HandleSnapshot implements model.Observer.
func (s *server) HandleSnapshot([]int) {
	s.uplink.recorder.requestSave()
	s.handleStateChange()
}

// HandleBatchEnd implements model.Observer.
func (s *server) HandleBatchEnd(int) { s.handleStateChange() }

// HandleChange implements model.Observer. A gateway derives nothing from single changes.
func (s *server) HandleChange(_ int, _ uint64, delta *model.Delta) {
	s.hops.RecordChange(delta.TenantID, delta.Version, queryv1.HopEvent_STAGE_GATEWAY_APPLIED)
}

// HandleRegistryChange implements model.Observer.
func (s *server) HandleRegistryChange(change *statev1.RegistryChange) {
	s.uplink.recorder.handleRegistryChange(change)
}

// HandleStatus implements model.Observer. Peers in every state are kept, because the membership
// of a gateway that needs them is out of date, and only one that is serving answers.
func (s *server) HandleStatus(model.FeedStatus) {
	membership := s.follower.GetGatewayMembership()
	if membership == s.membership {
		return
	}
	s.membership = membership
	var peers, currentPeers []netip.AddrPort
	for _, member := range membership.GetGateways() {
		if address, err := netip.ParseAddrPort(member.GetInfo().GetAddress()); err == nil && address != s.datapath.Address() {
			peers = append(peers, address)
			if member.State == feedv1.MemberState_MEMBER_STATE_SERVING {
				currentPeers = append(currentPeers, address)
			}
		}
	}
	s.datapath.SetPeers(peers, currentPeers...)
}
