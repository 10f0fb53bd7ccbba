package core

import (
	"hash/maphash"
	"maps"
	"net/netip"
	"sync"
	"time"

	"fathom.example/fathom/internal/network/geneve"
)

const (
	hostShardCount = 256
	// maxHostRoundTrip is the longest delay that a queue can explain.
	maxHostRoundTrip = 15 * time.Second
	// lateAnswerFactor is that by which each late answer raises the next sample.
	lateAnswerFactor = 4
	// hostRetention is the least time for which the paths of a host without packets are remembered.
	hostRetention = 24 * time.Hour
)

var hostHashSeed = maphash.MakeSeed()

// hostPaths is what the gateway knows about its paths to one host.
type hostPaths struct {
	// subpaths is indexed by the subpath index that the source host chose.
	subpaths [geneve.SubpathCount]subpath
	// usedAt is in Unix seconds.
	usedAt int64
	// detour is nil until a check has timed out.
	detour *detour
	// roundTrip is the shorter of the last two samples, so that one stall does not delay the detection of a cut.
	roundTrip, lastSample time.Duration
	// raisedAt is the time of the last late answer that counted, in Unix milliseconds, which wraps around.
	raisedAt uint32
}

// getTimeout returns how long the host may take to answer a check or a probe, which is at least minTimeout. A host whose link
// is slow would otherwise get more of them. See journal/decisions/link-delay.md.
func (p *hostPaths) getTimeout(minTimeout time.Duration) time.Duration {
	return max(minTimeout, p.roundTrip*3/2)
}

func (p *hostPaths) addSample(sample time.Duration) {
	sample = min(sample, maxHostRoundTrip)
	p.roundTrip, p.lastSample = min(sample, p.lastSample), sample
}

// recordLateAnswer takes the answer to a check that has been replaced, whose time the token is too short to show. The answers
// that one stall releases together count once.
func (p *hostPaths) recordLateAnswer(milliseconds uint32) {
	if time.Duration(milliseconds-p.raisedAt)*time.Millisecond >= p.getTimeout(subpathTimeout) {
		p.raisedAt = milliseconds
		p.addSample(lateAnswerFactor * max(p.lastSample, subpathTimeout))
	}
}

type hostShard struct {
	mutex sync.Mutex
	hosts map[netip.AddrPort]*hostPaths
	// sweepLength is the length of hosts at which unused entries are deleted.
	sweepLength int
}

// hostTable has an entry for each host to which the gateway sends. It is safe for concurrent use.
type hostTable [hostShardCount]hostShard

// lockPaths returns the entry of host, which the caller may use until it unlocks the mutex.
func (t *hostTable) lockPaths(now time.Time, host netip.AddrPort) (*hostPaths, *sync.Mutex) {
	shard := &t[maphash.Comparable(hostHashSeed, host)%hostShardCount]
	shard.mutex.Lock()
	paths := shard.hosts[host]
	if paths == nil {
		paths = shard.addHost(now, host)
	}
	paths.usedAt = now.Unix()
	return paths, &shard.mutex
}

func (s *hostShard) addHost(now time.Time, host netip.AddrPort) *hostPaths {
	if s.hosts == nil {
		s.hosts = map[netip.AddrPort]*hostPaths{}
	}
	if len(s.hosts) >= s.sweepLength {
		expiry := now.Add(-hostRetention).Unix()
		maps.DeleteFunc(s.hosts, func(_ netip.AddrPort, paths *hostPaths) bool { return paths.usedAt < expiry })
		s.sweepLength = 2 * len(s.hosts)
	}
	s.hosts[host] = new(hostPaths)
	return s.hosts[host]
}
