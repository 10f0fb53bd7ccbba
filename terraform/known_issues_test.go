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
	expectDeletedPort := func(tenant string) {
		_, err := w.tryCommand("bin/fathom port get db -t " + tenant)
		knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	}

	t.Log("the host is cordoned between the deletion and the creation")
	w.applyConfiguration(dualStackPort)
	w.requireFailure(`resource "terraform_data" "cordon" {
		provisioner "local-exec" {
			command = "while bin/fathom port get db -t acme; do sleep 0.1; done; bin/fathom host cordon host-1"
		}
	}`+strings.Replace(dualStackPort, `"subnet-2"]`, `"subnet-1"]`+"\ndepends_on = [terraform_data.cordon]", 1), "is cordoned")
	expectDeletedPort("acme")

	t.Log("the replaced tenant has a port outside Terraform")
	configuration := `resource "fathom_tenant" "other" { name = "old" }
	resource "fathom_subnet" "other" {
		tenant = fathom_tenant.other.id
		name   = "subnet-2"
		prefix = "10.0.0.0/24"
	}` + strings.NewReplacer(`"acme"`, "fathom_subnet.other.tenant", "host-1", "host-2").Replace(dualStackPort)
	w.applyConfiguration(configuration)
	w.runCommand("bin/fathom port create unmanaged -t old")
	w.requireFailure(strings.Replace(configuration, `"old"`, `"new"`, 1), "ports still use")
	expectDeletedPort("old")
}

func TestSubnetIsRenumberedWithAllItsPorts(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(fmt.Sprintf(twoSubnets, "a", "b", 1))
	w.writeFile("main.tf", fmt.Sprintf(twoSubnets, "c", "d", 2))
	_, err := w.tryCommand("tofu apply -auto-approve")
	w.runCommand("bin/fathom port get vm-0 -t acme && bin/fathom port get vm-1 -t acme")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
