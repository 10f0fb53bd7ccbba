package gatewaybench

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

const (
	// sinkCount is large enough that two packets of a batch of light flows rarely share a destination.
	sinkCount   = 1024
	sourceCount = 256
	// lossTimeout is how long a packet may take before it counts as lost.
	lossTimeout = 5 * time.Second
)

// hosts are the sockets that send to a forwarder and receive from it. Sinks are polled without
// blocking, so that the forwarder's CPU pays for no wake-up.
type hosts struct {
	*link
	sources, sinks []*underlay.Socket
	sinksByPort    map[uint16]*underlay.Socket
	ring           *geneve.KeyRing
	// cpus are those that the forwarder does not use.
	cpus []int
}

func newHosts(cpus []int, useVeth bool) (*hosts, error) {
	created, err := newLink(useVeth)
	if err != nil {
		return nil, err
	}
	h := &hosts{link: created, cpus: cpus, sinksByPort: map[uint16]*underlay.Socket{}, ring: gatewaytest.NewKeyRing(1)}
	for index := range sinkCount + sourceCount {
		socket, err := h.listen()
		if err != nil {
			return nil, errors.Join(err, h.close())
		}
		if index < sinkCount {
			h.sinks = append(h.sinks, socket)
			h.sinksByPort[socket.Address().Port()] = socket
		} else {
			h.sources = append(h.sources, socket)
		}
	}
	return h, nil
}

func (h *hosts) close() (err error) {
	for _, socket := range slices.Concat(h.sources, h.sinks) {
		err = errors.Join(err, socket.Close())
	}
	return errors.Join(err, h.link.close())
}

func (h *hosts) listSinkAddresses() (addresses []netip.AddrPort) {
	for _, sink := range h.sinks {
		addresses = append(addresses, sink.Address())
	}
	return addresses
}

// drainSinks discards datagrams until none has arrived for warmUpDuration.
func (h *hosts) drainSinks(ctx context.Context) error {
	reader := underlay.NewReader(underlay.DefaultBatchSize)
	for total := 1; total > 0; {
		if err := notify.Sleep(ctx, warmUpDuration); err != nil {
			return err
		}
		total = 0
		for _, sink := range h.sinks {
			count, err := discardDatagrams(reader, sink)
			if err != nil {
				return err
			}
			total += count
		}
	}
	return nil
}

// discardDatagrams empties the queue of socket and returns the number of datagrams.
func discardDatagrams(reader *underlay.Reader, socket *underlay.Socket) (count int, err error) {
	for isDrained := false; !isDrained && err == nil; {
		var datagrams []packet.Datagram
		datagrams, isDrained, err = reader.Read(socket)
		count += len(datagrams)
	}
	return count, err
}
