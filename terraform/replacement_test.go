package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacementWithARefusedHostKeepsThePort(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	host := w.reserveHost()
	port := editText(dualStackPort, "host-1", host)
	w.applyConfiguration(port)
	expectedIDs := w.listPortIDs()

	t.Log("the host is cordoned after the plan")
	w.runCommand("tofu plan -replace fathom_port.db -out saved.tfplan && fathom host cordon " + host)
	require.Contains(t, w.runFailingApply("saved.tfplan"), "is cordoned")
	require.Equal(t, expectedIDs, w.listPortIDs())

	t.Log("the port moves to a tenant that the plan creates")
	moved := editText(formatNetwork("acme-new", ""), "count   = 2", "count = 0") + editText(port, `"acme"`, "fathom_subnet.net[0].tenant")
	w.requireRefusal(moved, "is cordoned")
	w.requireRefusal(editText(moved, host, "absent"), "no such host")

	t.Log("the port is tainted")
	w.runCommand("tofu taint fathom_port.db")
	w.requireRefusal(port, "is cordoned")
	w.runCommand("fathom host uncordon " + host)
	require.Contains(t, w.applyConfiguration(port), "1 added")
	require.NotEqual(t, expectedIDs, w.listPortIDs())
}

func TestRefusedReplacementDoesNotBlockADeletion(t *testing.T) {
	t.Parallel()
	for name, commands := range map[string]string{
		"failed replacement":     "fathom host cordon HOST && ! tofu apply -auto-approve -replace fathom_port.db",
		"successful replacement": "tofu apply -auto-approve -replace fathom_port.db && fathom host cordon HOST",
		"tainted port":           "tofu taint fathom_port.db && fathom host cordon HOST && tofu refresh",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t).withDualStackTenant()
			host := w.reserveHost()
			w.applyConfiguration(editText(dualStackPort, "host-1", host))
			w.runCommand(editText(commands, "HOST", host) + " && tofu destroy -auto-approve")
			require.Empty(t, w.listPortIDs())
		})
	}
}

func TestReplacementUsesWhatThePlanCreatesLater(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(dualStackPort)
	t.Log("a provisioner creates the subnet after the port's deletion")
	w.writeFile("main.tf", `resource "terraform_data" "setup" {
		provisioner "local-exec" {
			command = "timeout 120 sh -c 'while fathom port get db -t acme; do sleep 0.1; done' && fathom subnet create new -t acme --prefix 10.1.0.0/24"
		}
	}`+formatPort(`["10.1.0.10"]`, `["new"]`+"\ndepends_on = [terraform_data.setup]"))
	require.Contains(t, w.runCommand("tofu apply -auto-approve -replace fathom_port.db"), "2 added, 0 changed, 1 destroyed")

	t.Log("the port moves to a new tenant")
	w.applyConfiguration(editText(formatNetwork("acme-new", ""), "count   = 2", "count = 0") +
		editText(formatPort(`["10.1.0.10"]`, "[fathom_subnet.net[1].name]"), `"acme"`, "fathom_subnet.net[0].tenant"))
	require.Empty(t, w.listPortIDs())
	w.runCommand("fathom port get db -t acme-new")
}

func TestPortIsReplacedInAnUnknownExistingTenant(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(dualStackPort)
	output := w.applyConfiguration(`resource "terraform_data" "source" { input = "acme" }` +
		editText(dualStackPort, `"acme"`, "terraform_data.source.output"))
	require.Contains(t, output, "# forces replacement")
}

func TestReplacementIsCreatedBeforeTheDeletion(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(dualStackPort)
	w.writeFile("main.tf", editText(dualStackPort, `= "db"`, `= "sql"`+createBeforeDestroy, "10.0.0.10", "10.0.0.11"))
	require.Contains(t, w.runCommand("tofu apply -auto-approve -replace fathom_port.db"), "1 added, 0 changed, 1 destroyed")
	require.Equal(t, []uint64{w.getPort("sql").Id}, w.listPortIDs())
}
