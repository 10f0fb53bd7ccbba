package main

import "fmt"

const (
	createBeforeDestroy = "\nlifecycle { create_before_destroy = true }\n"

	managedTenant = `
	resource "fathom_tenant" "acme" { name = "acme" }`

	denyRule = `
	resource "fathom_rule" "deny" {
		tenant    = "acme"
		name      = "deny"
		direction = "ingress"
		action    = "deny"
		protocol  = "tcp"
		ports     = ["22"]
	}`

	dualStackPort = `
	resource "fathom_port" "db" {
		tenant    = "acme"
		name      = "db"
		host      = "host-1"
		addresses = ["10.0.0.10"]
		subnets   = ["subnet-2"]
	}`

	egressRoute = `
	resource "fathom_route" "egress" {
		tenant   = "acme"
		name     = "egress"
		prefix   = "0.0.0.0/0"
		next_hop = fathom_port.db.id
	}`
)

// formatSubnet returns the resource fathom_subnet.NAME.
func formatSubnet(name, prefix string) string {
	return fmt.Sprintf("\nresource \"fathom_subnet\" %[1]q {\ntenant = \"acme\"\nname = %[1]q\nprefix = %q\n}", name, prefix)
}

// formatTwoSubnets returns the subnets 10.OCTET.0.0/24 and 10.OCTET.1.0/24, and two ports in the first.
func formatTwoSubnets(firstName, secondName string, octet int) string {
	return fmt.Sprintf(`
	resource "fathom_subnet" "net" {
		count  = 2
		tenant = "acme"
		name   = [%q, %q][count.index]
		prefix = "10.%d.${count.index}.0/24"
	}
	resource "fathom_port" "vm" {
		count   = 2
		tenant  = fathom_subnet.net[0].tenant
		name    = "vm-${count.index}"
		subnets = [fathom_subnet.net[0].name]
	}`, firstName, secondName, octet)
}

// formatRenumberableSubnets is formatTwoSubnets with create_before_destroy on the subnets.
func formatRenumberableSubnets(firstName, secondName string, octet int) string {
	return editText(formatTwoSubnets(firstName, secondName, octet), "count  = 2", "count = 2"+createBeforeDestroy)
}

// formatNetwork returns fathom_tenant.main with further settings, and the resources of formatTwoSubnets in it.
func formatNetwork(tenantName, settings string) string {
	return fmt.Sprintf("resource \"fathom_tenant\" \"main\" {\nname = %q\n%s\n}", tenantName, settings) +
		editText(formatTwoSubnets("a", "b", 1), `"acme"`, "fathom_tenant.main.id")
}
