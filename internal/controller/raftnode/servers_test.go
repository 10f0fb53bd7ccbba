package raftnode

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

func TestStopOfAnEarlierProcessDoesNotHideARunningServer(t *testing.T) {
	stopped := []*shardv1.Server{{StartTimeUs: 5, IsStopped: true}}
	for startTime, expected := range map[int64]bool{0: false, 4: true, 5: true, 6: false} {
		running := []*shardv1.Server{{StartTimeUs: startTime}}
		merged := addServers(addServers(stopped, running), stopped)
		require.Equal(t, expected, merged[0].IsStopped, "start time %d", startTime)
	}
}

func TestRunningProcessSupersedesOneWhoseClockWasAhead(t *testing.T) {
	merge := func(recorded []*shardv1.Server, startTime int64, isStopped bool) []*shardv1.Server {
		node := new(Node)
		listProcess := func() []*shardv1.Server {
			return []*shardv1.Server{{StartTimeUs: startTime, ProcessId: startTime, IsStopped: isStopped}}
		}
		node.config.Servers = &ServerConfig{ListObserved: listProcess, IsRetired: func(*shardv1.Server) bool { return false }}
		if !isStopped {
			node.config.Servers.ListRunning = listProcess
		}
		return node.mergeServers(recorded)
	}
	const aheadTime, correctedTime = 900, 100
	recorded := merge(merge(nil, aheadTime, true), correctedTime, false)
	require.Equal(t, recorded[0].StartTimeUs, merge(recorded, correctedTime, false)[0].StartTimeUs, "the record must settle")
	require.False(t, merge(recorded, aheadTime, true)[0].IsStopped)
	require.True(t, merge(recorded, correctedTime, true)[0].IsStopped)
}

// A restore or a recovery reads the manifest, so it must have a membership that was applied just before the stop.
func TestStopDuringAMembershipPollSavesTheFinalMembership(t *testing.T) {
	t.Parallel()
	var blockedEngine atomic.Pointer[engine]
	isBlocked := make(chan struct{})
	c := startTestCluster(t, clusterOptions{memberCount: 1, configure: func(_ *testNode, config *Config) {
		config.Servers = &ServerConfig{
			ListObserved: func() []*shardv1.Server {
				if e := blockedEngine.Swap(nil); e != nil {
					close(isBlocked)
					<-e.ctx.Done()
				}
				return nil
			},
			IsRetired: func(*shardv1.Server) bool { return false },
		}
	}})
	n := c.nodes[0]
	blockedEngine.Store(n.getProcess().engine.Load())
	<-isBlocked
	require.NoError(t, n.getProcess().updateMembership(t.Context(), func(membership *shardv1.Membership) error {
		membership.Servers = []*shardv1.Server{{Name: "gateway"}}
		return nil
	}))
	c.stop(n)
	directory, manifest, err := openStoppedDirectory(n.disk, dataDirectory)
	require.NoError(t, err)
	require.NoError(t, directory.Close())
	require.Len(t, manifest.Cluster.Membership.Servers, 1)
}
