// Package model holds the replicated state of tenant networks and of the host
// registry. Controllers, frontends and gateways all run it. It applies changes
// that package catalog has already validated and resolved.
//
// The package has no I/O, clock or locks. Any number of goroutines may read or
// capture a Shard or Registry, but not concurrently with a change to it.
package model

import "fathom.example/fathom/internal/model/identifier"

// SystemShard is the index of the shard that holds the registry.
const SystemShard = 0

// MaxTenantShardCount is the highest shard index that an ID can encode.
const MaxTenantShardCount = identifier.MaxShardIndex

// MakeID returns the ID that a shard issues for a counter value. Counters start at 1.
func MakeID(counter uint64, shardIndex int) uint64 {
	return identifier.MakeID(counter, shardIndex)
}

// CounterOfID returns the counter value that id was issued for.
func CounterOfID(id uint64) uint64 { return identifier.GetCounter(id) }

// ShardOfID returns the index of the shard that issued id.
func ShardOfID(id uint64) int { return identifier.GetShardIndex(id) }
