package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

func TestSubnetDeletionOutlastsAConcurrentPortUpdate(t *testing.T) {
	w := newDualStackWorkspace(t)
	const subnet = `resource "fathom_subnet" "old" {
		tenant = "acme"
		name   = "old"
		prefix = "10.1.0.0/24"
	}`
	const port = `
	resource "terraform_data" "delay" {
		triggers_replace = %[1]q
		provisioner "local-exec" { command = "sleep 1" }
	}
	resource "fathom_port" "db" {
		tenant     = "acme"
		name       = "db"
		addresses  = [%[1]q]
		depends_on = [terraform_data.delay]
	}`
	w.applyConfiguration(subnet)
	w.applyConfiguration(subnet + fmt.Sprintf(port, "10.1.0.99"))
	require.Contains(t, w.applyConfiguration(fmt.Sprintf(port, "10.0.0.10")), "1 added, 1 changed, 2 destroyed")
}

func TestDryRunOfASubnetsReplacementIgnoresAPortThatIsLeaving(t *testing.T) {
	w := newDualStackWorkspace(t)
	fathom, err := client.Open(w.directory + "/cluster/client.yaml")
	require.NoError(t, err)
	defer fathom.Close()
	writerResult := make(chan error, 1)
	go func() {
		_, err := w.tryCommand(`for index in $(seq 40); do
			bin/fathom port create vm -t acme --address 10.0.0.9 && bin/fathom port delete vm -t acme || exit 1; done`)
		writerResult <- err
	}()
	subnet := &managedResource{kind: subnetKind, provider: &fathomProvider{client: fathom}}
	created := &fathomv1.Subnet{Name: "new", Prefix: "10.2.0.0/24"}
	dryRun := replacementDryRun{Tenant: "acme", Creation: operationList{{Kind: &fathomv1.Operation_CreateSubnet{CreateSubnet: created}}}}
	outcomeCounts := map[bool]int{}
	for len(writerResult) == 0 && err == nil {
		var hasPassed bool
		hasPassed, err = subnet.sendDryRun(t.Context(), dryRun, resourceIdentity{Tenant: "acme", Name: "subnet-1"})
		outcomeCounts[hasPassed]++
	}
	require.NoError(t, <-writerResult)
	require.NoError(t, err)
	require.Len(t, outcomeCounts, 2, "expected dry runs with and without the port")
}
