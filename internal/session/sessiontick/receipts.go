package sessiontick

import (
	"encoding/binary"
	"iter"
	"slices"
)

const receiptLength = 1 + 8

// Receipt says that the member at Index has saved a tick.
type Receipt struct {
	Index uint8
	Token Token
}

// AppendReceipts appends a datagram of KindReceipts for the tick with number.
func AppendReceipts(buffer []byte, number uint64, receipts ...Receipt) []byte {
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(KindReceipts)), number)
	for _, receipt := range receipts {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, receipt.Index), uint64(receipt.Token))
	}
	return buffer
}

// SenderIndexOffset is the position, in a datagram of KindReceipts, of the byte with the senderIndex of MakeFirstNumber.
const SenderIndexOffset = numberLength

// MakeFirstNumber returns the first Header.Number of one of the senders that share a UDP port.
func MakeFirstNumber(seed uint64, senderIndex int) uint64 { return uint64(senderIndex)<<56 | seed>>9 }

// ParseReceipts returns the unauthenticated content of a datagram for which GetKind returns KindReceipts.
func ParseReceipts(datagram []byte) (number uint64, receipts iter.Seq[Receipt]) {
	return binary.LittleEndian.Uint64(datagram[1:]), func(yield func(Receipt) bool) {
		for encoded := range slices.Chunk(datagram[1+numberLength:], receiptLength) {
			if len(encoded) < receiptLength || !yield(Receipt{encoded[0], Token(binary.LittleEndian.Uint64(encoded[1:]))}) {
				return
			}
		}
	}
}
