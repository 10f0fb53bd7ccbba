package packet

import (
	"bytes"
	"encoding/binary"
)

// tcpPush is the only TCP flag that may differ within a run.
const tcpPush = 0x08

// StartsRun reports whether the packet can be the first of a run: consecutive packets that the firewall cannot tell
// apart, such as the segments of one large write.
func (info *Info) StartsRun() bool {
	hasPorts := info.Protocol == ProtocolUDP || info.Protocol == ProtocolTCP
	return hasPorts && info.TCPFlags&(TCPSyn|TCPFin|TCPRst) == 0 && !info.IsFragment() &&
		info.TransportOffset == GetIPHeaderLength(info.Source)
}

// ContinuesRun reports whether next belongs to the run of the packet in first, for whose headers StartsRun is true.
// Parse then accepts next, and gives the same Info apart from the TCP numbers, FragmentID, PSH and a shorter Length.
func (info *Info) ContinuesRun(first, next []byte) bool {
	if len(next) < info.PayloadOffset || len(next) > info.Length || first[0] != next[0] || first[1] != next[1] {
		return false
	}
	// The ports directly follow the addresses.
	portsEnd := info.TransportOffset + 4
	if info.TransportOffset == IPv4HeaderLength {
		if int(binary.BigEndian.Uint16(next[2:])) != len(next) || [4]byte(first[6:]) != [4]byte(next[6:]) ||
			[12]byte(first[12:]) != [12]byte(next[12:]) {
			return false
		}
	} else if int(binary.BigEndian.Uint16(next[4:])) != len(next)-IPv6HeaderLength ||
		!bytes.Equal(first[6:portsEnd], next[6:portsEnd]) {
		return false
	}
	if info.Protocol == ProtocolUDP {
		return true
	}
	lengthOffset := info.TransportOffset + 12
	return first[lengthOffset] == next[lengthOffset] && first[lengthOffset+1]|tcpPush == next[lengthOffset+1]|tcpPush
}
