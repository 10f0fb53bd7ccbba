// Package sessioncall defines a host's order of frontends, and the datagram with which the
// next frontend in that order calls a host after a failure. call.proto says how it is used.
//
//	offset  length
//	     0       1  type: 0xf3
//	     1       n  a sessionv1.Call
//	   1+n      32  HMAC-SHA256 of a label, the host ID and the preceding bytes
//
// The caller has no session with the host, so the key is a cluster packet key. A replayed call costs one probe.
package sessioncall

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

// datagramType is not a valid first byte of Geneve, nor a type of package sessiondatagram.
const datagramType = 0xf3

// IsCall reports whether datagram claims to be a call.
func IsCall(datagram []byte) bool { return len(datagram) > sha256.Size && datagram[0] == datagramType }

func computeTag(secret []byte, hostID uint64, content []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(binary.BigEndian.AppendUint64([]byte("fathom call 1"), hostID))
	mac.Write(content)
	return mac.Sum(nil)
}

// Seal returns the datagram that carries call to a host.
func Seal(secret []byte, hostID uint64, call *sessionv1.Call) []byte {
	encoded, _ := call.MarshalVT() // Encoding into a new buffer cannot fail.
	content := append([]byte{datagramType}, encoded...)
	return append(content, computeTag(secret, hostID, content)...)
}

// Open returns the call in datagram, or nil unless it was sealed for this host with one of keys.
func Open(keys *sessionv1.PacketKeys, hostID uint64, datagram []byte) *sessionv1.Call {
	if !IsCall(datagram) {
		return nil
	}
	content := datagram[:len(datagram)-sha256.Size]
	for _, key := range keys.GetKeys() {
		if !hmac.Equal(datagram[len(content):], computeTag(key.Secret, hostID, content)) {
			continue
		}
		var call sessionv1.Call
		if call.UnmarshalVT(content[1:]) == nil {
			return &call
		}
	}
	return nil
}
