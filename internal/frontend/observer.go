package frontend

import (
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

// observer passes the replica's events to the core. The replica holds the lock.
type observer struct{ *server }

func (o observer) HandleSnapshot(shards []int) {
	o.core.HandleSnapshot(shards)
	o.publishProgress()
}

func (o observer) HandleChange(shard int, index uint64, delta *model.Delta) {
	o.hops.RecordChange(delta.TenantID, delta.Version, queryv1.HopEvent_STAGE_FRONTEND_APPLIED)
	o.core.HandleChange(shard, index, delta)
}

func (o observer) HandleRegistryChange(change *statev1.RegistryChange) {
	o.core.HandleRegistryChange(change)
}

func (o observer) HandleBatchEnd(shard int) {
	o.core.HandleBatchEnd(shard)
	o.publishProgress()
}

func (o observer) HandleStatus(status model.FeedStatus) {
	o.core.HandleStatus(status)
	o.wakeLoops()
}

func (o observer) publishProgress() {
	o.wakeLoops()
	o.acknowledgeReplica()
	o.follower.RequestClearance()
}
