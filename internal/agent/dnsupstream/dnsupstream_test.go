package dnsupstream_test

import (
	"encoding/hex"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/dnscodec"
	"fathom.example/fathom/internal/agent/dnsupstream"
)

// startServer serves UDP on loopback.
func startServer(t *testing.T, handler dns.HandlerFunc) netip.AddrPort {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() { _ = (&dns.Server{PacketConn: socket, Handler: handler}).ActivateAndServe() }() // It ends with the socket.
	return netip.MustParseAddrPort(socket.LocalAddr().String())
}

func resolveName(t *testing.T, server netip.AddrPort) (*dns.Msg, error) {
	packed, err := resolvePackedName(t, server, true)
	response := new(dns.Msg)
	require.NoError(t, response.Unpack(packed))
	return response, err
}

func resolvePackedName(t *testing.T, server netip.AddrPort, mayRetransmit bool) ([]byte, error) {
	packed, err := new(dns.Msg).SetQuestion("www.example.", dns.TypeA).Pack()
	require.NoError(t, err)
	var query dnscodec.Query
	_, isValid := query.Parse(packed, dnscodec.TransportUDP)
	require.True(t, isValid)
	results := make(chan error)
	dnsupstream.NewForwarder(server, func(uint32, time.Duration) bool { return mayRetransmit }, func(_ uint32, response []byte, err error) {
		packed = response
		results <- err
	}).StartQuery(1, &query)
	err = <-results
	return packed, err
}

func TestRefusalWithoutAQuestionIsPassedOn(t *testing.T) {
	response, err := resolveName(t, startServer(t, func(writer dns.ResponseWriter, request *dns.Msg) {
		for _, responseCode := range []int{dns.RcodeNameError, dns.RcodeRefused} {
			_ = writer.WriteMsg(&dns.Msg{MsgHdr: dns.MsgHdr{Id: request.Id, Response: true, Rcode: responseCode}})
		}
	}))
	require.NoError(t, err)
	require.Equal(t, dns.RcodeRefused, response.Rcode)
}

func TestRecordDataIsPassedOnUnchanged(t *testing.T) {
	dataByType := map[uint16]string{dns.TypeCAA: "\x00\x05issuea\\b", dns.TypeURI: "\x00\x01\x00\x01a\\065", dns.TypeTXT: "\x03\\\"\xff"}
	packed, err := resolvePackedName(t, startServer(t, func(writer dns.ResponseWriter, request *dns.Msg) {
		response := new(dns.Msg).SetReply(request)
		response.Compress = true
		header := dns.RR_Header{Name: "www.example.", Rrtype: dns.TypeMX, Class: dns.ClassINET}
		response.Answer = []dns.RR{&dns.MX{Hdr: header, Mx: "mail.www.example."}}
		for recordType, data := range dataByType {
			header.Rrtype = recordType
			response.Answer = append(response.Answer, &dns.RFC3597{Hdr: header, Rdata: hex.EncodeToString([]byte(data))})
		}
		_ = writer.WriteMsg(response)
	}), true)
	require.NoError(t, err)
	for _, data := range dataByType {
		require.Contains(t, string(packed), data)
	}
	response := new(dns.Msg)
	require.NoError(t, response.Unpack(packed))
	require.Equal(t, "mail.www.example.", dns.Field(response.Answer[0], 2))
}

func TestOnlyAResponseToTheQueryIsAccepted(t *testing.T) {
	server := startServer(t, func(writer dns.ResponseWriter, request *dns.Msg) {
		_, _ = writer.Write([]byte("short"))
		for _, modify := range []func(*dns.Msg){
			func(m *dns.Msg) { m.Id++ },
			func(m *dns.Msg) { m.Response = false },
			func(m *dns.Msg) { m.Question = nil },
			func(m *dns.Msg) { m.Question[0].Name = "other.example." },
			func(m *dns.Msg) { m.Question[0].Qtype = dns.TypeAAAA },
			func(m *dns.Msg) { m.Rcode = dns.RcodeNameError },
		} {
			response := new(dns.Msg).SetReply(request)
			modify(response)
			_ = writer.WriteMsg(response)
		}
	})
	response, err := resolveName(t, server)
	require.NoError(t, err)
	require.Equal(t, dns.RcodeNameError, response.Rcode)
}

func TestLostQueryIsSentAgain(t *testing.T) {
	var queryCount atomic.Int32
	server := startServer(t, func(writer dns.ResponseWriter, request *dns.Msg) {
		if queryCount.Add(1) > 1 {
			_ = writer.WriteMsg(new(dns.Msg).SetReply(request))
		}
	})
	response, err := resolveName(t, server)
	require.NoError(t, err)
	require.Equal(t, dns.RcodeSuccess, response.Rcode)
}

func TestQueryIsNotSentAgainWithoutPermission(t *testing.T) {
	t.Parallel()
	var queryCount atomic.Int32
	_, err := resolvePackedName(t, startServer(t, func(dns.ResponseWriter, *dns.Msg) { queryCount.Add(1) }), false)
	require.Error(t, err)
	require.EqualValues(t, 1, queryCount.Load())
}

func TestSilentServerCausesAServerFailure(t *testing.T) {
	t.Parallel()
	response, err := resolveName(t, startServer(t, func(dns.ResponseWriter, *dns.Msg) {}))
	require.Error(t, err)
	require.Equal(t, dns.RcodeServerFailure, response.Rcode)
}
