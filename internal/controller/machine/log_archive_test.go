package machine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

func TestArchivedCommandsAfterTheCommitIndexAreUnconfirmed(t *testing.T) {
	s := newTestSystem(t, feature.Latest)
	var err error
	s.Audit, err = audit.Open(vfs.NewMem(), "/audit")
	require.NoError(t, err)
	defer s.Audit.Close()
	var offline *testSystem
	require.NoError(t, s.ArchiveLog(raftnode.ArchivedLog{
		Committed: raftnode.Position{Index: 1},
		Last:      raftnode.Position{Index: 2},
		ReplayCommitted: func(empty raftnode.StateMachine) error {
			offline = &testSystem{History: &History{System: empty.(*System)}, t: t, version: s.version, clock: s.clock}
			offline.enrollHost(1)
			return nil
		},
		ReplayRest: func(raftnode.StateMachine) { offline.enrollHost(2) },
	}))
	page, err := s.Audit.ReadPage(&commandv1.AuditQuery{Limit: 10})
	require.NoError(t, err)
	var flags []bool
	for _, entry := range page.Entries {
		record, err := audit.DescribeEntry(entry)
		require.NoError(t, err)
		flags = append(flags, record.Unconfirmed)
	}
	require.Equal(t, []bool{false, true}, flags)
	require.True(t, s.Audit.HasReached(model.SystemShard, 0, 1))
	require.False(t, s.Audit.HasReached(model.SystemShard, 0, 2))
}
