package core

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
)

// newBenchmarkCluster returns a tenant with a port on each host, ruleCount firewall
// rules for tags that no port has, and flowCount offloaded flows.
func newBenchmarkCluster(b *testing.B, hostCount, ruleCount, flowCount int) (c *testCluster, tenantID uint64) {
	c = newSpreadCluster(b, hostCount)
	for index := range ruleCount {
		name := fmt.Sprint("rule-", index)
		_, err := c.tryWrite(
			testTenant,
			newDenyRule(&fathomv1.FirewallRule{Name: name, Protocol: "tcp", TargetTags: []string{name}}),
		)
		require.NoError(b, err)
	}
	getPort := func(hostIndex int) (uint64, netip.Prefix) {
		host := c.hosts[hostIndex%hostCount]
		port, _ := findPort(c.state, sortKeys(host.ports)[0])
		tenantID = port.TenantID()
		return port.ID(), netip.PrefixFrom(port.AppendAddresses(nil)[0], 32)
	}
	getPort(0)
	for index := range flowCount {
		portID, local := getPort(index)
		_, remote := getPort(index + 1)
		c.hosts[index].reportFlow(kindFlow, offload.Key{PortID: portID, Local: local, Remote: remote}, 0, heavyRate)
	}
	c.advanceTime(time.Second)
	return c, tenantID
}

// acknowledgeDueMessages takes the due messages without the checks of testHost, and returns their number.
func (c *testCluster) acknowledgeDueMessages() (messageCount int) {
	var report sessionv1.Report
	for output, hasRun := c.loop.Poll(c.now); hasRun; output, hasRun = c.loop.Poll(c.now) {
		c.now += time.Microsecond * tenantShareDivisor // The benchmarks measure CPU time, not the budgets.
		if output.Session == nil {
			continue
		}
		report.AcknowledgedSequence = output.Message.Update.Sequence
		c.loop.HandleReport(c.now, output.Session, &report)
		messageCount++
		c.loop.scheduler.pacer.fullAt = 0
		for _, queue := range c.loop.scheduler.queues {
			queue.budget = tokenBucket{}
		}
	}
	return messageCount
}

// applyMutation applies one resolved mutation, which is stable at once.
func (c *testCluster) applyMutation(tenantID uint64, mutation *statev1.Mutation, delta *model.Delta) {
	shard := model.ShardOfID(tenantID)
	change := statev1.Change{
		TenantId:  tenantID,
		Version:   getTenantVersion(c.state, tenantID) + 1,
		Mutations: []*statev1.Mutation{mutation},
	}
	if err := c.state.Shards[shard].Apply(&change, delta); err != nil {
		c.t.Fatal(err)
	}
	c.state.Positions.Indexes[shard]++
	c.frontend.stable.positions.Indexes[shard]++
	c.frontend.HandleChange(shard, c.state.Positions.Indexes[shard], delta)
	c.frontend.HandleBatchEnd(shard)
}

func newRuleMutation(iteration int) *statev1.Mutation {
	rule := &statev1.Rule{Id: 1 << 40, Priority: uint32(iteration % 1000), Deny: true, TargetTagIds: []uint32{60_000}}
	return &statev1.Mutation{Kind: &statev1.Mutation_PutRule{PutRule: rule}}
}

// BenchmarkChange measures the replica's and the core's time per change, without
// the coalesced version messages, whose number does not depend on the change rate.
func BenchmarkChange(b *testing.B) {
	for _, size := range []struct{ hostCount, ruleCount, flowCount int }{
		{10, 8, 0}, {5000, 8, 0}, {5000, 1000, 0}, {5000, 1000, 1000},
	} {
		c, tenantID := newBenchmarkCluster(b, size.hostCount, size.ruleCount, size.flowCount)
		name := fmt.Sprintf("hosts=%d/rules=%d/flows=%d", size.hostCount, size.ruleCount, size.flowCount)
		var delta model.Delta
		portID := model.MakeID(1<<30, model.ShardOfID(tenantID))
		boot := &statev1.Port{
			Id:            portID,
			HostId:        c.hosts[0].id,
			Generation:    1,
			Mac:           make([]byte, 6),
			Ipv4Addresses: []byte{10, 0, 200, 1},
		}
		b.Run("boot and deletion/"+name, func(b *testing.B) {
			for b.Loop() {
				c.applyMutation(tenantID, &statev1.Mutation{Kind: &statev1.Mutation_PutPort{PutPort: boot}}, &delta)
				c.acknowledgeDueMessages()
				c.applyMutation(tenantID,
					&statev1.Mutation{Kind: &statev1.Mutation_DeletePortId{DeletePortId: portID}}, &delta)
				c.acknowledgeDueMessages()
			}
		})
		b.Run("firewall/"+name, func(b *testing.B) {
			for iteration := 0; b.Loop(); iteration++ {
				c.applyMutation(tenantID, newRuleMutation(iteration), &delta)
				c.acknowledgeDueMessages()
			}
		})
	}
}

// BenchmarkTick measures the core's time to build one host's tick.
func BenchmarkTick(b *testing.B) {
	c := newTickedCluster(b, 5000)
	c.writeUnrelatedChange()
	previousCount := c.loop.counters.TickCount
	for b.Loop() {
		c.loop.advanceTime(c.loop.groups.getNextTickTime())
		due := c.loop.groups.takeDueGroup(0)
		for _, session := range due.members {
			session.member.isAwaitingReceipt = false
			session.times.connectionCheckAt = never
		}
		c.loop.ticks.tickGroup(due)
		c.loop.ticks.forgetOldTicks()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(c.loop.counters.TickCount-previousCount), "ns/host")
}
