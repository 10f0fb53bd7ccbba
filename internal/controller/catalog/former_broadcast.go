package catalog

import (
	"encoding/binary"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

// A running guest keeps the netmask from before its subnet grew, so it cannot reach a port that has the broadcast
// address of that time. Allocation skips those addresses. A port may still request one.

// isFormerBroadcast reports whether address is one of the former broadcast addresses in settings, which may be nil.
func isFormerBroadcast(settings *statev1.TenantSettings, address netip.Addr) bool {
	_, found := slices.BinarySearch(settings.GetFormerBroadcastAddresses(), getLowBits(address))
	return found && address.Is4()
}

func convertIPv4Bits(bits uint32) netip.Addr {
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, bits)))
}

func computeBroadcastBits(subnet netip.Prefix) uint32 {
	return getLowBits(subnet.Addr()) | ^uint32(0)>>subnet.Bits()
}

// findFormerBroadcasts returns the range of the tenant's former broadcast addresses that lies in the IPv4 subnet.
func (w *write) findFormerBroadcasts(subnet netip.Prefix) (start, end int) {
	addresses := w.settings[w.tenant.ID()].GetFormerBroadcastAddresses()
	start, _ = slices.BinarySearch(addresses, getLowBits(subnet.Addr()))
	end, _ = slices.BinarySearch(addresses, computeBroadcastBits(subnet))
	return start, end
}

func (w *write) changeReservation(bits uint32, delta int32) {
	address := convertIPv4Bits(bits)
	subnet, _ := w.tenant.MatchRoute(address)
	w.usage.countAllocation(subnet, address, delta)
	w.OnRollback(func() { w.usage.countAllocation(subnet, address, -delta) })
}

// recordFormerBroadcast reserves the broadcast address of previous, a subnet before its growth.
func (w *write) recordFormerBroadcast(previous model.Route) {
	if w.featureVersion < feature.Version4 || previous.Prefix.Addr().Is6() {
		return
	}
	bits := computeBroadcastBits(previous.Prefix)
	_, end := w.findFormerBroadcasts(previous.Prefix)
	settings := w.editSettings()
	settings.FormerBroadcastAddresses = slices.Insert(settings.FormerBroadcastAddresses, end, bits)
	w.changeReservation(bits, 1)
}

// removeFormerBroadcasts ends the reservations in subnet if it has no ports.
func (w *write) removeFormerBroadcasts(subnet model.Route) {
	if subnet.Prefix.Addr().Is6() || w.usage.getCounts(subnet).usedCount > 0 {
		return
	}
	if start, end := w.findFormerBroadcasts(subnet.Prefix); start < end {
		settings := w.editSettings()
		for _, bits := range settings.FormerBroadcastAddresses[start:end] {
			w.changeReservation(bits, -1)
		}
		settings.FormerBroadcastAddresses = slices.Delete(settings.FormerBroadcastAddresses, start, end)
	}
}
