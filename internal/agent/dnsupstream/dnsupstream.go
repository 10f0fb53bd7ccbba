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
	// permissionTimeout leaves half of a retransmissionInterval for the answer.
	permissionTimeout = retransmissionInterval / 2
	// workerIdleTimeout is the least time for which a goroutine waits for another query. A new one would have to grow its stack.
	workerIdleTimeout = time.Second
)

// Forwarder is safe for concurrent use.
type Forwarder struct {
	server            netip.AddrPort
	requestPermission func(token uint32, timeout time.Duration) bool
	finish            func(token uint32, response []byte, err error)
	// idleWorkers passes a query to a goroutine that has finished its last one.
	idleWorkers chan forwardedQuery
}

type forwardedQuery struct {
	token uint32
	*dnscodec.Query
}

// NewForwarder returns a Forwarder that calls finish once for each query, with the response for its client. That is a server
// failure, and err is not nil, if server has not answered within 4 s. It is nil if the query has got a dnscodec.Alias.
//
// The port of a query may be deleted while that is pending, so each message after the first needs the result true of
// requestPermission, which must return within its timeout.
func NewForwarder(
	server netip.AddrPort, requestPermission func(token uint32, timeout time.Duration) bool, finish func(token uint32, response []byte, err error),
) *Forwarder {
	return &Forwarder{server: server, requestPermission: requestPermission, finish: finish, idleWorkers: make(chan forwardedQuery)}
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
		if answer, err := f.resolveQuery(query); err != nil {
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

func (f *Forwarder) resolveQuery(query forwardedQuery) (*dns.Msg, error) {
	request, deadline := query.BuildUpstreamQuery(), time.Now().Add(queryTimeout)
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(f.server))
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	attemptDeadline := deadline.Add(retransmissionInterval - queryTimeout)
	answer, err := exchangeMessages(socket, request, attemptDeadline)
	for errors.Is(err, os.ErrDeadlineExceeded) && attemptDeadline.Before(deadline) {
		if attemptDeadline = attemptDeadline.Add(retransmissionInterval); f.requestPermission(query.token, permissionTimeout) {
			answer, err = exchangeMessages(socket, request, attemptDeadline)
		} else {
			answer, err = readAnswer(socket, request, attemptDeadline)
		}
	}
	if err != nil || !answer.Truncated || !query.AcceptsLongResponse() {
		return answer, err
	}
	socket.Close() // A query has one descriptor at a time.
	if !f.requestPermission(query.token, time.Until(deadline)) {
		return nil, errors.New("no gateway has permitted the query over TCP")
	}
	stream, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", f.server.String())
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return exchangeMessages(stream, request, deadline)
}

func exchangeMessages(socket net.Conn, request *dns.Msg, deadline time.Time) (*dns.Msg, error) {
	if err := (&dns.Conn{Conn: socket}).WriteMsg(request); err != nil {
		return nil, err
	}
	return readAnswer(socket, request, deadline)
}

// readAnswer ignores every message that is not a response to request.
func readAnswer(socket net.Conn, request *dns.Msg, deadline time.Time) (*dns.Msg, error) {
	connection := dns.Conn{Conn: socket, UDPSize: dnscodec.MaxDatagramLength}
	_ = socket.SetReadDeadline(deadline) // It fails only if the read does too.
	for {
		data, err := connection.ReadMsgHeader(nil)
		if err != nil && !errors.Is(err, dns.ErrShortRead) {
			return nil, err
		}
		answer := new(dns.Msg)
		if dnscodec.UnpackUpstreamAnswer(answer, data) != nil {
			if !answer.Truncated {
				continue
			}
			answer.Answer, answer.Ns, answer.Extra = nil, nil, nil // The server has cut a record.
		}
		if answer.Response && answer.Id == request.Id && isAnswerTo(answer, request.Question[0]) {
			return answer, nil
		}
	}
}

// isAnswerTo accepts an error without a question, as a server sends when it refuses the host, if that says nothing about a name.
func isAnswerTo(answer *dns.Msg, expected dns.Question) bool {
	if len(answer.Question) == 0 {
		return answer.Rcode != dns.RcodeSuccess && answer.Rcode != dns.RcodeNameError && len(answer.Answer)+len(answer.Ns) == 0
	}
	actual := answer.Question[0]
	return len(answer.Question) == 1 && actual.Qtype == expected.Qtype && actual.Qclass == expected.Qclass &&
		strings.EqualFold(actual.Name, expected.Name)
}
