package checker

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/harness/history"
)

// holding is one reservation of a public address by one tenant.
//
// A stale uplink and a stale host may serve a deleted address, so the tenant holds it until another tenant has received it.
type holding struct {
	tenant *tenant
	// The creation was invoked at invokeTime and returned at returnTime. deleteTime is the invocation of the deletion.
	invokeTime, returnTime, deleteTime int64
	// endTime is when the next creation by another tenant returned.
	endTime int64
}

// verifyHoldings builds the holdings, and checks that no address was reserved twice at once.
func (c *checker) verifyHoldings() error {
	c.holdings = map[netip.Prefix][]holding{}
	for _, t := range c.tenants {
		for _, address := range t.publicAddresses {
			if address.from > uint64(len(t.commits)) || !address.prefix.IsValid() {
				continue
			}
			creation := t.commits[address.from-1]
			held := holding{t, creation.earliestTime, creation.returnTime, t.unknownTime, endless}
			if address.to <= uint64(len(t.commits)) {
				held.deleteTime = t.commits[address.to-1].earliestTime
			}
			c.holdings[address.prefix] = append(c.holdings[address.prefix], held)
		}
	}
	for prefix, holdings := range c.holdings {
		slices.SortFunc(holdings, func(a, b holding) int { return cmp.Compare(a.returnTime, b.returnTime) })
		for index := len(holdings) - 2; index >= 0; index-- {
			previous, next := &holdings[index], &holdings[index+1]
			if previous.endTime = next.endTime; previous.tenant != next.tenant {
				previous.endTime = next.returnTime
				c.total.ReusedAddressCount++
			}
			if next.returnTime < previous.deleteTime && previous.returnTime < next.deleteTime {
				c.total.addViolation(PromiseIsolation, next.returnTime, func() string {
					return fmt.Sprintf("tenant %d received the public address %s at %s, which tenant %d had not deleted",
						next.tenant.id, prefix, formatTime(next.returnTime), previous.tenant.id)
				})
			}
		}
	}
	return nil
}

// findHolder returns the tenant that had last requested a public address at the given time, or nil.
func (c *checker) findHolder(address netip.Addr, at int64) (holder *tenant) {
	for _, held := range c.holdings[getReservedPrefix(address)] {
		if held.invokeTime <= at {
			holder = held.tenant
		}
	}
	return holder
}

// verifyPublicAddress is verifyIsolation for a packet from or to the outside. It checks that the tenant of its VM held its
// public address between the send and the delivery.
func (f *flowVerifier) verifyPublicAddress(delivery *history.Delivery) bool {
	f.findings.OutsideDeliveryCount++
	outside, guest := delivery.Send.Sender, delivery.Receiver
	if guest.IsOutside() {
		outside, guest = guest, outside
	}
	public := f.sockets[outside.PortID].remote
	tenantID := cmp.Or(f.portTenants[guest.PortID], guest.TenantID)
	transit := period{delivery.Send.Time, delivery.Time}
	if t := f.tenants[tenantID]; t == nil || t.unknownTime <= transit.endTime {
		f.findings.addExemptions(ExemptUnknownState, 1)
		return false
	}
	if tenantID == guest.TenantID && slices.ContainsFunc(f.holdings[getReservedPrefix(public.Addr())], func(held holding) bool {
		return held.tenant.id == tenantID && transit.overlaps(held.invokeTime, held.endTime)
	}) {
		return true
	}
	f.addViolation(PromiseIsolation, &delivery.Send, func() string {
		holder := "no tenant"
		if t := f.findHolder(public.Addr(), transit.startTime); t != nil {
			holder = fmt.Sprint("tenant ", t.id)
		}
		return fmt.Sprintf("%s. Its VM belongs to tenant %d, but its public address %s to %s", describeDelivery(delivery),
			tenantID, public, holder)
	})
	return false
}
