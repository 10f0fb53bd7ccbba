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

func TestKnownIssueQuotaOfANewTenantFailsAfterTheDeletions(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	const tenant = "resource \"fathom_tenant\" \"main\" {\nname = %q\nmax_ports = %d\n}"
	network := strings.ReplaceAll(fmt.Sprintf(twoSubnets, "a", "b", 1), `"acme"`, "fathom_tenant.main.id")
	w.applyConfiguration(fmt.Sprintf(tenant, "acme", 2) + network)
	w.requireFailure(fmt.Sprintf(tenant, "new", 1)+network, "quota")
	_, err := w.tryCommand("bin/fathom port get vm-0 -t acme")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
