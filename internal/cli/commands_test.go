package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/network/auth"
)

func TestUsageErrors(t *testing.T) {
	const createRule = "rule create r -t acme --direction ingress --action allow "
	for line, message := range map[string]string{
		"frobnicate":                              `unknown command "frobnicate"`,
		"port frobnicate":                         `unknown command "frobnicate"`,
		"port get web":                            `"tenant" not set`,
		"port get -t acme":                        "missing argument NAME",
		"quota get acme":                          `unexpected argument "acme"`,
		"dev kill":                                "missing argument NAME",
		"port creat":                              "did you mean create?",
		"port list":                               "[tenant host]",
		"tenant list -o yaml":                     `"yaml"`,
		"tenant list --timeout=-1s":               `--timeout "-1s"`,
		createRule + "--priority 010":             `"010" for "--priority"`,
		createRule + "--priority 4294967296":      `"4294967296" for "--priority"`,
		createRule + "--remote-prefix=":           `--remote-prefix "": the value is empty`,
		"port move web -t acme --host a --unbind": "[host unbind]",
	} {
		requireFailure(t, line, ExitUsage, message)
	}
}

// The steps share one cluster and run in order.
func TestCommandsOnCluster(t *testing.T) {
	cluster := startCluster(t)
	_ = t.Run("resources", checkResourceCommands) &&
		t.Run("diagnostics", checkDiagnosticCommands) &&
		t.Run("apply", checkApply) &&
		t.Run("tokens", checkTenantToken) &&
		t.Run("hosts", checkHostCommands) &&
		t.Run("outages", func(t *testing.T) { checkOutages(t, cluster) })
}

func checkResourceCommands(t *testing.T) {
	requireSuccess(
		t, "tenant create acme --subnet 10.0.0.0/16 --max-ports 3", `{"name": "acme", "version": 1, "rule_count": 1}`,
	)
	const createWeb = "port create web -t acme --host host-1 --address 10.0.0.10 --tag web --wait --request-id first"
	for range 2 {
		requireSuccess(
			t, createWeb, `{"version": 2, "host": "host-1", "generation": 1, "in_force": true, "pending_hosts": []}`,
		)
	}
	requireSuccess(t, "port create db -t acme --host host-1 --dry-run", `{"addresses": ["10.0.0.2"], "dry_run": true}`)
	requireSuccess(t, "port create db -t acme --host host-1 --tag a,b", `{"version": 3, "addresses": ["10.0.0.2"]}`)
	requireSuccess(t, "port update db -t acme --clear tag --ip-forwarding", `{"tags": [], "ip_forwarding": true}`)
	requireFailure(t, "port move db -t acme --host host-2 --expected-generation 7", ExitNotSaved,
		`expected_generation "7"`)
	requireSuccess(
		t, "port move db -t acme --host host-2 --expected-generation 1 --wait", `{"host": "host-2", "generation": 2}`,
	)
	requireSuccess(
		t,
		"rule create no-ssh -t acme --direction ingress --action deny --protocol TCP --ports 22 --remote-prefix 10.0.0.0/8",
		`{"protocol": "tcp", "priority": 1000}`,
	)
	requireSuccess(
		t,
		"rule update no-ssh -t acme --priority 0 --clear remote-prefix",
		`{"priority": 0, "remote_prefixes": [], "ports": ["22"]}`,
	)
	requireSuccess(t, "route create egress -t acme --prefix 0.0.0.0/0 --drop", `{"next_hop": "drop"}`)
	requireSuccess(t, "route update egress -t acme --next-hop db", `{"next_hop": "db", "prefix": "0.0.0.0/0"}`)
	requireSuccess(t, "subnet create extra -t acme --prefix FD00::/64", `{"router_address": "fd00::1"}`)
	requireSuccess(t, "subnet delete extra -t acme --expected-version 10", `{"version": 11}`)
	requireSuccess(t, "quota update -t acme --max-ports 2", `{"version": 12}`)
	requireSuccess(t, "wait -t acme", `{"version": 12, "in_force": true}`)

	requireFailure(t, "port create third -t acme", ExitNotSaved, "quota of 2 ports")
	requireFailure(t, "subnet create bad -t acme --prefix 10.1.0.5/24", ExitNotSaved, "use 10.1.0.0/24")
	requireFailure(t, "port update db -t acme", ExitUsage, "no flag selects")
	requireFailure(t, "port get missing -t acme", ExitFailure, `name "missing"`)

	requireTable(t, "port list -t acme", `^NAME .*\ndb .*host-2 +2 +- +- +db\.internal +- +false\nweb .*10\.0\.0\.10 .*\n$`)
	token := requireSuccess(t, "port list -t acme --page-size 1", `{"version": 12}`)["next_page_token"].(string)
	requireTable(t, "port list -t acme --page-token "+token, `^NAME .*\nweb .*\n$`)
	requireTable(t, "port list --host host-2", `acme +db `)
	requireTable(t, "quota get -t acme", `acme +256 +2 `)
	requireTable(t, "__complete port get -t acme w", `^db\nweb\n`)
}

func checkDiagnosticCommands(t *testing.T) {
	requireTable(t, "dev status", `gateway-1 +\d+ +running`)
	requireTable(t, "host get host-1", `PACKET_KEY_SET_VERSION.*\ntrue +frontend-1 +\d+ +1 `)
	requireSuccess(
		t,
		"dev ping -t acme --from web --to 10.0.0.2 --count 5 --rate 50",
		`{"sent": 5, "received": 5, "replies_by_port": {"db": 5}}`,
	)
	requireSuccess(
		t,
		"dev ping -t acme --from web --to db --protocol tcp --port 22 --reply-timeout 100ms",
		`{"sent": 3, "received": 0}`,
	)
	requireTable(t, "trace -t acme --from web --to db --protocol tcp --port 22",
		`(?s)drop +ingress_denied.*no-ssh +deny`)
	requireTable(t, "host get host-1", `(?s)host-1 .*Tenants:.*acme +12 `)
	requireTable(t, "status", `(?s)Shards:.*Gateways:.*gateway-1`)
	requireTable(t, "audit list -t acme", `^VERSION .*\n12 .* update_tenant `)
	requireTable(t, "flow list -t acme", `^TENANT +PORT`)
	requireTable(t, "drop list -t acme", `^TENANT +REASON`)
}

func checkApply(t *testing.T) {
	exported := runCommand(t, "tenant export acme", "").stdout
	runCommand(t, "apply -f - -o json", exported).requireFields(t, 0, `{"version": 12, "changes": []}`)
	const manifest = "{tenant: other, subnets: [{name: main, prefix: 10.0.0.0/24}], ports: [{name: web, host: host-3}]}"
	require.Regexp(t, `create +port +web +host: host-3`, runCommand(t, "apply -f - --dry-run", manifest).stdout)
	requireFailure(t, "tenant get other", ExitFailure, "no such tenant")
	for range 2 {
		runCommand(t, "apply -f - --wait -o json", manifest).requireFields(t, 0, `{"version": 1, "in_force": true}`)
	}
	refused := runCommand(t, "apply -f - --force", "{tenant: other, ports: [{name: db, addresses: 10.9.0.2}]}")
	require.Equal(t, ExitNotSaved, refused.exitCode)
	require.Contains(
		t, refused.stderr, `addresses "10.9.0.2": is not in any subnet of the tenant (operations[1] is create_port db)`,
	)
	requireFailure(t, "apply -f missing.yaml", ExitNotSaved, "missing.yaml")
	requireFailure(
		t, "rule create x -t other --direction ingress --action allow --remote-prefix=", ExitUsage,
		"the value is empty",
	)
	requireFailure(t, "tenant delete other", ExitNotSaved, "bound to hosts (web)")
	requireSuccess(t, "tenant delete other --force --wait", `{"version": 2, "in_force": true}`)
	auditLog := runCommand(t, "audit export --since 2020-01-01T00:00:00Z", "").stdout
	require.Regexp(t, `"changes":\[\{"delete_tenant":\{"force":true.*"tenant":"other"`, auditLog)
	require.Contains(t, auditLog, `"operation":"enroll_hosts"`)
}

func checkTenantToken(t *testing.T) {
	configPath := filepath.Join(t.TempDir(), "acme.yaml")
	secret := requireSuccess(t, "token create ci --tenant acme --write-config "+configPath,
		`{"name": "ci", "tenant": "acme"}`)["secret"].(string)
	requireSuccess(t, "port get web -t acme --config "+configPath, `{"host": ""}`)
	requireFailure(t, "token create other --tenant acme --write-config "+configPath, ExitUsage, "the file exists")
	t.Setenv(client.TokenVariable, secret)
	requireSuccess(t, "port get web -t acme", `{"host": ""}`)
	requireFailure(t, "port move web -t acme --host host-2", ExitNotSaved, "operator")
	exported := runCommand(t, "tenant export acme", "").stdout
	runCommand(t, "apply -f - -o json", exported).requireFields(t, 0, `{"changes": []}`)
	t.Setenv(client.TokenVariable, "")
	requireSuccess(t, "token revoke ci", `{"revoked": true}`)
	requireTable(t, "token list", `ci .* acme .* true`)
}

func checkHostCommands(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	id := requireSuccess(t, "host enroll real --underlay-address 127.0.0.1:6081 --credentials "+directory,
		`{"name": "real"}`)["id"]
	credentials, err := auth.LoadCredentials(directory, auth.RoleHost)
	require.NoError(t, err)
	require.Equal(t, id, credentials.Identity().Name)

	// The host has no agent, so it stays pending.
	requireSuccess(t, "tenant create pending --subnet 10.0.0.0/24", `{}`)
	runCommand(t, "port create vm -t pending --host real --wait --timeout 2s -o json", "").
		requireFields(t, ExitHostsPending, `{"version": 2, "in_force": false, "pending_hosts": ["real"]}`)
	requireFailure(t, "wait -t pending --version 2 --timeout 0s", ExitHostsPending, "real")

	requireSuccess(t, "host cordon real", `{"cordoned": true}`)
	requireFailure(t, "port create second -t pending --host real", ExitNotSaved, "cordoned")
	requireFailure(t, "host delete real", ExitNotSaved, "port")
	requireSuccess(t, "port delete vm -t pending", `{"version": 3}`)
	requireSuccess(t, "host fence real", `{"fenced": true}`)
	requireSuccess(t, "host delete real", `{"name": "real"}`)
	requireTable(t, "host list", `^NAME .*\n(host-\d .*\n){3}$`)
}

func checkOutages(t *testing.T, cluster *devcluster.Cluster) {
	require.NoError(t, cluster.Kill("controller-1"))
	requireSuccess(t, "dev ping -t acme --from web --to db", `{"received": 3, "replies_by_port": {"db": 3}}`)
	requireFailure(t, "rule delete no-ssh -t acme --timeout 200ms", ExitNotSaved, "not saved")
	// An earlier attempt with this request ID may have been saved.
	requireFailure(
		t, "rule delete no-ssh -t acme --timeout 200ms --request-id retry", ExitOutcomeUnknown, `--request-id "retry"`,
	)
}
