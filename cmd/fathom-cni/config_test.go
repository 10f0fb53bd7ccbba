package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/input"
)

func TestConfigRequiresATenant(t *testing.T) {
	_, err := parseConfig([]byte(`{"name": "pods"}`))
	require.ErrorContains(t, err, `tenant "": is required`)
}

func TestPortNameIsValidAndSpecificToItsAttachment(t *testing.T) {
	config, err := parseConfig([]byte(`{"name": "pods", "tenant": "acme", "host": "host-1", "runtimeKey": 1}`))
	require.NoError(t, err)
	containerID := strings.Repeat("f", 64)
	name, err := input.NormalizeName("name", config.getPortName(containerID, "eth0"))
	require.NoError(t, err)
	require.NotEqual(t, name, config.getPortName(containerID, "eth1"))
	require.NotEqual(t, name, config.getPortName("other", "eth0"))
	// Garbage collection selects ports by this prefix.
	require.True(t, strings.HasPrefix(name, config.getPortNamePrefix()))
	config.Name = "storage"
	require.False(t, strings.HasPrefix(name, config.getPortNamePrefix()))
}

func TestCapabilitiesPrecedeArgumentsAndTheEnvironment(t *testing.T) {
	const environment = "IgnoreUnknown=1;K8S_POD_NAME=web;IP=10.0.0.2,fd00::2;MAC=02:00:00:00:00:02"
	const arguments = `, "args": {"cni": {"ips": ["10.0.0.3"]}}`
	for keys, expected := range map[string]addressRequest{
		"":        {[]string{"10.0.0.2", "fd00::2"}, "02:00:00:00:00:02"},
		arguments: {[]string{"10.0.0.3"}, "02:00:00:00:00:02"},
		arguments + `, "runtimeConfig": {"ips": ["10.0.0.4"], "mac": "02:00:00:00:00:04"}`: {
			[]string{"10.0.0.4"}, "02:00:00:00:00:04",
		},
	} {
		config, err := parseConfig([]byte(`{"tenant": "acme"` + keys + "}"))
		require.NoError(t, err)
		selected, err := config.selectAddresses(environment)
		require.NoError(t, err)
		require.Equal(t, expected, selected)
		_, err = config.selectAddresses("IP:10.0.0.2")
		require.ErrorContains(t, err, "expected KEY=VALUE")
	}
}

func TestConfigTrimsTheTenant(t *testing.T) {
	config, err := parseConfig([]byte(`{"tenant": "acme "}`))
	require.NoError(t, err)
	require.Equal(t, "acme", config.Tenant)
}
