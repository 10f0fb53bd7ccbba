package core

import (
	"math"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/packet"
)

// rateLimitBurst is the time's worth of packets that a port may send at once. It exceeds TCP's retransmission timeout,
// so that a connection that has lost a whole window still reaches the limit on average.
const rateLimitBurst = 250 * time.Millisecond

// The remaining fragments of an admitted datagram may overfill the buckets by this much, because a datagram that lacks
// a fragment is lost. It covers several interleaved datagrams of the largest size.
const (
	maxExcessFragmentBits  = 8 * 256 << 10
	maxExcessFragmentCount = 256
)

// rateLimiter holds the token buckets of a port's limits.
type rateLimiter struct {
	updatedAt     Time
	bits, packets rateBucket
}

// rateBucket holds what a port has sent ahead of one limit.
type rateBucket struct {
	ratePerSecond uint64
	level         float64
}

func hasRateLimit(port *sessionv1.Port) bool {
	return port.MaxBitsPerSecond != 0 || port.MaxPacketsPerSecond != 0
}

// admit returns the leading packets that the limits of port permit, and charges the port for them.
func (r *rateLimiter) admit(now Time, port *sessionv1.Port, packets [][]byte, continuesDatagram bool) [][]byte {
	elapsed := now - r.updatedAt
	r.updatedAt = now
	maxBitCount := r.bits.drain(port.MaxBitsPerSecond, elapsed)
	maxPacketCount := r.packets.drain(port.MaxPacketsPerSecond, elapsed)
	if continuesDatagram {
		maxBitCount += maxExcessFragmentBits
		maxPacketCount += maxExcessFragmentCount
	}
	for index, data := range packets {
		if r.bits.level >= maxBitCount || r.packets.level >= maxPacketCount {
			return packets[:index]
		}
		r.chargePackets(1, len(data))
	}
	return packets
}

func (r *rateLimiter) chargePackets(packetCount, byteCount int) {
	r.bits.level += float64(8 * byteCount)
	r.packets.level += float64(packetCount)
}

// drain lowers the level by elapsed at ratePerSecond, and returns the bucket's capacity. The rate 0 is no limit.
func (b *rateBucket) drain(ratePerSecond uint64, elapsed time.Duration) (capacity float64) {
	capacity = float64(ratePerSecond) * rateLimitBurst.Seconds()
	if ratePerSecond != b.ratePerSecond || ratePerSecond == 0 {
		// What the previous limit permitted is no debt under this one.
		b.ratePerSecond = ratePerSecond
		b.level = min(b.level, capacity)
	}
	if ratePerSecond == 0 {
		return math.Inf(1)
	}
	b.level = max(0, b.level-float64(ratePerSecond)*elapsed.Seconds())
	return capacity
}

// applyRateLimit returns the leading packets of run that p may send. The fragment of a datagram that comes first
// decides for all the others.
func (s *sender) applyRateLimit(now Time, p *port, run [][]byte, info *packet.Info) [][]byte {
	if !info.IsFragment() {
		return p.limiter.admit(now, p.Message, run, false)
	}
	datagram := p.fragments.datagrams.Find(makeDatagramKey(info))
	isStarted := datagram != nil && datagram.expiresAt > now
	if (!isStarted || !datagram.isRateLimited) && len(p.limiter.admit(now, p.Message, run, isStarted)) > 0 {
		return run
	}
	datagram = s.trackFragment(now, p, info)
	datagram.isRateLimited = true
	s.dropHeldFragments(now, p, datagram, packet.DropRateLimit)
	datagram.heldFragments = nil
	p.fragments.forgetIfComplete(datagram, info)
	return nil
}
