package gateway

import (
	"math"

	"golang.org/x/net/bpf"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/namequery"
	"fathom.example/fathom/internal/network/packet"
)

// admission is the share of a flooding tenant's packets that the kernel passes to the gateway.
type admission struct {
	tenantID uint64
	share    float64
}

// buildFloodFilter returns a socket filter that drops packets and name queries of the listed tenants at random. It passes
// other control messages, confirmation requests, and datagrams that receive offload has combined, which may
// be of several tenants.
func buildFloodFilter(admissions []admission) []bpf.Instruction {
	const header, payload = packet.UDPHeaderLength, packet.UDPHeaderLength + geneve.HeaderLength
	const dataCheckLength = 11
	pass := bpf.RetConstant{Val: math.MaxUint32}
	drop := bpf.RetConstant{}
	program := []bpf.Instruction{
		// A load beyond the end would drop the datagram.
		bpf.LoadExtension{Num: bpf.ExtLen},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: payload + packet.IPv4HeaderLength, SkipTrue: 1},
		pass,
		bpf.ALUOpConstant{Op: bpf.ALUOpSub, Val: payload},
		bpf.TAX{},

		// A single name query skips the checks of a data packet.
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: namequery.QueryLength, SkipFalse: 2},
		bpf.LoadAbsolute{Off: header + geneve.OffsetControl, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(geneve.ControlNameQuery), SkipTrue: dataCheckLength},

		// The word holds the flags, the hop count and the control type.
		bpf.LoadAbsolute{Off: header + geneve.OffsetFlags, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpBitsNotSet, Val: uint32(geneve.FlagConfirm)<<24 | 0xff<<8, SkipTrue: 1},
		pass,

		// A single datagram ends where the length field of its IP packet says.
		bpf.LoadAbsolute{Off: payload, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: 6 << 4, SkipTrue: 2},
		bpf.LoadAbsolute{Off: payload + 2, Size: 2},
		bpf.Jump{Skip: 2},
		bpf.LoadAbsolute{Off: payload + 4, Size: 2},
		bpf.ALUOpConstant{Op: bpf.ALUOpAdd, Val: packet.IPv6HeaderLength},
		bpf.JumpIfX{Cond: bpf.JumpEqual, SkipTrue: 1},
		pass,
	}
	for _, admitted := range admissions {
		program = append(program,
			bpf.LoadAbsolute{Off: header + geneve.OffsetTenantID + 4, Size: 4},
			bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: uint32(admitted.tenantID), SkipTrue: 5},
			bpf.LoadAbsolute{Off: header + geneve.OffsetTenantID, Size: 4},
			bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: uint32(admitted.tenantID >> 32), SkipTrue: 3},
			bpf.LoadExtension{Num: bpf.ExtRand},
			bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(admitted.share * math.MaxUint32), SkipTrue: 1},
			drop)
	}
	return append(program, pass)
}
