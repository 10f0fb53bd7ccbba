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
	return os.NewSyscallError("set SO_ATTACH_FILTER", socket.attachProgram(unix.SO_ATTACH_FILTER, program))
}

// AttachSocketSelector sets the classic BPF program that chooses among the sockets that share this one's address. It
// sees the UDP payload at offset 0, and returns an index in the order in which the sockets were bound.
func (socket *Socket) AttachSocketSelector(program []bpf.Instruction) error {
	err := socket.attachProgram(unix.SO_ATTACH_REUSEPORT_CBPF, program)
	return os.NewSyscallError("set SO_ATTACH_REUSEPORT_CBPF", err)
}

func (socket *Socket) attachProgram(option int, program []bpf.Instruction) error {
	assembled, err := bpf.Assemble(program)
	if err != nil {
		return err
	}
	filter := unix.SockFprog{
		Len:    uint16(len(assembled)),
		Filter: (*unix.SockFilter)(unsafe.Pointer(unsafe.SliceData(assembled))),
	}
	return unix.SetsockoptSockFprog(socket.fd, unix.SOL_SOCKET, option, &filter)
}

// DetachFilter removes the filter that AttachFilter set.
func (socket *Socket) DetachFilter() error {
	return os.NewSyscallError(
		"set SO_DETACH_FILTER", unix.SetsockoptInt(socket.fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0),
	)
}
