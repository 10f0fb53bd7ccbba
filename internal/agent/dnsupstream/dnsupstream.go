// Package dnsupstream forwards a guest's query to the operator's recursive resolver. Each query has its own
// socket, source port and ID, and no answer is cached, so no tenant can observe or affect the answers of another.
package dnsupstream

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/miekg/dns"

	"fathom.example/fathom/internal/agent/dnscodec"
)

const (
	// queryTimeout is below the 5 s after which glibc and Go give up on a server.
	queryTimeout = 4 * time.Second
	// retransmissionInterval applies to UDP.
	retransmissionInterval = time.Second
	// workerIdleTimeout is the least time for which a goroutine waits for another query. A new one would have to grow its stack.
	workerIdleTimeout = time.Second
)

// Forwarder is safe for concurrent use.
type Forwarder struct {
	server netip.AddrPort
	finish func(token uint32, response []byte, err error)
	// idleWorkers passes a query to a goroutine that has finished its last one.
	idleWorkers chan forwardedQuery
}

type forwardedQuery struct {
	token uint32
	*dnscodec.Query
}

// NewForwarder returns a Forwarder that calls finish once for each query, with the response for its client. That is a server
// failure, and err is not nil, if server has not answered within 4 s.
func NewForwarder(server netip.AddrPort, finish func(token uint32, response []byte, err error)) *Forwarder {
	return &Forwarder{server: server, finish: finish, idleWorkers: make(chan forwardedQuery)}
}

// StartQuery does not block. The caller limits the number of unfinished queries.
func (f *Forwarder) StartQuery(token uint32, query *dnscodec.Query) {
	select {
	case f.idleWorkers <- forwardedQuery{token, query}:
	default:
		go f.runWorker(forwardedQuery{token, query})
	}
}

func (f *Forwarder) runWorker(query forwardedQuery) {
	idleTimer := time.NewTimer(workerIdleTimeout)
	for {
		if answer, err := f.resolveQuery(query.Query); err != nil {
			f.finish(query.token, query.BuildFailure(dnscodec.FailureUpstream), err)
		} else {
			f.finish(query.token, query.BuildUpstreamResponse(answer), nil)
		}
		idleTimer.Reset(workerIdleTimeout)
		select {
		case query = <-f.idleWorkers:
		case <-idleTimer.C:
			return
		}
	}
}

func (f *Forwarder) resolveQuery(query *dnscodec.Query) (*dns.Msg, error) {
	request, deadline := query.BuildUpstreamQuery(), time.Now().Add(queryTimeout)
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(f.server))
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	var answer *dns.Msg
	for range queryTimeout / retransmissionInterval {
		if answer, err = exchangeMessages(socket, request, time.Now().Add(retransmissionInterval)); !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	if err != nil || !answer.Truncated || !query.AcceptsLongResponse() {
		return answer, err
	}
	socket.Close() // A query has one descriptor at a time.
	stream, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", f.server.String())
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return exchangeMessages(stream, request, deadline)
}

// exchangeMessages ignores every message that is not a response to request.
func exchangeMessages(socket net.Conn, request *dns.Msg, deadline time.Time) (*dns.Msg, error) {
	connection := dns.Conn{Conn: socket, UDPSize: dnscodec.MaxDatagramLength}
	_ = socket.SetReadDeadline(deadline) // It fails only if the write does too.
	if err := connection.WriteMsg(request); err != nil {
		return nil, err
	}
	expected := request.Question[0]
	for {
		data, err := connection.ReadMsgHeader(nil)
		if err != nil && !errors.Is(err, dns.ErrShortRead) {
			return nil, err
		}
		answer := new(dns.Msg)
		if answer.Unpack(data) != nil {
			if !answer.Truncated {
				continue
			}
			answer.Answer, answer.Ns, answer.Extra = nil, nil, nil // The server has cut a record.
		}
		if answer.Response && answer.Id == request.Id && len(answer.Question) == 1 && answer.Question[0].Qtype == expected.Qtype &&
			answer.Question[0].Qclass == expected.Qclass && strings.EqualFold(answer.Question[0].Name, expected.Name) {
			return answer, nil
		}
	}
}
