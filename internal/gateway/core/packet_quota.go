package core

import "fathom.example/fathom/internal/base/fibonaccihash"

const (
	// packetQuota is the number of light packets that take about one turn of the backlog.
	packetQuota     = 32
	quotaBucketBits = 12
)

// tenantPacketQuotas counts each tenant's packets in the current round. The first packetQuota of them bypass the backlog,
// so that a light tenant pays neither the delay nor the copy of a queue. Tenants that share a bucket use it up
// sooner, and are then served just as fairly by the backlog.
type tenantPacketQuotas struct {
	round   uint16
	buckets [1 << quotaBucketBits]struct{ round, packetCount uint16 }
}

// take uses one packet of the tenant's quota, or returns false if none is left.
func (a *tenantPacketQuotas) take(tenantID uint64) bool {
	bucket := &a.buckets[fibonaccihash.GetBucket(tenantID>>8^tenantID<<40, quotaBucketBits)]
	if bucket.round != a.round {
		bucket.round = a.round
		bucket.packetCount = 0
	}
	if bucket.packetCount == packetQuota {
		return false
	}
	bucket.packetCount++
	return true
}
