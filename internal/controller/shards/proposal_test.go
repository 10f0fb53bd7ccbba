package shards_test

import (
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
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
