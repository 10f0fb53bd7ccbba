// Package timeouts tests the relations between durations that different packages define.
package timeouts

import (
	"go/constant"
	"go/types"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
)

const modulePrefix = "fathom.example/fathom/"

// In each relation, the sum shorter must be below the sum longer. A term is a constant, exported or not, or a duration.
var relations = []struct{ shorter, longer, reason string }{
	{"client.MaxTimeout", "controller/requestlog.RetryWindow",
		"every automatic retry must find the first attempt's result"},
	{"controller/server.maxConnectionAge", "controller/requestlog.MaxAttemptDelay",
		"a request on a connection that is still open must not be refused for its age"},
	{"controller/server.streamRenewalAge", "controller/server.maxConnectionAge",
		"a write stream is replaced before its connection is closed"},
	{"controller/raftnode.DefaultElectionTimeout", "controller/shards.MaxStaleness",
		"an election alone must not make a controller refuse writes"},
	{"controller/raftnode.peerStatusInterval", "controller/raftnode.peerTimeout",
		"an idle controller must not appear to have failed"},
	{"replication/link.poolLagThreshold", "gateway/core.HoldTimeout",
		"a gateway holds a packet for as long as the pool may lag"},
	{"replication/link.gatewayLagThreshold", "replication/link.poolLagThreshold",
		"one lagging gateway is left out sooner than a lagging pool"},
	{"replication/feed.silenceTimeout", "replication/feed.FreshnessLimit",
		"a subscriber leaves a silent source before its state counts as stale"},
	{"replication/link.pathTimeout", "replication/link.frontendSilenceTimeout",
		"a frontend tries a relay before the controllers declare it silent"},
	{"200ms + replication/feed.HeartbeatInterval", "replication/link.frontendSilenceTimeout",
		"a stall of 200 ms must not start a failover"},
	{"agent/host.minTickSilence + agent/host.probeTimeout", "agent/core.holdTimeout",
		"a host holds a moved port's packets until it has left a silent frontend"},
	{"gateway/core.HoldTimeout", "agent/core.returnLifetime",
		"a returned packet that a gateway held must not be taken for a replay"},
	{"gateway/core.HoldTimeout + agent/core.holdTimeout", "agent/core.tombstoneLifetime",
		"a host remembers a departed port for as long as its packets can be in transit"},
	{"frontend/core.heartbeatInterval + frontend/core.TimerInterval", "frontend/core.silenceTimeout",
		"an idle session must not appear silent"},
	{"frontend/core.silenceTimeout + agent/host.probeTimeout", "controller/waits.reconnectTimeout",
		"a wait must not give up on a host that is about to leave a silent frontend"},
	{"agent/host.standbyCheckInterval", "frontend.standbyTimeout",
		"a frontend keeps a standby connection between two probes"},
	{"frontend/core.heartbeatInterval", "agent/host.maxStalenessReportDelay",
		"a host hears that its frontend is fresh again before it leaves"},
	{"frontend.hostConfirmationTimeout", "controller/fleet.QueryTimeout",
		"a frontend answers for a silent host before the controller stops waiting"},
	{"agent/core.tailProbeDelay + agent/core.minAnswerTimeout + agent/core.minAnswerTimeout", "200ms",
		"a failed path is detected before a guest's first TCP retransmission"},
	{"network/renewal.CheckInterval", "network/renewal.minHostDelay",
		"frontends change their authority before hosts reconnect to them"},
	{"network/auth.CertificateLifetime", "network/auth.revocationRetention",
		"a revocation outlasts the certificates that it covers"},
}

func TestTimeoutsKeepTheirRelations(t *testing.T) {
	// NeedSyntax makes the loader read the source, which has the unexported constants.
	config := &packages.Config{Context: t.Context(), Mode: packages.NeedName | packages.NeedTypes | packages.NeedSyntax}
	loaded, err := packages.Load(config, modulePrefix+"client", modulePrefix+"internal/...")
	require.NoError(t, err)
	scopes := map[string]*types.Scope{}
	for _, current := range loaded {
		scopes[strings.TrimPrefix(strings.TrimPrefix(current.PkgPath, modulePrefix),
			"internal/")] = current.Types.Scope()
	}
	for _, relation := range relations {
		assert.Less(t, evaluateSum(t, scopes, relation.shorter), evaluateSum(t, scopes, relation.longer),
			"%s must be below %s: %s", relation.shorter, relation.longer, relation.reason)
	}
}

func evaluateSum(t *testing.T, scopes map[string]*types.Scope, expression string) (sum time.Duration) {
	for term := range strings.SplitSeq(expression, " + ") {
		duration, err := time.ParseDuration(term)
		if err != nil {
			path, name, _ := strings.Cut(term, ".")
			require.NotNil(t, scopes[path], "package of %s", term)
			definition, isConstant := scopes[path].Lookup(name).(*types.Const)
			require.True(t, isConstant, "%s is not a constant", term)
			nanoseconds, _ := constant.Int64Val(definition.Val())
			duration = time.Duration(nanoseconds)
		}
		sum += duration
	}
	return sum
}
