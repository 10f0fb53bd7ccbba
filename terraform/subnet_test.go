package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const renumberingAdvice = "create_before_destroy = true"

func TestSubnetInUseIsRenamed(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(formatTwoSubnets("a", "b", 1))
	w.runCommand("fathom port create unmanaged -t acme --subnet a")
	expected := w.getPort("vm-1")
	w.applyInPlace(formatTwoSubnets("c", "b", 1))
	t.Log("the rename waits for that of the subnet that has the name")
	w.applyInPlace(formatTwoSubnets("b", "d", 1))
	require.EqualExportedValues(t, expected, w.getPort("vm-1"))

	t.Log("the subnet's last ports are deleted between the plan and the rename")
	w.runCommand("fathom port delete unmanaged -t acme")
	w.writeFile("main.tf", editText(formatTwoSubnets("d", "e", 1), "count   = 2", "count = 0"))
	w.runCommand("tofu plan -out saved.tfplan && for name in vm-0 vm-1; do fathom port delete $name -t acme; done && tofu apply saved.tfplan")
	w.requireEmptyPlan()
}

func TestRefusedRenumberingKeepsThePortsAndSaysHowToRenumber(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(formatTwoSubnets("a", "b", 1))
	require.Contains(t, w.requireFailure(formatTwoSubnets("a", "b", 2), "has ports"), renumberingAdvice)
	require.Contains(t, w.requireFailure(formatTwoSubnets("c", "d", 2), "ports still use"), renumberingAdvice)

	t.Log("the advice works after these failures")
	w.applyInPlace(formatRenumberableSubnets("c", "e", 3))
	require.Contains(t, w.getPort("vm-1").Addresses[0], "10.3.0.")
}

func TestCreateBeforeDestroyRenumbersASubnetWithItsPorts(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	fixedPort := formatPort("[cidrhost(fathom_subnet.net[0].prefix, 99)]", `["subnet-2"]`)
	w.applyConfiguration(formatRenumberableSubnets("a", "b", 1) + fixedPort)
	require.Contains(t, w.applyInPlace(formatRenumberableSubnets("c", "d", 2)+fixedPort), "2 added, 3 changed, 2 destroyed")
	require.Contains(t, w.getPort("vm-1").Addresses[0], "10.2.0.")
	require.Equal(t, []string{"10.2.0.99", "fd00::2"}, w.getPort("db").Addresses)

	t.Log("the plan is saved, and no two resources are changed concurrently")
	expectedIDs := w.listPortIDs()
	w.writeFile("main.tf", formatRenumberableSubnets("e", "f", 3)+fixedPort)
	w.runCommand("tofu plan -parallelism 1 -out saved.tfplan && tofu apply -parallelism 1 saved.tfplan")
	w.requireEmptyPlan()
	require.Equal(t, expectedIDs, w.listPortIDs())

	t.Log("the subnets belong to another alias")
	w.applyInPlace(`provider "fathom" { alias = "second" }` +
		editText(formatRenumberableSubnets("g", "h", 4), "prefix =", "provider = fathom.second\nprefix =") + fixedPort)
}

func TestFailedRenumberingKeepsThePorts(t *testing.T) {
	t.Parallel()
	renumbered := formatRenumberableSubnets("c", "d", 2)
	for name, test := range map[string]struct{ command, configuration, expectedMessage string }{
		"too few addresses": {"true", editText(renumbered, "/24", "/30"), "has no free address"},
		"unmanaged port":    {"fathom port create unmanaged -t acme --subnet a", renumbered, "ports still use 1"},
		"overlap":           {"true", formatRenumberableSubnets("c", "d", 0), "overlaps subnet subnet-1"},
		"tainted subnet":    {"tofu taint 'fathom_subnet.net[0]'", formatTwoSubnets("a", "b", 1), "ports still use 2"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t).withDualStackTenant()
			w.applyConfiguration(formatTwoSubnets("a", "b", 1))
			w.runCommand(test.command)
			w.requireFailure(test.configuration, test.expectedMessage)
		})
	}
}

func TestDependentUpdateThatLeavesASubnetTooLateKeepsThePorts(t *testing.T) {
	t.Parallel()
	for name, dependent := range map[string]string{
		"port":  formatPort("[cidrhost(fathom_subnet.net[0].prefix, 9%d)]", "null"),
		"route": editText(egressRoute, "0.0.0.0/0", "10.%d.0.0/25", "db.id", "vm[0].id"),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t).withDualStackTenant()
			w.applyConfiguration(formatTwoSubnets("a", "b", 1) + fmt.Sprintf(dependent, 2))
			w.requireFailure(formatTwoSubnets("c", "d", 2)+fmt.Sprintf(dependent, 3), "ports still use")
		})
	}
}

func TestPortLeavesASubnetThatIsRemoved(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	configure := func(name, prefix string) string {
		return editText(formatSubnet(name, prefix), "}", createBeforeDestroy+"}") +
			formatPort(`["10.0.0.10"]`, "[fathom_subnet."+name+".name]")
	}
	w.applyConfiguration(configure("first", "10.1.0.0/24"))
	w.applyInPlace(configure("second", "10.2.0.0/24"))
	require.Equal(t, []string{"10.0.0.10", "10.2.0.2"}, w.getPort("db").Addresses)
	w.requireRefusal(configure("third", "10.2.0.0/16"), "overlaps subnet second")
}

func TestOnlyEmptySubnetsExchangeTheirNames(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	withoutPorts := func(configuration string) string { return editText(configuration, "count   = 2", "count = 0") }
	w.applyConfiguration(withoutPorts(formatTwoSubnets("a", "b", 1)))
	w.applyConfiguration(withoutPorts(formatTwoSubnets("b", "a", 1)))
	require.Contains(t, w.runCommand("fathom subnet get b -t acme"), "10.1.0.0/24")

	w.applyConfiguration(formatTwoSubnets("b", "a", 1))
	w.runCommand("fathom port create unmanaged -t acme --subnet a")
	w.requireRefusal(formatTwoSubnets("a", "b", 1), "apply an unused value first")
}

func TestSubnetChangeOutlastsAConcurrentPortUpdate(t *testing.T) {
	// delayedPort takes the port's address, and a command that precedes each change of that address.
	const delayedPort = `
	resource "terraform_data" "delay" {
		triggers_replace = %[1]q
		provisioner "local-exec" { command = %[2]q }
	}
	resource "fathom_port" "db" {
		tenant     = "acme"
		name       = "db"
		addresses  = [%[1]q]
		depends_on = [terraform_data.delay]
	}`
	t.Parallel()
	for name, test := range map[string]struct{ subnet, delay, expectedSummary string }{
		"deletion":   {"", "sleep 7", "1 added, 1 changed, 2 destroyed"},
		"new prefix": {formatSubnet("old", "10.2.0.0/24"), "sleep 1", "1 added, 2 changed, 1 destroyed"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t).withDualStackTenant()
			// The refusals have another text in a tenant with a load balancer.
			w.runCommand("fathom load-balancer create unrelated -t acme --backend-tag web")
			w.applyConfiguration(formatSubnet("old", "10.1.0.0/24"))
			w.applyConfiguration(formatSubnet("old", "10.1.0.0/24") + fmt.Sprintf(delayedPort, "10.1.0.99", "true"))
			require.Contains(t, w.applyInPlace(test.subnet+fmt.Sprintf(delayedPort, "10.0.0.10", test.delay)), test.expectedSummary)
		})
	}
}
