package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatNetwork returns a tenant with two subnets and two ports, all of whose names start with the tenant's.
func formatNetwork(tenantName string, maxPortCount int) string {
	network := strings.NewReplacer(`"acme"`, "fathom_tenant.main.id", `"vm-`, `"`+tenantName+"-vm-").
		Replace(fmt.Sprintf(twoSubnets, tenantName+"-a", tenantName+"-b", 1))
	return fmt.Sprintf("resource \"fathom_tenant\" \"main\" {\nname = %q\nmax_ports = %d\n}", tenantName, maxPortCount) + network
}

func TestInvalidNewTenantDeletesNothing(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	w.applyConfiguration(formatNetwork("acme", 2))
	w.requireRefusal(formatNetwork("new", 1), "its quota of 1 ports")
	w.requireRefusal(strings.Replace(formatNetwork("new", 2), "${count.index}.0/24", "0.0/24", 1), "overlaps subnet")
}

func TestTaintedResourcesAreRenamed(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	const taint = "tofu taint 'fathom_port.vm[0]' && tofu taint 'fathom_subnet.net[0]'"
	w.applyConfiguration(formatNetwork("acme", 2))
	w.runCommand(taint)
	w.requireRefusal(strings.Replace(formatNetwork("new", 2), "subnets =", `host = ["absent", "host-1"][count.index]`+"\nsubnets =", 1),
		`host "absent"`)
	w.applyConfiguration(strings.Replace(formatNetwork("acme", 2), "acme-a", "acme-c", 1))
	for name, flag := range map[string]string{"first": "", "second": "-refresh=false"} {
		w.writeFile("main.tf", formatNetwork(name, 2))
		require.Contains(t, w.runCommand(taint+" && tofu apply -auto-approve "+flag), "5 added, 0 changed, 5 destroyed")
	}
}

func TestSavedPlanIsAppliedWithoutItsRecord(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	const savePlan = "tofu plan -out saved.tfplan && rm -r .terraform && "
	w.applyConfiguration(formatNetwork("old", 3))
	w.writeFile("main.tf", formatNetwork("acme", 3))
	require.Contains(t, w.runCommand(savePlan+"tofu apply saved.tfplan"), "validated only one at a time")

	t.Log("each replacement still has its dry run")
	w.runCommand("bin/fathom port create used-0 -t acme && bin/fathom port delete acme-vm-1 -t acme")
	w.writeFile("main.tf", `provider "fathom" { wait_timeout = "1s" }`+"\n"+strings.Replace(formatNetwork("acme", 3), "acme-vm", "used", 1))
	require.Contains(t, w.runCommand(savePlan+"! tofu apply saved.tfplan"), "The replacement would fail")
	w.runCommand("bin/fathom port get acme-vm-0 -t acme")
}

func TestPortLeavesAReplacedSubnetInPlace(t *testing.T) {
	w := newDualStackWorkspace(t)
	configure := func(name string, octet int, address string) string {
		return fmt.Sprintf(twoSubnets, name, name+"2", octet) + strings.Replace(dualStackPort, `"10.0.0.10"`, address, 1)
	}
	w.applyConfiguration(configure("a", 1, `"10.0.0.10"`))
	w.applyConfiguration(configure("a", 1, `"10.1.0.99"`))
	require.Contains(t, w.applyConfiguration(configure("b", 2, `"10.0.0.10"`)), "4 added, 1 changed, 4 destroyed")

	t.Log("the update depends on the subnet, so it needs create_before_destroy")
	const address = "cidrhost(fathom_subnet.net[0].prefix, 99)"
	w.applyConfiguration(configure("b", 2, address))
	w.requireRefusal(strings.Replace(configure("b", 3, address), "vm-", "new-", 1), `has port "db"`)
	w.applyConfiguration(strings.Replace(configure("c", 3, address), "count  = 2", "count = 2\nlifecycle { create_before_destroy = true }", 1))
}

func TestReplacedPortsTakeEachOthersNames(t *testing.T) {
	w := newDualStackWorkspace(t)
	const ports = `locals { numbers = [%s] }
	resource "fathom_port" "vm" {
		count     = length(local.numbers)
		tenant    = "acme"
		name      = "vm-${local.numbers[count.index]}"
		addresses = ["10.0.0.${local.numbers[count.index]}"]
	}`
	for _, numbers := range []string{"2, 3, 4, 5", "3, 4, 5", "5, 3, 4"} {
		w.applyConfiguration(fmt.Sprintf(ports, numbers))
	}
	w.writeFile("main.tf", fmt.Sprintf(ports, "3, 4, 5"))
	w.runCommand("tofu plan -out saved.tfplan && rm -r .terraform && tofu apply saved.tfplan")
}

func TestReplacementUsesASubnetOfAnotherAlias(t *testing.T) {
	w := newDualStackWorkspace(t)
	configuration := `provider "fathom" { alias = "second" }` + strings.Replace(twoSubnets, "count  = 2", "count = 2\nprovider = fathom.second", 1)
	w.applyConfiguration(fmt.Sprintf(configuration, "a", "b", 1))
	w.applyConfiguration(fmt.Sprintf(configuration, "c", "d", 2))
}

func TestPortMovesBetweenTwoReplacedTenants(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	const tenants = "resource \"fathom_tenant\" \"all\" {\ncount = 2\nname = \"%s-${count.index}\"\n}"
	network := strings.NewReplacer(`tenant = "acme"`, "tenant = fathom_tenant.all[count.index].id",
		`"acme"`, "fathom_subnet.net[0].tenant").Replace(fmt.Sprintf(twoSubnets, "a", "b", 1))
	w.applyConfiguration(fmt.Sprintf(tenants, "old") + network)
	w.applyConfiguration(fmt.Sprintf(tenants, "new") + strings.ReplaceAll(network, "net[0]", "net[1]"))
}

func TestConflictIsRefusedWithARestrictedToken(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(dualStackPort)
	w.runCommand("bin/fathom port create used -t acme")
	for name, flags := range map[string]string{"scheduler": "--scheduler", "host": "--host host-1 --tenant acme"} {
		w.runCommand(fmt.Sprintf("bin/fathom token create %[1]s --write-config %[1]s.yaml %s", name, flags))
		provider := fmt.Sprintf("provider \"fathom\" {\nconfig = \"%s.yaml\"\nwait_timeout = \"1s\"\n}", name)
		w.requireRefusal(provider+strings.Replace(dualStackPort, `= "db"`, `= "used"`, 1), "already exists")
		w.writeFile("main.tf", provider+strings.Replace(dualStackPort, `= "db"`, `= "`+name+`"`, 1))
		w.runCommand("tofu apply -auto-approve")
	}
}
