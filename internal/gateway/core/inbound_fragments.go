package core

import (
	"bytes"
	"net/netip"
	"sync"
	"time"

	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// fragmentTimeout is how long after its first-seen fragment a datagram from the outside is remembered.
	fragmentTimeout = 2 * time.Second
	// fragmentLimitBytes bounds the table. A tenant may use as much as is still free, so one takes at most half.
	fragmentLimitBytes = 16 << 20
	// datagramEntryBytes is what an entry costs without its held fragments.
	datagramEntryBytes = 256
)

type datagramKey struct {
	source, destination netip.Addr
	id                  uint32
	// protocol is 0 for IPv6, where it is not part of a datagram's identity.
	protocol uint8
}

type fragmentedDatagram struct {
	expiresAt time.Time
	// traffic is that of the first fragment, if hasFirstFragment is true.
	traffic          inboundTraffic
	hasFirstFragment bool
	// held has the datagrams of the fragments that have preceded the first, with heldBytes in total.
	held      [][]byte
	heldBytes int
	// seenLength and totalLength count payload bytes; totalLength is 0 before the last fragment.
	seenLength, totalLength int
}

type tenantFragments struct {
	datagrams densemap.Map[datagramKey, fragmentedDatagram]
	byteCount int
}

// fragmentTable gives each fragment from the outside the ports of its datagram. All Forwarders share it.
type fragmentTable struct {
	mutex         sync.Mutex
	tenants       densemap.Map[uint64, tenantFragments]
	byteCount     int
	evictionIndex int
}

// admitFragment admits a fragment whose first fragment has arrived, together with those that have waited for it.
func (f *Forwarder) admitFragment(now time.Time, fragment *inboundPacket) {
	traffic, released := f.gateway.fragments.addFragment(now, fragment, &f.drops)
	for _, datagram := range released {
		f.admitInbound(now, fragment.tenantID, geneve.FlagForwarded, traffic, datagram)
	}
}

func (t *fragmentTable) addFragment(now time.Time, fragment *inboundPacket, drops *dropCounters) (inboundTraffic, [][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tenant := t.tenants.Find(fragment.tenantID)
	if tenant == nil {
		tenant = t.tenants.Set(fragment.tenantID, tenantFragments{})
	}
	// A full table evicts the tenant's own entries, so a flood of incomplete datagrams still lets most others through.
	for tenant.datagrams.Len() > 0 && tenant.byteCount >= fragmentLimitBytes-t.byteCount {
		t.evictionIndex = (t.evictionIndex + 1) % tenant.datagrams.Len()
		evicted := &tenant.datagrams.Entries()[t.evictionIndex].Value
		t.releaseEntry(tenant, evicted, packet.DropKey{TenantID: fragment.tenantID, Reason: packet.DropFragmentLimit}, drops)
		tenant.datagrams.DeleteAt(t.evictionIndex)
	}
	info := &fragment.info
	key := datagramKey{source: info.Source, destination: info.Destination, id: info.FragmentID}
	if info.Source.Is4() {
		key.protocol = info.Protocol
	}
	datagram := tenant.datagrams.Find(key)
	if datagram == nil {
		datagram = tenant.datagrams.Set(key, fragmentedDatagram{expiresAt: now.Add(fragmentTimeout)})
		t.addBytes(tenant, datagramEntryBytes)
	}
	length := info.Length - info.TransportOffset
	datagram.seenLength += length
	if !info.MoreFragments {
		datagram.totalLength = int(info.FragmentOffset) + length
	}
	if info.HasTransportHeader() {
		datagram.traffic, datagram.hasFirstFragment = classifyInbound(info), true
	}
	if !datagram.hasFirstFragment {
		datagram.held = append(datagram.held, bytes.Clone(fragment.datagram))
		datagram.heldBytes += len(fragment.datagram)
		t.addBytes(tenant, len(fragment.datagram))
		return inboundTraffic{}, nil
	}
	traffic, released := datagram.traffic, append([][]byte{fragment.datagram}, datagram.held...)
	t.addBytes(tenant, -datagram.heldBytes)
	datagram.held, datagram.heldBytes = nil, 0
	if datagram.seenLength == datagram.totalLength { // A reused ID must inherit no ports.
		t.addBytes(tenant, -datagramEntryBytes)
		tenant.datagrams.Delete(key)
	}
	return traffic, released
}

func (t *fragmentTable) addBytes(tenant *tenantFragments, byteCount int) {
	tenant.byteCount += byteCount
	t.byteCount += byteCount
}

// releaseEntry accounts for the removal of an entry, whose held fragments count as dropped.
func (t *fragmentTable) releaseEntry(tenant *tenantFragments, removed *fragmentedDatagram, key packet.DropKey, drops *dropCounters) {
	t.addBytes(tenant, -datagramEntryBytes-removed.heldBytes)
	if len(removed.held) > 0 {
		drops.addCount(key, uint64(len(removed.held)))
	}
}

func (t *fragmentTable) removeExpired(now time.Time, drops *dropCounters) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tenants.DeleteFunc(func(tenantID uint64, tenant *tenantFragments) bool {
		tenant.datagrams.DeleteFunc(func(_ datagramKey, datagram *fragmentedDatagram) bool {
			isExpired := now.After(datagram.expiresAt)
			if isExpired {
				t.releaseEntry(tenant, datagram, packet.DropKey{TenantID: tenantID, Reason: packet.DropFragmentTimeout}, drops)
			}
			return isExpired
		})
		return tenant.datagrams.Len() == 0
	})
}
