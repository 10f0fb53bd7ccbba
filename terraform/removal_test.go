package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/types"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/client"
)

// labeledPorts takes the resource's label and the expression of its addresses' last octet.
const labeledPorts = `
	resource "fathom_port" %q {
		count     = 2
		tenant    = "acme"
		name      = "vm-${count.index}"
		addresses = ["10.0.0.${%s}"]
	}`

func TestPortWithANewLabelIsValidatedBeforeItsDeletion(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(fmt.Sprintf(labeledPorts, "old", "10 + count.index"))
	w.requireRefusal(fmt.Sprintf(labeledPorts, "new", "99"), `"10.0.0.99": is in use`)

	t.Log("an invalid creation with another name blocks no deletion")
	w.requireFailure(strings.Replace(fmt.Sprintf(labeledPorts, "new", "255"), "vm-", "other-", 1), "10.0.0.255")
	require.NotContains(t, w.runCommand("bin/fathom port list -t acme"), "vm-")
}

func TestCreationOutlastsTheValidationOfItsNamesakesDeletion(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.runCommand("bin/fathom port create db -t acme")
	fathom, err := client.Open(w.directory + "/cluster/client.yaml")
	require.NoError(t, err)
	defer fathom.Close()
	port := &managedResource{kind: portKind, provider: &fathomProvider{client: fathom, waitTimeout: time.Minute}}
	planned := attributes{"tenant": types.StringValue("acme"), "name": types.StringValue("db")}
	check := replacementCheck{RecordName: "absent", RemovalProcessID: 1}
	require.NoError(t, port.checkRemoval(t.Context(), check, port.getIdentity(planned), outcome{}))
	creationResult := make(chan error, 1)
	go func() {
		_, err := port.sendChange(t.Context(), change{planned: planned, operations: portKind.buildCreation(planned)})
		creationResult <- err
	}()
	w.runCommand("sleep 0.5 && bin/fathom port delete db -t acme")
	require.NoError(t, <-creationResult)
}

func TestDestroyIgnoresTheCreationsOfItsConfiguration(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(fmt.Sprintf(labeledPorts, "old", "10 + count.index"))
	w.writeFile("main.tf", fmt.Sprintf(labeledPorts, "new", "99"))
	w.runCommand("tofu destroy -auto-approve")
	w.applyConfiguration(fmt.Sprintf(twoSubnets, "a", "b", 1))
	w.runCommand("tofu taint 'fathom_port.vm[0]' && tofu destroy -auto-approve")
}

func TestDestroyIgnoresAReplacementThatWouldFail(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.applyConfiguration(dualStackPort)
	w.runCommand("tofu taint fathom_port.db && bin/fathom host cordon host-1")
	require.Contains(t, w.runCommand("! tofu plan -out destroy"), "is cordoned")
	w.runCommand("tofu refresh && tofu plan -destroy && TF_CLI_ARGS_plan=-destroy tofu plan && tofu destroy -auto-approve")
	require.NotContains(t, w.runCommand("bin/fathom port list -t acme"), "db")
}
