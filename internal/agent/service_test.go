package agent

import (
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest/device"
)

func TestParseTargetAppliesDefaults(t *testing.T) {
	for expected, request := range map[device.Target]*agentv1.AttachPortRequest{
		{TAP: "tap0"}: {PortId: 1, Tap: " tap0 "},
		{Namespace: "/run/netns/web", Interface: "eth0", IsConfigured: true}: {PortId: 1, Netns: "web"},
		{Namespace: "/mnt/web", Interface: "net1"}: {
			PortId: 1, Netns: "/mnt/web", Interface: "net1", NoConfigure: true,
		},
	} {
		actual, err := parseTarget(request)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestInvalidAttachmentNamesTheField(t *testing.T) {
	for expected, request := range map[string]*agentv1.AttachPortRequest{
		"port_id 0":                 {Tap: "tap0"},
		"expected exactly one":      {PortId: 1, Tap: "tap0", Netns: "web"},
		"they apply only to netns":  {PortId: 1, Tap: "tap0", NoConfigure: true},
		`netns "../web" is invalid`: {PortId: 1, Netns: "../web"},
	} {
		_, err := new(hostAgent).AttachPort(t.Context(), request)
		require.ErrorContains(t, err, expected)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	}
}

func TestConfiguredAttachmentRequiresABinding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := new(hostAgent).AttachPort(t.Context(), &agentv1.AttachPortRequest{PortId: 1, Netns: "web"})
		require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	})
}

func TestPortDescriptionHasTheGuestConfiguration(t *testing.T) {
	message := localPort.BuildMessage()
	message.UnderlayMtu = 9000
	message.Addresses[0].DnsServers = [][]byte{{10, 0, 0, 53}}
	message.Addresses[0].SearchDomain = "corp.example"
	port, err := core.DecodePort(message)
	require.NoError(t, err)
	description := describeBoundPort(port)
	require.EqualValues(t, 8840, description.Mtu)
	expected := &agentv1.AddressConfiguration{
		Prefix: "10.0.0.10/24", Router: "10.0.0.1", DnsServers: []string{"10.0.0.53"}, SearchDomain: "corp.example",
		SearchDomains: []string{"corp.example"},
	}
	require.True(t, proto.Equal(expected, description.AddressConfigurations[0]), description)
}
