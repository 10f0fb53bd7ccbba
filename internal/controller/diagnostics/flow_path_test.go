package diagnostics

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/session/sessioncodec"
)

const (
	ruleUnspecified = sessionv1.RulePath_RULE_PATH_UNSPECIFIED
	ruleGateway     = sessionv1.RulePath_RULE_PATH_GATEWAY
	ruleDirect      = sessionv1.RulePath_RULE_PATH_DIRECT
	ruleIdle        = sessionv1.RulePath_RULE_PATH_IDLE
)

// newRuleWithPath returns a rule of port 1 for its traffic with port 2.
func newRuleWithPath(remotePrefix string, path sessionv1.RulePath) *queryv1.Flow {
	return &queryv1.Flow{
		PortId: 1, LocalPrefix: netipcodec.Encode(netip.MustParsePrefix("10.0.0.1/32")),
		PeerPortId: 2, RemotePrefix: netipcodec.Encode(netip.MustParsePrefix(remotePrefix)), Path: path,
	}
}

func TestTraceIsDirectOnlyIfTheSourceHostSaysSo(t *testing.T) {
	packet := tracedPacket{
		sourcePortID: 1, sourceAddress: netip.MustParseAddr("10.0.0.1"), destinationAddress: netip.MustParseAddr("10.1.0.2"),
		service: policy.Service{Protocol: 6, Port: 80},
	}
	newAnswer := func(rules ...*queryv1.Flow) *queryv1.HostResponse {
		return &queryv1.HostResponse{Connected: true, IsConfirmed: true, Flows: rules}
	}
	newRule := func(path sessionv1.RulePath) *queryv1.Flow { return newRuleWithPath("10.1.0.2/32", path) }
	newNarrowedRule := func(port uint32) *queryv1.Flow {
		rule := newRule(ruleDirect)
		rule.Coverage = sessioncodec.EncodeServiceSet(policy.ServiceSet{6<<16 | port, 6<<16 | port + 1})
		return rule
	}
	for name, test := range map[string]struct {
		answer   *queryv1.HostResponse
		expected string
	}{
		"confirmed":          {newAnswer(newRule(ruleDirect)), "direct"},
		"unconfirmed":        {newAnswer(newRule(ruleGateway)), "gateway"},
		"idle":               {newAnswer(newRule(ruleIdle)), "gateway"},
		"another flow":       {newAnswer(newRuleWithPath("10.1.0.3/32", ruleDirect)), "gateway"},
		"more specific rule": {newAnswer(newRuleWithPath("10.1.0.0/16", ruleDirect), newRule(ruleGateway)), "gateway"},
		"covered service":    {newAnswer(newNarrowedRule(80)), "direct"},
		"uncovered service":  {newAnswer(newNarrowedRule(22)), "gateway"},
		"earlier release":    {newAnswer(newRule(ruleUnspecified)), "unknown"},
		"silent host":        {&queryv1.HostResponse{Connected: true, Flows: []*queryv1.Flow{newRule(ruleDirect)}}, "unknown"},
		"no session":         {nil, "unknown"},
	} {
		require.Equal(t, test.expected, packet.findPath(test.answer), name)
	}
}

func TestFlowIsListedAsDirectOnlyIfNoDirectionUsesTheGateways(t *testing.T) {
	for paths, expected := range map[[2]sessionv1.RulePath]string{
		{ruleDirect, ruleGateway}: "gateway", {ruleDirect, ruleUnspecified}: "unknown",
		{ruleDirect, ruleIdle}: "direct", {ruleGateway, ruleIdle}: "gateway",
	} {
		for _, rates := range [][2]uint64{{1, 2}, {2, 1}} {
			rule := newRuleWithPath("10.0.0.2/32", paths[0])
			rule.BytesPerSecond = rates[0]
			mirror := &queryv1.Flow{
				PortId: 2, LocalPrefix: rule.RemotePrefix, PeerPortId: 1, RemotePrefix: rule.LocalPrefix,
				Path: paths[1], BytesPerSecond: rates[1],
			}
			flows := mergeRules([]*queryv1.Flow{rule, mirror})
			require.Len(t, flows, 1)
			require.Equal(t, expected, describePath(flows[0]))
			require.EqualValues(t, 2, flows[0].BytesPerSecond)
		}
	}
}
