package feed

import "slices"

// ReloadShards replaces shards with snapshots from controllers. A shard gets no changes until its snapshot is installed, so it
// returns false and does nothing unless each is being followed, and a current controller offers it.
func (s *Subscriber) ReloadShards(shards []int) (hasStarted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(shards, func(shard int) bool {
		return shard >= len(s.applier.shards) || s.applier.shards[shard].phase != phaseFollowing ||
			len(s.selector.listFreshControllers(s.clock, shard)) == 0
	}) {
		return false
	}
	for _, shard := range shards {
		controllers := s.selector.listFreshControllers(s.clock, shard)
		s.applier.shards[shard].requireSnapshot()
		index := slices.IndexFunc(controllers, func(controller *Upstream) bool { return !controller.isMainLeader })
		s.selector.subscribe(s.clock, controllers[max(index, 0)], shard)
	}
	return true
}
