package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The tests in this file assert the limits that follow from Terraform's order of operations, which a provider cannot
// see. In each, the plan shows the deletions, the apply ends with an error, and a further apply completes the change.

func TestCreateBeforeDestroyOnATenantThatKeepsItsNameFailsAfterItsPortsAreDeleted(t *testing.T) {
	w := newWorkspace(t)
	w.applyConfiguration(formatNetwork("acme", createBeforeDestroy))
	output := w.runFailingApply("-replace fathom_tenant.main")
	require.Contains(t, output, "fathom_port.vm[0] must be replaced")
	require.Contains(t, output, "already exists")
	require.Empty(t, w.listPortIDs())
	w.applyConfiguration(formatNetwork("acme", ""))
	require.Len(t, w.listPortIDs(), 2)
}

func TestSubnetDeletionThatPrecedesTheUpdateOfItsPortFails(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(formatSubnet("old", "10.1.0.0/24") + formatPort("[cidrhost(fathom_subnet.old.prefix, 99)]", "null"))
	t.Log("the port's former dependency orders its update after the deletion")
	movedPort := formatPort(`["10.0.0.10"]`, "null")
	require.Contains(t, w.requireRefusal(movedPort, "ports still use"), "-target")
	w.runCommand("tofu apply -auto-approve -target fathom_port.db")
	w.applyInPlace(movedPort)
}

func TestPortWithANewLabelIsDeletedAfterItsCreationHasFailed(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	const guest = `
	resource "terraform_data" "guest" {
		triggers_replace = %s
		provisioner "local-exec" {
			when    = destroy
			command = "timeout 120 sh -c 'until grep -qE \"port.sql: Creation (errored|complete)\" apply.json; do sleep 0.1; done'"
		}
	}`
	w.applyConfiguration(dualStackPort + fmt.Sprintf(guest, "fathom_port.db.id"))
	t.Log("the port's deletion follows that of its guest, which waits for the creation's result")
	relabeled := editText(dualStackPort, `"db" {`, `"sql" {`) + fmt.Sprintf(guest, "null")
	w.writeFile("main.tf", relabeled)
	output := w.runFailingApply("-json > apply.json && cat apply.json")
	require.Contains(t, output, "fathom_port.db: Plan to delete")
	require.Contains(t, output, "add a moved block")
	require.Empty(t, w.listPortIDs())
	w.applyConfiguration(relabeled)

	t.Log("a moved block keeps the port")
	w.applyInPlace(dualStackPort + fmt.Sprintf(guest, "null") + "\nmoved {\nfrom = fathom_port.sql\nto = fathom_port.db\n}")
}

func TestReplacementThatFailsAfterItsDeletionIsRepeated(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(dualStackPort)
	w.writeFile("main.tf", editText(dualStackPort, "10.0.0.10", "10.9.0.10"))
	output := w.runFailingApply("-replace fathom_port.db")
	require.Contains(t, output, "fathom_port.db will be replaced")
	require.Contains(t, output, "is not in any subnet")
	require.Empty(t, w.listPortIDs())
	require.Contains(t, w.applyConfiguration(dualStackPort), "1 added")
}
