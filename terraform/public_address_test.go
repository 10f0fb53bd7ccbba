package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	addressAndNAT = `
	resource "fathom_public_address" "web" {
		tenant = "acme"
		name   = "web"
	}
	resource "fathom_public_address" "egress" {
		tenant = "acme"
		name   = "egress"
	}
	resource "fathom_nat" "egress" {
		tenant           = "acme"
		name             = "egress"
		public_addresses = [fathom_public_address.egress.name]
	}`

	withAddress = "public_addresses = [fathom_public_address.web.name]"
	withNAT     = "nat = fathom_nat.egress.name"
)

func formatBlueAndGreenPorts(blueSettings, greenSettings string) string {
	return `
	resource "fathom_port" "blue" {
		tenant = "acme"
		name   = "blue"
		` + blueSettings + `
	}
	resource "fathom_port" "green" {
		tenant = "acme"
		name   = "green"
		` + greenSettings + `
	}`
}

func TestPublicAddressMovesBetweenPortsAndIsRemoved(t *testing.T) {
	w := newExclusiveWorkspace(t).withDualStackTenant()
	w.runCommand("fathom address-pool create default --prefix 203.0.113.0/24")
	w.applyConfiguration(addressAndNAT + formatBlueAndGreenPorts(withAddress, withNAT))
	addresses := w.getPort("blue").PublicIpAddresses
	require.Len(t, addresses, 1)
	require.NotEmpty(t, w.getPort("green").NatBlock)

	w.applyInPlace(addressAndNAT + formatBlueAndGreenPorts(withNAT, withAddress))
	require.Equal(t, addresses, w.getPort("green").PublicIpAddresses)
	require.Empty(t, w.getPort("green").NatBlock)

	w.runCommand("tofu state rm fathom_nat.egress fathom_public_address.web")
	w.runCommand("tofu import fathom_nat.egress acme/egress && tofu import fathom_public_address.web acme/web")
	w.requireEmptyPlan()

	w.applyInPlace(editText(addressAndNAT, `name   = "web"`, `name = "next"`+createBeforeDestroy) + formatBlueAndGreenPorts(withNAT, withAddress))
	require.Equal(t, []string{"next"}, w.getPort("green").PublicAddresses)

	// The plan keeps a reference by a literal name, so the deletion must not remove it.
	w.shortenWaitTimeout()
	w.requireFailure(formatBlueAndGreenPorts("", `public_addresses = ["next"]`), "first apply the removal of the references")
	w.restoreWaitTimeout()
	require.Equal(t, []string{"next"}, w.getPort("green").PublicAddresses)
	require.Empty(t, w.getPort("blue").Nat)
	w.applyInPlace(formatBlueAndGreenPorts("", ""))

	w.applyInPlace(addressAndNAT + formatBlueAndGreenPorts(withAddress+"\n"+withNAT, withNAT))
	w.applyInPlace(formatBlueAndGreenPorts("", ""))
	require.NotContains(t, w.runCommand("fathom public-address list --tenant acme"), "203.0.113")
}

func TestPortHasItsDNSName(t *testing.T) {
	w := newExclusiveWorkspace(t).withDualStackTenant()
	const output = `
	output "name" { value = fathom_port.blue.dns_name }`
	for _, test := range []struct{ name, expected string }{{"blue", "blue.internal"}, {"db", "db.internal"}, {"DB", ""}} {
		w.applyConfiguration(editText(formatBlueAndGreenPorts("", ""), `name   = "blue"`, `name = "`+test.name+`"`) + output)
		require.Equal(t, test.expected, strings.TrimSpace(w.runCommand("tofu output -raw name")))
	}
}
