package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireRefusal requires that an apply of configuration fails without a write to the tenant acme.
func (w *workspace) requireRefusal(configuration, expectedMessage string) {
	w.t.Helper()
	expectedVersion := w.getTenantVersion()
	w.requireFailure(configuration, expectedMessage)
	require.Equal(w.t, expectedVersion, w.getTenantVersion())
}

func TestSubnetIsRenumberedWithAllItsPorts(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(fmt.Sprintf(twoSubnets, "a", "b", 1))
	w.applyConfiguration(fmt.Sprintf(twoSubnets, "c", "d", 2))
	require.Contains(t, w.runCommand("bin/fathom port get vm-1 -t acme"), "10.2.0.")

	t.Log("one port leaves the configuration, and no two resources are planned concurrently")
	w.writeFile("main.tf", strings.Replace(fmt.Sprintf(twoSubnets, "e", "f", 3), "count   = 2", "count = 1", 1))
	w.runCommand("tofu plan -parallelism 1 -out saved.tfplan && tofu apply -parallelism 1 saved.tfplan")
	w.applyConfiguration(fmt.Sprintf(twoSubnets, "e", "f", 3))

	t.Log("the new prefix has too few addresses")
	w.requireRefusal(strings.Replace(fmt.Sprintf(twoSubnets, "g", "h", 4), "/24", "/30", 1), "has no free address")

	t.Log("the subnet is tainted")
	w.writeFile("main.tf", fmt.Sprintf(twoSubnets, "e", "f", 3))
	w.runCommand("tofu taint 'fathom_subnet.net[0]' && " +
		"tofu apply -auto-approve -replace 'fathom_port.vm[0]' -replace 'fathom_port.vm[1]'")

	t.Log("the subnet has a port outside Terraform")
	w.runCommand("bin/fathom port create unmanaged -t acme --subnet e")
	w.requireRefusal(fmt.Sprintf(twoSubnets, "g", "h", 4), `such as port "unmanaged"`)
}

func TestRemovedSubnetWithAnUnmanagedPortDeletesNothing(t *testing.T) {
	w := newDualStackWorkspace(t)
	configuration := `resource "fathom_subnet" "first" {
		tenant = "acme"
		name   = "first"
		prefix = "10.1.0.0/24"
	}` + strings.Replace(dualStackPort, `"subnet-2"`, "fathom_subnet.first.name", 1)
	w.applyConfiguration(configuration)
	w.runCommand("bin/fathom port create unmanaged -t acme --subnet first")
	w.requireRefusal(strings.ReplaceAll(configuration, "first", "second"), `such as port "unmanaged"`)
	w.requireRefusal(strings.NewReplacer("first", "second", "10.1.", "10.2.").Replace(configuration), `such as port "unmanaged"`)

	t.Log("the subnet is renumbered, and the replacement names no subnet")
	w.requireRefusal(strings.NewReplacer("10.1.", "10.2.", `addresses = ["10.0.0.10"]`, "",
		"subnets   = [fathom_subnet.first.name]", "depends_on = [fathom_subnet.first]").Replace(configuration), `such as port "unmanaged"`)
}

func TestReplacedTenantWithUnmanagedResourcesDeletesNothing(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	configuration := `resource "fathom_tenant" "main" { name = "acme" }
	provider "fathom" { alias = "second" }
	resource "fathom_subnet" "main" {
		tenant = fathom_tenant.main.id
		name   = "subnet-2"
		prefix = "10.0.0.0/24"
	}
	resource "fathom_route" "egress" {
		provider = fathom.second
		tenant   = fathom_tenant.main.id
		name     = "egress"
		prefix   = "0.0.0.0/0"
		next_hop = fathom_port.db.id
	}` + strings.ReplaceAll(dualStackPort+denyRule, `"acme"`, "fathom_subnet.main.tenant")
	w.applyConfiguration(configuration)
	renamed := strings.Replace(configuration, `"acme"`, `"new"`, 1)
	for kind, flags := range map[string]string{
		"port": "", "subnet": "--prefix 10.9.0.0/24", "rule": "--direction ingress --action deny",
		"route": "--prefix 192.0.2.0/24 --next-hop drop",
	} {
		w.runCommand(fmt.Sprintf("bin/fathom %s create unmanaged -t acme %s", kind, flags))
		w.requireRefusal(renamed, fmt.Sprintf(`such as %s "unmanaged"`, kind))
		w.runCommand(fmt.Sprintf("bin/fathom %s delete unmanaged -t acme", kind))
	}
	t.Log("a creation deletes no unmanaged resource of its name, and a tainted port is checked too")
	w.runCommand("tofu taint fathom_rule.deny && tofu taint fathom_port.db && bin/fathom port create extra -t acme")
	w.requireRefusal(renamed+`
	resource "fathom_port" "extra" {
		tenant = fathom_subnet.main.tenant
		name   = "extra"
	}`, `such as port "extra"`)
	w.runCommand("bin/fathom port delete extra -t acme")
	require.Contains(t, w.applyConfiguration(renamed), "5 added, 0 changed, 5 destroyed")
}

func TestTenantOfAnotherClusterBlocksNoReplacement(t *testing.T) {
	w, other := newDualStackWorkspace(t), newWorkspace(t)
	w.applyConfiguration(dualStackPort)
	w.applyConfiguration(fmt.Sprintf(`provider "fathom" {
		alias  = "other"
		config = "%s/cluster/client.yaml"
	}
	resource "fathom_tenant" "other" {
		provider = fathom.other
		name     = "acme"
	}`, other.directory) + strings.Replace(dualStackPort, `"subnet-2"]`, `"subnet-1"]`+"\ndepends_on = [fathom_tenant.other]", 1))
}
