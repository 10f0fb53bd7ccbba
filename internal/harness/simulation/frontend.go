package simulation

import (
	"fmt"
	"math"
	"net/netip"
	"time"

	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
)

// frontend drives one frontend core.
type frontend struct {
	*subscriber
	config  core.Config
	address netip.AddrPort
	// coveredHosts holds those to which the shared claim applies.
	coveredHosts map[uint64]bool
	// core is nil while the process is down.
	core   *core.Frontend
	pollAt time.Duration
	// handleStep, if not nil, is called after each step of a loop.
	handleStep func()
	// The linearizable read for barrierSequence returned barrierPositions. The sequence is 0 if none is pending.
	barrierSequence      uint64
	barrierPositions     model.Positions
	maxRegistrationDelay time.Duration
	// isHiddenFromPeers drops the registrations for this frontend. withholdsClearances stops those, but not its other reports.
	isHiddenFromPeers, withholdsClearances bool
}

// drawFrontendConfig returns parameters with which a few packets get a direct rule, and rules are withdrawn and evicted.
func (s *simulation) drawFrontendConfig() core.Config {
	config := core.DefaultConfig()
	config.LoopCount = drawElement(s, 1, 2)
	config.LoopBlockSize = 2
	config.VersionInterval = drawElement(s, 0, 20*time.Millisecond, config.VersionInterval)
	config.RefreshBurst = drawElement(s, -time.Hour, 0, config.RefreshBurst) // A negative burst narrows every rule.
	// With slow steps, tenants exceed their budgets, and direct rules stay stale across other events.
	var stopwatch time.Duration
	stepDuration := drawElement(s, 0, 3*time.Millisecond)
	config.ReadStopwatch = func() time.Duration {
		stopwatch += stepDuration
		return stopwatch
	}
	config.Offload.Policy = drawElement(s, config.Offload.Policy, config.Offload.Policy, offload.PolicyHysteresis,
		offload.PolicyOff)
	config.Offload.ThresholdBytesPerSecond = 1000
	config.Offload.MinHold = 3 * time.Second
	config.Offload.MaxRulesPerHost = drawElement(s, 3, config.Offload.MaxRulesPerHost, config.Offload.MaxRulesPerHost)
	mustSucceed(config.Validate())
	return config
}

func newFrontend(s *simulation, index int, config core.Config) *frontend {
	config.Name = fmt.Sprintf("frontend-%d", index)
	f := &frontend{config: config, address: netip.AddrPortFrom(netip.IPv4Unspecified(), uint16(1+index))}
	f.config.HandleRegistration = func() { s.scheduleAfter(0, f.sendRegistration) }
	f.config.GetShardStaleness = func(int) time.Duration {
		if f.isFeedCut {
			return activeDuration
		}
		return 0
	}
	f.subscriber = newSubscriber(s, config.Name, f.poll)
	f.start()
	f.runTimers()
	return f
}

func (f *frontend) start() {
	f.state = f.buildSnapshot(maxSnapshotLag)
	f.config.FirstTickNumber = f.random.Uint64() >> 1
	f.core = core.New(f.config, f.state)
	f.observer = f.core
	f.coveredHosts = map[uint64]bool{}
	f.barrierSequence = 0
	f.receiveStatus()
}

func (f *frontend) crash() {
	f.state = nil
	f.core = nil
	for _, h := range f.hosts {
		if h.connection != nil && h.connection.frontend == f {
			h.connection.sendToHost(h.reconnect)
		}
	}
}

func (f *frontend) runTimers() {
	if f.isRunning() {
		f.core.RunTimers(f.now, 0)
		settlement := f.core.PublishSettlement()
		f.verifySettlement(settlement)
		f.controller.confirmFences(settlement.FenceConfirmations)
		f.poll()
	}
	f.scheduleAfter(core.TimerInterval, f.runTimers)
}

func (f *frontend) receiveStatus() {
	if f.isRunning() {
		f.core.HandleStatus(f.controller.status)
		f.poll()
	}
}

// poll sends the messages that are due. It follows every other call of the core.
func (f *frontend) poll() {
	if !f.isRunning() {
		return
	}
	f.advanceBarrier()
	nextPollAt := time.Duration(math.MaxInt64)
	for _, loop := range f.core.ListLoops() {
		for output, hasRun := loop.Poll(f.now); hasRun; output, hasRun = loop.Poll(f.now) {
			if f.handleStep != nil {
				f.handleStep()
			}
			if output.Session != nil {
				output.Session.Transport.(*connection).sendMessage(output.Message)
			}
			for _, datagram := range output.Datagrams {
				f.sendSessionDatagram(f.address, datagram.Destination, datagram.Data)
			}
		}
		nextPollAt = min(nextPollAt, loop.GetNextPollTime())
	}
	f.armTimer(&f.pollAt, nextPollAt, f.poll)
}

func (f *frontend) advanceBarrier() {
	if f.barrierSequence == 0 {
		f.barrierSequence = f.core.StartBarrier()
		f.barrierPositions = f.controller.getHead()
	}
	if f.barrierSequence == 0 {
		return
	}
	// A stalled shard stands for one without a quorum, which the barrier leaves unread.
	var unreadShards []int
	for shard, index := range f.barrierPositions.Indexes {
		switch {
		case shard != model.SystemShard && f.now < f.stalledUntil[shard]:
			unreadShards = append(unreadShards, shard)
		case f.state.Positions.Indexes[shard] < index:
			return
		}
	}
	f.core.CompleteBarrier(f.barrierSequence, unreadShards...)
	f.barrierSequence = 0
}
