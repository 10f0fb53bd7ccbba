package core

import (
	"math"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

// rateLimitBurst is the time's worth of packets that a port may send at once. It exceeds TCP's retransmission timeout,
// so that a connection that has lost a whole window still reaches the limit on average.
const rateLimitBurst = 250 * time.Millisecond

// rateLimiter holds the token buckets of a port's limits, as what the port has sent ahead of each.
type rateLimiter struct {
	updatedAt             Time
	bitCount, packetCount float64
}

// admit returns the leading packets that the limits of port permit, and charges the port for them.
func (r *rateLimiter) admit(now Time, port *sessionv1.Port, packets [][]byte) [][]byte {
	if port.MaxBitsPerSecond == 0 && port.MaxPacketsPerSecond == 0 {
		return packets
	}
	elapsed := now - r.updatedAt
	r.updatedAt = now
	maxBitCount := drainBucket(&r.bitCount, port.MaxBitsPerSecond, elapsed)
	maxPacketCount := drainBucket(&r.packetCount, port.MaxPacketsPerSecond, elapsed)
	for index, data := range packets {
		if r.bitCount >= maxBitCount || r.packetCount >= maxPacketCount {
			return packets[:index]
		}
		r.bitCount += float64(8 * len(data))
		r.packetCount++
	}
	return packets
}

// drainBucket lowers level by elapsed at ratePerSecond, and returns the bucket's capacity. The rate 0 is no limit.
func drainBucket(level *float64, ratePerSecond uint64, elapsed time.Duration) (capacity float64) {
	if ratePerSecond == 0 {
		*level = 0
		return math.Inf(1)
	}
	*level = max(0, *level-float64(ratePerSecond)*elapsed.Seconds())
	return float64(ratePerSecond) * rateLimitBurst.Seconds()
}
