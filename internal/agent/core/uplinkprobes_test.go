package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
)

func TestHostRelaysAnUplinkProbeOnce(t *testing.T) {
	host := newHost(t, clientHostAddress)
	host.takeDatagrams()
	answer := geneve.Header{Control: geneve.ControlUplinkProbe, Flags: geneve.FlagReply, Version: 7}
	host.receive(answer, geneve.AppendRelayAddress(nil, gateways[1]))
	relayed := host.takeDatagram()
	require.Equal(t, gateways[1], relayed.destination)
	require.Equal(t, geneve.AppendRelayAddress(nil, gateways[0]), relayed.getPayload())
	require.Equal(t, answer.Flags, relayed.header.Flags)
	require.Equal(t, answer.Version, relayed.header.Version)

	host.receive(relayed.header, relayed.getPayload())
	host.receive(answer, nil)
	require.Empty(t, host.takeDatagrams())
}
