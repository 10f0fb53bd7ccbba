package simulation

import (
	"fmt"
	"time"

	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
)

// frontend drives one frontend core.
type frontend struct {
	*subscriber
	config core.Config
	// core is nil while the process is down.
	core   *core.Frontend
	pollAt time.Duration
	// The linearizable read for barrierTicket returned barrierPositions. The ticket is 0 if none is pending.
	barrierTicket    uint64
	barrierPositions model.Positions
}

// drawFrontendConfig returns parameters with which a few packets get a direct rule, and rules are withdrawn and evicted.
func (s *simulation) drawFrontendConfig() core.Config {
	config := core.DefaultConfig()
	config.VersionInterval = drawElement(s, 0, 20*time.Millisecond, config.VersionInterval)
	config.Offload.Policy = drawElement(s, config.Offload.Policy, config.Offload.Policy, offload.PolicyFixed, offload.PolicyOff)
	config.Offload.ThresholdBytesPerSecond = 1000
	config.Offload.MinHold = 3 * time.Second
	config.Offload.MaxRulesPerHost = drawElement(s, 3, config.Offload.MaxRulesPerHost, config.Offload.MaxRulesPerHost)
	mustSucceed(config.Validate())
	return config
}

func newFrontend(s *simulation, index int, config core.Config) *frontend {
	config.Name = fmt.Sprintf("frontend-%d", index)
	f := &frontend{config: config}
	f.subscriber = newSubscriber(s, config.Name, f.poll)
	f.start()
	f.tick()
	return f
}

func (f *frontend) start() {
	f.state = f.buildSnapshot(maxSnapshotLag)
	f.core = core.New(f.config, f.state)
	f.observer, f.barrierTicket = f.core, 0
	f.receiveStatus()
}

func (f *frontend) crash() {
	f.state, f.core = nil, nil
	for _, h := range f.hosts {
		if h.connection != nil && h.connection.frontend == f {
			h.connection.sendToHost(h.reconnect)
		}
	}
}

func (f *frontend) tick() {
	if f.isRunning() {
		f.core.Tick(f.now, 0)
		f.poll()
	}
	f.scheduleAfter(core.TickInterval, f.tick)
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
	for output := f.core.Poll(f.now); output.Session != nil; output = f.core.Poll(f.now) {
		output.Session.Transport.(*connection).sendMessage(output.Message.CloneVT(), output.IsDatagram)
	}
	f.armTimer(&f.pollAt, f.core.GetNextPollTime(), f.poll)
}

func (f *frontend) advanceBarrier() {
	if ticket, isRequired := f.core.GetBarrierTicket(); isRequired && f.barrierTicket == 0 {
		f.barrierTicket, f.barrierPositions = ticket, f.controller.getHead()
	}
	if f.barrierTicket != 0 && f.state.Positions.Covers(f.barrierPositions) {
		f.core.CompleteBarrier(f.now, f.barrierTicket)
		f.barrierTicket = 0
	}
}
