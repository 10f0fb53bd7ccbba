package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

// oldSubnet takes the second octet of its prefix.
const oldSubnet = `
	resource "fathom_subnet" "old" {
		tenant = "acme"
		name   = "old"
		prefix = "10.%d.0.0/24"
	}`

// delayedPort takes the port's address, and a command that precedes each change of that address.
const delayedPort = `
	resource "terraform_data" "delay" {
		triggers_replace = %[1]q
		provisioner "local-exec" { command = %[2]q }
	}
	resource "fathom_port" "db" {
		tenant     = "acme"
		name       = "db"
		addresses  = [%[1]q]
		depends_on = [terraform_data.delay]
	}`

func TestSubnetChangeOutlastsAConcurrentPortUpdate(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ subnet, delay, expectedSummary string }{
		"deletion":   {"", "sleep 7", "1 added, 1 changed, 2 destroyed"},
		"new prefix": {fmt.Sprintf(oldSubnet, 2), "sleep 1", "1 added, 2 changed, 1 destroyed"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newDualStackWorkspace(t)
			w.applyConfiguration(fmt.Sprintf(oldSubnet, 1))
			w.applyConfiguration(fmt.Sprintf(oldSubnet, 1) + fmt.Sprintf(delayedPort, "10.1.0.99", "true"))
			require.Contains(t, w.applyConfiguration(test.subnet+fmt.Sprintf(delayedPort, "10.0.0.10", test.delay)), test.expectedSummary)
		})
	}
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
