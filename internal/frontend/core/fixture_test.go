package core

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/kinds/kindstest"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/session/sessioncodec"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	testShardCount = 3
	testTenant     = "acme"
	firstHostPort  = 1000
)

// testCluster is a controller's catalog, one frontend with its replica, and hosts,
// joined without delay and driven by a simulated clock.
type testCluster struct {
	t        testing.TB
	now      time.Duration
	registry *catalog.Registry
	shards   [testShardCount]*catalog.Shard
	state    *model.State
	frontend *Frontend
	loop     *Loop
	// Each reading of the stopwatch adds stopwatchIncrement to it.
	stopwatch, stopwatchIncrement time.Duration
	hosts                         []*testHost
	// isStableFrozen stops the stable position from following the writes.
	isStableFrozen bool
}

// newTestCluster returns a cluster with testTenant (10.0.0.0/16) and connected hosts named host-0, host-1, ...
func newTestCluster(t testing.TB, hostCount int) *testCluster {
	c := &testCluster{t: t, registry: catalog.NewRegistry()}
	c.state = model.NewState(testShardCount, model.Options{IndexHosts: true, IndexRules: true})
	for shard := 1; shard < testShardCount; shard++ {
		c.shards[shard] = catalog.NewShard(shard)
	}
	config := DefaultConfig()
	config.Name = "frontend-0"
	config.MaxSessionCount = max(hostCount, config.MaxSessionCount)
	config.ReadStopwatch = func() time.Duration {
		c.stopwatch += c.stopwatchIncrement
		return c.stopwatch
	}
	c.frontend = New(config, c.state)
	c.loop = c.frontend.loops[0]
	c.applyRegistryChange(c.registry.AddPacketKey(make([]byte, catalog.PacketKeyLength)))
	for index := range hostCount {
		name := formatHostName(index)
		change, err := c.registry.EnrollHosts([]*fathomv1.Host{
			{Name: name, UnderlayAddress: fmt.Sprintf("192.0.2.1:%d", firstHostPort+index)},
		})
		c.applyRegistryChange(change, err)
		c.hosts = append(c.hosts, newTestHost(c, change.PutHosts[0].Id))
	}
	c.write(testTenant, newCreateTenant())
	for _, host := range c.hosts {
		host.connect()
	}
	c.advanceTime(time.Second)
	return c
}

func formatHostName(index int) string { return fmt.Sprintf("host-%d", index) }

func (c *testCluster) applyRecord(shard int, change interface{ MarshalVT() ([]byte, error) }) {
	data, err := change.MarshalVT()
	require.NoError(c.t, err)
	index := c.state.Positions.Indexes[shard] + 1
	require.NoError(c.t, c.state.ApplyBatch(shard, index, []*feed.Record{{Index: index, Data: data}}, c.frontend))
	if !c.isStableFrozen {
		c.advanceStablePosition()
	}
}

func (c *testCluster) advanceStablePosition() {
	c.frontend.HandleStatus(model.FeedStatus{Stable: c.state.Positions.Clone()})
}

func (c *testCluster) applyRegistryChange(change *statev1.RegistryChange, err error) {
	require.NoError(c.t, err)
	c.applyRecord(model.SystemShard, change)
}

// tryWrite commits operations and applies them to the replica, without polling the frontend.
func (c *testCluster) tryWrite(tenant string, operations ...*fathomv1.Operation) (catalog.Result, error) {
	hostIDs, err := c.registry.ResolveHosts(operations)
	if err != nil {
		return catalog.Result{}, err
	}
	shard := input.ShardOfName(tenant, testShardCount-1)
	result, err := c.shards[shard].Write(catalog.Request{
		Tenant: tenant, Operations: operations, HostIDs: hostIDs,
		ReservedAddresses: kindstest.ListReservedAddresses(operations, byte(c.state.Positions.Indexes[shard])),
	})
	if err == nil {
		c.applyRecord(shard, result.Change)
	}
	return result, err
}

// write commits operations and delivers the messages that are due at once.
func (c *testCluster) write(tenant string, operations ...*fathomv1.Operation) catalog.Result {
	result, err := c.tryWrite(tenant, operations...)
	require.NoError(c.t, err)
	c.deliverMessages()
	return result
}

// createPort creates a port of testTenant.
func (c *testCluster) createPort(name string, hostIndex int, address string) *fathomv1.Port {
	creation := &fathomv1.CreatePort{Name: name, Host: formatHostName(hostIndex), Addresses: []string{address}}
	return c.write(testTenant, newCreatePort(creation)).Results[0].GetPort()
}

// writeUnrelatedChange advances testTenant without touching a bound port or the firewall.
func (c *testCluster) writeUnrelatedChange() catalog.Result {
	name := fmt.Sprintf("unbound-%d", c.frontend.changeCount)
	return c.write(testTenant, newCreatePort(&fathomv1.CreatePort{Name: name}))
}

func (c *testCluster) deliverMessages() {
	for {
		output, hasRun := c.loop.Poll(c.now)
		if !hasRun {
			require.Greater(c.t, c.loop.GetNextPollTime(), c.now)
			return
		}
		for _, datagram := range output.Datagrams {
			c.deliverDatagram(datagram)
		}
		if output.Session == nil {
			continue
		}
		host := output.Session.Transport.(*testHost)
		if host.session != output.Session {
			continue
		}
		host.receiveMessage(output.Message.CloneVT())
	}
}

func (c *testCluster) advanceTime(duration time.Duration) {
	c.deliverMessages()
	for end := c.now + duration; c.now < end; c.deliverMessages() {
		nextTick := c.now.Truncate(TimerInterval) + TimerInterval
		c.now = min(end, nextTick, c.loop.GetNextPollTime())
		if c.now == nextTick {
			c.frontend.RunTimers(c.now, 0)
		}
	}
}

func (c *testCluster) setMembership(membership *feedv1.Membership) {
	c.frontend.HandleStatus(model.FeedStatus{Membership: membership})
}

// measureCounters returns the updates and resolutions that action causes.
func (c *testCluster) measureCounters(action func()) Counters {
	before := c.loop.counters
	action()
	after := c.loop.counters
	return Counters{
		SliceUpdateCount:    after.SliceUpdateCount - before.SliceUpdateCount,
		VersionUpdateCount:  after.VersionUpdateCount - before.VersionUpdateCount,
		RuleResolutionCount: after.RuleResolutionCount - before.RuleResolutionCount,
	}
}

// testHost follows the host's side of the protocol, and checks every update against the replica.
type testHost struct {
	// lateReceipts, unless it is nil, holds the receipts of ticks back.
	lateReceipts *receiptQueue
	cluster      *testCluster
	id           uint64
	session      *Session
	// isSilent suppresses acknowledgements.
	isSilent, isRestarted                                 bool
	acceptsTicks, losesTicks, losesReceipts, failsAsRelay bool
	tickKey                                               *sessiontick.Key
	tickCount                                             int
	hints                                                 []*sessionv1.Hint
	// suspectedGateways is that of the last tick.
	suspectedGateways []uint64
	underlay          testUnderlay
	// allowsPortRefresh leaves it to the test to check the ports, which a portRefresh does not keep exact.
	allowsPortRefresh bool
	sendsPortDigests  bool

	processID, sessionCount uint64
	positions               model.Positions
	sequence                uint64
	ports                   map[uint64]*sessionv1.Port
	rules                   map[offload.Key]*heldRule
	sets                    map[uint64]*policy.Permissions
	appliedVersions         map[uint64]uint64
	// highestVersions survives the departure of a tenant.
	highestVersions map[uint64]uint64
	departures      []*sessionv1.Departure
	updates         []*sessionv1.Update
	refusal         *sessionv1.Refusal
}

type heldRule struct {
	*sessionv1.DirectRule
	outbound, inbound *policy.Permissions
}

func newTestHost(cluster *testCluster, id uint64) *testHost {
	return &testHost{
		cluster: cluster, id: id, processID: 1, ports: map[uint64]*sessionv1.Port{}, rules: map[offload.Key]*heldRule{},
		appliedVersions: map[uint64]uint64{}, highestVersions: map[uint64]uint64{},
	}
}

func (h *testHost) restart() {
	h.isRestarted = true
	h.processID++
	clear(h.rules)
	h.connect()
}

func (h *testHost) connect() {
	h.sequence = 0
	h.sessionCount++
	secret := binary.BigEndian.AppendUint64(make([]byte, sessiontick.KeyLength-8), h.id)
	h.tickKey = sessiontick.NewKey(secret)
	h.refusal = nil
	h.sets = map[uint64]*policy.Permissions{}
	hello := &sessionv1.Hello{
		Epoch: h.positions.Epoch, Indexes: h.positions.Indexes, Restarted: h.isRestarted, FeatureVersion: uint32(feature.Latest),
		RackKey:      1 + (model.CounterOfID(h.id)-1)/sessiontick.MaxMemberCount,
		AcceptsTicks: h.acceptsTicks, Report: h.buildReport(),
		AgentProcessId: h.processID, SessionNumber: h.sessionCount,
	}
	for _, portID := range sortKeys(h.ports) {
		hello.Ports = append(hello.Ports, &sessionv1.HeldPort{
			TenantId: h.ports[portID].TenantId, PortId: portID, Generation: h.ports[portID].Generation,
		})
	}
	h.addPortDigests(hello)
	for _, rule := range h.rules {
		hello.Flows = append(hello.Flows, &sessionv1.HeldFlow{
			Key: rule.Key, Initiator: rule.Initiator, PeerPortId: rule.PeerPortId, PeerHostId: rule.PeerHostId,
		})
	}
	slices.SortFunc(hello.Flows, func(a, b *sessionv1.HeldFlow) int {
		return slices.Compare(encodeKeyBytes(a.Key), encodeKeyBytes(b.Key))
	})
	h.session = h.cluster.loop.OpenSession(h.cluster.now, h.id, hello, secret, h)
}

func encodeKeyBytes(key *sessionv1.FlowKey) []byte {
	encoded, _ := key.MarshalVT()
	return encoded
}

func (h *testHost) disconnect() { h.cluster.loop.CloseSession(h.cluster.now, h.session) }

func (h *testHost) buildReport() *sessionv1.Report {
	report := &sessionv1.Report{AcknowledgedSequence: h.sequence}
	for _, tenantID := range sortKeys(h.appliedVersions) {
		if !h.isRestarted {
			report.Versions = append(report.Versions, tenantID, h.appliedVersions[tenantID])
		}
	}
	return report
}

func (h *testHost) sendReport(report *sessionv1.Report) {
	h.cluster.loop.HandleReport(h.cluster.now, h.session, report)
}

// reportFlow reports a flow of a local port, and delivers the frontend's reaction.
func (h *testHost) reportFlow(kind sessionv1.FlowReport_Kind, key offload.Key, peerPortID, rate uint64) {
	h.sendReport(&sessionv1.Report{
		Flows: []*sessionv1.FlowReport{{Kind: kind, Key: key.Encode(), PeerPortId: peerPortID, BytesPerSecond: rate}},
	})
	h.cluster.deliverMessages()
}

func (h *testHost) receiveMessage(message *sessionv1.FrontendMessage) {
	if message.Refusal != nil {
		h.refusal = message.Refusal
		h.disconnect()
		return
	}
	update := message.Update
	h.updates = append(h.updates, update)
	if update.CheckUnderlay {
		h.underlay.startCheck(h.cluster.now)
	}
	if update.Sequence == 0 {
		require.Empty(h.cluster.t, update.Versions)
		return
	}
	require.Equal(h.cluster.t, h.sequence+1, update.Sequence)
	require.True(h.cluster.t, update.Replace || update.Sequence > 1 || h.isRestarted)
	h.sequence = update.Sequence
	h.applyRules(update)
	if h.isRestarted && !update.Replace {
		require.Zero(h.cluster.t, len(update.Ports)+len(update.Versions)+len(update.Indexes))
	} else {
		h.applyUpdate(update)
	}
	if !h.isRestarted && !h.allowsPortRefresh {
		h.checkPorts()
		h.checkRulesOfCurrentTenants()
	}
	if !h.isSilent {
		h.sendReport(h.buildReport())
	}
}

func (h *testHost) applyRules(update *sessionv1.Update) {
	t := h.cluster.t
	for _, key := range update.RemovedRules {
		delete(h.rules, mustDecodeKey(t, key))
	}
	for _, message := range update.PermissionSets {
		set, err := sessioncodec.DecodePermissions(message)
		require.NoError(t, err)
		h.sets[message.Id] = set
	}
	for _, rule := range update.Rules {
		h.rules[mustDecodeKey(t, rule.Key)] = &heldRule{rule, h.sets[rule.OutboundSetId], h.sets[rule.InboundSetId]}
	}
	for _, id := range update.RemovedPermissionSetIds {
		require.NotNil(t, h.sets[id])
		delete(h.sets, id)
	}
}

func (h *testHost) applyUpdate(update *sessionv1.Update) {
	t := h.cluster.t
	positions := model.Positions{Epoch: h.positions.Epoch, Indexes: update.Indexes}
	for _, departure := range update.Departures {
		current, exists := findPort(h.cluster.state, departure.PortId)
		require.False(t, exists && current.HostID() == h.id && current.Generation() == departure.Generation)
		if h.ports[departure.PortId].GetGeneration() == departure.Generation {
			delete(h.ports, departure.PortId)
		}
	}
	if update.Replace {
		positions.Epoch = update.Epoch
		maps.DeleteFunc(h.ports, func(portID uint64, _ *sessionv1.Port) bool { return !sessioncodec.IsPortKept(update, portID) })
	}
	require.True(t, positions.Covers(h.positions))
	h.positions = positions
	h.departures = append(h.departures, update.Departures...)
	for _, tenantID := range update.RemovedTenantIds {
		delete(h.appliedVersions, tenantID)
	}
	require.NoError(t, sessioncodec.ExpandPorts(update.Ports))
	for _, port := range update.Ports {
		h.ports[port.PortId] = port
	}
	for triple := range slices.Chunk(update.Versions, 3) {
		tenantID := triple[0]
		version := triple[1]
		require.Equal(t, h.cluster.state.GetTenant(tenantID).Version(), version)
		if _, isHeld := h.appliedVersions[tenantID]; isHeld && !h.isRestarted {
			version -= triple[2]
		}
		h.appliedVersions[tenantID] = max(h.appliedVersions[tenantID], version)
		require.GreaterOrEqual(t, h.appliedVersions[tenantID], h.highestVersions[tenantID])
		h.highestVersions[tenantID] = h.appliedVersions[tenantID]
	}
	h.isRestarted = false
}

func (h *testHost) getLastUpdate() *sessionv1.Update { return h.updates[len(h.updates)-1] }

func mustDecodeKey(t testing.TB, message *sessionv1.FlowKey) offload.Key {
	key, err := sessioncodec.DecodeFlowKey(message)
	require.NoError(t, err)
	return key
}

// newKey returns a flow key from two addresses or prefixes.
func newKey(portID uint64, local, remote string) offload.Key {
	parsePrefix := func(text string) netip.Prefix {
		if address, err := netip.ParseAddr(text); err == nil {
			return netip.PrefixFrom(address, address.BitLen())
		}
		return netip.MustParsePrefix(text)
	}
	return offload.Key{PortID: portID, Local: parsePrefix(local), Remote: parsePrefix(remote)}
}
