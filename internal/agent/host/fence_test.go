package host_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/host"
)

// startRefusedHost returns a host with the port client, whose session in epoch 5 has ended with refusal.
func startRefusedHost(t *testing.T, cluster *testCluster, refusal *sessionv1.Refusal) (*host.Host, *host.Endpoint) {
	frontends := make(chan string, 100)
	refused := cluster.newHost(host.Observer{SessionChanged: func(frontend string) { frontends <- frontend }})
	session := cluster.startHost(refused, client)
	slice := cluster.buildSlice(10, client)
	slice.Epoch = 5
	slice.Rules = []*sessionv1.DirectRule{client.BuildRule(server, refused.UnderlayAddress(), true)}
	session.applyUpdate(slice)
	endpoint, _ := attachRecorder(t, refused, client)
	require.NoError(t, session.WriteMessage(&sessionv1.FrontendMessage{Refusal: refusal}))
	require.NotEmpty(t, receiveEvent(t, frontends))
	require.Empty(t, receiveEvent(t, frontends))
	return refused, endpoint
}

func TestFencedHostStopsForwardingAcrossRestarts(t *testing.T) {
	cluster := newCluster(t, 1)
	refusal := &sessionv1.Refusal{Reason: sessionv1.Refusal_REASON_FENCED, Epoch: 5, Indexes: []uint64{7, 3}}
	fenced, endpoint := startRefusedHost(t, cluster, refusal)
	require.False(t, endpoint.Send([][]byte{request}))
	require.Zero(t, fenced.DirectRuleCount())

	require.NoError(t, fenced.Stop())
	require.NoError(t, fenced.Start())
	require.False(t, endpoint.Send([][]byte{request}))
	session := receiveEvent(t, cluster.sessions)
	require.Equal(t, []uint64{7, 10}, session.hello.Indexes, "no frontend from before the fence may serve the host")

	// A restore can bring back a host that an earlier one had discarded.
	session.applyUpdate(cluster.buildSlice(11, client))
	require.True(t, endpoint.Send([][]byte{request}))
}

func TestOtherRefusalsAndFenceOfEarlierEpochKeepPorts(t *testing.T) {
	for _, refusal := range []*sessionv1.Refusal{
		{Reason: sessionv1.Refusal_REASON_BEHIND},
		{Reason: sessionv1.Refusal_REASON_FENCED, Epoch: 4, Indexes: []uint64{7, 3}},
	} {
		_, endpoint := startRefusedHost(t, newCluster(t, 1), refusal)
		require.True(t, endpoint.Send([][]byte{request}))
	}
}

func TestFencedHostRepeatsItsConfirmation(t *testing.T) {
	cluster := newCluster(t, 1)
	fenced := cluster.newHost(host.Observer{})
	session := cluster.startHost(fenced, client)
	refusal := &sessionv1.Refusal{Reason: sessionv1.Refusal_REASON_FENCED, Epoch: 5, Indexes: []uint64{7, 3}, AwaitsConfirmation: true}
	session.frontend.refusal.Store(refusal)
	require.NoError(t, session.WriteMessage(&sessionv1.FrontendMessage{Refusal: refusal}))
	require.EqualValues(t, 5, receiveEvent(t, cluster.confirmations).GetEpoch())

	fenced.Crash()
	require.NoError(t, fenced.Start())
	require.Empty(t, fenced.Status().Ports, "the confirmation followed the save")
	for range 3 {
		require.EqualValues(t, 5, receiveEvent(t, cluster.confirmations).GetEpoch())
	}
}
