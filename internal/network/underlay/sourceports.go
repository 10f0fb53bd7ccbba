package underlay

import (
	"cmp"
	"errors"
	"net/netip"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/geneve"
)

// sourcePorts holds the sockets through which a Socket sends from other ports of its IP address. Each is opened when a
// datagram first needs it, so a host that sends little has few. Element 0 is unused.
type sourcePorts [geneve.SubpathCount]atomic.Pointer[Socket]

// getSender returns the socket with the source port of index. That is socket itself for index 0, and also if the
// process has no descriptor or the address no port to spare, which costs only the spreading of flows.
func (socket *Socket) getSender(index uint8) *Socket {
	if index == 0 {
		return socket
	}
	slot := &socket.sourcePorts[index]
	if sender := slot.Load(); sender != nil {
		return sender
	}
	sender, err := Listen(netip.AddrPortFrom(socket.address.Addr(), 0), Options{})
	if err != nil {
		slot.CompareAndSwap(nil, socket)
		return slot.Load()
	}
	_ = unix.SetsockoptInt(sender.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 0) // Nobody reads it. The value is always valid.
	if !slot.CompareAndSwap(nil, sender) {
		sender.Close()
	}
	return slot.Load()
}

func (socket *Socket) closeSenders() (err error) {
	for index := range socket.sourcePorts {
		if sender := socket.sourcePorts[index].Load(); sender != nil && sender != socket {
			err = errors.Join(err, sender.Close())
		}
	}
	return err
}

// measureSendQueues returns the bytes in the fullest send queue of the socket's source ports, and in all of them.
func (socket *Socket) measureSendQueues() (longestBytes, totalBytes int) {
	for index := range socket.sourcePorts {
		if sender := socket.sourcePorts[index].Load(); sender != nil || index == 0 {
			queuedBytes, _ := unix.IoctlGetInt(cmp.Or(sender, socket).fd, unix.SIOCOUTQ) // It is 0 after an error.
			longestBytes = max(longestBytes, queuedBytes)
			totalBytes += queuedBytes
		}
	}
	return longestBytes, totalBytes
}
