package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// reserveNetwork returns the first address of a random loopback /24 in which no cluster is running, and which no running
// process has reserved. The reservation lasts until the process exits, because a cluster's daemons can be stopped, and
// packet filters for its addresses can outlive it.
func reserveNetwork() (address netip.Addr, err error) {
	// A raw descriptor has no finalizer that would close it.
	reservation, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return address, fmt.Errorf("create the socket that reserves a loopback network: %w", err)
	}
	for range 10 {
		address = netip.AddrFrom4([4]byte{127, 1 + rand.N[byte](254), rand.N[byte](255), 1})
		var listener net.Listener
		if listener, err = net.Listen("tcp", netip.AddrPortFrom(address, inventory.FirstPort).String()); err != nil {
			continue
		}
		err = errors.Join(listener.Close(), unix.Bind(reservation, &unix.SockaddrUnix{Name: "@fathom-cluster-" + address.String()}))
		if err == nil {
			return address, nil
		}
	}
	return address, errors.Join(fmt.Errorf("find a free loopback address: %w", err), unix.Close(reservation))
}
