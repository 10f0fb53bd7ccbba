package model

import (
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

// Route is an entry of a tenant's routing table: a route or a subnet.
type Route struct {
	ID     uint64
	Prefix netip.Prefix
	// NextHopPortID is 0 for a subnet and for a route that drops. The port may have been deleted.
	NextHopPortID uint64
	Subnet        bool
	// DNS is immutable. It is nil for a route, and for a subnet without DNS settings.
	DNS *statev1.DnsSettings
}

// Encode returns the message that recreates the entry.
func (r Route) Encode() *statev1.Route {
	return &statev1.Route{
		Id: r.ID, Prefix: EncodePrefix(r.Prefix), NextHopPortId: r.NextHopPortID, Subnet: r.Subnet, Dns: r.DNS,
	}
}

type routeKey struct {
	address addressBits
	length  uint8
	isIPv6  bool
}

func makeRouteKey(address netip.Addr, length int) routeKey {
	return routeKey{toAddressBits(address), uint8(length), !address.Is4()}
}

// precedes orders keys by family, address and length.
func (k *routeKey) precedes(other *routeKey) bool {
	switch {
	case k.isIPv6 != other.isIPv6:
		return other.isIPv6
	case k.address.high != other.address.high:
		return k.address.high < other.address.high
	case k.address.low != other.address.low:
		return k.address.low < other.address.low
	default:
		return k.length < other.length
	}
}

// subnetMarker is the nextHopPortID of a subnet's record. No ID reaches this value.
const subnetMarker = ^uint64(0)

type routeRecord struct {
	key               routeKey
	id, nextHopPortID uint64
	dns               *statev1.DnsSettings
}

func (r *routeRecord) toRoute() Route {
	route := Route{ID: r.id, Prefix: netip.PrefixFrom(r.key.address.toAddress(r.key.isIPv6), int(r.key.length))}
	if r.nextHopPortID == subnetMarker {
		route.Subnet = true
		route.DNS = r.dns
	} else {
		route.NextHopPortID = r.nextHopPortID
	}
	return route
}

// routeTable is sorted by key.
type routeTable []routeRecord

// countThrough returns the number of records whose key is at most key.
func (t routeTable) countThrough(key *routeKey) int {
	low := 0
	high := len(t)
	for low < high {
		if middle := int(uint(low+high) / 2); key.precedes(&t[middle].key) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// find returns the index of prefix, or the index at which to insert it.
func (t routeTable) find(prefix netip.Prefix) (int, bool) {
	key := makeRouteKey(prefix.Addr(), prefix.Bits())
	count := t.countThrough(&key)
	if count > 0 && t[count-1].key == key {
		return count - 1, true
	}
	return count, false
}

// findLongestMatch returns the longest prefix that contains address, or nil. If
// the address's predecessor in the table does not contain it, any match contains
// the bits that the two share, so the search repeats for that shorter prefix.
func (t routeTable) findLongestMatch(address netip.Addr) *routeRecord {
	key := makeRouteKey(address, address.BitLen())
	for {
		count := t.countThrough(&key)
		if count == 0 || t[count-1].key.isIPv6 != key.isIPv6 {
			return nil
		}
		record := &t[count-1]
		commonLength := min(record.key.address.countCommonBits(key.address), int(key.length))
		if commonLength >= int(record.key.length) {
			return record
		}
		key.address = key.address.truncate(commonLength)
		key.length = uint8(commonLength)
		t = t[:count-1]
	}
}

func (t *routeTable) put(prefix netip.Prefix, message *statev1.Route) {
	record := routeRecord{
		key:           makeRouteKey(prefix.Addr(), prefix.Bits()),
		id:            message.Id,
		nextHopPortID: message.NextHopPortId,
		dns:           message.Dns.CloneVT(),
	}
	if message.Subnet {
		record.nextHopPortID = subnetMarker
	}
	if index, found := t.find(prefix); found {
		(*t)[index] = record
	} else {
		*t = slices.Insert(*t, index, record)
	}
}
