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

func TestOmittedDrainingIsFalse(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(formatBlueAndGreenPorts("draining = true", ""))
	require.True(t, w.getPort("blue").Draining)
	w.runCommand("fathom port update green --tenant acme --draining")
	w.applyInPlace(formatBlueAndGreenPorts("", ""))
	require.False(t, w.getPort("blue").Draining || w.getPort("green").Draining)
}
