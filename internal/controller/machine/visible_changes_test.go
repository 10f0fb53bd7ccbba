package machine

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/model/feature"
)

func TestInheritedLossOfASystemCommandIsReported(t *testing.T) {
	var deletedID uint64
	changes := []func(*testSystem){
		func(s *testSystem) { s.enrollHost(1) },
		func(s *testSystem) { s.runCommand(`update_host {name: " host-1" fence: true}`) },
		func(s *testSystem) { s.deleteHost(deletedID) },
		func(s *testSystem) { s.runCommand(`create_token {name: "ci"}`) },
		func(s *testSystem) { s.runCommand(`revoke_token_name: "ci"`) },
		func(s *testSystem) { s.advanceKeys(rotationStepCount) },
	}
	for lostIndex := range len(changes) + 1 {
		fileSystem := vfs.NewMem()
		store, err := audit.Open(fileSystem, "/audit")
		require.NoError(t, err)
		s := newTestSystem(t, feature.Version2)
		s.Audit = store
		deletedID = s.enrollHost(2)
		for index, change := range changes {
			if s.Audit = store; index == lostIndex {
				s.Audit = nil
			}
			change(s)
		}
		require.NoError(t, store.Close())

		store, err = audit.Open(fileSystem, "/audit")
		require.NoError(t, err)
		store.ListSystemChanges = s.ListVisibleChanges
		store.RecordSkipped(audit.Progress{Index: s.position.Index, Time: *s.clock, FeatureVersion: feature.Latest})
		ctx, cancel := context.WithCancel(t.Context())
		var repair sync.WaitGroup
		repair.Go(func() { store.RepairGaps(ctx, func() []audit.Peer { return nil }) })
		assert.Eventually(t, func() bool { return store.GetCoverage().Shards[0].Gap == nil }, time.Minute, time.Millisecond)
		cancel()
		repair.Wait()
		assert.Equal(t, lostIndex < len(changes), store.GetCoverage().Shards[0].LostBeforeMs != 0, lostIndex)
		require.NoError(t, store.Close())
	}
}
