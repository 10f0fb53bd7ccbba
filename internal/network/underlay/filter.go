package underlay

import (
	"os"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// AttachFilter replaces the socket's classic BPF filter, which needs no privilege. The program sees
// the UDP header at offset 0, followed by all the datagrams that receive offload has combined.
// What it rejects is counted in Statistics.OverflowCount.
func (socket *Socket) AttachFilter(program []bpf.Instruction) error {
	assembled, err := bpf.Assemble(program)
	if err != nil {
		return err
	}
	filter := unix.SockFprog{Len: uint16(len(assembled)), Filter: (*unix.SockFilter)(unsafe.Pointer(unsafe.SliceData(assembled)))}
	return os.NewSyscallError("set SO_ATTACH_FILTER", unix.SetsockoptSockFprog(socket.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter))
}

// DetachFilter removes the filter that AttachFilter set.
func (socket *Socket) DetachFilter() error {
	return os.NewSyscallError("set SO_DETACH_FILTER", unix.SetsockoptInt(socket.fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
}
