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
