package simulation

import (
	"bytes"
	"net/netip"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/replication/feed"
)

const statusInterval = 40 * time.Millisecond

var packetKeySecret = bytes.Repeat([]byte{1}, catalog.PacketKeyLength)

// controller is the production catalog with a log that commits at once.
type controller struct {
	*simulation
	registry *catalog.Registry
	shards   [shardCount]*catalog.Shard
	logs     [shardCount][]*feed.Record
	// isPoolMisjudged makes the stable position and the membership ignore the gateways' lag and
	// crashes. They are optimizations, so every promise must hold without them.
	isPoolMisjudged bool
	// announcesFrontends adds the frontends to the membership, so that they can choose registrars.
	announcesFrontends bool
	recentVersions     [shardCount]machine.RecentVersions
	status             model.FeedStatus
	subscribers        []*subscriber
}

func newController(s *simulation) *controller {
	c := &controller{simulation: s, registry: catalog.NewRegistry(), isPoolMisjudged: s.drawChance(0.5)}
	for shard := model.SystemShard + 1; shard < shardCount; shard++ {
		c.shards[shard] = catalog.NewShard(shard)
	}
	change, err := c.registry.AddPacketKey(packetKeySecret)
	mustSucceed(err)
	c.commitChange(model.SystemShard, change)
	return c
}

func (c *controller) enrollHost(name string, address netip.AddrPort) (hostID uint64) {
	change, err := c.registry.EnrollHosts([]*fathomv1.Host{{Name: name, UnderlayAddress: address.String()}})
	mustSucceed(err)
	c.commitChange(model.SystemShard, change)
	return change.PutHosts[0].Id
}

func (c *controller) commitChange(shard int, change interface{ MarshalVT() ([]byte, error) }) {
	data, err := change.MarshalVT()
	mustSucceed(err)
	index := uint64(len(c.logs[shard]) + 1)
	c.logs[shard] = append(c.logs[shard], &feed.Record{Index: index, Data: data})
	for _, receiver := range c.subscribers {
		receiver.scheduleRecord(shard, index)
	}
}

// write commits operations as one version, and returns nil if the catalog refuses them.
func (c *controller) write(tenant string, operations ...*fathomv1.Operation) []*fathomv1.OperationResult {
	return c.writeWithAddresses(tenant, nil, operations)
}

func (c *controller) writeWithAddresses(
	tenant string, reserved []*commandv1.ReservedAddress, operations []*fathomv1.Operation,
) []*fathomv1.OperationResult {
	hostIDs, err := c.registry.ResolveHosts(operations)
	mustSucceed(err)
	shard := input.ShardOfName(tenant, shardCount-1)
	result, err := c.shards[shard].Write(catalog.Request{Tenant: tenant, Operations: operations, HostIDs: hostIDs, ReservedAddresses: reserved})
	if err != nil {
		return nil
	}
	c.tracef("write of tenant %d version %d: %v = %v", result.TenantID, result.Version, operations, result.Results)
	c.statistics["writes"]++
	c.oracle.recordWrite(result.TenantID, operations, result.Results)
	c.commitChange(shard, result.Change)
	c.recentVersions[shard].AddWrite(&result, uint64(len(c.logs[shard])))
	c.publishStatus()
	return result.Results
}

func (c *controller) getHead() model.Positions {
	var head model.Positions
	for _, log := range c.logs {
		head.Indexes = append(head.Indexes, uint64(len(log)))
	}
	return head
}

// publishStatus sends the stable position and the gateway pool to the frontends.
func (c *controller) publishStatus() {
	acknowledged := c.getHead()
	membership := &feedv1.Membership{}
	for _, g := range c.gateways {
		state := feedv1.MemberState_MEMBER_STATE_SERVING
		switch {
		case c.isPoolMisjudged:
		case !g.isRunning():
			state = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
		case g.isStalled():
			state = feedv1.MemberState_MEMBER_STATE_LAGGING
		default:
			for shard, index := range g.state.Positions.Indexes {
				acknowledged.Indexes[shard] = min(acknowledged.Indexes[shard], index)
			}
		}
		membership.Gateways = append(membership.Gateways, &feedv1.Member{
			Name: g.name, State: state, Info: &feedv1.MemberInfo{Address: g.address.String()},
		})
	}
	if c.announcesFrontends {
		membership.Frontends = c.listFrontendMembers()
	}
	c.status = model.FeedStatus{Stable: c.status.Stable.Advance(acknowledged), Membership: membership}
	for _, f := range c.frontends {
		if !c.announcesFrontends || !f.isFeedCut {
			f.receiveStatus()
		}
	}
}

func (c *controller) publishStatusPeriodically() {
	c.publishStatus()
	c.scheduleAfter(c.drawDuration(2*statusInterval), c.publishStatusPeriodically)
}
