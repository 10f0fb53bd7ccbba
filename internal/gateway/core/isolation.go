package core

import (
	"net/netip"
	"sync/atomic"
	"time"
)

const (
	// isolationSilence is the time without an answer of any host or peer after which an uplink is isolated.
	isolationSilence = 1500 * time.Millisecond
	// isolationProbeCount hosts are probed in each uplinkProbeInterval.
	isolationProbeCount = 16
)

// isolationDetector tells an uplink that is cut from the underlay from one that has outlived the other servers. Both have no
// controller and no peer, but only the second can deliver packets. uplinkTable.mutex guards hosts and nextIndex.
type isolationDetector struct {
	// silentSince is in Unix nanoseconds, or 0 while no hosts are probed.
	silentSince atomic.Int64
	hosts       []netip.AddrPort
	nextIndex   int
}

func (d *isolationDetector) setHosts(now time.Time, hosts []netip.AddrPort) {
	if d.hosts = hosts; len(hosts) == 0 {
		d.silentSince.Store(0)
	} else {
		d.silentSince.CompareAndSwap(0, now.UnixNano())
	}
}

// selectHosts returns the next hosts to probe.
func (d *isolationDetector) selectHosts() []netip.AddrPort {
	if d.nextIndex >= len(d.hosts) {
		d.nextIndex = 0
	}
	selected := d.hosts[d.nextIndex:min(d.nextIndex+isolationProbeCount, len(d.hosts))]
	d.nextIndex += len(selected)
	return selected
}

func (d *isolationDetector) recordAnswer(now time.Time) {
	if previous := d.silentSince.Load(); previous != 0 {
		d.silentSince.CompareAndSwap(previous, now.UnixNano())
	}
}

// IsUplinkIsolated reports whether no peer and none of UplinkStatus.Hosts has answered for isolationSilence.
func (g *Gateway) IsUplinkIsolated(now time.Time) bool {
	silentSince := g.uplinks.isolation.silentSince.Load()
	return silentSince != 0 && now.UnixNano()-silentSince >= int64(isolationSilence)
}
