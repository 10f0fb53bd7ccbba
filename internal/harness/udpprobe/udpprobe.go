// Package udpprobe measures the round trip and the loss between machines with plain UDP echoes. It imports only the
// standard library, so its figures are a floor that no defect of Fathom's code can raise.
package udpprobe

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// Port is the UDP port of the echoes, and the TCP port of Fetch.
	Port = 7099
	// Interval is the time between two probes of one machine, which go to random peers.
	Interval = 20 * time.Millisecond
	// retainedCount covers two hours.
	retainedCount = uint64(2 * time.Hour / Interval)
)

// A datagram has its kind and then the probe's sequence number.
const (
	kindRequest byte = iota
	kindReply
	datagramLength = 9
)

// Sample is one probe.
type Sample struct {
	Peer netip.Addr `json:"peer"`
	// Age is the time from the request until the sample was fetched, so that no clocks need to agree.
	Age time.Duration `json:"age"`
	// RoundTrip is 0 if no reply has arrived.
	RoundTrip time.Duration `json:"round_trip"`
}

type probe struct {
	peer              netip.Addr
	sentAt, roundTrip time.Duration
}

type prober struct {
	socket    *net.UDPConn
	port      uint16
	peers     []netip.Addr
	startTime time.Time

	mutex sync.Mutex
	// probes is a ring buffer, indexed by sequence number modulo retainedCount.
	probes    []probe
	sentCount uint64
}

// Run probes the other machines, answers their probes, and serves Fetch, until ctx ends. All use the port of address.
func Run(ctx context.Context, address netip.AddrPort, machines []netip.Addr) error {
	peers := slices.DeleteFunc(slices.Clone(machines), func(machine netip.Addr) bool { return machine == address.Addr() })
	if len(peers) == 0 {
		return fmt.Errorf("machines %v: expected an address other than %s", machines, address.Addr())
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	defer socket.Close()
	p := &prober{socket: socket, port: address.Port(), peers: peers, startTime: time.Now()}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server := &http.Server{Addr: address.String(), Handler: p, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go p.sendRequests(ctx)
	go p.receiveDatagrams()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (p *prober) sendRequests(ctx context.Context) {
	ticker := time.NewTicker(Interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		peer := p.peers[rand.N(len(p.peers))]
		request := binary.BigEndian.AppendUint64([]byte{kindRequest}, p.addProbe(peer))
		// A request that the kernel refuses stays unanswered, and so counts as lost.
		_, _ = p.socket.WriteToUDPAddrPort(request, netip.AddrPortFrom(peer, p.port))
	}
}

func (p *prober) addProbe(peer netip.Addr) (sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sentCount < retainedCount {
		p.probes = append(p.probes, probe{})
	}
	p.probes[p.sentCount%retainedCount] = probe{peer: peer, sentAt: time.Since(p.startTime)}
	p.sentCount++
	return p.sentCount - 1
}

func (p *prober) receiveDatagrams() {
	datagram := make([]byte, datagramLength)
	for {
		length, source, err := p.socket.ReadFromUDPAddrPort(datagram)
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case length < datagramLength || !slices.Contains(p.peers, source.Addr()):
		case datagram[0] == kindRequest:
			datagram[0] = kindReply
			_, _ = p.socket.WriteToUDPAddrPort(datagram, source) // The peer counts the loss.
		default:
			p.recordReply(source.Addr(), binary.BigEndian.Uint64(datagram[1:]))
		}
	}
}

func (p *prober) recordReply(peer netip.Addr, sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if sequence >= p.sentCount {
		return
	}
	if sent := &p.probes[sequence%retainedCount]; sent.peer == peer && sent.roundTrip == 0 {
		sent.roundTrip = time.Since(p.startTime) - sent.sentAt
	}
}

// ServeHTTP answers Fetch.
func (p *prober) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	maxAge, err := time.ParseDuration(request.FormValue("max_age"))
	if err != nil {
		http.Error(response, "max_age: "+err.Error(), http.StatusBadRequest)
		return
	}
	p.mutex.Lock()
	probes := slices.Clone(p.probes)
	p.mutex.Unlock()
	now := time.Since(p.startTime)
	var samples []Sample
	for _, sent := range probes {
		if now-sent.sentAt <= maxAge {
			samples = append(samples, Sample{sent.peer, now - sent.sentAt, sent.roundTrip})
		}
	}
	_ = json.NewEncoder(response).Encode(samples) // The client sees a truncated body.
}

// client bypasses any proxy.
var client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Fetch returns the probes that the machine at address has sent within maxAge. Their ages count back from fetchTime.
func Fetch(ctx context.Context, address netip.AddrPort, maxAge time.Duration) (samples []Sample, fetchTime time.Time, err error) {
	url := fmt.Sprintf("http://%s/?max_age=%dms", address, maxAge.Milliseconds())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, fetchTime, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, fetchTime, err
	}
	defer response.Body.Close()
	fetchTime = time.Now()
	err = json.NewDecoder(response.Body).Decode(&samples)
	return samples, fetchTime, err
}
