package conntrack

// How a backend's guest sees a connection is fixed in its entry, so it outlasts any change of the port's load balancers.
// See journal/decisions/connection-identity.md.

import (
	"net/netip"
	"slices"
	"time"
)

// Translation is the difference between a connection on the underlay and in the guest. The zero value is none.
type Translation struct {
	// IsRewritten is true if the guest sees its own address instead of a load balancer's.
	IsRewritten bool
	Alias       PortAlias
}

// localService has the protocol and the local port of a key.
type localService struct{ protocol, port uint16 }

func (k key) getLocalService() localService { return localService{k.protocol, k.localPort} }

// RewrittenAddress is the local address of some entries with Translation.IsRewritten.
type RewrittenAddress struct {
	Address    netip.Addr
	entryCount int
}

// indexTranslation adds delta to the number of entries that the guest does not see as they are.
func (t *Table) indexTranslation(connection key, translation Translation, delta int) {
	if translation == (Translation{}) {
		return
	}
	t.translatedCount += delta
	t.highestPortAlias = max(t.highestPortAlias, translation.Alias)
	if !translation.IsRewritten {
		return
	}
	service, address := connection.getLocalService(), netip.AddrFrom16(connection.localAddress).Unmap()
	addresses := t.rewrittenAddresses.Get(service)
	index := slices.IndexFunc(addresses, func(other RewrittenAddress) bool { return other.Address == address })
	if index < 0 {
		t.rewrittenAddresses.Set(service, append(addresses, RewrittenAddress{address, delta}))
		return
	}
	switch addresses[index].entryCount += delta; {
	case addresses[index].entryCount > 0:
	case len(addresses) == 1:
		t.rewrittenAddresses.Delete(service)
	default: // A caller may be iterating over the slice.
		t.rewrittenAddresses.Set(service, slices.Concat(addresses[:index], addresses[index+1:]))
	}
}

// HasTranslations reports whether any entry has a Translation. It accepts nil.
func (t *Table) HasTranslations() bool { return t != nil && t.translatedCount > 0 }

// ListRewrittenAddresses returns those of the entries with the protocol and the local port of connection. It omits the entries
// of release 5, until their next inbound packet.
func (t *Table) ListRewrittenAddresses(connection Connection) []RewrittenAddress {
	return t.rewrittenAddresses.Get(connection.key.getLocalService())
}

// FindTranslation returns that of the live entry of connection.
func (t *Table) FindTranslation(now time.Duration, connection Connection) (translation Translation, exists bool) {
	if tracked := t.findLive(now, connection.key); tracked != nil {
		return tracked.translation, true
	}
	return Translation{}, false
}

// SetTranslation saves that of connection. It returns false if connection has no entry.
func (t *Table) SetTranslation(now time.Duration, connection Connection, translation Translation) bool {
	tracked := t.findLive(now, connection.key)
	if tracked != nil && tracked.translation != translation {
		t.indexTranslation(connection.key, tracked.translation, -1)
		t.indexTranslation(connection.key, translation, 1)
		tracked.translation = translation
		t.saveEntry(now, connection.key, tracked)
	}
	return tracked != nil
}

// maxReplyDelay is how long after a request a guest's datagram is taken for its reply, if the flow has ended since.
const maxReplyDelay = time.Second

// EndConnection is for a packet of the guest on a connection whose load balancer the port has left. It closes a TCP entry. It
// removes any other and returns true, unless the packet may be a reply.
func (t *Table) EndConnection(now time.Duration, connection Connection) (isRemoved bool) {
	switch tracked := t.findLive(now, connection.key); {
	case tracked == nil:
	case connection.key.isTCP():
		previous := tracked.state
		tracked.flags, tracked.activeAt = tracked.flags|flagReset|flagValidReset, now
		t.commitChange(now, connection.key, tracked, previous)
	case now-tracked.peerSentAt >= maxReplyDelay:
		t.release(connection.key, tracked)
		t.entries.Delete(connection.key)
		return true
	}
	return false
}
