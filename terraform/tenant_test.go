package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const forceReplace = "force_replace = true"

func TestRenamingATenantWithPortsNeedsForceReplace(t *testing.T) {
	w := newWorkspace(t)
	const port = "\nresource \"fathom_port\" %[1]q {\ntenant = fathom_subnet.net[0].tenant\nname = %[1]q\n}"
	w.applyConfiguration(formatNetwork("acme", "") + fmt.Sprintf(port, "db"))
	renamed := formatNetwork("acme-new", "")
	for _, configuration := range []string{
		renamed,
		formatNetwork("acme-new", "force_replace = false"),
		editText(renamed, "fathom_tenant.main.id", "fathom_tenant.main.name"),
		editText(renamed, `"acme-new"`, "terraform_data.name.output") + "\n" + `resource "terraform_data" "name" { input = "acme-new" }`,
		renamed + fmt.Sprintf(port, "web") + "\nremoved { from = fathom_port.db }",
	} {
		w.requireRefusal(configuration, `replaces tenant "acme" and deletes its 3 ports; keep the name, or set `+forceReplace)
	}
	w.writeFile("main.tf", renamed)
	require.Contains(t, w.runCommand("! tofu plan -refresh=false -out saved.tfplan"), forceReplace)

	t.Log("neither the option nor another spelling of the name causes a write")
	expectedVersion := w.getTenantVersion()
	w.applyInPlace(formatNetwork("acme", forceReplace) + fmt.Sprintf(port, "db"))
	w.applyInPlace(formatNetwork(" acme ", "") + fmt.Sprintf(port, "db"))
	require.Equal(t, expectedVersion, w.getTenantVersion())
}

func TestTenantWithoutPortsIsRenamed(t *testing.T) {
	w := newWorkspace(t)
	withoutPorts := func(name string) string { return editText(formatNetwork(name, ""), "count   = 2", "count = 0") }
	w.applyConfiguration(withoutPorts("acme-old"))
	require.Contains(t, w.applyConfiguration(withoutPorts("acme")), "3 added, 0 changed, 3 destroyed")

	t.Log("a port outside Terraform counts, also if it is created after the plan")
	w.writeFile("main.tf", withoutPorts("acme-new"))
	w.shortenWaitTimeout()
	w.runCommand("tofu plan -out saved.tfplan && fathom port create unmanaged -t acme")
	w.requireRefusal(withoutPorts("acme-new"), forceReplace)
	require.Contains(t, w.runFailingApply("saved.tfplan"), "ports still use")
	w.getPort("unmanaged")
}

func TestForceReplaceRenamesATenant(t *testing.T) {
	w := newWorkspace(t)
	const dependents = `
	provider "fathom" { alias = "second" }
	resource "fathom_port" "db" {
		tenant    = fathom_tenant.main.id
		name      = "db"
		host      = "host-1"
		addresses = [cidrhost(fathom_subnet.net[0].prefix, 99)]
		subnets   = [fathom_subnet.net[1].name]
	}`
	configure := func(name string) string {
		return formatNetwork(name, forceReplace) + dependents +
			editText(denyRule+egressRoute, `"acme"`, "fathom_tenant.main.id\nprovider = fathom.second")
	}
	w.applyConfiguration(configure("acme-first"))
	w.writeFile("main.tf", configure("acme-second"))
	require.Contains(t, w.runCommand("tofu plan -out saved.tfplan && tofu apply saved.tfplan"), "8 added, 0 changed, 8 destroyed")

	t.Log("resources are tainted, and the state is not refreshed")
	w.writeFile("main.tf", configure("acme"))
	w.runCommand("tofu taint fathom_port.db && tofu taint 'fathom_subnet.net[0]'")
	require.Contains(t, w.runCommand("tofu apply -auto-approve -refresh=false"), "8 added, 0 changed, 8 destroyed")
	w.requireEmptyPlan()
	require.Equal(t, []string{"10.1.0.99", "10.1.1.2"}, w.getPort("db").Addresses)
	require.NotContains(t, w.runCommand("fathom tenant list"), "acme-")
}

func TestForceReplaceSplitsATenant(t *testing.T) {
	w := newWorkspace(t)
	w.applyConfiguration(formatNetwork("acme", ""))
	w.applyConfiguration(editText(formatNetwork("acme-new", forceReplace), "${count.index}.0/24", "0.0/24",
		"fathom_tenant.main.id", "[fathom_tenant.main.id, fathom_tenant.second.id][count.index]", "net[0]", "net[count.index]") +
		"\n" + `resource "fathom_tenant" "second" { name = "acme-second" }`)
	w.runCommand("fathom port get vm-0 -t acme-new && fathom port get vm-1 -t acme-second")
}

func TestForceReplaceDeletesNoUnmanagedResource(t *testing.T) {
	w := newWorkspace(t)
	w.applyConfiguration(formatNetwork("acme", ""))
	w.runCommand(`fathom subnet create unmanaged -t acme --prefix 10.9.0.0/24 && fathom port create unmanaged -t acme --subnet unmanaged &&
		fathom rule create unmanaged -t acme --direction ingress --action deny &&
		fathom route create unmanaged -t acme --prefix 192.0.2.0/24 --next-hop drop`)
	w.requireRefusal(formatNetwork("acme-new", ""), forceReplace)
	w.writeFile("main.tf", formatNetwork("acme-new", forceReplace))
	require.Contains(t, w.runFailingApply(""), "has 1 subnets, 1 ports, 1 rules and 1 routes that the plan does not delete")
	w.runCommand("for kind in route rule port subnet; do fathom $kind delete unmanaged -t acme || exit 1; done")
	w.applyConfiguration(formatNetwork("acme-new", forceReplace))
}

func TestOnlyPlannedResourcesAreDeleted(t *testing.T) {
	w := newWorkspace(t)
	byName := managedTenant + strings.Replace(denyRule, `"acme"`, "fathom_tenant.acme.name", 1)
	w.applyConfiguration(byName)
	output, _ := w.tryCommand("tofu apply -auto-approve -replace fathom_tenant.acme")
	w.runCommand("fathom rule get deny --tenant acme")
	require.Contains(t, output, "has 1 rules that the plan does not delete")

	byID := strings.Replace(byName, "acme.name", "acme.id", 1)
	require.Contains(t, w.applyConfiguration(byID), "0 added, 1 changed, 0 destroyed")
	require.Contains(t, w.runCommand("tofu apply -auto-approve -replace fathom_tenant.acme"), "2 added, 0 changed, 2 destroyed")
	w.runCommand("fathom rule get deny --tenant acme")
}

func TestDefaultRuleIsRestored(t *testing.T) {
	w := newWorkspace(t)
	w.applyConfiguration(managedTenant)
	w.runCommand("fathom rule update allow-internal --tenant acme --remote-prefix 0.0.0.0/0")
	require.Contains(t, w.applyConfiguration(managedTenant), "0.0.0.0/0")
	require.NotContains(t, w.runCommand("fathom rule get allow-internal --tenant acme"), "0.0.0.0/0")
}

func TestTenantWhoseRenameIsRefusedCanBeRefreshedAndDestroyed(t *testing.T) {
	w := newWorkspace(t)
	w.applyConfiguration(formatNetwork("acme", ""))
	w.writeFile("main.tf", formatNetwork("acme-new", ""))
	require.Contains(t, w.runCommand("! tofu destroy -auto-approve"), "-refresh=false")
	w.runCommand("tofu apply -refresh-only -auto-approve")
	require.Len(t, w.listPortIDs(), 2)
	require.Contains(t, w.runCommand("tofu destroy -refresh=false -auto-approve"), "5 destroyed")
}
