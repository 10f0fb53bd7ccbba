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

// askWithEpoch returns the answers to an authentic query of a host whose slice is of epoch.
func (f *fixture) askWithEpoch(hostID, epoch uint64) (answers []geneve.Header) {
	query := message{address: clientHost.UnderlayAddress, header: newFenceHeader(geneve.ControlFenceQuery, hostID, epoch)}
	for _, answer := range f.receive(query) {
		answers = append(answers, answer.header)
	}
	return answers
}

func newFenceHeader(control geneve.ControlType, hostID, epoch uint64) geneve.Header {
	header := geneve.Header{Control: control}
	header.SetFenceMessage(geneve.FenceMessage{HostID: hostID, Epoch: epoch, Nonce: 12345})
	return header
}

func TestFenceAnswerHasTheNonceAndTheEpochOfTheGateway(t *testing.T) {
	f := newFixtureWithFencedClient(t)
	f.State.Positions.Epoch = 7
	require.Equal(t, []geneve.Header{newFenceHeader(geneve.ControlFenceAnswer, clientHost.ID, 7)}, f.askWithEpoch(clientHost.ID, 5))
	require.Equal(t, []geneve.Header{newFenceHeader(geneve.ControlNoFenceAnswer, serverHost.ID, 7)}, f.askWithEpoch(serverHost.ID, 5))
	require.Empty(t, f.askWithEpoch(serverHost.ID, 7), "the host ignores the fences of earlier epochs anyway")
}

// After a restore with a slow clock, the ID of a discarded host is above the registry's counter.
func TestAbsentHostOfAnEarlierEpochIsToldThatItIsDiscarded(t *testing.T) {
	const absentID = 1 << 40
	f := newFixture(t, 0)
	f.State.Positions.Epoch = 7
	require.False(t, f.State.Registry.IsDeleted(absentID))
	require.Equal(t, []geneve.Header{newFenceHeader(geneve.ControlFenceAnswer, absentID, 7)}, f.askWithEpoch(absentID, 0))
	require.Empty(t, f.askWithEpoch(absentID, 7), "the gateway may lack the enrollment yet")
}

func TestQueryWithoutANonceStatesNoEpoch(t *testing.T) {
	f := newFixture(t, 0)
	f.State.Positions.Epoch = 7
	absent, healthy := newFenceQuery(1<<40), newFenceQuery(serverHost.ID)
	absent.payload, healthy.payload = nil, nil
	require.Empty(t, f.receive(absent, healthy))
}

func TestOutdatedGatewayReturnsNoSealedAnswerOfALaterEpoch(t *testing.T) {
	f := newFixtureWithFencedClient(t)
	query := message{
		address: clientHost.UnderlayAddress, header: newFenceHeader(geneve.ControlFenceQuery, clientHost.ID, 0),
		payload: gatewaytest.SealPacket(testRing, newFenceHeader(geneve.ControlFenceAnswer, clientHost.ID, 7), nil),
	}
	require.Empty(t, f.receive(query))
	f.State.Positions.Epoch = 7
	require.Len(t, f.receive(query), 1)
}
