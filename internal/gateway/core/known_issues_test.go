package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

func TestKnownIssueOneTenantTakesAllWatchesOfBackends(t *testing.T) {
	const otherTenantID = tenantID + 1<<8
	var marks backendMarks
	for balancerID := range uint64(maxWatchedBackends) {
		require.NotNil(t, marks.useWatch(tenantID, balancerID))
	}
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NotNil(t, marks.useWatch(otherTenantID, maxWatchedBackends)) })
}
