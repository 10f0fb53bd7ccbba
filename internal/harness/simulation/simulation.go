// Package simulation drives the production state machines of agents, frontends and gateways
// through a seeded random history of changes, traffic and faults, and judges every version report
// and packet against the promises of docs/guarantees.md.
//
// Everything runs on one goroutine in simulated time, so a seed determines the whole history.
// The controller's catalog and the replicas are production code too. Raft, the feed, sockets and
// disks are replaced by queues with random delays. journal/decisions/simulation.md has the results.
package simulation

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

const (
	gatewayCount  = 3
	frontendCount = 2
	shardCount    = 3

	// Changes, flows and faults start until activeDuration. recoveryDuration then outlasts every
	// fault and hold, and leaves time for the last reports.
	activeDuration   = 8 * time.Second
	recoveryDuration = maxFaultDuration + 4*time.Second
)

// Statistics count what a history exercised, by name.
type Statistics map[string]int

// simulation is the state of one history.
type simulation struct {
	random *rand.Rand
	// now is different in each event, so times order events totally.
	now        time.Duration
	events     eventQueue
	eventCount uint64
	trace      io.Writer
	statistics Statistics
	// violation is the first one. It ends the history.
	violation error

	controller *controller
	network    *network
	oracle     *oracle
	workload   *workload
	hosts      []*host
	gateways   []*gateway
	frontends  []*frontend
	// waiter is nil in a history without waits.
	waiter *waiter
	// portWaits has the waits for ports that have passed.
	portWaits []*portWait
	// outside is nil except in RunOutside, whose packets it judges instead of oracle, and in RunBalancers.
	outside *outsideWorkload
	// balancers is nil except in RunBalancers, and then takes the packets from outside.
	balancers *balancerWorkload
	// traces is nil except in RunTraces, and then takes all packets.
	traces *traceWorkload
	// slowLink is nil except in MeasureLink, and then carries all datagrams and takes all packets.
	slowLink *slowLink
}

// Run simulates the history of seed and returns its first violation, if any. The message of that
// starts with the name of the promise. If trace is not nil, it gets a line for each step.
func Run(seed uint64, trace io.Writer) (statistics Statistics, violation error) {
	return runHistory(seed, trace, func(s *simulation) {
		s.workload = newWorkload(s)
		s.scheduleFaults(faultKinds)
	})
}

// runHistory starts a cluster, and lets startWorkload schedule its changes, traffic and faults.
func runHistory(seed uint64, trace io.Writer, startWorkload func(*simulation)) (statistics Statistics, violation error) {
	s := newSimulation(seed, trace)
	defer func() {
		if recovered := recover(); recovered != nil {
			violation = fmt.Errorf("panic: at %v: %v\n%s", s.now, recovered, debug.Stack())
		}
	}()
	hasUniformLag := s.drawChance(0.5)
	for _, g := range s.gateways {
		if hasUniformLag {
			g.maxFeedDelay = s.gateways[0].maxFeedDelay
		}
		g.start()
	}
	frontendConfig := s.drawFrontendConfig()
	for index := range frontendCount {
		s.frontends = append(s.frontends, newFrontend(s, index, frontendConfig))
	}
	for index := range drawElement(s, 2, 3, 5, 5) {
		s.hosts = append(s.hosts, newHost(s, index))
	}
	s.controller.publishStatusPeriodically()
	startWorkload(s)

	s.runEvents(activeDuration + recoveryDuration)
	s.statistics["events"] = int(s.eventCount)
	if s.violation == nil {
		s.oracle.verifyLosses()
		s.oracle.verifyFinalReports()
		s.waiter.verifyFinalWaits()
		s.controller.verifyFencesConfirmed()
	}
	return s.statistics, s.violation
}

// newSimulation returns a simulation with a controller, and with gateways that have not started.
func newSimulation(seed uint64, trace io.Writer) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), now: time.Millisecond, trace: trace, statistics: Statistics{}}
	s.oracle = newOracle(s)
	s.network = newNetwork(s)
	s.controller = newController(s)
	for index := range gatewayCount {
		s.gateways = append(s.gateways, newGateway(s, index))
	}
	return s
}

// runEvents runs those that are due before end, unless one causes a violation.
func (s *simulation) runEvents(end time.Duration) {
	for s.violation == nil && s.events[0].dueAt < end {
		next := heap.Pop(&s.events).(*event)
		s.now = max(s.now+1, next.dueAt)
		next.action()
	}
}

func (s *simulation) recordViolation(promise, format string, arguments ...any) {
	if s.violation == nil {
		s.violation = fmt.Errorf("%s: at %v: %s", promise, s.now, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) tracef(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// mustSucceed panics on an error that no history should cause. Run reports it with the seed's other failures.
func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}
