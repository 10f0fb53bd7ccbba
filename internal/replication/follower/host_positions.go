package follower

// AddHostPositions is that of link.Client, for the hosts that the replica knows and has not fenced.
func (f *Follower) AddHostPositions(hostID, epoch uint64, indexes []uint64) {
	f.RLock()
	defer f.RUnlock()
	f.Client.AddHostPositions(hostID, epoch, indexes, func(id uint64) bool {
		host, exists := f.State.Registry.Host(id)
		return exists && !host.Fenced
	})
}
