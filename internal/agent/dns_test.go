package agent

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDNSUpstreamMustBeAUnicastAddressWithAPort(t *testing.T) {
	require.NoError(t, validateDNSUpstream(netip.AddrPort{}))
	for _, text := range []string{"192.0.2.53:53", "127.0.0.1:5353", "[2001:db8::53]:53"} {
		assert.NoError(t, validateDNSUpstream(netip.MustParseAddrPort(text)))
	}
	for _, text := range []string{"192.0.2.53:0", "0.0.0.0:53", "224.0.0.251:53", "255.255.255.255:53", "[::ffff:192.0.2.53]:53"} {
		assert.ErrorContains(t, validateDNSUpstream(netip.MustParseAddrPort(text)), text)
	}
}

// startDNSConnection returns the client's end of a served connection, and the respond function of each started query.
func startDNSConnection(t *testing.T) (*dns.Conn, chan func([]byte)) {
	client, server := net.Pipe()
	t.Cleanup(func() { client.Close() })
	responders := make(chan func([]byte), 100)
	go func() {
		defer server.Close()
		serveDNSConnection(server, func(_ []byte, respond func([]byte)) { responders <- respond })
	}()
	return &dns.Conn{Conn: client}, responders
}

func TestPipelinedQueriesAreBoundedAndAnsweredInAnyOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, responders := startDNSConnection(t)
		go func() {
			for range 2 * maxPipelinedQueryCount {
				_ = client.WriteMsg(new(dns.Msg)) // The last writes fail when the connection ends.
			}
		}()
		synctest.Wait()
		require.Len(t, responders, maxPipelinedQueryCount)
		respondToFirst, respondToSecond := <-responders, <-responders
		respondToSecond([]byte("the second response"))
		response, err := client.ReadMsgHeader(nil)
		require.NoError(t, err)
		require.Equal(t, "the second response", string(response))
		synctest.Wait()
		require.Len(t, responders, maxPipelinedQueryCount-1)

		respondToFirst(nil)
		_, err = client.ReadMsgHeader(nil)
		require.ErrorIs(t, err, io.EOF, "a dropped query ends the connection")
	})
}

func TestDNSConnectionEndsIfTheClientNeitherWritesNorReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idleClient, _ := startDNSConnection(t)
		client, responders := startDNSConnection(t)
		require.NoError(t, client.WriteMsg(new(dns.Msg)))
		(<-responders)([]byte("an unread response"))
		time.Sleep(dnsIdleTimeout + time.Second)
		require.ErrorIs(t, idleClient.WriteMsg(new(dns.Msg)), io.ErrClosedPipe)
		require.ErrorIs(t, client.WriteMsg(new(dns.Msg)), io.ErrClosedPipe)
	})
}
