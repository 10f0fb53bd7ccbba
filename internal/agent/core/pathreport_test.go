package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

func (h *testHost) takeReportedPaths() (paths []sessionv1.RulePath) {
	for _, change := range h.takeReport().PathChanges {
		require.True(h.t, change.Key.EqualVT(client.BuildFlowKey(server)))
		paths = append(paths, change.Path)
	}
	return paths
}

func TestConfirmationIsReportedWithoutAMessageOfItsOwn(t *testing.T) {
	clientHost, serverHost := newHost(t, clientHostAddress, client), newHost(t, serverHostAddress, server)
	clientHost.applyRules(client.BuildRule(server, serverHostAddress, true))
	clientHost.save()
	require.Empty(t, clientHost.takeReportedPaths())
	serverHost.applyRules(server.BuildRule(client, clientHostAddress, false))
	exchange(clientHost, serverHost)
	require.False(t, clientHost.HasReport())

	// A frontend makes this round trip before it answers a query about the host.
	clientHost.apply(&sessionv1.Update{})
	clientHost.save()
	require.Equal(t, []sessionv1.RulePath{sessionv1.RulePath_RULE_PATH_DIRECT}, clientHost.takeReportedPaths())
	require.Equal(t, sessionv1.RulePath_RULE_PATH_DIRECT, clientHost.StartSession(nil).Flows[0].Path)
}

func TestExpiredPathIsReportedAsIdleAndThenAsGateway(t *testing.T) {
	clientHost, _ := newOffloadedPair(t)
	clientHost.advance(time.Second)
	require.Equal(t, []sessionv1.RulePath{sessionv1.RulePath_RULE_PATH_DIRECT}, clientHost.takeReportedPaths())
	clientHost.advance(3 * time.Second)
	require.Equal(t, []sessionv1.RulePath{sessionv1.RulePath_RULE_PATH_IDLE}, clientHost.takeReportedPaths())

	// The peer no longer answers.
	clientHost.send(client, request)
	clientHost.advance(time.Second)
	require.Equal(t, []sessionv1.RulePath{sessionv1.RulePath_RULE_PATH_GATEWAY}, clientHost.takeReportedPaths())
	clientHost.send(client, request)
	clientHost.advance(time.Second)
	require.Empty(t, clientHost.takeReportedPaths())
}

func TestReplacedRuleDoesNotInheritTheReportedPath(t *testing.T) {
	clientHost, _ := newOffloadedPair(t)
	clientHost.apply(&sessionv1.Update{
		RemovedRules: []*sessionv1.FlowKey{client.BuildFlowKey(server)},
		Rules:        []*sessionv1.DirectRule{client.BuildRule(server, serverHostAddress, true)},
	})
	clientHost.save()
	require.Equal(t, []sessionv1.RulePath{sessionv1.RulePath_RULE_PATH_GATEWAY}, clientHost.takeReportedPaths())
}
