package raftnode

import (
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
