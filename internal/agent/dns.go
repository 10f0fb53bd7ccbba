package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/dnscodec"
	"fathom.example/fathom/internal/agent/dnsupstream"
	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/internal/agent/tcpstack"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// dnsIdleTimeout is the time in which a client must send its next query over TCP, or read a response.
	dnsIdleTimeout = 10 * time.Second
	// maxPipelinedQueryCount is the number of a connection's queries that are resolved at once. Further ones wait.
	maxPipelinedQueryCount = 16
)

var errQueryDropped = errors.New("the DNS query was dropped")

// validateDNSUpstream accepts the zero value.
func validateDNSUpstream(upstream netip.AddrPort) error {
	address := upstream.Addr()
	if upstream.IsValid() && (upstream.Port() == 0 || address.Is4In6() ||
		!address.IsGlobalUnicast() && !address.IsLoopback() && !address.IsLinkLocalUnicast()) {
		return fmt.Errorf("dns-upstream %q: expected a unicast address and a port, such as 192.0.2.53:53", upstream)
	}
	return nil
}

// newDNSForwarder returns the core.Config.ForwardDNSQuery for upstream, or nil if that is the zero value.
func (a *hostAgent) newDNSForwarder(ctx context.Context, upstream netip.AddrPort) func(uint32, *dnscodec.Query) {
	if !upstream.IsValid() {
		return nil
	}
	failureLog := rate.Sometimes{Interval: time.Minute}
	return func(token uint32, query *dnscodec.Query) {
		go func() {
			response, err := dnsupstream.Resolve(ctx, upstream, query)
			if err != nil && ctx.Err() == nil {
				failureLog.Do(func() { slog.Warn("the DNS upstream did not answer a query", "dns_upstream", upstream, "error", err) })
			}
			a.table.host.FinishUpstreamQuery(token, response, err != nil)
		}()
	}
}

func (a *attachment) newTCPStack() *tcpstack.Stack {
	return tcpstack.New(tcpstack.Config{
		WritePackets: func(packets [][]byte) { a.writer.writePackets(new(guest.Encoder), packets) },
		Handlers: map[uint16]func(net.Conn){
			core.DNSPort: func(connection net.Conn) { serveDNSConnection(connection, a.endpoint.ResolveTCPQuery) },
		},
		CountRefusal: func() { a.countDrops(packet.DropDNSLimit, 1) },
	})
}

// serveDNSConnection answers the queries of a connection in any order (RFC 7766), until it is idle or a query is dropped.
func serveDNSConnection(connection net.Conn, resolveQuery func(ctx context.Context, message []byte) []byte) {
	responders, ctx := errgroup.WithContext(context.Background())
	responders.SetLimit(maxPipelinedQueryCount)
	// A deadline is refused only by a connection whose reads and writes fail too.
	defer context.AfterFunc(ctx, func() { _ = connection.SetReadDeadline(time.Now()) })()
	messages := dns.Conn{Conn: connection}
	// writeMutex keeps the parts of a long response together.
	var writeMutex sync.Mutex
	for {
		_ = connection.SetReadDeadline(time.Now().Add(dnsIdleTimeout))
		if ctx.Err() != nil {
			break
		}
		message, err := messages.ReadMsgHeader(nil)
		if err != nil {
			break
		}
		responders.Go(func() error {
			queryContext, cancel := context.WithTimeout(ctx, dnsIdleTimeout)
			defer cancel()
			response := resolveQuery(queryContext, message)
			writeMutex.Lock()
			defer writeMutex.Unlock()
			if response == nil || ctx.Err() != nil {
				return errQueryDropped
			}
			_ = connection.SetWriteDeadline(time.Now().Add(dnsIdleTimeout))
			_, err := messages.Write(response)
			return err
		})
	}
	_ = responders.Wait() // The client sees the end of the connection.
}
