package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/feature"
)

func TestMissingCreationRecordShowsALossWithoutCoverage(t *testing.T) {
	shards := startControllerAtVersion(t, feature.Version2)
	shards.system.Audit.Append(&commandv1.AuditEntry{TenantId: 257, Version: 5})
	retryCall(t, func() error { return shards.checkQuorumContact(1) })
	require.True(t, shards.lacksCreationRecord(t.Context(), 257))
	shards.system.Audit.Append(&commandv1.AuditEntry{TenantId: 257, Version: 1})
	require.False(t, shards.lacksCreationRecord(t.Context(), 257))
}
