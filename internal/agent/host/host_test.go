package host_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/network/geneve"
)

var (
	request = client.BuildUDP(40000, server, 53, 100)
	reply   = server.BuildUDP(53, client, 40000, 100)
)

func TestObserverSeesPortsBeforeTheirVersions(t *testing.T) {
	cluster := newCluster(t, 1)
	events := make(chan string, 100)
	host := cluster.newHost(host.Observer{
		PortAdded:        func(port core.Port) { events <- fmt.Sprint("added ", port.ID) },
		PortRemoved:      func(port core.Port) { events <- fmt.Sprint("removed ", port.ID) },
		VersionsReported: func(versions []core.TenantVersion) { events <- fmt.Sprint("reported ", versions[0].Version) },
	})
	session := cluster.startHost(host, client)
	report := session.applyUpdate(cluster.buildSlice(11, server))
	require.Equal(t, []uint64{tenantID, 11}, report.Versions)
	host.Crash()
	require.NoError(t, host.Start())
	host.Crash()
	require.NoError(t, host.ReplaceSavedState(nil))
	require.NoError(t, host.Start())
	for _, expected := range []string{"added 1", "reported 10", "removed 1", "added 2", "reported 11", "removed 2"} {
		require.Equal(t, expected, receiveEvent(t, events))
	}
}

func TestVMAnswersFromDeliverOnDirectPath(t *testing.T) {
	clientHost, serverHost := newCluster(t, 1).offloadPair()
	clientEndpoint, deliveries := attachRecorder(t, clientHost, client)
	serverEndpoints := make(chan *host.Endpoint, 1)
	serverEndpoint, err := serverHost.Attach(server.ID, attachmentFunc(func(packets []core.Delivery) {
		endpoint := <-serverEndpoints
		endpoint.Send(slices.Repeat([][]byte{reply}, len(packets)))
		serverEndpoints <- endpoint
	}))
	require.NoError(t, err)
	serverEndpoints <- serverEndpoint
	require.True(t, clientEndpoint.Send(slices.Repeat([][]byte{request}, 200)))
	for range 200 {
		require.Equal(t, core.Delivery{Packet: reply, Path: core.PathDirect}, receiveEvent(t, deliveries))
	}

	_, err = clientHost.Attach(client.ID, attachmentFunc(nil))
	require.ErrorContains(t, err, "already attached")
	clientEndpoint.Detach()
	require.False(t, clientEndpoint.Send([][]byte{request}))
	require.False(t, clientHost.Status().Ports[0].Attached)
}

func TestQueuedPacketsAreDeliveredBeforeVersionRises(t *testing.T) {
	const packetCount = 500
	cluster := newCluster(t, 1)
	host := cluster.newHost(host.Observer{})
	unblock, counts := make(chan struct{}), make(chan int, packetCount)
	_, err := host.Attach(server.ID, attachmentFunc(func(packets []core.Delivery) {
		<-unblock
		counts <- len(packets)
	}))
	require.NoError(t, err)
	session := cluster.startHost(host, server)
	for range packetCount {
		cluster.sendFromGateway(host, client.BuildDecidedHeader(server, 10), request)
	}
	session.sequence++
	session.sendUpdate(&sessionv1.Update{Sequence: session.sequence, Versions: []uint64{tenantID, 11, 0}})
	close(unblock)
	session.applyUpdate(&sessionv1.Update{Versions: []uint64{tenantID, 12, 0}})
	require.EqualValues(t, packetCount, host.Status().Counters.IndexByName()["delivered_gateway_packets"])
}

func TestRestartsWithoutFrontend(t *testing.T) {
	cluster := newCluster(t, 1)
	host := cluster.newHost(host.Observer{})
	endpoint, deliveries := attachRecorder(t, host, server)
	session := cluster.startHost(host, server)
	oldState, err := host.ExportSavedState()
	require.NoError(t, err)
	session.applyUpdate(&sessionv1.Update{Versions: []uint64{tenantID, 20, 0}})
	cluster.sendFromGateway(host, client.BuildDecidedHeader(server, 20), request)
	receiveEvent(t, deliveries)
	require.ErrorContains(t, host.ReplaceSavedState(oldState), "is running")

	restartAndReply := func() geneve.Header {
		require.False(t, endpoint.Send([][]byte{reply}))
		require.NoError(t, host.Start())
		hello := receiveEvent(t, cluster.sessions).hello
		require.True(t, hello.Restarted)
		require.Empty(t, hello.Report.Versions)
		require.True(t, endpoint.Send([][]byte{reply}))
		return cluster.receiveAtGateway()
	}
	host.Crash()
	header := restartAndReply()
	require.EqualValues(t, 20, header.Version, "a reported version survives a crash")
	require.Equal(t, client.ID, header.OpenerPortID, "a connection survives a crash")

	cluster.sendFromGateway(host, client.BuildDecidedHeader(server, 20), request)
	receiveEvent(t, deliveries)
	require.NoError(t, host.Stop())
	require.Equal(t, client.ID, restartAndReply().OpenerPortID, "a connection survives a graceful restart")

	host.Crash()
	require.NoError(t, host.ReplaceSavedState(oldState))
	header = restartAndReply()
	require.EqualValues(t, 10, header.Version)
	require.Equal(t, uint64(geneve.UnknownOpener), header.OpenerPortID, "a rollback loses the connection")

	host.Crash()
	require.NoError(t, host.ReplaceSavedState([]byte(`{"slice": "AQID"}`)))
	require.NoError(t, host.Start())
	require.Empty(t, host.Status().Ports, "an undecodable record counts as an empty disk")
}

// divertingFilter discards every datagram after passing a copy to its channel.
type divertingFilter chan []byte

func (f divertingFilter) AllowOutbound(_ netip.AddrPort, datagram []byte) bool {
	f <- bytes.Clone(datagram)
	return false
}

func (f divertingFilter) AllowInbound(source netip.AddrPort, datagram []byte) bool {
	return f.AllowOutbound(source, datagram)
}

func TestFilterDivertsAndInjectsDatagrams(t *testing.T) {
	cluster := newCluster(t, 1)
	host := cluster.newHost(host.Observer{})
	endpoint, deliveries := attachRecorder(t, host, server)
	cluster.startHost(host, server)
	filter := make(divertingFilter, 10)
	host.SetUnderlayFilter(filter)

	cluster.sendFromGateway(host, client.BuildDecidedHeader(server, 10), request)
	diverted := receiveEvent(t, filter)
	require.Empty(t, deliveries)
	host.InjectInbound(cluster.getGatewayAddress(), diverted)
	require.Equal(t, request, receiveEvent(t, deliveries).Packet)

	endpoint.Send([][]byte{reply})
	host.InjectOutbound(cluster.getGatewayAddress(), receiveEvent(t, filter))
	require.Equal(t, server.Binding(), cluster.receiveAtGateway().Source)
}
