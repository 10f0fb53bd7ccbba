package main

import (
	"encoding/json"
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

// binaryDirectory has the provider and the fathom command.
var binaryDirectory string

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "fathom-terraform"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(binaryDirectory) }()
	for source, name := range map[string]string{".": "terraform-provider-fathom", "../cmd/fathom": "fathom"} {
		output, err := exec.Command("go", "build", "-C", source, "-o", filepath.Join(binaryDirectory, name)).CombinedOutput()
		if err != nil {
			panic(fmt.Sprintf("go build %s: %v: %s", source, err, output))
		}
	}
	m.Run()
}

func newWorkspace(t testing.TB) *workspace {
	if _, err := exec.LookPath("tofu"); err != nil {
		t.Skip("these tests need OpenTofu: ", err)
	}
	w := &workspace{t, t.TempDir()}
	require.NoError(t, os.Symlink(binaryDirectory, filepath.Join(w.directory, "bin")))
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

	w.writeFile("main.tf", configuration)
	w.runCommand("tofu destroy -auto-approve")
	require.NotContains(t, w.runCommand("bin/fathom tenant list"), "acme")
}

const denyRule = `
	resource "fathom_rule" "deny" {
		tenant    = "acme"
		name      = "deny"
		direction = "ingress"
		action    = "deny"
		protocol  = "tcp"
		ports     = ["22"]
	}
`

// getTenantVersion returns the version of acme, which every saved write increments.
func (w *workspace) getTenantVersion() int {
	var tenant struct{ Version int }
	w.t.Helper()
	require.NoError(w.t, json.Unmarshal([]byte(w.runCommand("bin/fathom tenant get acme -o json")), &tenant))
	return tenant.Version
}

func TestRetriesAreHarmlessWhileAHostIsDown(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	w.runCommand("bin/fathom tenant create acme --subnet 10.0.0.0/24")
	w.runCommand("bin/fathom port create web --tenant acme --host host-1 --wait")
	w.runCommand("bin/fathom dev kill --dir cluster simhost-1")
	const provider = `provider "fathom" { wait_timeout = "1s" }`
	for _, ports := range []string{"22", "22-23"} {
		w.writeFile("main.tf", provider+strings.Replace(denyRule, "22", ports, 1))
		expectedVersion := w.getTenantVersion() + 1
		for range 2 {
			output, err := w.tryCommand("tofu apply -auto-approve")
			require.Equal(t, expectedVersion, w.getTenantVersion(), output)
			require.NoError(t, err, output)
			require.Contains(t, output, "[host-1]")
			require.Contains(t, w.runCommand("tofu state show fathom_rule.deny"), "in_force = false")
		}
	}
	w.runCommand("tofu apply -auto-approve -replace fathom_rule.deny")

	t.Log("a postcondition turns the warning into an error, and taints nothing")
	postcondition := "lifecycle {\npostcondition {\ncondition = self.in_force\nerror_message = \"Unconfirmed.\"\n}\n}\n}"
	configuration := strings.NewReplacer(`"deny" {`, `"strict" {`, "\t}", postcondition).Replace(denyRule)
	configuration = provider + denyRule + strings.Replace(configuration, `"deny"`, `"strict"`, 1)
	w.requireFailure(configuration, "Unconfirmed")
	expectedVersion := w.getTenantVersion()
	w.requireFailure(configuration, "Unconfirmed")

	w.runCommand("bin/fathom dev start --dir cluster simhost-1")
	w.runCommand("bin/fathom wait --tenant acme --timeout 60s")
	w.applyConfiguration(configuration)
	require.Contains(t, w.runCommand("tofu state show fathom_rule.deny"), "in_force = true")
	require.Equal(t, expectedVersion, w.getTenantVersion())
}

func TestNextApplyWaitsAgainForADeletion(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	const provider = `provider "fathom" { wait_timeout = "1s" }` + "\n"
	const tenant = `resource "fathom_tenant" "acme" { name = "acme" }`
	allowRule := strings.ReplaceAll(denyRule, "deny", "allow")
	w.applyConfiguration(tenant)
	w.runCommand("bin/fathom subnet create main --tenant acme --prefix 10.0.0.0/24")
	w.runCommand("bin/fathom port create web --tenant acme --host host-1 --wait")
	w.applyConfiguration(tenant + denyRule + allowRule)
	w.runCommand("bin/fathom dev kill --dir cluster simhost-1")

	w.writeFile("main.tf", provider+tenant+denyRule)
	require.Contains(t, w.runCommand("tofu apply -auto-approve"), "[host-1]")
	expectedVersion := w.getTenantVersion()
	output := w.runCommand("tofu apply -auto-approve")
	require.NotContains(t, output, "No changes")
	require.Contains(t, output, "[host-1]")
	require.Contains(t, w.runCommand("tofu state show fathom_tenant.acme"), "in_force = false")

	t.Log("any resource of the tenant waits")
	require.Contains(t, w.runCommand("tofu apply -auto-approve -target fathom_rule.deny"), "[host-1]")

	w.runCommand("bin/fathom dev start --dir cluster simhost-1")
	w.runCommand("bin/fathom wait --tenant acme --timeout 60s")
	require.NotContains(t, w.applyConfiguration(tenant+denyRule), "[host-1]")
	require.Contains(t, w.runCommand("tofu state show fathom_tenant.acme"), "in_force = true")
	require.Equal(t, expectedVersion, w.getTenantVersion())
}

func TestOnlyPlannedResourcesAreDeleted(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	const tenant = `resource "fathom_tenant" "acme" { name = "acme" }`
	byName := tenant + strings.Replace(denyRule, `"acme"`, "fathom_tenant.acme.name", 1)
	w.applyConfiguration(byName)
	output, _ := w.tryCommand("tofu apply -auto-approve -replace fathom_tenant.acme")
	w.runCommand("bin/fathom rule get deny --tenant acme")
	require.Contains(t, output, "1 rules and 0 routes that the plan does not delete")

	byID := strings.Replace(byName, "acme.name", "acme.id", 1)
	require.Contains(t, w.applyConfiguration(byID), "0 added, 1 changed, 0 destroyed")
	require.Contains(t, w.runCommand("tofu apply -auto-approve -replace fathom_tenant.acme"), "2 added, 0 changed, 2 destroyed")
	w.runCommand("bin/fathom rule get deny --tenant acme")
}

func TestResourceThatTookTheNameIsUntouched(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	configuration := `resource "fathom_tenant" "acme" { name = "acme" }` +
		strings.Replace(denyRule, `"acme"`, "fathom_tenant.acme.name", 1)
	w.applyConfiguration(configuration)
	w.runCommand("cp terraform.tfstate original.tfstate && tofu plan -destroy -out destroy.tfplan")
	w.writeFile("main.tf", strings.Replace(configuration, "22", "23", 1))
	w.runCommand("bin/fathom tenant delete acme && bin/fathom tenant create acme")
	w.runCommand("bin/fathom rule create deny --tenant acme --direction ingress --action deny")
	expectedVersion := w.getTenantVersion()

	w.runCommand("tofu apply destroy.tfplan")
	require.Equal(t, expectedVersion, w.getTenantVersion())
	for flag, expectedMessage := range map[string]string{"-refresh=false": "another ID", "": "has taken its name"} {
		output, err := w.tryCommand("cp original.tfstate terraform.tfstate && tofu apply -auto-approve " + flag)
		require.Error(t, err, output)
		require.Contains(t, output, expectedMessage)
		require.Equal(t, expectedVersion, w.getTenantVersion())
	}
}

func TestUnknownProviderConfigurationIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	w.runCommand("bin/fathom tenant create acme")
	w.applyConfiguration(denyRule)
	const source = `resource "terraform_data" "source" { input = "cluster/client.yaml" }` + "\n"
	for _, setting := range []string{"config = terraform_data.source.output", "token = terraform_data.source.id", `config = ""`} {
		w.requireFailure(source+`provider "fathom" { `+setting+" }"+denyRule, "is empty or unknown")
		require.Equal(t, "fathom_rule.deny", w.runCommand("tofu state list"))
	}
}

func TestPlanShowsEveryEffect(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	configuration := `
		resource "fathom_tenant" "acme" { name = "acme" }
		resource "fathom_subnet" "net" {
			count  = 2
			tenant = fathom_tenant.acme.name
			name   = "net-${count.index}"
			prefix = "10.0.${count.index}.0/24"
		}
		resource "fathom_port" "web" {
			tenant    = fathom_subnet.net[0].tenant
			name      = "web"
			addresses = ["10.0.0.10"]
			subnets   = [fathom_subnet.net[1].name]
		}
		resource "fathom_port" "db" {
			tenant     = "acme"
			name       = "db"
			addresses  = ["10.0.0.20"]
			depends_on = [fathom_port.web]
		}` + strings.Replace(denyRule, `"acme"`, "fathom_tenant.acme.name", 1)
	w.applyConfiguration(configuration)
	edit := func(old, replacement string) string { return strings.Replace(configuration, old, replacement, 1) }

	t.Run("an allocated address survives an edit and drift of the others", func(t *testing.T) {
		w := &workspace{t, w.directory}
		w.applyConfiguration(edit("10.0.0.10", "10.0.0.11"))
		require.Contains(t, w.runCommand("bin/fathom port get web --tenant acme"), "10.0.0.11,10.0.1.2")
		w.runCommand("bin/fathom port update web --tenant acme --address 10.0.0.12,10.0.1.2")
		w.applyConfiguration(configuration)
		require.Contains(t, w.runCommand("bin/fathom port get web --tenant acme"), "10.0.0.10,10.0.1.2")
	})
	t.Run("the default rule is restored", func(t *testing.T) {
		w := &workspace{t, w.directory}
		w.runCommand("bin/fathom rule update allow-internal --tenant acme --remote-prefix 0.0.0.0/0")
		require.Contains(t, w.applyConfiguration(configuration), "0.0.0.0/0")
		require.NotContains(t, w.runCommand("bin/fathom rule get allow-internal --tenant acme"), "0.0.0.0/0")
	})
	t.Run("an added subnet allocates an address", func(t *testing.T) {
		w := &workspace{t, w.directory}
		configuration = edit(`["10.0.0.20"]`, `["10.0.0.20"]`+"\n"+`subnets = ["net-1"]`)
		require.Contains(t, w.applyConfiguration(configuration), "1 added, 0 changed, 1 destroyed")
		require.Contains(t, w.runCommand("bin/fathom port get db --tenant acme"), "10.0.0.20,10.0.1.3")
	})
	t.Run("a rule is renamed in one write", func(t *testing.T) {
		w := &workspace{t, w.directory}
		expectedVersion := w.getTenantVersion() + 1
		configuration = edit(`name      = "deny"`, `name      = "no-ssh"`)
		w.applyConfiguration(configuration)
		require.Equal(t, expectedVersion, w.getTenantVersion())
	})
	t.Run("invalid input changes nothing", func(t *testing.T) {
		w := &workspace{t, w.directory}
		expectedVersion := w.getTenantVersion()
		w.requireFailure(edit(`"no-ssh"`, `"no ssh"`), `name "no ssh"`)
		require.Equal(t, expectedVersion, w.getTenantVersion())
		w.requireFailure(edit(`"no-ssh"`, `"allow-internal"`), "belongs to fathom_tenant")
		w.requireFailure(edit(`name       = "db"`, `name = "drop"`), "is reserved")
		w.requireFailure(edit(`name       = "db"`, `name = "sql"`+"\n"+`mac = "ff"`), `mac "ff"`)
		require.Equal(t, expectedVersion, w.getTenantVersion())
	})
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
