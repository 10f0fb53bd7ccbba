package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func newFenceQuery(hostID uint64) message {
	return message{
		address: clientHost.UnderlayAddress, header: geneve.Header{Control: geneve.ControlFenceQuery, Version: hostID},
		payload: gatewaytest.SealPacket(testRing, geneve.Header{Control: geneve.ControlFenceAnswer, Version: hostID}, nil),
	}
}

func newFixtureWithFencedClient(t *testing.T) *fixture {
	f := newFixture(t, 0)
	fenced := clientHost
	fenced.Cordoned, fenced.Fenced = true, true
	f.PutHost(fenced)
	return f
}

func TestOnlyAFencedHostsQueryIsAnswered(t *testing.T) {
	const futureHostID = 1 << 40
	f := newFixtureWithFencedClient(t)
	answer := f.requireOne(f.receive(newFenceQuery(clientHost.ID), newFenceQuery(serverHost.ID), newFenceQuery(futureHostID)))
	require.Equal(t, geneve.ControlFenceAnswer, answer.header.Control)
	require.Equal(t, clientHost.ID, answer.header.Version)
}

func TestDeletedHostsQueryIsAnswered(t *testing.T) {
	f := newFixture(t, 0)
	f.DeleteHost(clientHost.ID)
	require.Equal(t, geneve.ControlFenceAnswer, f.requireOne(f.receive(newFenceQuery(clientHost.ID))).header.Control)
}

func TestHostWithARetiredKeyLearnsOfItsFence(t *testing.T) {
	f := newFixtureWithFencedClient(t)
	f.SetKeys(2)
	answer := f.requireOne(f.receive(newFenceQuery(clientHost.ID), newFenceQuery(serverHost.ID)))
	require.Equal(t, geneve.Header{Control: geneve.ControlFenceAnswer, Version: clientHost.ID}, answer.header)
}

func TestFenceQueryReturnsNothingButAnAnswer(t *testing.T) {
	f := newFixtureWithFencedClient(t)
	query := newFenceQuery(clientHost.ID)
	for _, query.payload = range [][]byte{
		make([]byte, geneve.HeaderLength), append(query.payload, 0),
		gatewaytest.SealPacket(testRing, geneve.Header{Control: geneve.ControlFenceQuery, Version: clientHost.ID}, nil),
	} {
		require.Empty(t, f.receive(query))
	}
}

func TestGatewayForwardsNothingFromOrToAFencedHost(t *testing.T) {
	require.Len(t, newFixture(t, 0).receive(newRequest(tenantID), newReply()), 2)
	f := newFixtureWithFencedClient(t)
	require.Empty(t, f.receive(newRequest(tenantID), newReply()))
	require.Equal(t, map[packet.DropKey]uint64{
		{TenantID: tenantID, Reason: packet.DropSourceBinding}: 1, {TenantID: tenantID, Reason: packet.DropDestinationUnbound}: 1,
	}, f.getDropCounts())
}

func TestFenceQueryWithoutABodyIsAuthenticated(t *testing.T) {
	f := newFixtureWithFencedClient(t)
	fenced, healthy := newFenceQuery(clientHost.ID), newFenceQuery(serverHost.ID)
	fenced.payload, healthy.payload = nil, nil
	require.Equal(t, geneve.Header{Control: geneve.ControlFenceAnswer, Version: clientHost.ID}, f.requireOne(f.receive(fenced, healthy)).header)
	f.SetKeys(2)
	require.Empty(t, f.receive(fenced))
}
