package core

// DropBacklog drops every packet that waits for its turn. It is for a caller that has been stalled.
func (f *Forwarder) DropBacklog() {
	for f.HasBacklog() {
		tenant := f.backlog.first
		f.CountOverloadDrops(tenant.id, uint64(tenant.queue.packetCount))
		for tenant.queue.packetCount > 0 {
			f.backlog.memory.pop(&tenant.queue).recycle()
		}
		f.backlog.endTurn()
	}
}
