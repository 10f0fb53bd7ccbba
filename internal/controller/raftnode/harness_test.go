package raftnode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"fathom.example/fathom/internal/network/auth"
)

const (
	testTimeout      = 30 * time.Second
	testPollInterval = 5 * time.Millisecond
	testPeerPort     = 7400
	dataDirectory    = "/controller"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type clusterOptions struct {
	memberCount       int
	shardCount        int
	snapshotThreshold uint64
	electionTimeout   time.Duration
	// witnessCount, if not 0, enables witnesses and starts that many.
	witnessCount int
	// configure, if set, has the last word on each node's configuration.
	configure func(*testNode, *Config)
}

// testCluster runs nodes in this process, each on its own loopback address and
// crashable file system. Only the test's goroutine may start and stop them.
type testCluster struct {
	t         testing.TB
	options   clusterOptions
	authority *auth.Authority
	subnet    [2]byte
	bootstrap Bootstrap
	network   *testNetwork
	ledger    *ledger
	nodes     []*testNode
	witnesses testWitnesses
}

type testNode struct {
	cluster     *testCluster
	member      Member
	address     netip.Addr
	credentials *auth.Credentials
	disk        *vfs.MemFS
	// recordFile is outside disk. It is nil without witnesses.
	recordFile *recordFile
	// diskFault, if set, returns the error of a file system operation.
	diskFault atomic.Pointer[func(errorfs.Op) error]
	// process is nil while the node is stopped.
	process atomic.Pointer[testProcess]
}

type testProcess struct {
	*Node
	stateMachines []*listStateMachine
	cancel        context.CancelFunc
	done          chan error
}

const testSubnetCount = 254 * 256

// firstSubnetIndex is random, so that concurrent test processes seldom share a subnet.
var (
	firstSubnetIndex     = rand.Uint32N(testSubnetCount)
	allocatedSubnetCount atomic.Uint32
)

// allocateSubnet returns the second and third byte of a loopback subnet that no other cluster of this process has.
func allocateSubnet() [2]byte {
	index := (firstSubnetIndex + allocatedSubnetCount.Add(1)) % testSubnetCount
	return [2]byte{byte(1 + index/256), byte(index)}
}

func newTestCluster(t testing.TB, options clusterOptions) *testCluster {
	authority, err := auth.NewAuthority()
	require.NoError(t, err)
	c := &testCluster{
		t: t, options: options, authority: authority, network: newTestNetwork(), ledger: newLedger(t),
		subnet:    allocateSubnet(),
		bootstrap: Bootstrap{ClusterID: authority.ClusterID(), ShardCount: cmp.Or(options.shardCount, 2)},
	}
	for range cmp.Or(options.memberCount, 3) {
		c.bootstrap.Members = append(c.bootstrap.Members, c.addNode().member)
	}
	for range options.witnessCount {
		c.addWitness()
	}
	t.Cleanup(func() { c.crash(c.nodes...) })
	return c
}

// startTestCluster returns a cluster whose nodes are all serving.
func startTestCluster(t testing.TB, options clusterOptions) *testCluster {
	c := newTestCluster(t, options)
	c.start(c.nodes...)
	c.waitUntilServing(c.nodes...)
	c.waitForMetadata(c.nodes...)
	return c
}

// waitForMetadata waits until each of nodes has the metadata of every member. A member publishes it after it has started
// to serve. Until then it counts as one that has never run, which changes the outcome of a cold start or a restore.
func (c *testCluster) waitForMetadata(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		c.waitUntil(func() error {
			for _, member := range n.getProcess().Members() {
				if len(member.Metadata) == 0 {
					return fmt.Errorf("%s lacks the metadata of %s", n.member.Name, member.Name)
				}
			}
			return nil
		})
	}
}

// addNode creates a stopped node with an empty disk. It is not yet a member.
func (c *testCluster) addNode() *testNode {
	number := len(c.nodes) + 1
	node := &testNode{
		cluster: c,
		address: netip.AddrFrom4([4]byte{127, c.subnet[0], c.subnet[1], byte(number)}),
		disk:    vfs.NewCrashableMem(),
	}
	node.member = Member{
		Name:        fmt.Sprintf("controller-%d", number),
		PeerAddress: netip.AddrPortFrom(node.address, testPeerPort).String(),
	}
	var err error
	node.credentials, err = c.authority.IssueCredentials(auth.RoleController, node.member.Name)
	require.NoError(c.t, err)
	if c.options.witnessCount > 0 {
		node.recordFile = c.newRecordFile()
	}
	c.nodes = append(c.nodes, node)
	return node
}

func (n *testNode) newConfig() (Config, []*listStateMachine) {
	c := n.cluster
	listener, err := net.Listen("tcp", n.member.PeerAddress)
	require.NoError(c.t, err)
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("FATHOM_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).
			With("node", n.member.Name)
	}
	config := Config{
		Credentials: n.credentials, DataDirectory: dataDirectory, Metadata: []byte("api of " + n.member.Name),
		Bootstrap: c.bootstrap, Listener: c.network.wrapListener(listener, n.address), Logger: logger,
		ElectionTimeout: c.options.electionTimeout, SnapshotThreshold: c.options.snapshotThreshold,
		FS: errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if fault := n.diskFault.Load(); fault != nil {
				return (*fault)(operation)
			}
			return nil
		})),
	}
	var stateMachines []*listStateMachine
	for shardIndex := range c.bootstrap.ShardCount {
		stateMachines = append(stateMachines, &listStateMachine{ledger: c.ledger, shardIndex: shardIndex})
		config.StateMachines = append(config.StateMachines, stateMachines[shardIndex])
	}
	if n.recordFile != nil {
		config.Witnesses = &WitnessConfig{
			Key: []byte("key"), Store: n.recordFile.openStore(),
			IsEnabled: func() bool { return true }, ListWitnesses: c.witnesses.listReachable,
		}
	}
	if c.options.configure != nil {
		c.options.configure(n, &config)
	}
	return config, stateMachines
}

func (c *testCluster) start(nodes ...*testNode) {
	for _, n := range nodes {
		config, stateMachines := n.newConfig()
		node, err := New(config)
		require.NoError(c.t, err)
		ctx, cancel := context.WithCancel(context.Background())
		process := &testProcess{Node: node, stateMachines: stateMachines, cancel: cancel, done: make(chan error, 1)}
		c.network.setDown(n.address, false)
		go func() { process.done <- node.Run(ctx) }()
		n.process.Store(process)
	}
}

// stop shuts nodes down gracefully.
func (c *testCluster) stop(nodes ...*testNode) {
	var processes []*testProcess
	for _, n := range nodes {
		if process := n.process.Swap(nil); process != nil {
			process.cancel()
			processes = append(processes, process)
		}
	}
	for _, process := range processes {
		require.NoError(c.t, <-process.done)
	}
}

// crash is a power loss: peers hear nothing more, and each disk keeps only a
// random part of what was not synced.
func (c *testCluster) crash(nodes ...*testNode) {
	for _, n := range nodes {
		c.network.setDown(n.address, true)
	}
	var disks []*vfs.MemFS
	for _, n := range nodes {
		disks = append(disks, n.copyDisk())
	}
	for _, n := range nodes {
		if process := n.process.Load(); process != nil {
			process.cancel()
			if engine := process.engine.Load(); engine != nil {
				engine.stop(nil)
			}
		}
	}
	c.stop(nodes...)
	for i, n := range nodes {
		n.disk = disks[i]
	}
}

// copyDisk returns what the disk would hold after a power loss now.
func (n *testNode) copyDisk() *vfs.MemFS {
	return n.disk.CrashClone(
		vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rand.N(2), RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))},
	)
}

func (n *testNode) wipeDisk() { n.disk = vfs.NewCrashableMem() }

// failWrites makes every modification fail as on a full disk.
func (n *testNode) failWrites() {
	n.diskFault.Store(new(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose &&
			operation.Kind != errorfs.OpLock {
			return syscall.ENOSPC
		}
		return nil
	}))
}

// failSyncs makes every fsync fail after the data has been written.
func (n *testNode) failSyncs() {
	n.diskFault.Store(new(func(operation errorfs.Op) error {
		if slices.Contains(
			[]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo},
			operation.Kind,
		) {
			return syscall.EIO
		}
		return nil
	}))
}

func (n *testNode) getProcess() *testProcess { return n.process.Load() }

// waitUntil polls check until it returns nil.
func (c *testCluster) waitUntil(check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(testTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			for _, n := range c.nodes {
				if process := n.getProcess(); process != nil {
					c.t.Logf("%s: %+v", n.member.Name, process.Status())
				}
			}
			c.t.Fatalf("timeout after %s: %v", testTimeout, err)
		}
		time.Sleep(testPollInterval)
	}
}

func (c *testCluster) waitUntilServing(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		c.waitUntil(func() error {
			if reason := n.getProcess().Status().WaitReason; reason != "" {
				return fmt.Errorf("%s is not serving: %s", n.member.Name, reason)
			}
			return nil
		})
	}
}

func (c *testCluster) waitForReason(n *testNode, expected string) {
	c.t.Helper()
	c.waitUntil(func() error {
		if reason := n.getProcess().Status().WaitReason; !strings.Contains(reason, expected) {
			return fmt.Errorf("%s has wait reason %q, expected %q", n.member.Name, reason, expected)
		}
		return nil
	})
}

// waitForLeader returns the node among candidates that leads the shard.
func (c *testCluster) waitForLeader(shardIndex int, candidates ...*testNode) (leader *testNode) {
	c.t.Helper()
	c.waitUntil(func() error {
		for _, leader = range candidates {
			if leader.getProcess().ShardStatus(shardIndex).IsLeader {
				return nil
			}
		}
		return fmt.Errorf("shard %d has no leader", shardIndex)
	})
	return leader
}

// waitForCommonLeader returns the one of candidates that leads every shard.
func (c *testCluster) waitForCommonLeader(candidates ...*testNode) (leader *testNode) {
	c.t.Helper()
	c.waitUntil(func() error {
		for _, leader = range candidates {
			if !slices.ContainsFunc(leader.getProcess().Status().Shards, func(s ReplicaStatus) bool { return !s.IsLeader }) {
				return nil
			}
		}
		return errors.New("no node leads every shard")
	})
	return leader
}

// requestTransfer asks the leader of a shard to hand it to target. All nodes must be running.
func (c *testCluster) requestTransfer(shardIndex int, target *testNode) {
	targetID := target.getProcess().engine.Load().selfID
	for _, n := range c.getOtherNodes(target) {
		e := n.getProcess().engine.Load()
		e.post(func() {
			if g := e.findGroup(shardIndex); g.isLeader() {
				g.transferLeadership(findReplicaID(g.placement.ReplicaIds, targetID), time.Now())
			}
		})
	}
}

// moveLeaders returns when target leads every shard.
func (c *testCluster) moveLeaders(target *testNode) {
	c.t.Helper()
	c.waitUntil(func() (err error) {
		for shardIndex, status := range target.getProcess().Status().Shards {
			if !status.IsLeader {
				c.requestTransfer(shardIndex, target)
				err = fmt.Errorf("%s does not lead shard %d", target.member.Name, shardIndex)
			}
		}
		return err
	})
}

func (c *testCluster) getOtherNodes(excluded ...*testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return slices.Contains(excluded, n) })
}

// write saves count new commands in every shard through n, retrying failures.
func (c *testCluster) write(n *testNode, count int) {
	c.t.Helper()
	for shardIndex := range c.bootstrap.ShardCount {
		for range count {
			c.waitUntil(func() error { return c.ledger.propose(context.Background(), n.getProcess(), shardIndex) })
		}
	}
}

// verify checks the state of nodes against the outcome of every proposal.
func (c *testCluster) verify(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		for shardIndex := range c.bootstrap.ShardCount {
			c.waitUntil(func() error { return c.ledger.read(context.Background(), n.getProcess(), shardIndex) })
			c.ledger.verifyValues(shardIndex, n.getProcess().stateMachines[shardIndex].getValues())
		}
	}
}

// requireNotServing checks that nodes refuse a write and a read.
func (c *testCluster) requireNotServing(nodes ...*testNode) {
	c.t.Helper()
	var calls errgroup.Group
	for _, n := range nodes {
		process := n.getProcess()
		calls.Go(func() error {
			if c.ledger.propose(context.Background(), process, 0) == nil {
				return fmt.Errorf("%s saved a write", n.member.Name)
			}
			return nil
		})
		calls.Go(func() error {
			if c.ledger.read(context.Background(), process, 0) == nil {
				return fmt.Errorf("%s served a read", n.member.Name)
			}
			return nil
		})
	}
	require.NoError(c.t, calls.Wait())
}
