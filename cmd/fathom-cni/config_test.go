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
