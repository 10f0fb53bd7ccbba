package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSystemAuditRecordHasItsRequestID(t *testing.T) {
	startCluster(t)
	requireSuccess(t, "token create ci --scheduler --request-id create-ci", `{}`)
	require.Contains(t, runCommand(t, "audit export", "").stdout, `"request_id":"create-ci"`)
}
