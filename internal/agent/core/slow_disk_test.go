package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostReportsAppliedUpdatesButNoVersionWhileItsDiskHangs(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	var appliedSequence uint64
	for version := range uint64(100) {
		host.applyVersion(startVersion+version, 0)
		report := host.takeReport()
		require.Empty(t, report.Versions)
		require.Zero(t, report.AcknowledgedSequence)
		appliedSequence = max(appliedSequence, report.AppliedSequence)
		require.Less(t, host.sequence-appliedSequence, uint64(16))
	}
	require.False(t, host.HasReport())
	host.SetDiskSlow(true)
	require.True(t, host.HasReport())
	require.Equal(t, host.sequence, host.takeReport().AppliedSequence)
}
