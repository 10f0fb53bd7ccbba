package agent

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/miekg/dns"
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
func (a *hostAgent) newDNSForwarder(upstream netip.AddrPort) func(uint32, *dnscodec.Query) {
	if !upstream.IsValid() {
		return nil
	}
	failureLog := rate.Sometimes{Interval: time.Minute}
	requestPermission := func(token uint32, timeout time.Duration) bool {
		return a.table.host.RequestUpstreamPermission(token, timeout)
	}
	forwarder := dnsupstream.NewForwarder(upstream, requestPermission, func(token uint32, response []byte, err error) {
		if err != nil {
			failureLog.Do(func() { slog.Warn("the DNS upstream did not answer a query", "dns_upstream", upstream, "error", err) })
		}
		a.table.host.FinishUpstreamQuery(token, response, err != nil)
	})
	return forwarder.StartQuery
}

func (a *attachment) newTCPStack() *tcpstack.Stack {
	return tcpstack.New(tcpstack.Config{
		WritePackets: func(packets [][]byte) { a.writer.writePackets(new(guest.Encoder), packets) },
		Handlers: map[uint16]func(net.Conn){
			core.DNSPort: func(connection net.Conn) { serveDNSConnection(connection, a.endpoint.StartTCPQuery) },
		},
		CountRefusal: func() { a.countDrops(packet.DropDNSLimit, 1) },
	})
}

// serveDNSConnection answers the queries of a connection in any order (RFC 7766), until it is idle or a query is dropped.
// startQuery is host.Endpoint.StartTCPQuery. The caller must close connection, which ends the last goroutine.
func serveDNSConnection(connection net.Conn, startQuery func(message []byte, respond func(response []byte))) {
	// pendingSlots has an element for each query until its response is written, so a send to responses never blocks.
	pendingSlots, responses := make(chan struct{}, maxPipelinedQueryCount), make(chan []byte, maxPipelinedQueryCount)
	readerEnd, writerEnd := make(chan struct{}), make(chan struct{})
	defer close(writerEnd)
	messages := dns.Conn{Conn: connection}
	go func() {
		defer close(readerEnd)
		for {
			_ = connection.SetReadDeadline(time.Now().Add(dnsIdleTimeout)) // It fails only if the read does too.
			message, err := messages.ReadMsgHeader(nil)
			if err != nil {
				return
			}
			select {
			case pendingSlots <- struct{}{}:
				startQuery(message, func(response []byte) { responses <- response })
			case <-writerEnd:
				return
			}
		}
	}()
	// A client may close its side before it has read the responses.
	for whileReading := readerEnd; whileReading != nil || len(pendingSlots) > 0; {
		select {
		case <-whileReading:
			whileReading = nil
		case response := <-responses:
			if response == nil {
				return
			}
			_ = connection.SetWriteDeadline(time.Now().Add(dnsIdleTimeout)) // It fails only if the write does too.
			if _, err := messages.Write(response); err != nil {
				return
			}
			<-pendingSlots
		}
	}
}
