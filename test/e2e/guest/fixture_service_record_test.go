//go:build soak

package guest

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/base/notify"
)

const (
	recordedUDPPort = 7002
	requestInterval = 50 * time.Millisecond
	// segmentTimeout exceeds TCP's backoff after the longest fault.
	segmentTimeout = 2 * time.Minute
	// A short flow outlasts the fault in which it has started.
	shortFlowLength   = 160
	endlessFlowLength = math.MaxInt
)

type exchangeKind int

const (
	kindOpening exchangeKind = iota
	kindSegment
	kindDatagram
	kindQuery
)

// exchange is one request of a client, and its result.
type exchange struct {
	kind exchangeKind
	// path names the client and the service.
	path   string
	flowID int64
	// answerTime is zero without an answer.
	sendTime, answerTime time.Time
	// backendName is empty if the request has reached no backend.
	backendName string
	err         error
}

// serviceRecord runs clients until stop is called, and keeps their exchanges.
type serviceRecord struct {
	ctx        context.Context
	cancel     context.CancelFunc
	clients    sync.WaitGroup
	lastFlowID atomic.Int64

	mutex sync.Mutex
	// exchanges is in the order of sendTime. A datagram carries its index.
	exchanges []exchange
}

func newServiceRecord(parent context.Context) *serviceRecord {
	r := new(serviceRecord)
	r.ctx, r.cancel = context.WithCancel(parent)
	return r
}

func (r *serviceRecord) stop() []exchange {
	r.cancel()
	r.clients.Wait()
	time.Sleep(time.Second) // The last datagrams get their answers.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.exchanges)
}

func (r *serviceRecord) addExchange(started exchange) (index int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	started.sendTime = time.Now()
	r.exchanges = append(r.exchanges, started)
	return len(r.exchanges) - 1
}

func (r *serviceRecord) updateExchange(index int, update func(*exchange)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.exchanges[index])
}

func (r *serviceRecord) finishExchange(index int, backendName string, err error) {
	r.updateExchange(index, func(e *exchange) {
		if e.backendName, e.err = backendName, err; err == nil {
			e.answerTime = time.Now()
		}
	})
}

// startPeriodically calls send in a new goroutine after each interval.
func (r *serviceRecord) startPeriodically(interval time.Duration, send func()) {
	r.clients.Go(func() {
		for notify.Sleep(r.ctx, interval) == nil {
			r.clients.Go(send)
		}
	})
}

// serveDatagrams answers each datagram with its first 8 bytes.
func (r *serviceRecord) serveDatagrams(b *backend) {
	socket := openIn(b.namespace, func() (net.PacketConn, error) { return net.ListenPacket("udp", fmt.Sprint(":", recordedUDPPort)) })
	go func() {
		buffer := make([]byte, 8)
		for _, source, err := socket.ReadFrom(buffer); err == nil; _, source, err = socket.ReadFrom(buffer) {
			r.updateExchange(int(binary.BigEndian.Uint64(buffer)), func(e *exchange) { e.backendName = b.name })
			_, _ = socket.WriteTo(buffer, source) // The record shows a loss.
		}
	}()
}

// startOpenings opens 50 connections per second. Every 25th, and each delayed one, continues as a short flow.
func (r *serviceRecord) startOpenings(path string, client namespace, address netip.Addr) {
	var openingCount atomic.Int64
	r.startPeriodically(20*time.Millisecond, func() {
		index, startTime, line := r.addExchange(exchange{kind: kindOpening, path: path}), time.Now(), ""
		var connection net.Conn
		err := client.runOnThread(func() (err error) {
			connection, err = net.DialTimeout("tcp", netip.AddrPortFrom(address, echoPort).String(), segmentTimeout)
			return err
		})
		if err == nil {
			defer connection.Close()
			_ = connection.SetDeadline(time.Now().Add(segmentTimeout)) // The connection is open.
			line, err = bufio.NewReader(connection).ReadString('\n')
		}
		r.finishExchange(index, strings.TrimSpace(line), err)
		if err == nil && (openingCount.Add(1)%25 == 0 || time.Since(startTime) > 200*time.Millisecond) {
			r.sendSegments(path, connection, strings.TrimSpace(line), 8, shortFlowLength)
		}
	})
}

func (r *serviceRecord) startSegments(path string, connection net.Conn, backendName string, byteCount int) {
	r.clients.Go(func() { r.sendSegments(path, connection, backendName, byteCount, endlessFlowLength) })
}

// sendSegments sends numbered requests on connection, and returns after requestCount or a failure.
func (r *serviceRecord) sendSegments(path string, connection net.Conn, backendName string, byteCount, requestCount int) {
	flowID, buffer := r.lastFlowID.Add(1), make([]byte, byteCount)
	var err error
	for ; err == nil && requestCount > 0 && notify.Sleep(r.ctx, requestInterval) == nil; requestCount-- {
		index := r.addExchange(exchange{kind: kindSegment, path: path, flowID: flowID})
		binary.BigEndian.PutUint64(buffer, uint64(index))
		_ = connection.SetDeadline(time.Now().Add(segmentTimeout)) // The write fails too.
		_, err = connection.Write(buffer)
		if clear(buffer); err == nil {
			_, err = io.ReadFull(connection, buffer)
		}
		if echoed := binary.BigEndian.Uint64(buffer); err == nil && echoed != uint64(index) {
			err = fmt.Errorf("request %d has the answer %d", index, echoed)
		}
		r.finishExchange(index, backendName, err)
	}
}

// sendDatagrams sends requestCount numbered datagrams from a new socket.
func (r *serviceRecord) sendDatagrams(path string, client namespace, address netip.Addr, requestCount int) {
	var socket net.Conn
	if err := client.runOnThread(func() (err error) {
		socket, err = net.Dial("udp", netip.AddrPortFrom(address, recordedUDPPort).String())
		return err
	}); err != nil {
		r.finishExchange(r.addExchange(exchange{kind: kindDatagram, path: path}), "", err)
		return
	}
	client.t.Cleanup(func() { socket.Close() }) // No later flow gets its source port.
	go func() {
		for buffer := make([]byte, 8); client.t.Context().Err() == nil; {
			if _, err := socket.Read(buffer); err == nil {
				r.updateExchange(int(binary.BigEndian.Uint64(buffer)), func(e *exchange) { e.answerTime = time.Now() })
			}
		}
	}()
	for flowID := r.lastFlowID.Add(1); requestCount > 0 && notify.Sleep(r.ctx, requestInterval) == nil; requestCount-- {
		index := r.addExchange(exchange{kind: kindDatagram, path: path, flowID: flowID})
		_, _ = socket.Write(binary.BigEndian.AppendUint64(nil, uint64(index))) // The record shows a loss.
	}
}

// startQueries asks for the IPv4 address of name 20 times per second.
func (r *serviceRecord) startQueries(client *guest, name string, expected netip.Addr) {
	client.waitForResolver()
	require.Equal(client.t, expected.String(), client.runDig("@%s +short %s", ipv4Resolver, name))
	r.startPeriodically(requestInterval, func() {
		index := r.addExchange(exchange{kind: kindQuery, path: "dns"})
		address, err := client.queryAddress(name)
		if err == nil && address != expected.String() {
			err = fmt.Errorf("%s has the address %q", name, address)
		}
		r.finishExchange(index, "", err)
	})
}

// queryAddress sends one query for the A record of name. It returns an empty address for NXDOMAIN.
func (g *guest) queryAddress(name string) (address string, err error) {
	var response *dns.Msg
	err = g.runOnThread(func() (err error) {
		response, _, err = (&dns.Client{Timeout: 3 * time.Second}).Exchange(new(dns.Msg).SetQuestion(name, dns.TypeA), ipv4Resolver+":53")
		return err
	})
	switch {
	case err != nil || response.Rcode == dns.RcodeNameError:
		return "", err
	case len(response.Answer) != 1:
		return "", fmt.Errorf("%s has status %s and %d records", name, dns.RcodeToString[response.Rcode], len(response.Answer))
	}
	return dns.Field(response.Answer[0], 1), nil
}
