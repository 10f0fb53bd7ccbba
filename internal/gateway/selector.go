package gateway

import (
	"math"

	"golang.org/x/net/bpf"

	"fathom.example/fathom/internal/network/packet"
)

// networkHeaderOffset is the kernel's SKF_NET_OFF, at which a classic BPF program sees the IP header.
const networkHeaderOffset = 1<<32 - 0x100000

// LimitActiveWorkers gives new datagrams to only the first count workers. A light load then wakes few workers, each
// with a larger batch. A change can reorder the datagrams that are queued at that moment. It is not safe for concurrent
// use, and has no effect on AF_XDP queues, or on small receive buffers, which are all needed for a burst.
func (d *Datapath) LimitActiveWorkers(count int) error {
	count = min(count, len(d.workers))
	if count == d.activeWorkerCount || d.hasSmallBuffers {
		return nil
	}
	program := buildWorkerSelector(count, d.Address().Addr().Is4())
	if count == len(d.workers) {
		// For an invalid index the kernel uses its own hash, whose key senders do not know.
		program = []bpf.Instruction{bpf.RetConstant{Val: math.MaxUint32}}
	}
	err := d.workers[0].udp.socket.AttachSocketSelector(program)
	if err == nil {
		d.activeWorkerCount = count
	}
	return err
}

// buildWorkerSelector returns the program that hashes a datagram's source address and port to an index below count.
func buildWorkerSelector(count int, isIPv4 bool) []bpf.Instruction {
	var addressEndOffset, portOffset uint32 = 24, packet.IPv6HeaderLength
	if isIPv4 {
		addressEndOffset, portOffset = 16, packet.IPv4HeaderLength
	}
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: networkHeaderOffset + addressEndOffset - 4, Size: 4},
		bpf.TAX{},
		bpf.LoadAbsolute{Off: networkHeaderOffset + portOffset, Size: 4},
		bpf.ALUOpX{Op: bpf.ALUOpXor},
		bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: 0x9e3779b9},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 16},
		bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: uint32(count)},
		bpf.RetA{},
	}
}
