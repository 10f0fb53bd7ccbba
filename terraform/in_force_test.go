package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetriesAreHarmlessWhileAHostIsDown(t *testing.T) {
	w := newExclusiveWorkspace(t)
	w.runCommand("fathom tenant create acme --subnet 10.0.0.0/24")
	w.runCommand("fathom port create web --tenant acme --host host-1 --wait")
	w.killHosts()
	for _, ports := range []string{"22", "22-23"} {
		w.writeFile("main.tf", strings.Replace(denyRule, "22", ports, 1))
		expectedVersion := w.getTenantVersion() + 1
		for range 2 {
			output, err := w.tryCommand("tofu apply -auto-approve")
			require.Equal(t, expectedVersion, w.getTenantVersion(), output)
			require.NoError(t, err, output)
			require.Contains(t, output, "[host-1]")
			require.Contains(t, w.runCommand("tofu state show fathom_rule.deny"), "in_force = false")
		}
	}
	w.runCommand("tofu apply -auto-approve -replace fathom_rule.deny")

	t.Log("a postcondition turns the warning into an error, and taints nothing")
	postcondition := "lifecycle {\npostcondition {\ncondition = self.in_force\nerror_message = \"Unconfirmed.\"\n}\n}\n}"
	configuration := strings.NewReplacer(`"deny" {`, `"strict" {`, "\t}", postcondition).Replace(denyRule)
	configuration = denyRule + strings.Replace(configuration, `"deny"`, `"strict"`, 1)
	w.requireFailure(configuration, "Unconfirmed")
	expectedVersion := w.getTenantVersion()
	w.requireFailure(configuration, "Unconfirmed")

	w.restartHosts()
	w.applyConfiguration(configuration)
	require.Contains(t, w.runCommand("tofu state show fathom_rule.deny"), "in_force = true")
	require.Equal(t, expectedVersion, w.getTenantVersion())
}

func TestNextApplyWaitsAgainForADeletion(t *testing.T) {
	w := newExclusiveWorkspace(t)
	allowRule := strings.ReplaceAll(denyRule, "deny", "allow")
	w.applyConfiguration(managedTenant)
	w.runCommand("fathom subnet create main --tenant acme --prefix 10.0.0.0/24")
	w.runCommand("fathom port create web --tenant acme --host host-1 --wait")
	w.applyConfiguration(managedTenant + denyRule + allowRule)
	w.killHosts()

	w.writeFile("main.tf", managedTenant+denyRule)
	require.Contains(t, w.runCommand("tofu apply -auto-approve"), "[host-1]")
	expectedVersion := w.getTenantVersion()
	output := w.runCommand("tofu apply -auto-approve")
	require.NotContains(t, output, "No changes")
	require.Contains(t, output, "[host-1]")
	require.Contains(t, w.runCommand("tofu state show fathom_tenant.acme"), "in_force = false")

	t.Log("any resource of the tenant waits")
	require.Contains(t, w.runCommand("tofu apply -auto-approve -target fathom_rule.deny"), "[host-1]")

	w.restartHosts()
	require.NotContains(t, w.applyConfiguration(managedTenant+denyRule), "[host-1]")
	require.Contains(t, w.runCommand("tofu state show fathom_tenant.acme"), "in_force = true")
	require.Equal(t, expectedVersion, w.getTenantVersion())
}

func TestInForceCoversEveryHost(t *testing.T) {
	w := newExclusiveWorkspace(t).withDualStackTenant()
	requirePending := func(address string) {
		t.Helper()
		require.Contains(t, w.runCommand("tofu state show "+address), "in_force = false")
	}
	w.applyConfiguration(denyRule)
	w.runCommand("fathom host enroll silent --underlay-address 127.0.0.1:9")
	w.runCommand("fathom port create db -t acme --host silent --address 10.0.0.10")

	w.shortenWaitTimeout()

	t.Log("an import")
	w.writeFile("main.tf", strings.Replace(denyRule, "22", "23", 1)+dualStackPort)
	w.runCommand("tofu import fathom_port.db acme/db")
	requirePending("fathom_port.db")

	t.Log("a move to another host, and a saved update that the state lacks, as after an unknown outcome")
	w.runCommand("fathom rule update deny -t acme --ports 23")
	require.Contains(t, w.runCommand("tofu apply -auto-approve"), "0 added, 2 changed, 0 destroyed")
	requirePending("fathom_port.db")
	requirePending("fathom_rule.deny")
}

func TestWarningSaysHowToConfirmAFence(t *testing.T) {
	w := newExclusiveWorkspace(t).withDualStackTenant()
	w.runCommand("fathom port create web -t acme --host host-1 --wait")
	w.killHosts()
	w.writeFile("main.tf", denyRule)
	w.runCommand("fathom host fence host-1")
	require.Contains(t, w.runCommand("tofu apply -auto-approve"), "--stopped")
}
