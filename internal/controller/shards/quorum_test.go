package shards_test

import (
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
)

func TestApplyBacklogIsAnOverloadAndNotALostQuorum(t *testing.T) {
	set := apitest.StartControllers(t, 1)[0]
	var tasks sync.WaitGroup
	defer tasks.Wait()
	// This reader blocks the applier, as a backlog does. Raft is unaffected.
	set.System.Read(func(machine.SystemState) {
		tasks.Go(func() { apitest.CommitFirstEntry(t, set) })
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			require.Equal(collect, connect.CodeResourceExhausted, connect.CodeOf(set.CheckQuorumContact(model.SystemShard)))
		}, 10*shards.MaxStaleness, time.Millisecond)
		require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(set.WaitForShard(t.Context(), model.SystemShard)))
	})
}
