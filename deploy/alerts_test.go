package deploy

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// After a restart of most replicas a term continues from the Unix time, so its increase is no count of elections.
func TestAlertsDoNotCountTerms(t *testing.T) {
	content, err := os.ReadFile("prometheus/alerts.yaml")
	require.NoError(t, err)
	require.NotRegexp(t, `(delta|increase|rate)\(fathom_raft_term`, string(content))
}
