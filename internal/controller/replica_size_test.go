package controller_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestFullReplicaRefusesWideRulesFirstAndNeverDeletions(t *testing.T) {
	t.Parallel()
	c := startSizedCluster(t, devcluster.Size{
		Controllers: 1, Frontends: 1, Gateways: 1, Hosts: 1,
		ExtraArguments: map[inventory.Role][]string{inventory.Controller: {"--max-replica-mib", "4"}},
	})
	c.mustWrite(t, "large", newTenantCreation("10.0.0.0/16"))
	c.mustWrite(t, "other", newTenantCreation("10.0.0.0/16"))
	portCount := 0
	createPorts := func(count int) {
		for end := portCount + count; portCount < end; {
			var creations []*fathomv1.Operation
			for range 1000 {
				creations = append(creations, newPortCreation(formatPortName(portCount), ""))
				portCount++
			}
			c.mustWrite(t, "large", creations...)
		}
	}
	runDry := func(operation *fathomv1.Operation) error {
		request := newWrite("other", operation)
		request.DryRun = true
		_, err := c.client.Write(t.Context(), request)
		return err
	}
	rule := &fathomv1.FirewallRule{Name: "wide", Direction: "ingress", Action: "allow"}
	for index := range 64 {
		rule.RemotePrefixes = append(rule.RemotePrefixes, fmt.Sprintf("192.0.2.%d/32", 2*index))
	}
	wideRule := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}
	require.NoError(t, runDry(wideRule))

	createPorts(28_000) // A port with an unindexed DNS label takes 146 bytes, so these take just under 4 MiB.
	waitUntil(t, func(collect *assert.CollectT) { require.ErrorContains(collect, runDry(wideRule), "max-replica-mib") })
	saved := newWrite("other", newPortCreation("saved", ""))
	saved.RequestId = client.NewRequestID()
	first, err := c.client.Write(t.Context(), saved)
	require.NoError(t, err)

	createPorts(1000)
	waitUntil(t, func(collect *assert.CollectT) { require.Error(collect, runDry(newPortCreation("refused", ""))) })
	_, err = c.client.Write(t.Context(), newWrite("other", newPortCreation("refused", "")))
	requireError(t, err, connect.CodeResourceExhausted, "the tenants take 4 MiB")
	require.ErrorIs(t, err, client.ErrRefused)
	repeated, err := c.client.Write(t.Context(), saved)
	require.NoError(t, err)
	require.Equal(t, first.GetVersion(), repeated.GetVersion())

	c.mustWrite(t, "large", newTenantDeletion())
	waitUntil(t, func(collect *assert.CollectT) { require.NoError(collect, runDry(wideRule)) })
}

func TestReplicaLimitHoldsWithoutAGateway(t *testing.T) {
	t.Parallel()
	c := startSizedCluster(t, devcluster.Size{
		Controllers: 1, Frontends: 1, Gateways: 1, Hosts: 1,
		ExtraArguments: map[inventory.Role][]string{inventory.Controller: {"--max-replica-mib", "1"}},
	})
	require.NoError(t, c.Stop(c.ListNames(inventory.Gateway)...))
	c.mustWrite(t, "large", newTenantCreation("10.0.0.0/16"))
	portCount := 0
	waitUntil(t, func(collect *assert.CollectT) {
		creations := []*fathomv1.Operation{newPortCreation(formatPortName(portCount), "")}
		// 9,000 ports take over 1 MiB.
		for portCount++; portCount < 9000 && len(creations) < 1000; portCount++ {
			creations = append(creations, newPortCreation(formatPortName(portCount), ""))
		}
		_, err := c.client.Write(t.Context(), newWrite("large", creations...))
		require.ErrorContains(collect, err, "the tenants take 1 MiB")
	})
}
