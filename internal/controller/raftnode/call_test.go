package raftnode

import (
	"context"
	"testing"
)

func TestAnswerToACallMayExceedTheSizeOfACommand(t *testing.T) {
	t.Parallel()
	answer := make([]byte, MaxCommandSize+1)
	c := startTestCluster(t, clusterOptions{memberCount: 2, configure: func(_ *testNode, config *Config) {
		config.HandleCall = func(context.Context, int, []byte) ([]byte, error) { return answer, nil }
	}})
	c.waitUntil(func() error {
		_, err := c.nodes[0].getProcess().CallReplica(t.Context(), tenantShard, nil)
		return err
	})
}
