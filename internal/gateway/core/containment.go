package core

// A panic in the handling of one packet drops that packet. Handling it changes no shared state but queues and counters,
// so nothing needs repair. Each loop over a batch has one deferred call, which resumes it at the next packet.

import (
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/packet"
)

// runPacketLoop is containment.Recorder.RunBatch, and counts a failed packet as a drop of the tenant that getTenantID returns.
func (f *Forwarder) runPacketLoop(index *int, loop func(), getTenantID func() uint64) {
	f.gateway.failures.RunBatch(containment.StagePacket, index, loop, func() uint64 {
		tenantID := getTenantID()
		f.drops.add(tenantID, packet.DropInternalError)
		return tenantID
	})
}

// readState calls read with the state lock, which a panic releases too.
func (g *Gateway) readState(read func(state *model.State)) {
	g.config.StateReadLock.Lock()
	defer g.config.StateReadLock.Unlock()
	read(g.config.State)
}

// prefetchJobs also sets isRepeat. A panic in it costs only the prefetching, and has no known tenant.
func (f *Forwarder) prefetchJobs(state *model.State) {
	for index := range f.jobs {
		current := &f.jobs[index]
		current.isRepeat = index > 0 && current.request == f.jobs[index-1].request
		if shard := state.GetShard(current.request.tenantID); shard != nil && !current.isRepeat {
			f.prefetcher.Add(shard, current.request.tenantID, current.request.source.PortID, current.request.destinationAddress)
		}
	}
	if !f.gateway.failures.Run(containment.StagePacket, 0, func() { f.prefetcher.Load(state.Registry) }) {
		f.prefetcher = model.Prefetcher{}
	}
}
