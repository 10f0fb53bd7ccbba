package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResourceLifeCycle(t *testing.T) {
	w := newWorkspace(t)
	example, err := os.ReadFile("testdata/network.tf")
	require.NoError(t, err)
	configuration := string(example)
	const ping = "fathom dev ping --tenant acme --from web --to db --protocol tcp --port 5432 --count 2 --rate 100 -o json || true"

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
	w.runCommand("fathom rule update postgres --tenant acme --ports 22 --remote-prefix 0.0.0.0/0")
	w.runCommand("fathom route delete egress --tenant acme")
	w.runCommand("fathom port move db --tenant acme --host host-3")
	require.Contains(t, w.applyConfiguration(configuration), "1 added, 2 changed, 0 destroyed")
	require.NotContains(t, w.runCommand("fathom rule get postgres --tenant acme"), "0.0.0.0/0")

	t.Log("drift between a plan and its application")
	w.writeFile("main.tf", strings.Replace(configuration, `["5432"]`, `["5433"]`, 1))
	w.runCommand("tofu plan -out saved.tfplan")
	w.runCommand("fathom rule update postgres --tenant acme --remote-prefix 0.0.0.0/0")
	w.runCommand("tofu apply saved.tfplan")
	w.applyConfiguration(configuration)
	require.NotContains(t, w.runCommand("fathom rule get postgres --tenant acme"), "0.0.0.0/0")

	t.Log("update")
	configuration = strings.NewReplacer(`"allow"`, `"Deny"`, "10.0.0.0/24", "10.0.0.0/23", "= 500",
		"= 600").Replace(configuration)
	require.Contains(t, w.applyConfiguration(configuration), "0 added, 3 changed, 0 destroyed")
	require.Contains(t, w.runCommand(ping), `"received": 0`)
	w.applyConfiguration(strings.Replace(configuration, "delete_default_rule = true", "", 1))
	w.runCommand("fathom rule get allow-internal --tenant acme")

	t.Log("replacement of a next hop")
	w.runCommand("tofu apply -auto-approve -replace fathom_port.web")
	require.Contains(t, w.runCommand("fathom route get egress --tenant acme -o json"), `"next_hop": "web"`)

	t.Log("bad input")
	w.requireFailure(strings.Replace(configuration, `["5432"]`, "[]", 1), "at least 1")
	w.requireFailure(strings.Replace(configuration, "0.0.0.0/0", "192.0.2.5/24", 1), "use 192.0.2.0/24")

	w.writeFile("main.tf", configuration)
	w.runCommand("tofu destroy -auto-approve")
	require.NotContains(t, w.runCommand("fathom tenant list"), "acme")
}

func TestResourceThatTookTheNameIsUntouched(t *testing.T) {
	w := newWorkspace(t)
	configuration := managedTenant + strings.Replace(denyRule, `"acme"`, "fathom_tenant.acme.name", 1)
	w.applyConfiguration(configuration)
	w.runCommand("cp terraform.tfstate original.tfstate && tofu plan -destroy -out destroy.tfplan")
	w.writeFile("main.tf", strings.Replace(configuration, "22", "23", 1))
	w.runCommand("fathom tenant delete acme && fathom tenant create acme")
	w.runCommand("fathom rule create deny --tenant acme --direction ingress --action deny")
	expectedVersion := w.getTenantVersion()

	w.runCommand("tofu apply destroy.tfplan")
	require.Equal(t, expectedVersion, w.getTenantVersion())
	w.shortenWaitTimeout()
	for flag, expectedMessage := range map[string]string{"-refresh=false": "another ID", "": "has taken its name"} {
		output, err := w.tryCommand("cp original.tfstate terraform.tfstate && tofu apply -auto-approve " + flag)
		require.Error(t, err, output)
		require.Contains(t, output, expectedMessage)
		require.Equal(t, expectedVersion, w.getTenantVersion())
	}
}

func TestUnknownProviderConfigurationIsRefused(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(denyRule)
	const source = `resource "terraform_data" "source" { input = "client.yaml" }`
	for _, setting := range []string{"config = terraform_data.source.output", "token = terraform_data.source.id", `config = ""`} {
		w.configureProvider(setting)
		w.requireRefusal(source+denyRule, "is empty or unknown")
		require.Equal(t, "fathom_rule.deny", w.runCommand("tofu state list"))
	}
}

func TestEmptyValueIsRefused(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	allowRule := strings.NewReplacer("deny", "allow", `["22"]`, "null").Replace(denyRule)
	w.requireFailure(strings.Replace(allowRule, "tcp", "", 1), "must not be empty")
	w.requireFailure(strings.Replace(allowRule, "tcp", " ", 1), "must not be empty")
	w.requireFailure(strings.Replace(dualStackPort, `["10.0.0.10"]`, "[]", 1), "at least 1")
	w.requireFailure(strings.Replace(dualStackPort, `["subnet-2"]`, "[]", 1), "at least 1")
	w.requireFailure(strings.Replace(dualStackPort, `host      = "host-1"`, `mac = ""`, 1), "must not be empty")
	require.EqualValues(t, 1, w.getTenantVersion())
}

func TestRuleIsRenamedInOneWrite(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(denyRule)
	renameRule := func(name string) string {
		return editText(denyRule, `name      = "deny"`, fmt.Sprintf("name = %q", name))
	}
	expectedVersion := w.getTenantVersion() + 1
	w.applyConfiguration(renameRule("no-ssh"))
	require.Equal(t, expectedVersion, w.getTenantVersion())
	w.requireRefusal(renameRule("no ssh"), `name "no ssh"`)
	w.requireRefusal(renameRule("allow-internal"), "belongs to fathom_tenant")
}

func TestRouteUpdateChangesOnlyItsPlannedAttributes(t *testing.T) {
	const route = `resource "fathom_route" "main" {
		tenant   = "acme"
		name     = "main"
		prefix   = "192.168.0.0/%d"
		next_hop = "router"
	}`
	w := newWorkspace(t)
	w.runCommand("fathom tenant create acme --subnet 10.0.0.0/24 && fathom port create router -t acme")
	w.applyConfiguration(fmt.Sprintf(route, 24))
	w.writeFile("main.tf", fmt.Sprintf(route, 16))
	w.runCommand("tofu plan -out saved.tfplan && fathom route update main -t acme --drop && tofu apply saved.tfplan")
	require.Regexp(t, "(?s)/16.*drop", w.runCommand("fathom route get main -t acme"))
}

func TestRouteDoesNotAdoptARecreatedNextHop(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	for _, priorRoute := range []string{"", editText(egressRoute, "fathom_port.db.id", `"drop"`)} {
		w.applyConfiguration(dualStackPort + priorRoute)
		w.writeFile("main.tf", dualStackPort+egressRoute)
		w.runCommand("tofu plan -out saved.tfplan && fathom port delete db -t acme && fathom port create db -t acme")
		expectedVersion := w.getTenantVersion()
		output, err := w.tryCommand("tofu apply saved.tfplan")
		require.Error(t, err, output)
		require.Contains(t, output, "another ID")
		require.Equal(t, expectedVersion, w.getTenantVersion())
		w.runCommand("fathom port delete db -t acme")
	}
}

func TestPlanWritesNoFile(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(dualStackPort)
	w.runCommand("tofu plan -replace fathom_port.db")
	require.NoDirExists(t, filepath.Join(w.directory, ".terraform"))
}

func BenchmarkPorts(b *testing.B) {
	w := openWorkspace(b, sharedCluster)
	w.runCommand("fathom tenant create acme --subnet 10.0.0.0/16")
	for _, portCount := range []int{1, 1000} {
		b.Run(fmt.Sprint(portCount), func(b *testing.B) {
			w.writeFile("main.tf", fmt.Sprintf(`
				resource "fathom_port" "vm" {
					count  = %d
					tenant = "acme"
					name   = "vm-${count.index}"
					host   = "host-${count.index %% %d + 1}"
				}`, portCount, commonHostCount))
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

func TestTokenAttributeCompletesAConfigWithoutAToken(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.runCommand("grep -v '^token:' $FATHOM_CONFIG > public.yaml")
	w.configureProvider(`config = "public.yaml"` + "\n" + `token = "` + w.client.Config().Token + `"`)
	w.applyConfiguration(denyRule)
}
