package machine

// NewOfflineTenants returns an empty tenant shard that publishes nothing, for a caller that reads stored data.
func NewOfflineTenants(shardIndex, shardCount int) *Tenants {
	return NewTenants(shardIndex, shardCount, discardingPublisher{})
}
