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

func TestRouteUpdateChangesOnlyItsPlannedAttributes(t *testing.T) {
	t.Parallel()
	const route = `resource "fathom_route" "main" {
		tenant   = "acme"
		name     = "main"
		prefix   = "192.168.0.0/%d"
		next_hop = "router"
	}`
	w := newWorkspace(t)
	w.runCommand("bin/fathom tenant create acme --subnet 10.0.0.0/24 && bin/fathom port create router -t acme")
	w.applyConfiguration(fmt.Sprintf(route, 24))
	w.writeFile("main.tf", fmt.Sprintf(route, 16))
	w.runCommand("tofu plan -out saved.tfplan && bin/fathom route update main -t acme --drop && tofu apply saved.tfplan")
	require.Regexp(t, "(?s)/16.*drop", w.runCommand("bin/fathom route get main -t acme"))
}

func TestDestroyReportsARuleWhoseRenameHadAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	w.runCommand("bin/fathom tenant create acme")
	w.applyConfiguration(denyRule)
	private, err := json.Marshal(map[string][]byte{attemptedNameKey: []byte(`"renamed"`)})
	require.NoError(t, err)
	w.writeFile("terraform.tfstate", regexp.MustCompile(`"private": ?"[^"]*"`).ReplaceAllString(
		w.runCommand("cat terraform.tfstate"), fmt.Sprintf(`"private": %q`, base64.StdEncoding.EncodeToString(private))))
	w.runCommand("bin/fathom rule delete deny -t acme && bin/fathom rule create renamed -t acme --direction ingress --action deny")
	require.Contains(t, w.runCommand("! tofu destroy -auto-approve"), "acme/renamed")
}

func TestDestroyWaitsForAnEarlierDeletion(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	w.runCommand("bin/fathom tenant create acme --subnet 10.0.0.0/24 && bin/fathom port create web -t acme --host host-1 --wait")
	w.applyConfiguration(denyRule)
	w.writeFile("main.tf", `provider "fathom" { wait_timeout = "1s" }`+denyRule)
	w.runCommand("bin/fathom dev kill --dir cluster simhost-1 && bin/fathom rule delete deny -t acme && cp terraform.tfstate saved")
	const restoreState = "cp saved terraform.tfstate && "
	for _, command := range []string{"tofu plan", "tofu destroy -auto-approve -refresh=false", "tofu destroy -auto-approve"} {
		require.Contains(t, w.runCommand(restoreState+command), "not in force")
	}
	require.Empty(t, w.runCommand("tofu state list"))
}

func TestResourceIsRecreatedWhileItsDeletionIsPending(t *testing.T) {
	w := newDualStackWorkspace(t)
	w.runCommand("bin/fathom port create web -t acme --host host-2 --wait")
	configuration := strings.Replace(dualStackPort, "}", "lifecycle { prevent_destroy = true }\n}", 1) + denyRule + `
		resource "fathom_route" "egress" {
			tenant   = "acme"
			name     = "egress"
			prefix   = "0.0.0.0/0"
			next_hop = fathom_port.db.id
		}`
	w.applyConfiguration(configuration)
	w.writeFile("main.tf", `provider "fathom" { wait_timeout = "1s" }`+configuration)
	w.runCommand("bin/fathom dev kill --dir cluster simhost-1 && bin/fathom rule delete deny -t acme && bin/fathom port delete db -t acme")
	require.Contains(t, w.runCommand("! tofu import -state other.tfstate fathom_rule.deny acme/deny"), "non-existent")
	t.Log("both resources are still in the state, so their creations are updates")
	require.Contains(t, w.runCommand("tofu apply -auto-approve && bin/fathom rule get deny -t acme"), "0 added, 3 changed, 0 destroyed")
	require.Contains(t, w.runCommand("bin/fathom route get egress -t acme -o json"), `"next_hop": "db"`)
	expectedVersion := w.getTenantVersion()
	w.runCommand("tofu apply -auto-approve -refresh=false")
	require.Equal(t, expectedVersion, w.getTenantVersion())
}
