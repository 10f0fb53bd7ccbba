package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// workspace is a directory in which OpenTofu manages a local cluster through the built provider.
type workspace struct {
	t         testing.TB
	directory string
}

func newWorkspace(t testing.TB) *workspace {
	if _, err := exec.LookPath("tofu"); err != nil {
		t.Skip("these tests need OpenTofu: ", err)
	}
	w := &workspace{t, t.TempDir()}
	for _, source := range []string{".", "../cmd/fathom"} {
		output, err := exec.Command("go", "build", "-C", source, "-o",
			filepath.Join(w.directory, "bin")+"/").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	w.runCommand("mv bin/terraform bin/terraform-provider-fathom")
	w.writeFile("tofurc", fmt.Sprintf("provider_installation {\n dev_overrides { %q = %q }\n}", providerAddress,
		w.directory+"/bin"))
	w.writeFile("provider.tf", fmt.Sprintf("terraform {\n required_providers { fathom = { source = %q } }\n}",
		providerAddress))
	t.Cleanup(func() { w.runCommand("bin/fathom dev down --dir cluster") })
	w.runCommand("bin/fathom dev up --dir cluster --hosts 10 --detach")
	return w
}

func (w *workspace) writeFile(name, content string) {
	require.NoError(w.t, os.WriteFile(filepath.Join(w.directory, name), []byte(content), 0o644))
}

func (w *workspace) tryCommand(commandLine string) (string, error) {
	command := exec.Command("sh", "-c", commandLine)
	command.Dir = w.directory
	command.Env = append(os.Environ(), "TF_CLI_CONFIG_FILE=tofurc", "TF_CLI_ARGS=-no-color",
		"FATHOM_CONFIG=cluster/client.yaml")
	output, err := command.CombinedOutput()
	return strings.Join(strings.Fields(string(output)), " "), err
}

func (w *workspace) runCommand(commandLine string) string {
	w.t.Helper()
	output, err := w.tryCommand(commandLine)
	require.NoError(w.t, err, "%s: %s", commandLine, output)
	return output
}

// applyConfiguration requires that the next plan is empty.
func (w *workspace) applyConfiguration(configuration string) string {
	w.t.Helper()
	w.writeFile("main.tf", configuration)
	output := w.runCommand("tofu apply -auto-approve")
	w.runCommand("tofu plan -detailed-exitcode")
	return output
}

func (w *workspace) requireFailure(configuration, expectedMessage string) {
	w.t.Helper()
	w.writeFile("main.tf", configuration)
	output, err := w.tryCommand("tofu apply -auto-approve")
	require.Error(w.t, err, output)
	require.Contains(w.t, output, expectedMessage)
}

func TestResourceLifeCycle(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	example, err := os.ReadFile("testdata/network.tf")
	require.NoError(t, err)
	configuration := string(example)
	const ping = "bin/fathom dev ping --tenant acme --from web --to db --protocol tcp --port 5432 --count 2 --rate 100 -o json || true"

	require.Contains(t, w.applyConfiguration(configuration), "6 added")
	require.Contains(t, w.runCommand(ping), `"received": 2`)

	t.Log("import")
	w.runCommand("rm terraform.tfstate")
	var imports string
	for address, id := range map[string]string{
		"tenant.acme": "acme", "subnet.main": "acme/main", "port.web": "acme/web", "port.db": "acme/db",
		"rule.postgres": "acme/postgres", "route.egress": "acme/egress",
	} {
		imports += fmt.Sprintf("import {\n to = fathom_%s\n id = %q\n}\n", address, id)
	}
	require.Regexp(t, `6 imported, 0 added, \d changed, 0 destroyed`, w.applyConfiguration(configuration+imports))

	t.Log("drift")
	w.runCommand("bin/fathom rule update postgres --tenant acme --ports 22 --remote-prefix 0.0.0.0/0")
	w.runCommand("bin/fathom route delete egress --tenant acme")
	w.runCommand("bin/fathom port move db --tenant acme --host host-3")
	require.Contains(t, w.applyConfiguration(configuration), "1 added, 2 changed, 0 destroyed")
	require.NotContains(t, w.runCommand("bin/fathom rule get postgres --tenant acme"), "0.0.0.0/0")

	t.Log("drift between a plan and its application")
	w.writeFile("main.tf", strings.Replace(configuration, `["5432"]`, `["5433"]`, 1))
	w.runCommand("tofu plan -out saved.tfplan")
	w.runCommand("bin/fathom rule update postgres --tenant acme --remote-prefix 0.0.0.0/0")
	w.runCommand("tofu apply saved.tfplan")
	w.applyConfiguration(configuration)
	require.NotContains(t, w.runCommand("bin/fathom rule get postgres --tenant acme"), "0.0.0.0/0")

	t.Log("update")
	configuration = strings.NewReplacer(`"allow"`, `"Deny"`, "10.0.0.0/24", "10.0.0.0/23", "= 500",
		"= 600").Replace(configuration)
	require.Contains(t, w.applyConfiguration(configuration), "0 added, 3 changed, 0 destroyed")
	require.Contains(t, w.runCommand(ping), `"received": 0`)
	w.applyConfiguration(strings.Replace(configuration, "delete_default_rule = true", "", 1))
	w.runCommand("bin/fathom rule get allow-internal --tenant acme")

	t.Log("replacement of a next hop")
	w.runCommand("tofu apply -auto-approve -replace fathom_port.web")
	require.Contains(t, w.runCommand("bin/fathom route get egress --tenant acme -o json"), `"next_hop": "web"`)

	t.Log("bad input")
	w.requireFailure(strings.Replace(configuration, `["5432"]`, "[]", 1), "at least 1")
	w.requireFailure(strings.Replace(configuration, "0.0.0.0/0", "192.0.2.5/24", 1), "use 192.0.2.0/24")

	w.runCommand("tofu destroy -auto-approve")
	require.NotContains(t, w.runCommand("bin/fathom tenant list"), "acme")
}

func TestApplyFailsWhileAHostIsPending(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	w.runCommand("bin/fathom tenant create acme --subnet 10.0.0.0/24")
	w.runCommand("bin/fathom port create web --tenant acme --host host-1 --wait")
	w.runCommand("bin/fathom dev kill --dir cluster simhost-1")
	w.requireFailure(`
		provider "fathom" { wait_timeout = "1s" }
		resource "fathom_rule" "deny" {
			tenant    = "acme"
			name      = "deny"
			direction = "ingress"
			action    = "deny"
		}`, "[host-1]")
	require.Equal(t, "fathom_rule.deny", w.runCommand("tofu state list"))
}

func BenchmarkPorts(b *testing.B) {
	w := newWorkspace(b)
	w.runCommand("bin/fathom tenant create acme --subnet 10.0.0.0/16")
	for _, portCount := range []int{1, 1000} {
		b.Run(fmt.Sprint(portCount), func(b *testing.B) {
			w.writeFile("main.tf", fmt.Sprintf(`
				resource "fathom_port" "vm" {
					count  = %d
					tenant = "acme"
					name   = "vm-${count.index}"
					host   = "host-${count.index %% 10 + 1}"
				}`, portCount))
			for b.Loop() {
				for _, action := range []string{"apply -auto-approve", "plan", "destroy -auto-approve"} {
					startTime := time.Now()
					w.runCommand("tofu " + action)
					b.ReportMetric(time.Since(startTime).Seconds(), strings.Fields(action)[0]+"-s")
				}
			}
		})
	}
}
