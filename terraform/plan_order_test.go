package main

import (
	"fmt"
	"strings"
	"testing"
)

const secondTenant = `
	resource "fathom_tenant" "second" { name = "second" }`

func TestResourcesOfTwoNewTenantsAreToldApart(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	w.applyConfiguration(formatNetwork("acme", 2))
	w.requireRefusal(strings.Replace(formatNetwork("new", 2), "/24", "/30", 1)+secondTenant, "has no free address")
	t.Log("the tenant is split, and both parts get one prefix")
	w.applyConfiguration(strings.NewReplacer("${count.index}.0/24", "0.0/24", "tenant = fathom_tenant.main.id",
		"tenant = [fathom_tenant.main.id, fathom_tenant.second.id][count.index]").Replace(formatNetwork("new", 2)) + secondTenant)
}

func TestForgottenPortKeepsItsTenant(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	w.applyConfiguration(formatNetwork("acme", 3) + "\nresource \"fathom_port\" \"db\" {\ntenant = fathom_subnet.net[0].tenant\nname = \"db\"\n}")
	w.requireRefusal(formatNetwork("new", 3)+"\nremoved { from = fathom_port.db }", `such as port "db"`)
}

func TestReplacementAllocatesNoRequestedAddress(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	const fixedPorts = `
	resource "fathom_port" "fixed" {
		count      = 2
		tenant     = fathom_tenant.main.id
		name       = "fixed-${count.index}"
		addresses  = ["10.1.0.${%d + count.index}"]
		depends_on = [fathom_port.vm]
	}`
	w.applyConfiguration(formatNetwork("acme", 4) + fmt.Sprintf(fixedPorts, 4))
	w.applyConfiguration(formatNetwork("new", 4) + fmt.Sprintf(fixedPorts, 2))
}

func TestPortMovesToATenantWithItsFirstSubnet(t *testing.T) {
	w := newDualStackWorkspace(t)
	const port = "\nresource \"fathom_port\" \"db\" {\nname = \"db\"\ntenant = %s\n}"
	w.applyConfiguration(secondTenant + fmt.Sprintf(port, `"acme"`))
	w.applyConfiguration(secondTenant + fmt.Sprintf(port, "fathom_subnet.net[0].tenant") +
		strings.ReplaceAll(fmt.Sprintf(twoSubnets, "a", "b", 1), "acme", "second"))
}

func TestPendingUpdateDelaysNoUnrelatedReplacement(t *testing.T) {
	w := newDualStackWorkspace(t)
	const network = `
	resource "fathom_route" "peer" {
		tenant   = "acme"
		name     = "peer"
		prefix   = "10.%d.0.0/24"
		next_hop = fathom_port.db.id
	}
	resource "fathom_subnet" "other" {
		tenant = fathom_route.peer.tenant
		name   = "other"
		prefix = "10.%d.0.0/24"
	}`
	w.applyConfiguration(dualStackPort + fmt.Sprintf(network, 2, 1))
	w.applyConfiguration(strings.Replace(dualStackPort, `= "db"`, `= "sql"`, 1) + fmt.Sprintf(network, 3, 2))
}

func TestAbsentPortIsReplacedWhileItsDeletionIsPending(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(dualStackPort)
	w.writeFile("main.tf", `provider "fathom" { wait_timeout = "1s" }`+strings.Replace(dualStackPort, `= "db"`, `= "sql"`, 1))
	w.runCommand("bin/fathom port create web -t acme --host host-2 --wait && bin/fathom dev kill --dir cluster simhost-1")
	w.runCommand("bin/fathom port delete db -t acme && tofu apply -auto-approve && bin/fathom port get sql -t acme")
}

func TestPortIsReplacedInAnUnknownExistingTenant(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(dualStackPort)
	w.applyConfiguration(`resource "terraform_data" "source" { input = "acme" }` +
		strings.Replace(dualStackPort, `"acme"`, "terraform_data.source.output", 1))
}

func TestTwoAliasesCannotGiveOneNameToTwoPorts(t *testing.T) {
	w := newDualStackWorkspace(t)
	const ports = `provider "fathom" { alias = "second" }
	resource "fathom_port" "first" {
		tenant = "acme"
		name   = %q
	}
	resource "fathom_port" "second" {
		provider = fathom.second
		tenant   = "acme"
		name     = %q
	}`
	w.applyConfiguration(fmt.Sprintf(ports, "a", "b"))
	w.requireRefusal(fmt.Sprintf(ports, "c", "c"), "already exists")
}

func TestPortsWithAddressesAndSubnetsAreReplaced(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	const ports = `
	resource "fathom_port" "dual" {
		count     = 2
		tenant    = fathom_tenant.main.id
		name      = "dual-${count.index}"
		addresses = ["10.1.${count.index}.%d"]
		subnets   = [fathom_subnet.net[1 - count.index].name]
	}`
	w.applyConfiguration(formatNetwork("acme", 4) + fmt.Sprintf(ports, 99))
	w.applyConfiguration(formatNetwork("new", 4) + fmt.Sprintf(ports, 2))
}
