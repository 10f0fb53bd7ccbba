package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadBalancerChangesInPlace(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	formatBalancer := func(settings string) string {
		return `
		resource "fathom_load_balancer" "front" {
			tenant      = "acme"
			name        = "front"
			backend_tag = "web"
			` + settings + `
		}`
	}
	formatRoute := func(nextHop string) string {
		return `
		resource "fathom_route" "exit" {
			tenant = "acme"
			name   = "exit"
			prefix = "0.0.0.0/0"
			` + nextHop + `
		}`
	}
	requireFields := func(pattern string) {
		t.Helper()
		require.Regexp(t, pattern, w.runCommand("fathom load-balancer list --tenant acme"))
	}
	applyInPlace := func(configuration string) {
		t.Helper()
		require.Contains(t, w.applyConfiguration(configuration), "0 added, 2 changed, 0 destroyed")
	}
	w.applyConfiguration(formatBalancer(`ports = ["80"]`+"\n"+`health_check = "HTTP:80"`) + formatRoute(`next_hop = "drop"`))
	requireFields(`10\.0\.0\.2 .* tcp +80 .* http:80/ `)
	applyInPlace(formatBalancer(`address = "fd00::9"`+"\n"+`passthrough = true`) + formatRoute("next_hop_load_balancer = fathom_load_balancer.front.name"))
	requireFields(`fd00::9 .* any `)
	w.runCommand("tofu state rm fathom_load_balancer.front && tofu import fathom_load_balancer.front acme/front")
	w.requireEmptyPlan()
	applyInPlace(formatBalancer(`subnet = "subnet-1"`+"\n"+`passthrough = true`) + formatRoute(`next_hop = "drop"`))
	requireFields(`10\.0\.0\.2 `)
	w.applyConfiguration("")
}

func TestPublicBalancerOfRelease5KeepsAllPorts(t *testing.T) {
	previousDirectory := buildRelease(t, "03af52c4")
	t.Parallel()
	w := openWorkspace(t, startCluster(t, previousDirectory)).withDualStackTenant()
	w.runCommand("fathom address-pool create default --prefix 203.0.113.0/24")
	w.runCommand("fathom public-address create first -t acme && fathom public-address create second -t acme")
	configuration := `
	resource "fathom_load_balancer" "front" {
		tenant         = "acme"
		name           = "front"
		backend_tag    = "web"
		public_address = "first"
	}`
	w.selectPrograms(previousDirectory)
	w.applyConfiguration(configuration)
	require.NoError(t, w.cluster.stop())
	w.cluster.binaryDirectory = binaryDirectory
	w.selectPrograms(binaryDirectory)
	w.restartHosts()

	const refusal = "required for a public load balancer"
	checkRules := func(tag string) {
		w.requireEmptyPlan()
		configuration = editText(configuration, `"web"`, `"`+tag+`"`)
		w.applyConfiguration(configuration)
		configuration = editText(configuration, `"`+tag+`"`, `"web"`)
		w.applyConfiguration(configuration)
		require.Contains(t, w.runCommand("! fathom load-balancer create new -t acme --public-address second --backend-tag web"), refusal)
		require.Contains(t, w.runCommand("! tofu apply -auto-approve -replace fathom_load_balancer.front"), refusal)
		w.requireEmptyPlan()

		w.runCommand("fathom tenant export acme > acme.yaml")
		for _, edit := range []string{"s/public_address: first/public_address: second/", "s/public_address: second/public_address: first/"} {
			require.Contains(t, w.runCommand("sed -i '"+edit+"' acme.yaml && XDG_CACHE_HOME=$PWD fathom apply -f acme.yaml"), "public_address:")
		}
	}
	checkRules("unfinalized")
	w.runCommand("fathom cluster finalize")
	checkRules("finalized")
}

func TestGeneratedConfigurationOfAPublicBalancerIsValid(t *testing.T) {
	w := newExclusiveWorkspace(t).withDualStackTenant()
	w.runCommand("fathom address-pool create default --prefix 203.0.113.0/24 && fathom public-address create web -t acme")
	w.runCommand("fathom load-balancer create front -t acme --public-address web --ports 443 --backend-tag web")
	w.writeFile("main.tf", "import {\n to = fathom_load_balancer.front\n id = \"acme/front\"\n}")
	w.runCommand("tofu plan -generate-config-out generated.tf && tofu apply -auto-approve")
	w.requireEmptyPlan()
	require.Contains(t, w.runCommand("sed -i /public_address/d generated.tf && ! tofu plan"), "may be empty only with public_address")
}

func TestOmittedDrainingIsFalse(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(formatBlueAndGreenPorts("draining = true", ""))
	require.True(t, w.getPort("blue").Draining)
	w.runCommand("fathom port update green --tenant acme --draining")
	w.applyInPlace(formatBlueAndGreenPorts("", ""))
	require.False(t, w.getPort("blue").Draining || w.getPort("green").Draining)
}
