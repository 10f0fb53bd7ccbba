package feed

import "slices"

// ReloadShards replaces shards with snapshots from controllers. A shard gets no changes until its snapshot is installed, so it
// returns false and does nothing unless each is being followed, and a current controller offers it.
func (s *Subscriber) ReloadShards(shards []int) (hasStarted bool) {
	return s.reloadShards(shards, func(shard int) []*Upstream { return s.selector.listFreshControllers(s.clock, shard) })
}

// ReloadShardsWithLabels is ReloadShards, except that without a current controller it uses any upstream that has the labels
// of ports and is not behind this subscriber.
func (s *Subscriber) ReloadShardsWithLabels(shards []int) (hasStarted bool) {
	return s.reloadShards(shards, func(shard int) []*Upstream {
		if controllers := s.selector.listFreshControllers(s.clock, shard); len(controllers) > 0 {
			return controllers
		}
		return slices.DeleteFunc(slices.Clone(s.selector.upstreams), func(upstream *Upstream) bool {
			offer := upstream.getOffer(s.applier.epoch, shard)
			hasLabels := upstream.IsController || upstream.hasPortLabels
			return !hasLabels || upstream.isSilent(s.clock) || offer == nil || offer.Index < s.applier.shards[shard].receivedIndex
		})
	})
}

// reloadShards calls listSources with the mutex.
func (s *Subscriber) reloadShards(shards []int, listSources func(shard int) []*Upstream) (hasStarted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(shards, func(shard int) bool {
		return shard >= len(s.applier.shards) || s.applier.shards[shard].phase != phaseFollowing || len(listSources(shard)) == 0
	}) {
		return false
	}
	for _, shard := range shards {
		sources := listSources(shard)
		s.applier.shards[shard].requireSnapshot()
		index := slices.IndexFunc(sources, func(source *Upstream) bool { return !source.isMainLeader })
		s.selector.subscribe(s.clock, sources[max(index, 0)], shard)
	}
	return true
}
