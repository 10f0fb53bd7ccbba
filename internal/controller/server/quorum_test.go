package server

import (
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
)

func TestApplyBacklogIsAnOverloadAndNotALostQuorum(t *testing.T) {
	shards := startControllers(t, 1)[0]
	var tasks sync.WaitGroup
	defer tasks.Wait()
	// This reader blocks the applier, as a backlog does. Raft is unaffected.
	shards.system.Read(func(machine.SystemState) {
		tasks.Go(func() { commitFirstEntry(t, shards) })
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			require.Equal(collect, connect.CodeResourceExhausted, connect.CodeOf(shards.checkQuorumContact(model.SystemShard)))
		}, 10*maxStaleness, time.Millisecond)
		require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(shards.waitForShard(t.Context(), model.SystemShard)))
	})
}
