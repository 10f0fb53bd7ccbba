package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

func TestDefaultRuleFollowsSubnetsAndDiagnosticsNameTheCause(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, n *tenant) {
		router := n.bootVM(newRouterCreation("router", n.clientHost))
		definition := n.newFlow(router, n.server.Addresses[0], 22)
		definition.SourceAddress = n.externalAddress
		definition.Echo = false
		definition.PacketsPerSecond = 100
		definition.Size = 0
		inbound := n.startFlow(definition)
		requireNoDelivery(history.Now(), inbound)

		subnet := &fathomv1.Subnet{Name: "added", Prefix: n.externalPrefix}
		n.enforce(&fathomv1.Operation{Kind: &fathomv1.Operation_CreateSubnet{CreateSubnet: subnet}})
		inbound.waitForPath(n.server, history.PathGateway)

		n.enforce(newRuleCreation("no-ssh", "deny", 100, "22"))
		n.waitUntil(func(t *assert.CollectT) {
			drops, err := n.api.ListDropCounters(n.t.Context(), &fathomv1.ListDropCountersRequest{Tenant: n.name})
			require.NoError(t, err)
			var ruleNames []string
			for _, counter := range drops.Counters {
				ruleNames = append(ruleNames, counter.Rule)
			}
			require.Contains(t, ruleNames, "no-ssh")

			usage, err := n.api.ListTenantUsage(n.t.Context(), &fathomv1.ListTenantUsageRequest{})
			require.NoError(t, err)
			require.Empty(t, usage.Unresponsive)
			var roles []string
			for _, listed := range usage.Tenants {
				if listed.Tenant == n.name {
					roles = append(roles, listed.Role)
				}
			}
			require.Contains(t, roles, "gateway")
		})
	})
}
