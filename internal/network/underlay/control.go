package underlay

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

// controlMessage is a struct cmsghdr with a value of up to 8 bytes.
type controlMessage struct {
	header unix.Cmsghdr
	data   [8]byte
}

// controlBuffer holds the control messages of one message: its segment length and its traffic class.
type controlBuffer [2]controlMessage

const controlMessageLength = int(unsafe.Sizeof(controlMessage{}))

// addControl appends a control message with a value of length bytes to message, and returns the memory of the value.
func (buffer *controlBuffer) addControl(message *messageHeader, level, kind int32, length int) []byte {
	added := &buffer[int(message.Controllen)/controlMessageLength]
	added.header = unix.Cmsghdr{Level: level, Type: kind}
	added.header.SetLen(unix.CmsgLen(length))
	message.Control = (*byte)(unsafe.Pointer(buffer))
	message.SetControllen(int(message.Controllen) + controlMessageLength)
	return added.data[:]
}

// parseControls returns the segment length and the ECN field of a received message.
func (buffer *controlBuffer) parseControls(message *messageHeader) (segmentLength int, ecn packet.ECN) {
	segmentLength = int(message.length)
	for index := range int(message.Controllen) / controlMessageLength {
		switch control := &buffer[index]; control.header.Level {
		case unix.SOL_UDP:
			segmentLength = int(binary.NativeEndian.Uint32(control.data[:]))
		case unix.SOL_IP:
			ecn = packet.ECN(control.data[0] & packet.ECNMask)
		case unix.SOL_IPV6:
			ecn = packet.ECN(binary.NativeEndian.Uint32(control.data[:]) & packet.ECNMask)
		}
	}
	return segmentLength, ecn
}
