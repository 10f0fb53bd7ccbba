package gatewaybench

import (
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"fathom.example/fathom/internal/network/underlay"
)

// RunBareForwarder is the roofline of a gateway: it has the same I/O, but takes each datagram's
// destination from the datagram and checks nothing. It returns only with an error.
func RunBareForwarder(address netip.AddrPort, workerCount int) error {
	var group errgroup.Group
	for range workerCount {
		socket, err := underlay.Listen(address, underlay.Options{ReusePort: true})
		if err != nil {
			return err
		}
		group.Go(func() error { return forwardUnchecked(socket) })
	}
	return group.Wait()
}

func forwardUnchecked(socket *underlay.Socket) error {
	poller, err := underlay.NewPoller()
	if err != nil {
		return err
	}
	defer poller.Close()
	if err := poller.Add(socket, 0); err != nil {
		return err
	}
	reader := underlay.NewReader(underlay.DefaultBatchSize)
	writer := underlay.NewWriter()
	for {
		datagrams, isDrained, err := reader.Read(socket)
		if !isDrained {
			err = errors.Join(err, poller.Suspend(socket.Descriptor(), 0))
		}
		for _, datagram := range datagrams {
			if len(datagram.Data) >= 2 {
				writer.WriteInPlace(socket, netip.AddrPortFrom(datagram.Source.Addr(), getSinkPort(datagram.Data)), datagram.Data)
			}
		}
		writer.Flush()
		if err == nil && isDrained {
			_, err = poller.Wait(time.Time{})
		}
		if err != nil {
			return err
		}
	}
}
