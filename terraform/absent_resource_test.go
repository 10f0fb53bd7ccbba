package main

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDestroyReportsARuleWhoseRenameHadAnUnknownOutcome(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(denyRule)
	private, err := json.Marshal(map[string][]byte{attemptedNameKey: []byte(`"renamed"`)})
	require.NoError(t, err)
	w.writeFile("terraform.tfstate", regexp.MustCompile(`"private": ?"[^"]*"`).ReplaceAllString(
		w.runCommand("cat terraform.tfstate"), fmt.Sprintf(`"private": %q`, base64.StdEncoding.EncodeToString(private))))
	w.runCommand("fathom rule delete deny -t acme && fathom rule create renamed -t acme --direction ingress --action deny")
	require.Contains(t, w.runCommand("! tofu destroy -auto-approve"), "acme/renamed")
}

func TestDestroyWaitsForAnEarlierDeletion(t *testing.T) {
	w := newExclusiveWorkspace(t)
	w.runCommand("fathom tenant create acme --subnet 10.0.0.0/24 && fathom port create web -t acme --host host-1 --wait")
	w.applyConfiguration(denyRule)
	w.killHosts()
	w.runCommand("fathom rule delete deny -t acme && cp terraform.tfstate saved")
	const restoreState = "cp saved terraform.tfstate && "
	for _, command := range []string{"tofu plan", "tofu destroy -auto-approve -refresh=false", "tofu destroy -auto-approve"} {
		require.Contains(t, w.runCommand(restoreState+command), "not in force")
	}
	require.Empty(t, w.runCommand("tofu state list"))
}

func TestResourceIsRecreatedWhileItsDeletionIsPending(t *testing.T) {
	w := newExclusiveWorkspace(t).withDualStackTenant()
	w.runCommand("fathom port create web -t acme --host host-2 --wait")
	configuration := strings.Replace(dualStackPort, "}", "lifecycle { prevent_destroy = true }\n}", 1) + denyRule + egressRoute
	w.applyConfiguration(configuration)
	w.killHosts()
	w.runCommand("fathom rule delete deny -t acme && fathom port delete db -t acme")
	require.Contains(t, w.runCommand("! tofu import -state other.tfstate fathom_rule.deny acme/deny"), "non-existent")
	t.Log("both resources are still in the state, so their creations are updates")
	require.Contains(t, w.runCommand("tofu apply -auto-approve && fathom rule get deny -t acme"), "0 added, 3 changed, 0 destroyed")
	require.Contains(t, w.runCommand("fathom route get egress -t acme -o json"), `"next_hop": "db"`)
	expectedVersion := w.getTenantVersion()
	w.runCommand("tofu apply -auto-approve -refresh=false")
	require.Equal(t, expectedVersion, w.getTenantVersion())
}

func TestAbsentPortGetsANewNameWhileItsDeletionIsPending(t *testing.T) {
	w := newExclusiveWorkspace(t).withDualStackTenant()
	w.applyConfiguration(dualStackPort)
	w.runCommand("fathom port create web -t acme --host host-2 --wait")
	w.killHosts()
	w.writeFile("main.tf", editText(dualStackPort, `= "db"`, `= "sql"`))
	w.runCommand("fathom port delete db -t acme && tofu apply -auto-approve")
	require.Contains(t, w.runCommand("tofu state show fathom_port.db"), fmt.Sprint("acme/sql/", w.getPort("sql").Id))
}

func TestAbsentPublicAddressAndBalancerGetTheirNewAddress(t *testing.T) {
	w := newExclusiveWorkspace(t).withDualStackTenant()
	w.runCommand("fathom address-pool create default --prefix 203.0.113.0/24 && fathom port create web -t acme --host host-2 --tag web --wait")
	w.applyConfiguration(`
	resource "fathom_public_address" "web" {
		tenant = "acme"
		name   = "web"
	}
	resource "fathom_load_balancer" "front" {
		tenant         = "acme"
		name           = "front"
		backend_tag    = "web"
		ports          = ["80"]
		public_address = fathom_public_address.web.name
	}
	output "addresses" { value = "${fathom_public_address.web.address} ${fathom_load_balancer.front.address}" }`)
	w.killHosts()
	w.runCommand("fathom load-balancer delete front -t acme && fathom public-address delete web -t acme")
	require.Contains(t, w.runCommand("tofu apply -auto-approve"), "0 added, 2 changed, 0 destroyed")
	require.Equal(t, "203.0.113.2 203.0.113.2", w.runCommand("tofu output -raw addresses"))

	t.Log("a refresh corrects the state that the previous release has left")
	w.runCommand("sed -i s/203.0.113.2/203.0.113.1/g terraform.tfstate && tofu apply -refresh-only -auto-approve")
	require.Contains(t, w.runCommand("tofu state show fathom_public_address.web"), "203.0.113.2")
}
