package core

import (
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	// receiptDelay is how long a relay holds a receipt while others of its bundle are missing.
	receiptDelay = 20 * time.Millisecond
	// maxRelayedBundleCount is the number of recent bundles whose late receipts are still passed on.
	maxRelayedBundleCount = 8
)

// relayedBundle is a bundle that lacks receipts.
type relayedBundle struct {
	number   uint64
	frontend netip.AddrPort
	// missing has a bit for each member whose receipt has not arrived.
	missing uint64
	unsent  []sessiontick.Receipt
}

// tickRelay passes a bundle's ticks to its members, and their receipts back. It can verify neither.
type tickRelay struct {
	lastNumber uint64
	bundles    []relayedBundle
	// flushAt is 0 unless a receipt may be unsent.
	flushAt Time
}

// forwardBundle sends the other members' ticks, and returns the result of applyOwnTick. It ignores a repeated bundle.
// maxLength is the UDP payload that fills the underlay's MTU.
func (r *tickRelay) forwardBundle(
	bundle sessiontick.Bundle, frontend netip.AddrPort, maxLength int, output Output, applyOwnTick func([]byte) bool,
) bool {
	if bundle.Number <= r.lastNumber {
		return false
	}
	r.lastNumber = bundle.Number
	relayed := relayedBundle{number: bundle.Number, frontend: frontend}
	var ownTick, padded []byte
	bundle.VisitTicks(func(index int, address netip.AddrPort, tick []byte) {
		relayed.missing |= 1 << index
		switch {
		case index == bundle.RelayIndex:
			ownTick = slices.Clone(tick)
		case bundle.IsPadded:
			padded = sessiontick.AppendPadded(padded[:0], tick, maxLength)
			output.SendSessionDatagram(address, padded)
		default:
			output.SendSessionDatagram(address, tick)
		}
	})
	r.bundles = append(slices.Delete(r.bundles, 0, max(0, len(r.bundles)+1-maxRelayedBundleCount)), relayed)
	return applyOwnTick(ownTick)
}

func (r *tickRelay) addReceipt(now Time, number uint64, receipt sessiontick.Receipt, output Output) {
	index := slices.IndexFunc(r.bundles, func(relayed relayedBundle) bool { return relayed.number == number })
	if index < 0 || r.bundles[index].missing&(1<<receipt.Index) == 0 {
		return
	}
	relayed := &r.bundles[index]
	relayed.missing &^= 1 << receipt.Index
	relayed.unsent = append(relayed.unsent, receipt)
	if relayed.missing == 0 {
		r.flushReceipts(output)
		r.bundles = slices.Delete(r.bundles, index, index+1)
	} else if r.flushAt == 0 {
		r.flushAt = now + receiptDelay
	}
}

func (r *tickRelay) flushReceipts(output Output) {
	r.flushAt = 0
	for index := range r.bundles {
		if relayed := &r.bundles[index]; len(relayed.unsent) > 0 {
			output.SendSessionDatagram(relayed.frontend, sessiontick.AppendReceipts(nil, relayed.number, relayed.unsent...))
			relayed.unsent = nil
		}
	}
}
