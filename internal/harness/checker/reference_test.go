package checker

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

func drawChange(t *rapid.T, model *replayer, version uint64) change {
	portName := rapid.SampledFrom([]string{"a", "b", "c"})
	switch rapid.IntRange(0, 3).Draw(t, "kind") {
	case 0:
		name := portName.Draw(t, "port")
		if model.ports[name] == nil {
			return createPort(name, history.Endpoint{PortID: version, Host: 1}, fmt.Sprint("10.0.0.", name[0]))
		}
		return rapid.SampledFrom([]change{
			deletePort(name), movePort(name, "host-1"), movePort(name, "host-2"),
		}).Draw(t, "port change")
	case 1:
		prefix := rapid.SampledFrom([]string{"0.0.0.0/0", "192.0.2.0/24"}).Draw(t, "prefix")
		nextHop := portName.Draw(t, "next hop")
		if model.routes[prefix] != nil {
			return change{operation: &fathomv1.Operation{
				Kind: &fathomv1.Operation_DeleteRoute{DeleteRoute: &fathomv1.DeleteResource{Name: prefix}},
			}}
		}
		if model.ports[nextHop] == nil {
			nextHop = "drop"
		}
		return createRoute(prefix, prefix, nextHop)
	default:
		name := fmt.Sprint("rule-", rapid.IntRange(0, 4).Draw(t, "rule"))
		if model.rules[name] != nil {
			return deleteRule(name)
		}
		return createRule(&fathomv1.FirewallRule{
			Name: name, Priority: new(rapid.Uint32Range(0, 2).Draw(t, "priority")),
			Direction:  rapid.SampledFrom([]string{"ingress", "egress"}).Draw(t, "direction"),
			Action:     rapid.SampledFrom([]string{"allow", "deny"}).Draw(t, "action"),
			RemoteTags: rapid.SliceOfN(portName, 0, 1).Draw(t, "remote tags"),
			TargetTags: rapid.SliceOfN(portName, 0, 1).Draw(t, "target tags"),
		})
	}
}

// The checker evaluates a question once for a whole range of versions. Each version
// in that range must have the verdict that it had when it was the newest one.
func TestVerdictHoldsThroughoutItsLifetime(t *testing.T) {
	const versionCount = 40
	rapid.Check(t, func(t *rapid.T) {
		state := &tenant{}
		model := newReplayer(state, 2)
		model.version = 1
		require.NoError(t, model.createTenant(&fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/24"}}))
		require.NoError(t, model.applyWrite(buildWrite(acme, 1, 0, createPort("web", web, "10.0.0.10"))))
		q := &question{
			senderPortID: web.PortID,
			senderHost:   web.Host,
			source:       netip.MustParseAddr("10.0.0.10"),
			isReply:      rapid.Bool().Draw(t, "reply"),
			destination: netip.MustParseAddr(rapid.SampledFrom([]string{"10.0.0.97", "192.0.2.1"}).Draw(t,
				"destination")),
		}
		expected := map[uint64]*portState{}
		for version := uint64(2); version <= versionCount; version++ {
			require.NoError(t, model.applyWrite(buildWrite(acme, version, 0, drawChange(t, model, version))))
			expected[version] = state.decide(q, version).receiver
		}
		for first := uint64(2); first <= versionCount; first++ {
			actual := state.decide(q, first)
			require.Greater(t, actual.to, first)
			for version := first; version < min(actual.to, versionCount+1); version++ {
				require.Same(t, expected[version], actual.receiver, "version %d, evaluated at %d", version, first)
			}
		}
	})
}

func TestFirewallSemantics(t *testing.T) {
	allow := func(rule *fathomv1.FirewallRule) []*fathomv1.FirewallRule {
		rule.Direction = "ingress"
		rule.Action = "allow"
		return []*fathomv1.FirewallRule{rule}
	}
	withDeny := func(direction string, priority uint32) []*fathomv1.FirewallRule {
		return append(allow(&fathomv1.FirewallRule{}), &fathomv1.FirewallRule{
			Name:      "deny",
			Direction: direction,
			Action:    " DENY ",
			Priority:  &priority,
		})
	}
	tests := map[string]struct {
		rules    []*fathomv1.FirewallRule
		expected bool
	}{
		"implied deny":       {nil, false},
		"port in range":      {allow(&fathomv1.FirewallRule{Protocol: "UDP", Ports: []string{"1", "50-53"}}), true},
		"port outside range": {allow(&fathomv1.FirewallRule{Protocol: "17", Ports: []string{"54-60"}}), false},
		"other protocol":     {allow(&fathomv1.FirewallRule{Protocol: "tcp"}), false},
		"remote prefix or tag": {
			allow(&fathomv1.FirewallRule{RemotePrefixes: []string{"10.9.0.0/16"}, RemoteTags: []string{"web"}}), true,
		},
		"other remote prefix":    {allow(&fathomv1.FirewallRule{RemotePrefixes: []string{"10.0.0.11/32"}}), false},
		"other target":           {allow(&fathomv1.FirewallRule{TargetTags: []string{"web"}}), false},
		"deny wins a tie":        {withDeny("ingress", defaultPriority), false},
		"lower number wins":      {withDeny("ingress", defaultPriority+1), true},
		"egress is also checked": {withDeny("egress", defaultPriority+1), false},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			state := &tenant{}
			model := newReplayer(state, 2)
			for _, rule := range test.rules {
				require.NoError(t, model.addRule(rule))
			}
			from := party{port: &portState{tags: []string{"web"}}, address: netip.MustParseAddr("10.0.0.10")}
			to := party{port: &portState{tags: []string{"db"}}, address: netip.MustParseAddr("10.0.0.11")}
			permitted, _ := state.applyFirewall(from, to, service{protocolUDP, 53}, 0, new(uint64(noEnd)))
			require.Equal(t, test.expected, permitted)
		})
	}
}
