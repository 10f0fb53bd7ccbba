package underlay

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// rawAddress holds a struct sockaddr_in or a struct sockaddr_in6.
type rawAddress unix.RawSockaddrInet6

func (raw *rawAddress) asIPv4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(raw))
}

func (raw *rawAddress) getPortBytes() []byte { return (*[2]byte)(unsafe.Pointer(&raw.Port))[:] }

func (raw *rawAddress) set(address netip.AddrPort) {
	if ip := address.Addr(); ip.Is4() {
		*raw.asIPv4() = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: ip.As4()}
	} else {
		*raw = rawAddress{Family: unix.AF_INET6, Addr: ip.As16()}
	}
	binary.BigEndian.PutUint16(raw.getPortBytes(), address.Port())
}

func (raw *rawAddress) get() netip.AddrPort {
	port := binary.BigEndian.Uint16(raw.getPortBytes())
	if raw.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4(raw.asIPv4().Addr), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(raw.Addr), port)
}

func (raw *rawAddress) getLength() uint32 {
	if raw.Family == unix.AF_INET {
		return unix.SizeofSockaddrInet4
	}
	return unix.SizeofSockaddrInet6
}

// transferMessages calls recvmmsg or sendmmsg. The socket is non-blocking, so the call bypasses the
// scheduler, which would otherwise hand this thread's processor to another thread during a long batch.
func transferMessages(call uintptr, socket *Socket, messages []messageHeader) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(
		call, uintptr(socket.fd), uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), 0, 0, 0,
	)
	return int(count), errno
}
