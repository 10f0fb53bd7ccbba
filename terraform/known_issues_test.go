package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

func TestFailedReplacementKeepsThePort(t *testing.T) {
	w := newDualStackWorkspace(t)
	t.Log("the host is cordoned between the deletion and the creation")
	w.applyConfiguration(dualStackPort)
	w.requireFailure(`resource "terraform_data" "cordon" {
		provisioner "local-exec" {
			command = "while bin/fathom port get db -t acme; do sleep 0.1; done; bin/fathom host cordon host-1"
		}
	}`+strings.Replace(dualStackPort, `"subnet-2"]`, `"subnet-1"]`+"\ndepends_on = [terraform_data.cordon]", 1), "is cordoned")
	_, err := w.tryCommand("bin/fathom port get db -t acme")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

// See journal/terraform-plan-validation.md.
func TestKnownIssuePlanWithoutItsRecordEmptiesATenantThatItCannotDelete(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	w.applyConfiguration(formatNetwork("acme", 3))
	w.writeFile("main.tf", `provider "fathom" { wait_timeout = "1s" }`+"\n"+formatNetwork("new", 3))
	w.runCommand("bin/fathom port create unmanaged -t acme && tofu plan -out saved.tfplan && rm -r .terraform && ! tofu apply saved.tfplan")
	_, err := w.tryCommand("bin/fathom port get acme-vm-0 -t acme")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

// See journal/terraform-plan-validation.md.
func TestKnownIssueCreateBeforeDestroyFailsAfterThePortsAreDeleted(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	w.applyConfiguration(`provider "fathom" { wait_timeout = "5s" }` + "\n" +
		strings.Replace(formatNetwork("acme", 2), "}", "lifecycle { create_before_destroy = true }\n}", 1))
	require.Contains(t, w.runCommand("! tofu apply -auto-approve -replace fathom_tenant.main"), "already exists")
	_, err := w.tryCommand("bin/fathom port get acme-vm-0 -t acme")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

// See journal/terraform-plan-validation.md.
func TestKnownIssueUpdateLeavesASubnetAfterItsPortsAreDeleted(t *testing.T) {
	for expectedMessage, dependent := range map[string]string{
		"ports still use": strings.Replace(dualStackPort, `"10.0.0.10"`, "cidrhost(fathom_subnet.net[0].prefix, 9%d)", 1),
		"contains route": `
		resource "fathom_route" "peer" {
			tenant   = "acme"
			name     = "peer"
			prefix   = "10.%d.0.0/25"
			next_hop = fathom_port.vm[0].id
		}`,
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			w := newDualStackWorkspace(t)
			w.applyConfiguration(fmt.Sprintf(twoSubnets+dependent, "a", "b", 1, 2))
			w.requireFailure(`provider "fathom" { wait_timeout = "1s" }`+fmt.Sprintf(twoSubnets+dependent, "c", "d", 2, 3), expectedMessage)
			_, err := w.tryCommand("bin/fathom port get vm-0 -t acme")
			knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
		})
	}
}

// See journal/terraform-plan-validation.md.
func TestKnownIssueUpdateReleasesAnAddressAfterTheReplacementNeedsIt(t *testing.T) {
	w := newDualStackWorkspace(t)
	other := strings.NewReplacer("db", "web", "0.0.10", "0.0.%d", "}", "depends_on = [fathom_port.db]\n}").Replace(dualStackPort)
	w.applyConfiguration(dualStackPort + fmt.Sprintf(other, 20))
	w.requireFailure(`provider "fathom" { wait_timeout = "1s" }`+fmt.Sprintf(other, 21)+
		strings.NewReplacer(`= "db"`, `= "sql"`, "0.0.10", "0.0.20").Replace(dualStackPort), "is in use")
	_, err := w.tryCommand("bin/fathom port get db -t acme")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

// See journal/terraform-plan-validation.md.
func TestKnownIssueForgottenPortBesideANewOneCountsAsTainted(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	const port = "\nresource \"fathom_port\" %[1]q {\ntenant = fathom_subnet.net[0].tenant\nname = %[1]q\n}"
	w.applyConfiguration(formatNetwork("acme", 3) + fmt.Sprintf(port, "db"))
	w.requireFailure(`provider "fathom" { wait_timeout = "1s" }`+"\n"+formatNetwork("new", 3)+fmt.Sprintf(port, "web")+
		"\nremoved { from = fathom_port.db }", "ports still use")
	_, err := w.tryCommand("bin/fathom port get acme-vm-0 -t acme")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

// See journal/terraform-subnet-deletion-races-an-update.md.
func TestKnownIssueSubnetIsDeletedBeforeAnUpdateMovesItsPort(t *testing.T) {
	w := newDualStackWorkspace(t)
	const port = "\nresource \"fathom_port\" \"db\" {\ntenant = \"acme\"\nname = \"db\"\naddresses = [%s]\n}"
	w.applyConfiguration(fmt.Sprintf(oldSubnet, 1) + fmt.Sprintf(port, "cidrhost(fathom_subnet.old.prefix, 99)"))
	t.Log("the port's former dependency orders its update after the deletion")
	w.writeFile("main.tf", `provider "fathom" { wait_timeout = "1s" }`+fmt.Sprintf(port, `"10.0.0.10"`))
	output, err := w.tryCommand("tofu apply -auto-approve")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	require.Contains(t, output, "ports still use")
	w.runCommand("tofu apply -auto-approve -target fathom_port.db")
	w.applyConfiguration(fmt.Sprintf(port, `"10.0.0.10"`))
}

// See journal/terraform-new-label.md.
func TestKnownIssuePortWithANewLabelIsCreatedBeforeItsDeletion(t *testing.T) {
	w := newDualStackWorkspace(t)
	const guest = `resource "terraform_data" "guest" {
		triggers_replace = %s
		provisioner "local-exec" {
			when    = destroy
			command = "timeout 120 sh -c 'until grep -qE \"port.sql: Creation (errored|complete)\" apply.json; do sleep 0.1; done'"
		}
	}`
	w.applyConfiguration(dualStackPort + fmt.Sprintf(guest, "fathom_port.db.id"))
	t.Log("the port's deletion follows that of its guest, which waits for the creation's result")
	w.writeFile("main.tf", strings.Replace(dualStackPort, `"db" {`, `"sql" {`, 1)+fmt.Sprintf(guest, "null"))
	require.Contains(t, w.runCommand("! tofu apply -auto-approve -json > apply.json && cat apply.json"), "already exists")
	_, err := w.tryCommand("bin/fathom port get db -t acme")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	w.runCommand("tofu apply -auto-approve && bin/fathom port get db -t acme")
}

// See journal/terraform-added-subnets-keep-a-former-address.md.
func TestKnownIssuePortThatGainsSubnetsKeepsItsFormerAddress(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(strings.Replace(dualStackPort, `["subnet-2"]`, "null", 1))
	w.applyConfiguration(strings.NewReplacer("subnet-2", "subnet-1", "10.0.0.10", "10.0.0.11").Replace(dualStackPort))
	port := w.runCommand("bin/fathom port get db -t acme")
	require.Contains(t, port, "10.0.0.11")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, port, "10.0.0.10") })
}

// See journal/terraform-refuses-valid-plans.md.
func TestKnownIssueUnknownPrefixOfAnotherAliasMakesAPlanInconsistent(t *testing.T) {
	w := newDualStackWorkspace(t)
	const network = `provider "fathom" { alias = "second" }
	resource "terraform_data" "length" { input = %d }
	resource "fathom_subnet" "main" {
		provider = fathom.second
		tenant   = "acme"
		name     = "main"
		prefix   = "10.4.0.0/${terraform_data.length.output}"
	}
	resource "fathom_port" "db" {
		tenant    = "acme"
		name      = "db"
		subnets   = [fathom_subnet.main.name]
		addresses = %s
	}`
	w.applyConfiguration(fmt.Sprintf(network, 24, "null"))
	w.writeFile("main.tf", fmt.Sprintf(network, 23, `["10.4.1.10"]`))
	output, _ := w.tryCommand("tofu apply -auto-approve")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, output, "inconsistent final plan") })
	w.runCommand("tofu apply -auto-approve")
}
