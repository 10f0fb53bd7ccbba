package core

import "fathom.example/fathom/internal/base/fibonaccihash"

const (
	// packetAllowance is the number of light packets that take about one turn of the backlog.
	packetAllowance     = 32
	allowanceBucketBits = 12
)

// allowances counts each tenant's packets in the current round. The first packetAllowance of them bypass the backlog,
// so that a light tenant pays neither the delay nor the copy of a queue. Tenants that share a bucket use it up
// sooner, and are then served just as fairly by the backlog.
type allowances struct {
	round   uint16
	buckets [1 << allowanceBucketBits]struct{ round, packetCount uint16 }
}

// take uses one packet of the tenant's allowance, or returns false if none is left.
func (a *allowances) take(tenantID uint64) bool {
	bucket := &a.buckets[fibonaccihash.GetBucket(tenantID>>8^tenantID<<40, allowanceBucketBits)]
	if bucket.round != a.round {
		bucket.round = a.round
		bucket.packetCount = 0
	}
	if bucket.packetCount == packetAllowance {
		return false
	}
	bucket.packetCount++
	return true
}
