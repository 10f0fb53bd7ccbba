// Package input validates and normalizes what users write: names, addresses and
// firewall rules. It has no state, so clients share it with the controller.
package input

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// Limits of one request. They affect the result of a write, so a change needs a new feature version.
const (
	MaxOperationsPerWrite = 1000
	MaxNameLength         = 63
	MaxTagsPerPort        = 16
	MaxPortRangesPerRule  = 64
	MaxPrefixesPerRule    = 64
	// MaxTagsPerRule applies to remote and target tags separately.
	MaxTagsPerRule  = 16
	MaxPageSize     = 5000
	DefaultPageSize = 500
)

// MaxWaitTimeout is the limit of WaitForVersionRequest.timeout_ms.
const MaxWaitTimeout = 10 * time.Minute

// ShardOfName returns the index, from 1 to tenantShardCount, of the shard that
// holds the tenant with this normalized name.
func ShardOfName(name string, tenantShardCount int) int {
	return 1 + int(xxhash.Sum64String(name)%uint64(tenantShardCount))
}
