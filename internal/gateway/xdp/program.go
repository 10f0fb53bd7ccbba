package xdp

import (
	"encoding/binary"
	"fmt"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

const (
	actionPass = 2
	// Offsets in struct xdp_md.
	contextData    = 0
	contextDataEnd = 4
	contextQueue   = 16
)

func (d *Device) attachProgram() error {
	sockets, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.XSKMap, KeySize: 4, ValueSize: 4, MaxEntries: uint32(len(d.Sockets))})
	if err != nil {
		return err
	}
	d.resources = append(d.resources, sockets)
	for queue, socket := range d.Sockets {
		if err := sockets.Put(uint32(queue), uint32(socket.fd)); err != nil {
			return err
		}
	}
	specification := &ebpf.ProgramSpec{Name: "fathom_gateway", Type: ebpf.XDP, Instructions: d.buildProgram(sockets)}
	if d.link.MTU > maxReceivedFrameLength {
		// A driver splits a jumbo frame into several buffers, and refuses a program that does not declare support for that.
		specification.Flags = unix.BPF_F_XDP_HAS_FRAGS
		specification.Instructions = append(buildSplitFrameCheck(), specification.Instructions...)
	}
	program, err := ebpf.NewProgram(specification)
	if err != nil {
		return err
	}
	d.resources = append(d.resources, program)
	// In generic mode the program runs after receive offload, and cannot tell a frame of several datagrams from one of one.
	attachment, err := link.AttachXDP(link.XDPOptions{Program: program, Interface: d.link.Index, Flags: link.XDPDriverMode})
	if err != nil {
		return fmt.Errorf("attach XDP program to %s, whose driver must support XDP at MTU %d: %w", d.link.Name, d.link.MTU, err)
	}
	d.resources = append(d.resources, attachment)
	return nil
}

// buildSplitFrameCheck precedes buildProgram, which sees only the first buffer, and passes a longer frame. It needs Linux 5.18.
func buildSplitFrameCheck() asm.Instructions {
	return asm.Instructions{
		asm.Mov.Reg(asm.R6, asm.R1),
		asm.FnXdpGetBuffLen.Call(),
		asm.Mov.Reg(asm.R1, asm.R6),
		asm.JGT.Imm(asm.R0, maxReceivedFrameLength, "pass"),
	}
}

// buildProgram redirects unfragmented UDP packets without IP options for the Device's address that fit
// in a frame, and passes all other frames.
func (d *Device) buildProgram(sockets *ebpf.Map) asm.Instructions {
	program := asm.Instructions{
		asm.LoadMem(asm.R2, asm.R1, contextData, asm.Word),
		asm.LoadMem(asm.R3, asm.R1, contextDataEnd, asm.Word),
		asm.Mov.Reg(asm.R4, asm.R2),
		asm.Add.Imm(asm.R4, headersLength),
		asm.JGT.Reg(asm.R4, asm.R3, "pass"),
		asm.Add.Imm(asm.R4, maxReceivedFrameLength-headersLength),
		asm.JLT.Reg(asm.R4, asm.R3, "pass"),
	}
	requireBytes := func(offset int, mask int32, values ...byte) {
		for index, value := range values {
			program = append(program,
				asm.LoadMem(asm.R4, asm.R2, int16(offset+index), asm.Byte),
				asm.And.Imm(asm.R4, mask),
				asm.JNE.Imm(asm.R4, int32(value), "pass"),
			)
		}
	}
	requireBytes(offsetEtherType, 0xff, 0x08, 0x00, 0x45)
	requireBytes(offsetFragment, 0x3f, 0)
	requireBytes(offsetFragment+1, 0xff, 0)
	requireBytes(offsetProtocol, 0xff, packet.ProtocolUDP)
	requireBytes(offsetDestinationIP, 0xff, d.address.Addr().AsSlice()...)
	requireBytes(offsetDestinationPort, 0xff, binary.BigEndian.AppendUint16(nil, d.address.Port())...)
	return append(program,
		asm.LoadMem(asm.R2, asm.R1, contextQueue, asm.Word),
		asm.LoadMapPtr(asm.R1, sockets.FD()),
		asm.Mov.Imm(asm.R3, actionPass),
		asm.FnRedirectMap.Call(),
		asm.Return(),
		asm.Mov.Imm(asm.R0, actionPass).WithSymbol("pass"),
		asm.Return())
}
