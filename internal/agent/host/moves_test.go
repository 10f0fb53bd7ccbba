package host_test

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/host"
)

func TestRedirectIsCountedUnderItsReason(t *testing.T) {
	cluster := newCluster(t, 1)
	session := cluster.startHost(cluster.newHost(host.Observer{}), client)
	session.sendUpdate(&sessionv1.Update{RedirectAddress: cluster.frontends[0].address})
	receiveEvent(t, cluster.sessions)
	registry := prometheus.NewRegistry()
	registry.MustRegister(cluster.runtime.ListSessionMetrics()...)
	require.NoError(t, testutil.GatherAndCompare(registry, strings.NewReader(`
# HELP fathom_agent_moves_total Changes of frontend, by what was wrong with the previous one.
# TYPE fathom_agent_moves_total counter
fathom_agent_moves_total{reason="redirected"} 1
`), "fathom_agent_moves_total"))
}
