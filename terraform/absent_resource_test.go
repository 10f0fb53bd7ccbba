package main

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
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
	for _, command := range []string{"tofu plan", "tofu destroy -auto-approve -refresh=false"} {
		require.Contains(t, w.runCommand(restoreState+command), "not in force")
	}
	// See journal/terraform-forgets-absent-resource.md.
	output := w.runCommand(restoreState + "tofu destroy -auto-approve")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, output, "not in force") })
}
