package xdp

import (
	"encoding/binary"
	"fmt"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"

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
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "fathom_gateway", Type: ebpf.XDP, Instructions: d.buildProgram(sockets),
	})
	if err != nil {
		return err
	}
	d.resources = append(d.resources, program)
	attachment, err := link.AttachXDP(link.XDPOptions{Program: program, Interface: d.link.Index})
	if err != nil {
		return fmt.Errorf("attach XDP program: %w", err)
	}
	d.resources = append(d.resources, attachment)
	return nil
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
