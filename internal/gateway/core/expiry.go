package core

import "fathom.example/fathom/internal/network/packet"

// CountExpiredDrops records packets that were dropped because they had waited for a stalled caller.
func (f *Forwarder) CountExpiredDrops(tenantID, count uint64) {
	f.drops.addCount(packet.DropKey{TenantID: tenantID, Reason: packet.DropExpired}, count)
}

// DropBacklog drops every packet that waits for its turn. It is for a caller that has been stalled.
func (f *Forwarder) DropBacklog() {
	f.dropQueues(&f.backlog)
	f.dropQueues(&f.inboundBacklog)
}

func (f *Forwarder) dropQueues(dropped *backlog) {
	for dropped.first != nil {
		tenant := dropped.first
		f.CountExpiredDrops(tenant.id, uint64(tenant.queue.packetCount))
		for tenant.queue.packetCount > 0 {
			dropped.memory.pop(&tenant.queue).recycle()
		}
		dropped.endTurn()
	}
}
