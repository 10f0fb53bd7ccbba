package core_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
)

// All hosts share the gateways, so the probes that a delay causes must not be enough to sustain it.
func TestDelayedGatewaysGetFewProbesFromSparseTraffic(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 900 * time.Millisecond} {
		u := newTestUnderlay(t)
		u.runFlows(2*time.Second, time.Second, 1)
		probeCount := 0
		u.getDelay = func(datagram transit) time.Duration {
			if !slices.Contains(gateways, datagram.destination) {
				return 0
			}
			if datagram.header.Control == geneve.ControlGatewayProbe {
				probeCount++
			}
			return delay
		}
		u.runFlows(20*time.Second, time.Second, 1)
		assert.LessOrEqual(t, probeCount, 30, "delay %s", delay)
	}
}

// congestionScenario is a hundredth of a fleet whose gateways are half used by sparse traffic.
type congestionScenario struct {
	name string
	// replyPort is 0 for hosts with one subpath.
	replyPort     uint16
	stallDuration time.Duration
	// stallsAtStart makes the stall meet the hosts' first packets, each of which is a request.
	stallsAtStart bool
	// hasFrontend is false for hosts that nobody would tell of a failure.
	hasFrontend bool
	// suspectedCount is the number of gateways that the frontend names at the end of the stall.
	suspectedCount int
}

// gatewayQueue is a gateway that takes serviceTime for each datagram, and drops those that would wait too long.
type gatewayQueue struct {
	idleAt  core.Time
	answers []queuedAnswer
}

type queuedAnswer struct {
	host    *testHost
	request sentDatagram
	dueAt   core.Time
}

func (q *gatewayQueue) enqueue(host *testHost, datagram sentDatagram) {
	const serviceTime, maxQueueingDelay = 4 * time.Millisecond, 4 * time.Second
	if q.idleAt-host.now > maxQueueingDelay {
		return
	}
	q.idleAt = max(q.idleAt, host.now) + serviceTime
	if datagram.header.Control == geneve.ControlGatewayProbe || datagram.header.Flags&geneve.FlagConfirm != 0 {
		q.answers = append(q.answers, queuedAnswer{host, datagram, q.idleAt})
	}
}

// measureCongestion stalls all gateways, and returns the time from the end of the stall until their queues stay short.
func measureCongestion(t *testing.T, scenario congestionScenario) time.Duration {
	const (
		hostCount, gatewayCount = 2000, 12
		packetsPerStep          = 13
		step                    = 10 * time.Millisecond
		start                   = time.Hour
		end                     = start + 45*time.Second
	)
	stallAt := start + 15*time.Second
	if scenario.stallsAtStart {
		stallAt = start
	}
	random := rand.New(rand.NewPCG(1, 2))
	var addresses []netip.AddrPort
	queues := map[netip.AddrPort]*gatewayQueue{}
	for index := range byte(gatewayCount) {
		addresses = append(addresses, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 101 + index}), 6081))
		queues[addresses[index]] = new(gatewayQueue)
	}
	orders := make([][]netip.AddrPort, hostCount)
	buildPool := func(hostIndex, suspectedCount int) *sessionv1.GatewayPool {
		pool := agenttest.BuildGatewayPool(orders[hostIndex]...)
		pool.CheckIntervalMs = uint32(75_000 + hostIndex)
		for _, address := range addresses[:suspectedCount] {
			pool.SuspectedIndexes = append(pool.SuspectedIndexes, uint32(slices.Index(orders[hostIndex], address)))
		}
		return pool
	}
	hosts := make([]*testHost, hostCount)
	for index := range hosts {
		for _, addressIndex := range random.Perm(gatewayCount) {
			orders[index] = append(orders[index], addresses[addressIndex])
		}
		h := &testHost{t: t, now: start, Machine: core.NewMachine(core.Config{ReplyPort: scenario.replyPort})}
		slice := agenttest.BuildSlice(startVersion, gateways, client)
		slice.Gateways = buildPool(index, 0)
		if scenario.hasFrontend {
			slice.Settings.SilenceTimeoutMs = uint32(time.Hour.Milliseconds())
		}
		h.startSession(slice)
		h.SetAttached(h.now, client.ID, true, h)
		hosts[index] = h
	}
	stallEnd := stallAt + scenario.stallDuration
	congestedAt := stallEnd
	for now := start; now < end; now += step {
		for range packetsPerStep {
			h := hosts[random.IntN(hostCount)]
			h.send(client, client.BuildUDP(40000, server, 53, 0))
		}
		for index, h := range hosts {
			if now == stallEnd && scenario.suspectedCount > 0 {
				h.apply(&sessionv1.Update{Gateways: buildPool(index, scenario.suspectedCount)})
			}
			h.advance(step)
			for _, datagram := range h.takeDatagrams() {
				queues[datagram.destination].enqueue(h, datagram)
			}
		}
		for _, address := range addresses {
			q := queues[address]
			if now == stallAt {
				q.idleAt = max(q.idleAt, stallEnd)
			}
			for ; len(q.answers) > 0 && q.answers[0].dueAt <= now+step; q.answers = q.answers[1:] {
				q.answers[0].host.receiveGatewayReply(q.answers[0].request)
			}
			if q.idleAt-now > 200*time.Millisecond {
				congestedAt = max(now, stallEnd)
			}
		}
	}
	return congestedAt - stallEnd
}

// Without any probes, the backlog of a stall would last about as long as the stall.
func TestProbesDoNotSustainCongestionOfGateways(t *testing.T) {
	const short, long = 500 * time.Millisecond, 3 * time.Second
	for maxDuration, scenarios := range map[time.Duration][]congestionScenario{
		2 * time.Second: {
			{name: "short stall", stallDuration: short, hasFrontend: true},
			{name: "short stall, subpaths", replyPort: 6081, stallDuration: short, hasFrontend: true},
			{name: "first packets", stallDuration: 200 * time.Millisecond, stallsAtStart: true, hasFrontend: true},
		},
		10 * time.Second: {
			{name: "long stall", stallDuration: long, hasFrontend: true},
			{name: "long stall, subpaths", replyPort: 6081, stallDuration: long, hasFrontend: true},
			{name: "suspicions", stallDuration: short, hasFrontend: true, suspectedCount: 4},
			{name: "no frontend", stallDuration: short},
			{name: "no frontend, subpaths", replyPort: 6081, stallDuration: short},
		},
	} {
		for _, scenario := range scenarios {
			t.Run(scenario.name, func(t *testing.T) {
				t.Parallel()
				congestionDuration := measureCongestion(t, scenario)
				t.Log(congestionDuration)
				assert.Less(t, congestionDuration, maxDuration)
			})
		}
	}
}

// A frontend names a gateway to all its hosts at once. If each then probed, the delay would cause the next suspicion.
func TestRepeatedSuspicionsCauseFewProbesFromIdleHosts(t *testing.T) {
	const hostCount, step, checkInterval = 100, 100 * time.Millisecond, 64 * time.Second
	var probeCounts [checkInterval / step]int
	totalCount := 0
	for hostIndex := range hostCount {
		h := newHost(t, clientHostAddress, client)
		h.advance(time.Duration(hostIndex) * time.Microsecond)
		for stepIndex := range probeCounts {
			if stepIndex%10 == 0 {
				pool := agenttest.BuildGatewayPool(gateways...)
				pool.CheckIntervalMs = uint32(checkInterval.Milliseconds())
				pool.SuspectedIndexes = []uint32{uint32(stepIndex / 10 % len(gateways))}
				h.apply(&sessionv1.Update{Gateways: pool})
			}
			for range 10 {
				h.advance(step / 10)
				for _, datagram := range h.takeDatagrams() {
					probeCounts[stepIndex]++
					totalCount++
					h.receiveGatewayReply(datagram)
				}
			}
		}
	}
	assert.LessOrEqual(t, totalCount, 2*len(gateways)*hostCount, "a routine check and an early one")
	assert.Less(t, slices.Max(probeCounts[:]), hostCount/2, "probes within %s", step)
}
