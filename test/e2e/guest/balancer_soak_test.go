//go:build soak

package guest

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

const (
	backendFailoverTime = 3 * time.Second
	// synRetransmissionTime is the latency from which an opening has lost a packet.
	synRetransmissionTime = time.Second
	// A request that is sent within transitTime before a step's end can be decided in the next step.
	transitTime = 100 * time.Millisecond
)

// serviceStep is a change or a fault, and the time until the next one.
type serviceStep struct {
	name string
	// startTime precedes the step's action, and effectTime follows it.
	startTime, effectTime, endTime time.Time
	// recoveryTime is the time after effectTime for which requests may be lost or reach an avoided backend.
	recoveryTime time.Duration
	// isUplinkPaused lets the outside lose packets until 1 s after the step, because no watchdog ends that uplink's announcement.
	isUplinkPaused bool
	// lacksUplinkDuringAction and lacksUplinkAfterAction are true if no uplink is open in that part of the step.
	lacksUplinkDuringAction, lacksUplinkAfterAction bool
	// failed backends lose their UDP flows, draining ones only new connections, and removed ones everything.
	failed, draining, removed []string
	// joined backends may take public UDP flows.
	joined []string
	// interrupted backends have had no guest or no agent during the action.
	interrupted []string
}

// serviceSchedule runs steps while a serviceRecord's clients send.
type serviceSchedule struct {
	steps []serviceStep
	// current has the backends' state after the last action.
	current serviceStep
	// foreignNames are the guests of another tenant.
	foreignNames []string
}

func (s *serviceSchedule) runStep(name string, recoveryTime time.Duration, action func(*serviceStep)) {
	s.current.name, s.current.recoveryTime, s.current.startTime = name, recoveryTime, time.Now()
	s.current.joined, s.current.interrupted = nil, nil
	s.current.lacksUplinkDuringAction = s.current.lacksUplinkAfterAction
	action(&s.current)
	s.current.effectTime = time.Now()
	time.Sleep(recoveryTime + 2*time.Second + transitTime)
	s.current.endTime = time.Now()
	s.steps = append(s.steps, s.current)
}

// hasStep reports whether match is true for a step between the two times.
func (s *serviceSchedule) hasStep(startTime, endTime time.Time, match func(*serviceStep) bool) bool {
	return slices.ContainsFunc(s.steps, func(step serviceStep) bool {
		return step.startTime.Before(endTime) && startTime.Before(step.endTime) && match(&step)
	})
}

// findViolation judges e, which was sent in step. previous is the last exchange of its flow that has reached a backend.
func (s *serviceSchedule) findViolation(step *serviceStep, e, previous *exchange) string {
	isSettled := e.sendTime.After(step.effectTime.Add(step.recoveryTime))
	isLost := e.answerTime.IsZero() || e.answerTime.Sub(e.sendTime) >= synRetransmissionTime
	mayBeLost := s.hasStep(e.sendTime, e.sendTime.Add(transitTime), func(other *serviceStep) bool {
		return other.recoveryTime > 0 && e.sendTime.Before(other.effectTime.Add(other.recoveryTime))
	}) || e.path == "public" && s.hasStep(e.sendTime.Add(-time.Second), e.sendTime, func(other *serviceStep) bool { return other.isUplinkPaused })
	reachedRestoredBackend := e.answerTime.After(step.endTime) && s.hasStep(e.sendTime, e.sendTime.Add(transitTime), func(other *serviceStep) bool {
		return other.startTime.After(e.sendTime) && slices.Contains(other.joined, e.backendName)
	})
	usesUplink := e.path != "internal" && e.path != "dns"
	lacksUplink := usesUplink && s.hasStep(e.sendTime, e.sendTime.Add(transitTime), func(other *serviceStep) bool {
		return other.lacksUplinkDuringAction && (other.lacksUplinkAfterAction || e.sendTime.Before(other.effectTime))
	})
	switch {
	case slices.Contains(s.foreignNames, e.backendName):
		return "reached another tenant"
	case usesUplink && step.lacksUplinkAfterAction && e.sendTime.After(step.effectTime) &&
		(e.kind == kindDatagram && e.backendName != "" || !e.answerTime.IsZero() && e.answerTime.Before(step.endTime)):
		return "passed a closed uplink"
	case slices.Contains(step.removed, e.backendName) && e.sendTime.After(step.effectTime) && (e.kind == kindDatagram || e.err == nil):
		return "reached a removed backend"
	case e.kind == kindSegment:
		if e.err != nil && !s.hasStep(e.sendTime, e.sendTime.Add(time.Second), func(other *serviceStep) bool {
			return slices.Contains(other.removed, e.backendName)
		}) {
			return "broke its connection"
		}
	case isLost && lacksUplink:
	case isLost && !mayBeLost:
		return "was lost"
	case isSettled && slices.Contains(step.failed, e.backendName) && !reachedRestoredBackend:
		return "reached a failed backend"
	case isSettled && e.kind == kindOpening && slices.Contains(step.draining, e.backendName):
		return "reached a draining backend"
	case e.kind == kindDatagram && e.backendName != "" && previous != nil && previous.backendName != e.backendName:
		if !s.hasStep(previous.sendTime.Add(-backendFailoverTime), e.sendTime.Add(time.Second), func(other *serviceStep) bool {
			return slices.Contains(slices.Concat(other.failed, other.removed, other.interrupted), previous.backendName) ||
				e.path == "public" && (slices.Contains(slices.Concat(other.draining, other.joined), previous.backendName) ||
					slices.Contains(slices.Concat(other.joined, other.interrupted), e.backendName))
		}) {
			return "left the healthy backend " + previous.backendName
		}
	}
	return ""
}

// verifyExchanges logs, for each step, how long requests were lost or reached a failed backend.
func (s *serviceSchedule) verifyExchanges(t *testing.T, exchanges []exchange) {
	previousByFlow := map[int64]*exchange{}
	for stepIndex := range s.steps {
		step := &s.steps[stepIndex]
		lastDisruptions, violations := map[string]time.Duration{}, map[string][]*exchange{}
		exchangeCount, longestSegment := 0, time.Duration(0)
		for index := range exchanges {
			e := &exchanges[index]
			if e.sendTime.Before(step.startTime) || !e.sendTime.Before(step.endTime) {
				continue
			}
			exchangeCount++
			key := e.path + " " + []string{"opening", "segment", "datagram", "query"}[e.kind]
			if e.kind == kindSegment {
				longestSegment = max(longestSegment, e.answerTime.Sub(e.sendTime))
			} else if e.answerTime.IsZero() || e.answerTime.Sub(e.sendTime) >= synRetransmissionTime || slices.Contains(step.failed, e.backendName) {
				lastDisruptions[key] = e.sendTime.Sub(step.effectTime).Round(10 * time.Millisecond)
			}
			if violation := s.findViolation(step, e, previousByFlow[e.flowID]); violation != "" {
				violations[key+" "+violation] = append(violations[key+" "+violation], e)
			}
			if e.backendName != "" {
				previousByFlow[e.flowID] = e
			}
		}
		t.Logf("%s: %d exchanges, action %s, longest segment %s, last disruptions %v", step.name, exchangeCount,
			step.effectTime.Sub(step.startTime).Round(time.Millisecond), longestSegment.Round(time.Millisecond), lastDisruptions)
		for _, violation := range slices.Sorted(maps.Keys(violations)) {
			found := violations[violation]
			t.Errorf("%s: %s %d times, from %s to %s after the action; first at backend %q, answered after %s, with error %v", step.name,
				violation, len(found), found[0].sendTime.Sub(step.effectTime), found[len(found)-1].sendTime.Sub(step.effectTime),
				found[0].backendName, max(0, found[0].answerTime.Sub(found[0].sendTime)), found[0].err)
		}
	}
}

// startServiceClients returns the record of internal and outside clients of load balancers, a NAT, a public address and DNS.
func startServiceClients(o *outside, client *guest, backends []*backend, isOffloaded bool) *serviceRecord {
	c, record := o.cluster, newServiceRecord(o.t.Context())
	public := netip.MustParseAddr(c.runFathom("public-address create front-ip --tenant acme")["address"].(string))
	for protocol, port := range map[string]int{"tcp": echoPort, "udp": recordedUDPPort} {
		flags := fmt.Sprintf("--protocol %s --ports %d --health-check http:8080/", protocol, port)
		c.createBalancer(protocol, balancerIPv4, flags)
		c.runFathom("load-balancer create public-%s --tenant acme --public-address front-ip --backend-tag web %s --wait", protocol, flags)
	}
	c.allowFromOutside("acme")
	o.startEchoServer()
	c.createNAT(1024, client)
	server := backends[0].givePublicAddresses()[0]
	client.waitForBackends(balancerIPv4, backends...)
	o.waitForBackends(public, backends...)
	for path, target := range map[string]struct {
		client  namespace
		address netip.Addr
	}{"internal": {client.namespace, balancerIPv4}, "public": {o.namespace, public}} {
		record.startOpenings(path, target.client, target.address)
		for index, connection := range target.client.openConnections(target.address, 30) {
			length := 8
			if isOffloaded && path == "internal" && index < 15 {
				length = 32 << 10
			}
			record.startSegments(path, connection, connection.backendName, length)
		}
		for range 10 {
			record.clients.Go(func() { record.sendDatagrams(path, target.client, target.address, endlessFlowLength) })
		}
		record.startPeriodically(300*time.Millisecond, func() { record.sendDatagrams(path, target.client, target.address, shortFlowLength) })
	}
	for range 8 {
		record.startSegments("nat", client.connect("tcp", outsideIPv4), "", 8)
		record.startSegments("address", o.openConnections(server, 1)[0], "", 8)
	}
	record.startQueries(client, "tcp.balancer.internal.", balancerIPv4)
	return record
}

func TestServicesUnderChangesAndFaults(t *testing.T) {
	for path, frontendFlags := range map[string]string{"gateway": offloadNever, "direct": offloadForever} {
		t.Run(path, func(t *testing.T) {
			o := startOutsideWithOffload(t, 2, frontendFlags)
			c := o.cluster
			c.addHost()
			c.addHost()
			client := c.hosts[0].startGuest(10)
			first, second, third := c.hosts[1].startBackend(11), c.hosts[2].startBackend(12), c.hosts[3].startBackend(13)
			added, late := c.hosts[3].startGuest(14).startServers(), c.hosts[4].startGuest(15).startServers()
			record := startServiceClients(o, client, []*backend{first, second, third}, path == "direct")
			c.createTenant("other")
			c.allowFromOutside("other")
			probes := []*uplinkProbe{record.startUplinkProbe(o, 0), record.startUplinkProbe(o, 1)}
			for _, b := range []*backend{first, second, third, added, late, probes[0].guest, probes[1].guest} {
				record.serveDatagrams(b)
			}
			if path == "direct" {
				waitUntil(t, "heavy connections are offloaded", func() bool { return client.getCounter("delivered_direct_packets") > 1000 })
			}
			time.Sleep(time.Second)
			schedule := &serviceSchedule{foreignNames: listNames(probes[0].guest, probes[1].guest)}
			runServiceSteps(o, schedule, probes, client, first, second, third, added, late)
			schedule.verifyExchanges(t, record.stop())
			assert.NoError(t, c.CheckAlive(c.ListNames(append([]inventory.Role{"agent"}, inventory.Roles...)...)...))
		})
	}
}

func runServiceSteps(o *outside, s *serviceSchedule, probes []*uplinkProbe, client *guest, first, second, third, added, late *backend) {
	c, t := o.cluster, o.t
	controlPlane := c.ListNames(inventory.Controller, inventory.Frontend)
	fail := func(name string, action func() error, backends ...*backend) {
		s.runStep(name, backendFailoverTime, func(step *serviceStep) {
			require.NoError(t, action())
			step.failed = slices.Concat(step.failed, listNames(backends...))
		})
	}
	restore := func(name string, action func() error) {
		s.runStep(name, backendFailoverTime, func(step *serviceStep) {
			require.NoError(t, action())
			step.joined, step.failed = step.failed, nil
		})
	}
	interrupt := func(name string, b *backend, action func()) {
		s.runStep(name, backendFailoverTime, func(step *serviceStep) { action(); step.interrupted = listNames(b) })
	}
	setStatus := func(b *backend, status int64) func() error {
		return func() error { b.httpStatus.Store(status); return nil }
	}
	addBackend := func(name string, b *backend, flags string) {
		s.runStep(name, 0, func(step *serviceStep) {
			c.runFathom("port update %s --tenant acme --tag web %s", b.name, flags)
			step.joined, step.removed = listNames(b), slices.DeleteFunc(slices.Clone(step.removed), func(name string) bool { return name == b.name })
		})
	}
	removeBackend := func(name string, b *backend) {
		s.runStep(name, time.Millisecond, func(step *serviceStep) {
			b.setTags("none")
			step.removed = slices.Concat(step.removed, listNames(b))
		})
	}
	killControlPlane := func() {
		s.runStep("kill the control plane", 0, func(*serviceStep) { require.NoError(t, c.Kill(controlPlane...)) })
	}
	// An uplink that starts without a quorum stays closed until startControlPlane.
	killUplink := func(name string, probe *uplinkProbe) {
		isLast := !slices.ContainsFunc(probes, func(other *uplinkProbe) bool { return other != probe && !other.isClosed })
		s.runStep(name+": kill "+probe.gatewayName, backendFailoverTime, func(step *serviceStep) {
			step.lacksUplinkDuringAction, step.lacksUplinkAfterAction = isLast, isLast
			require.NoError(t, c.Kill(probe.gatewayName))
			probe.recordClosure()
		})
	}
	startUplink := func(name string, probe *uplinkProbe) {
		s.runStep(name+": start "+probe.gatewayName, 0, func(*serviceStep) { c.startProcesses(probe.gatewayName) })
	}
	startControlPlane := func() {
		closed := slices.DeleteFunc(slices.Clone(probes), func(probe *uplinkProbe) bool { return !probe.isClosed })
		for _, probe := range closed {
			probe.verifyClosed()
		}
		o.waitForNextHops(len(probes) - len(closed))
		s.runStep("start the control plane", 0, func(step *serviceStep) {
			c.startProcesses(c.ListNames(inventory.Controller)...)
			quorumTime := time.Now()
			require.NoError(t, c.Start(c.ListNames(inventory.Frontend)...))
			for _, probe := range closed {
				probe.verifyOpening(quorumTime)
			}
			o.waitForNextHops(len(probes))
			step.lacksUplinkAfterAction = false
		})
	}

	addBackend("add a backend", added, "--wait")
	for _, draining := range [][]string{{first.name}, nil} {
		s.runStep(fmt.Sprint("set draining to ", draining != nil), 0, func(step *serviceStep) {
			c.runFathom("port update %s --tenant acme --draining=%t --wait", first.name, draining != nil)
			step.draining, step.joined = draining, listNames(first)
		})
	}
	fail("fail a check", setStatus(second, 503), second)
	restore("pass the check", setStatus(second, 200))
	fail("hang a guest", func() error { first.dropAllPackets(); return nil }, first)
	restore("resume the guest", func() error { first.run("nft delete table inet hang"); return nil })
	s.runStep("restart a gateway gracefully", 0, func(*serviceStep) {
		require.NoError(t, c.Stop("gateway-1"))
		c.startProcesses("gateway-1")
		o.waitForNextHops(2)
	})
	fail("pause a host", func() error { return c.Pause(third.host.Name) }, third, added)
	restore("resume the host", func() error { return c.Resume(third.host.Name) })
	interrupt("move a backend", second, func() { second.moveTo(c.hosts[1]) })
	interrupt("move the backend back", second, func() { second.moveTo(c.hosts[2]) })
	interrupt("crash a backend's agent", second, second.host.crashAndRestart)
	fail("move the client", func() error { client.moveTo(c.hosts[4]); return nil })
	fail("crash the client's agent", func() error { client.host.crashAndRestart(); return nil })
	fail("move the client back", func() error { client.moveTo(c.hosts[0]); return nil })
	fail("kill a host", func() error { return c.Kill(first.host.Name) }, first)
	s.runStep("dead host: restart all gateways", time.Second, func(*serviceStep) {
		require.NoError(t, c.Kill(c.ListNames(inventory.Gateway)...))
		c.startProcesses(c.ListNames(inventory.Gateway)...)
		o.waitForNextHops(2)
	})
	restore("start the host", func() error { return c.Start(first.host.Name) })
	fail("pause a gateway", func() error { return c.Pause("gateway-1") })
	fail("paused gateway: kill a host", func() error { return c.Kill(second.host.Name) }, second)
	for index := len(s.steps) - 2; index < len(s.steps); index++ {
		s.steps[index].isUplinkPaused = true
	}
	s.runStep("dead host: resume the gateway", 0, func(*serviceStep) { require.NoError(t, c.Resume("gateway-1")) })
	restore("start the host", func() error { return c.Start(second.host.Name) })

	// Each outage restarts one uplink, so the other must carry all packets of the outside.
	for _, probe := range probes {
		killControlPlane()
		fail("no controller: fail a check", setStatus(second, 503), second)
		killUplink("no controller, failed check", probe)
		startUplink("no controller, failed check", probe)
		restore("no controller: pass the check", setStatus(second, 200))
		killUplink("no controller", probe)
		fail("no controller: kill a host", func() error { return c.Kill(first.host.Name) }, first)
		startUplink("no controller, dead host", probe)
		restore("no controller: start the host", func() error { return c.Start(first.host.Name) })
		startControlPlane()
	}

	unblockHost := c.blockTCP(late.host.Name)
	addBackend("add a backend on a host without a session", late, "")
	s.runStep("restore the session", 0, func(step *serviceStep) {
		unblockHost()
		late.setTags("web")
		step.joined = listNames(late)
	})
	removeBackend("remove a backend", late)

	for _, stale := range []struct {
		name string
		host *host
	}{{"client", client.host}, {"backend", second.host}} {
		unblockHost = c.blockTCP(stale.host.Name)
		s.runStep(stale.name+" without a session: remove the backend", time.Millisecond, func(step *serviceStep) {
			c.runFathom("port update %s --tenant acme --tag none", second.name)
			time.Sleep(time.Second) // The gateways and the other host get the version.
			step.removed = slices.Concat(step.removed, listNames(second))
		})
		unblockHost()
		addBackend("restore the session, and add the backend", second, "--wait")
	}

	var unblockUplink func()
	s.runStep("cut an uplink from the controller", 0, func(*serviceStep) { unblockUplink = c.blockControlTraffic("gateway-2") })
	removeBackend("stale uplink: remove a backend", third)
	addBackend("stale uplink: add a backend", late, "--wait")
	s.runStep("reconnect the uplink", 0, func(step *serviceStep) { unblockUplink(); o.waitForNextHops(2); step.joined = listNames(late) })

	// These steps are the last, because the outside's connections stall beyond them in TCP's backoff.
	killControlPlane()
	for _, probe := range probes {
		killUplink("no controller, both uplinks", probe)
		startUplink("no controller, both uplinks", probe)
	}
	startControlPlane()
}
