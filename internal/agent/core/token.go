package core

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/cespare/xxhash/v2"
)

// maxAnswerAge is the longest time after a request at which its answer is accepted, unless the host's own link is slower.
const maxAnswerAge = 2 * time.Second

// makeRequestToken returns the token of a request that is sent to nextHop at now, which the answer repeats. It is the
// time in microseconds plus an offset that depends on nextHop and on the time's high bits. The tag covers it, but not
// the UDP source, so the offset is what keeps a replayed answer from confirming another next hop.
func makeRequestToken(now Time, nextHop netip.AddrPort) uint32 {
	microseconds := uint64(now.Microseconds())
	var input [26]byte
	*(*[16]byte)(input[:]) = nextHop.Addr().As16()
	binary.BigEndian.PutUint16(input[16:], nextHop.Port())
	binary.BigEndian.PutUint64(input[18:], microseconds>>32)
	return uint32(microseconds + xxhash.Sum64(input[:]))
}

// findRequestTime returns the time of the request with token. isRecent is false if no request to nextHop within
// maxAge can have had that token.
func findRequestTime(now Time, nextHop netip.AddrPort, token uint32, maxAge time.Duration) (requestedAt Time, isRecent bool) {
	// The second candidate is the last time with the previous high bits.
	const tokenPeriod = (1 << 32) * time.Microsecond
	for _, latest := range [...]Time{now.Truncate(time.Microsecond), now.Truncate(tokenPeriod) - time.Microsecond} {
		requestedAt = latest - Time(makeRequestToken(latest, nextHop)-token)*time.Microsecond
		if now-requestedAt <= maxAge {
			return requestedAt, true
		}
	}
	return 0, false
}
