package host_test

import (
	"net/netip"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/namequery"
	"fathom.example/fathom/internal/network/packet"
)

func TestBlockedGuestDelaysNoNameAnswerOfAnotherTenant(t *testing.T) {
	neighbor := client
	neighbor.TenantID, neighbor.ID = tenantID+0x100, server.ID
	cluster, shared := newHostWithPortQueues(t, 0)
	blockedDeliveries := make(chan struct{}, 1)
	blockedEndpoint, err := shared.Attach(client.ID, attachmentFunc(func([]core.Delivery) {
		blockedDeliveries <- struct{}{}
		<-t.Context().Done()
	}))
	require.NoError(t, err)
	neighborEndpoint, neighborDeliveries := attachRecorder(t, shared, neighbor)
	require.NoError(t, shared.Start())
	slice := cluster.buildSlice(10, client, neighbor)
	slice.Gateways.AnswersNames = true
	receiveEvent(t, cluster.sessions).applyUpdate(slice)

	message, err := new(dns.Msg).SetQuestion("db.internal.", dns.TypeA).Pack()
	require.NoError(t, err)
	query := packet.AppendUDP(nil, netip.AddrPortFrom(client.Address, 4000), netip.MustParseAddrPort("10.0.0.1:53"), message)
	answerQuery := func(portID uint64) {
		var header geneve.Header
		for header.Source.PortID != portID {
			header = cluster.receiveAtGateway()
		}
		header.Flags, header.Destination = geneve.FlagReply, header.Source
		cluster.sendFromGateway(shared, header, new(namequery.Query).AppendAnswer(nil, namequery.StatusNotFound, namequery.KindPort, nil))
	}
	blockedEndpoint.Send([][]byte{query})
	answerQuery(client.ID)
	receiveEvent(t, blockedDeliveries)
	neighborEndpoint.Send([][]byte{query})
	answerQuery(neighbor.ID)
	var response dns.Msg
	require.NoError(t, response.Unpack(receiveEvent(t, neighborDeliveries).Packet[len(query)-len(message):]))
	require.Equal(t, dns.RcodeNameError, response.Rcode)
}
