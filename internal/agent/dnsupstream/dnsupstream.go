// Package dnsupstream forwards a guest's query to the operator's recursive resolver. It keeps no state: each query has its own
// socket, source port and ID, and no answer is cached, so no tenant can observe or affect the answers of another.
package dnsupstream

import (
	"context"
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
	// Timeout is below the 5 s after which glibc and Go give up on a server.
	Timeout = 4 * time.Second
	// retransmissionInterval applies to UDP.
	retransmissionInterval = time.Second
)

// Resolve returns the response for the client of query. It is a server failure, and err is not nil, if server has not
// answered within Timeout or before ctx ends.
func Resolve(ctx context.Context, server netip.AddrPort, query *dnscodec.Query) (response []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	request := query.BuildUpstreamQuery()
	answer, err := exchangeMessages(ctx, "udp", server, request)
	if err == nil && answer.Truncated && query.AcceptsLongResponse() {
		answer, err = exchangeMessages(ctx, "tcp", server, request)
	}
	if err != nil {
		return query.BuildFailure(dnscodec.FailureUpstream), err
	}
	return query.BuildUpstreamResponse(answer), nil
}

// exchangeMessages ignores every message that is not a response to request.
func exchangeMessages(ctx context.Context, network string, server netip.AddrPort, request *dns.Msg) (*dns.Msg, error) {
	socket, err := new(net.Dialer).DialContext(ctx, network, server.String())
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	connection := dns.Conn{Conn: socket, UDPSize: dnscodec.MaxDatagramLength}
	for {
		if network == "udp" {
			_ = socket.SetReadDeadline(time.Now().Add(retransmissionInterval)) // It fails only if the write does too.
		}
		if err := connection.WriteMsg(request); err != nil {
			return nil, err
		}
		if answer, err := readResponse(&connection, request); !errors.Is(err, os.ErrDeadlineExceeded) {
			return answer, err
		}
	}
}

func readResponse(connection *dns.Conn, request *dns.Msg) (*dns.Msg, error) {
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
