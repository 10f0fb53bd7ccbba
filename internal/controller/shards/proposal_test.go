package shards_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model/feature"
)

func TestCallThatRacesWithTheFirstEntryIsServedOrRetryable(t *testing.T) {
	set := apitest.StartControllers(t, 1)[0]
	_, err := set.GetFeatureVersion()
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))

	// The entry waits for this reader. The call then reads version 0, and waits for the lock behind the entry.
	const blockingDelay = 100 * time.Millisecond
	var version feature.Version
	var tasks sync.WaitGroup
	set.System.Read(func(machine.SystemState) {
		tasks.Go(func() { apitest.CommitFirstEntry(t, set) })
		time.Sleep(blockingDelay)
		tasks.Go(func() { version, err = set.GetFeatureVersion() })
		time.Sleep(blockingDelay)
	})
	tasks.Wait()
	if err != nil {
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	} else {
		require.Equal(t, feature.Latest, version)
	}
}

// Raft's own timeouts end these proposals with other errors, seconds later.
func TestProposalEndsWhenItsControllerLosesTheQuorum(t *testing.T) {
	t.Parallel()
	var delay atomic.Int64
	controllers := apitest.StartDelayedControllers(t, 3, &delay)
	apitest.CommitFirstEntry(t, controllers[0])
	commands := []apicall.GeneratedMessage{
		&commandv1.SystemCommand{FeatureVersion: uint32(feature.Latest)}, &commandv1.TenantCommand{FeatureVersion: uint32(feature.Latest)},
	}
	for _, set := range controllers {
		apitest.RetryCall(t, set.CheckReadiness)
	}
	delay.Store(int64(time.Hour))
	var proposals sync.WaitGroup
	defer proposals.Wait()
	for _, set := range controllers {
		for shardIndex, command := range commands {
			proposals.Go(func() {
				_, err := set.Propose(t.Context(), shardIndex, apicall.MustMarshal(command))
				assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
				assert.ErrorContains(t, err, "has no contact with a quorum")
				// The peers' kernels acknowledge the delayed bytes, as during a stall.
				assert.Greater(t, set.GetStaleness(shardIndex), 2*shards.MaxStaleness)
			})
		}
	}
}
