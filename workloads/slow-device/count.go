package main

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	ipv4HeaderLength   = 20
	ipv4ProtocolOffset = 9
	udpHeaderLength    = 8
	tcpFlagsOffset     = ipv4HeaderLength + 13
	tcpSYNFlag         = 2
)

// newPacketCounter returns a function that counts an IPv4 packet, and prints the counts when a second of Unix time has ended.
func newPacketCounter() func([]byte) {
	counts := map[string]int{}
	second := time.Now().Unix()
	return func(packet []byte) {
		if now := time.Now().Unix(); now != second {
			fmt.Println("packets", second, counts)
			second = now
			clear(counts)
		}
		counts["all"]++
		counts[classifyPacket(packet)]++
	}
}

func classifyPacket(packet []byte) string {
	if len(packet) > tcpFlagsOffset && packet[ipv4ProtocolOffset] == unix.IPPROTO_TCP {
		if packet[tcpFlagsOffset]&tcpSYNFlag != 0 {
			return "syn"
		}
		return "tcp"
	}
	payload := packet[min(len(packet), ipv4HeaderLength+udpHeaderLength):]
	kind, isSessionDatagram := sessiontick.GetKind(payload)
	var header geneve.Header
	switch {
	case kind == sessiontick.KindHint:
		return "hint"
	case kind == sessiontick.KindReceipts:
		return "receipt"
	case isSessionDatagram:
		return "tick"
	case header.Decode(payload) != nil:
		return "other"
	case header.Control == geneve.ControlNone:
		return "data"
	default:
		return "liveness"
	}
}
