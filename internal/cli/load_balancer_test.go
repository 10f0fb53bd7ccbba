package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTraceThroughLoadBalancers(t *testing.T) {
	startCluster(t)
	const trace = "trace --tenant acme --from client "
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	requireSuccess(t, "port create client --tenant acme --host host-1", "{}")
	requireSuccess(t, "load-balancer create front --tenant acme --address 10.0.0.100 --ports 80 --backend-tag web --wait", `{"protocol": "tcp"}`)
	requireReason := func(line, verdict, reason, backend string) {
		t.Helper()
		result := runCommand(t, line+" -o json", "")
		response := result.requireFields(t, result.exitCode, `{"verdict": "`+verdict+`", "reason": "`+reason+`"}`)
		require.Equal(t, backend, response["destination"].(map[string]any)["port"], line)
	}
	requireReason(trace+"--to front", "drop", "no_backend", "")
	requireSuccess(t, "port create web-1 --tenant acme --host host-2 --tag web --draining --wait", `{"draining": true}`)
	requireSuccess(t, "port create web-2 --tenant acme --host host-2 --tag web --wait", "{}")
	requireSuccess(t, "port create web-3 --tenant acme --host host-3 --tag web,closed --wait", "{}")
	requireTable(t, "load-balancer get front --tenant acme", `(?s)front +10\.0\.0\.100.*PORT +HEALTH +DRAINING.*web-1 +\w+ +true.*web-3`)
	requireSuccess(t, trace+"--to front", `{"verdict": "deliver", "load_balancer": "front", "protocol": "tcp", "port": 80}`)
	requireReason(trace+"--to 10.0.0.100 --protocol tcp --port 80", "deliver", "", "web-2")
	requireReason(trace+"--to 10.0.0.100 --protocol tcp --port 81", "drop", "no_port", "")
	requireSuccess(t, "load-balancer create all --tenant acme --protocol udp --backend-tag web --wait", "{}")
	requireSuccess(t, trace+"--to all", `{"verdict": "deliver", "protocol": "udp", "port": 80}`)

	requireSuccess(t, "rule create closed --tenant acme --direction ingress --action deny --target-tag closed", "{}")
	requireReason(trace+"--to front", "partial", "ingress_denied", "web-3")

	requireSuccess(t, "load-balancer create hop --tenant acme --backend-tag closed --passthrough", `{"protocol": "any"}`)
	requireSuccess(t, "route create exit --tenant acme --prefix 0.0.0.0/0 --next-hop-load-balancer hop", `{"next_hop": ""}`)
	requireReason(trace+"--to 192.0.2.1", "drop", "ingress_denied", "web-3")

	requireSuccess(t, "address-pool create default --prefix 203.0.113.0/24", "{}")
	requireSuccess(t, "public-address create web --tenant acme", "{}")
	requireSuccess(t, "load-balancer update front --tenant acme --public-address web", `{"subnet": ""}`)
	requireReason("trace --tenant acme --from external --source-address 198.51.100.1 --to front", "drop", "ingress_denied", "web-2")
}

func TestTraceDescribesTheBackendsThatGatewaysUse(t *testing.T) {
	startCluster(t)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	requireSuccess(t, "port create client --tenant acme --host host-1", "{}")
	requireSuccess(t, "load-balancer create hop --tenant acme --backend-tag web --passthrough", "{}")
	requireSuccess(t, "route create exit --tenant acme --prefix 0.0.0.0/0 --next-hop-load-balancer hop", "{}")
	for index := range 10 {
		requireSuccess(t, fmt.Sprintf("port create web-%d --tenant acme --host host-2 --tag web --ip-forwarding", index), "{}")
	}
	requireSuccess(t, "port create last --tenant acme --host host-3 --tag web --wait", "{}")
	requireTrace := func(destination, verdict, reason string) {
		t.Helper()
		result := runCommand(t, "trace --tenant acme --from client -o json --to "+destination, "")
		response := result.requireFields(t, result.exitCode, `{"verdict": "`+verdict+`", "reason": "`+reason+`"}`)
		require.Equal(t, "last", response["destination"].(map[string]any)["port"])
	}
	requireTrace("192.0.2.1", "partial", "next_hop_without_ip_forwarding")

	requireSuccess(t, "host fence host-2 --stopped", "{}")
	requireTrace("hop", "deliver", "")
	requireSuccess(t, "port update last --tenant acme --draining", "{}")
	requireTrace("hop", "deliver", "")
}

func TestApplyOrdersLoadBalancersAmongOtherResources(t *testing.T) {
	startCluster(t)
	applyFile := func(content string) {
		t.Helper()
		result := runCommand(t, "apply --force -f -", "tenant: acme\n"+content)
		require.Zero(t, result.exitCode, result.stderr)
		result = runCommand(t, "apply --dry-run -o json -f -", "tenant: acme\n"+content)
		result.requireFields(t, 0, `{"changes": []}`)
	}
	applyFile(`
subnets: [{name: first, prefix: 10.0.0.0/24}, {name: second, prefix: 10.1.0.0/24}]
ports: [{name: allocated}, {name: requested, addresses: 10.0.0.4, tags: web}]
load_balancers:
  - {name: front, address: 10.0.0.2, ports: 80, backend_tag: web}
  - {name: far, subnet: second, backend_tag: web}
  - {name: hop, backend_tag: web, passthrough: true}
routes: [{name: exit, prefix: 0.0.0.0/0, next_hop_load_balancer: hop}]`)
	// A port and a load balancer exchange addresses, and another leaves a subnet that is deleted.
	applyFile(`
subnets: [{name: first, prefix: 10.0.0.0/24}]
ports: [{name: allocated}, {name: requested, addresses: 10.0.0.2, tags: web, draining: true}]
load_balancers:
  - {name: front, address: 10.0.0.4, ports: 80, backend_tag: web, health_check: "tcp:80"}
  - {name: far, subnet: first, backend_tag: web}
  - {name: hop, address: 10.0.0.99, backend_tag: web, passthrough: true}
routes: [{name: exit, prefix: 0.0.0.0/0, next_hop_load_balancer: hop}]`)
	requireSuccess(t, "load-balancer get front --tenant acme", `{"address": "10.0.0.4", "health_check": "tcp:80", "backend_count": 1}`)
	applyFile("load_balancers: []\nroutes: []")
}
