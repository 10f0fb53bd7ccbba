package core_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessiontick"
)

// hintedIndex is ahead of the first slice, in the shard of the test tenants.
const hintedIndex = startVersion + 5

// hintedPort has an ID of that shard, and is of a tenant that a new host lacks.
var hintedPort = agenttest.Port{TenantID: otherTenantID, ID: 0x301, Generation: 1, Address: server.Address}

func buildPortHint() *sessionv1.Hint {
	message := hintedPort.BuildMessage()
	message.BoundVersion = 20
	return &sessionv1.Hint{Ports: []*sessionv1.HintedPort{{Port: message, Index: hintedIndex}}}
}

// newHostWithHintedPort returns a host whose session has client.
func newHostWithHintedPort(t *testing.T) *testHost {
	h := newHost(t, serverHostAddress, client)
	h.SetAttached(h.now, hintedPort.ID, true, h)
	require.True(t, h.ApplyHintedPorts(h.now, buildPortHint(), h))
	return h
}

func (h *testHost) sendToHintedPort() {
	h.receive(otherClient.BuildDecidedHeader(hintedPort, 20), otherClient.BuildUDP(1000, hintedPort, 53, 10))
}

func TestHintedPortForwardsButIsNeitherReportedNorSaved(t *testing.T) {
	h := newHost(t, serverHostAddress, client)
	h.SetAttached(h.now, hintedPort.ID, true, h)
	h.sendToHintedPort()
	require.Empty(t, h.takeDeliveries())
	require.True(t, h.ApplyHintedPorts(h.now, buildPortHint(), h))
	require.Len(t, h.takeDeliveries(), 1)
	h.send(hintedPort, hintedPort.BuildUDP(53, otherClient, 1000, 10))
	require.EqualValues(t, 20, h.takeDatagram().header.Version)

	h.apply(&sessionv1.Update{Gateways: agenttest.BuildGatewayPool(gateways...), Indexes: []uint64{1, startVersion}})
	h.save()
	report := h.takeReport()
	require.Equal(t, []uint64{tenantID, startVersion}, report.Versions)
	require.Empty(t, report.Attachments)
	require.Len(t, h.StartSession(nil).Ports, 1)
	h.restart()
	require.Len(t, h.ListPorts(), 1)
	require.Len(t, h.Status().Tenants, 1)
}

func TestUpdateConfirmsHintedPortWithItsConnections(t *testing.T) {
	h := newHostWithHintedPort(t)
	h.sendToHintedPort()
	h.apply(&sessionv1.Update{
		Ports: []*sessionv1.Port{buildPortHint().Ports[0].Port}, Versions: []uint64{otherTenantID, 21, 3}, Indexes: []uint64{1, hintedIndex},
	})
	h.save()
	report := h.takeReport()
	require.Subset(t, report.Versions, []uint64{otherTenantID, 21})
	require.Len(t, report.Attachments, 1)
	require.Equal(t, 1, h.Status().Ports[1].ConnectionCount)
	h.restart()
	require.Len(t, h.ListPorts(), 2)
}

func TestHintedPortLastsUntilASessionPassesItsIndex(t *testing.T) {
	h := newHostWithHintedPort(t)
	h.takeDeliveries()
	h.startSession(agenttest.BuildSlice(hintedIndex-1, gateways, client))
	h.sendToHintedPort()
	require.Len(t, h.takeDeliveries(), 1)

	h.sequence++
	havePortsChanged, err := h.ApplyUpdate(h.now, &sessionv1.Update{Sequence: h.sequence, Indexes: []uint64{1, hintedIndex}}, h)
	require.NoError(t, err)
	require.True(t, havePortsChanged)
	require.Len(t, h.ListPorts(), 1)
	require.Len(t, h.Status().Tenants, 1)
	require.False(t, h.ApplyHintedPorts(h.now, buildPortHint(), h))
}

func TestHintedPortEndsWithAFenceOrAnEpoch(t *testing.T) {
	for name, endSlice := range map[string]func(*testHost){
		"fence": func(h *testHost) {
			require.True(t, h.ApplyFence(h.now, &sessionv1.Refusal{Indexes: []uint64{2, startVersion}}, h))
			h.StartSession(nil)
		},
		"epoch": func(h *testHost) {
			slice := agenttest.BuildSlice(startVersion, gateways)
			slice.Epoch = 2
			h.startSession(slice)
		},
	} {
		h := newHostWithHintedPort(t)
		endSlice(h)
		require.Empty(t, h.ListPorts(), name)
		require.Empty(t, h.Status().Tenants, name)
		require.False(t, h.ApplyHintedPorts(h.now, buildPortHint(), h), name)
	}
}

// Its disk may be older than the removal of the port.
func TestRestartedHostAddsNoHintedPort(t *testing.T) {
	h := newHost(t, serverHostAddress, client)
	h.save()
	h.restart()
	require.False(t, h.ApplyHintedPorts(h.now, buildPortHint(), h))
}

func TestHintMustBeAuthenticAndNew(t *testing.T) {
	h := newHost(t, serverHostAddress, client)
	secret := bytes.Repeat([]byte{1}, sessiontick.KeyLength)
	content, err := buildPortHint().MarshalVT()
	require.NoError(t, err)
	datagram, _ := sessiontick.NewKey(secret).SealHint(7, content)
	require.NotContains(t, string(datagram), string(hintedPort.Address.AsSlice()))
	receiveHint := func(data []byte) *sessionv1.Hint { return h.ReceiveHint(h.now, packet.Datagram{Data: data}, h) }
	require.Nil(t, receiveHint(datagram))
	h.SetHintKey(secret)
	for index := 1; index < len(datagram); index++ {
		altered := bytes.Clone(datagram)
		altered[index] ^= 1
		require.Nil(t, receiveHint(altered), "byte %d", index)
	}
	require.True(t, buildPortHint().EqualVT(receiveHint(datagram)))
	require.Nil(t, receiveHint(datagram))

	sessionSecret := bytes.Repeat([]byte{2}, sessiontick.KeyLength)
	h.StartSession(sessionSecret)
	datagram, _ = sessiontick.NewKey(sessionSecret).SealHint(3, content)
	require.NotNil(t, receiveHint(datagram))
	require.Nil(t, receiveHint(datagram))
}
