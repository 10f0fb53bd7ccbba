package packet

import (
	"cmp"
	"iter"

	"fathom.example/fathom/internal/base/densemap"
)

// DropKey identifies a drop counter. TenantID is 0 if the tenant is unknown.
type DropKey struct {
	TenantID uint64
	Reason   DropReason
	// RuleID identifies the deny rule of a gateway's DropFirewall.
	RuleID uint64
}

// Compare orders keys by tenant, then by reason.
func (key DropKey) Compare(other DropKey) int {
	return cmp.Or(cmp.Compare(key.TenantID, other.TenantID), cmp.Compare(key.Reason, other.Reason))
}

// DropCounters counts dropped packets by tenant and reason in bounded memory. It is not safe for concurrent use.
type DropCounters struct {
	// MaxKeyCount must exceed DropReasonCount. A new key beyond it replaces the key of some tenant, whose count moves
	// to tenant 0. So the total of each reason stays exact, and current drops always name their tenant.
	MaxKeyCount int

	counts        densemap.Map[DropKey, uint64]
	evictionIndex int
}

// Add adds count to the counter of key.
func (c *DropCounters) Add(key DropKey, count uint64) {
	if total := c.counts.Find(key); total != nil {
		*total += count
		return
	}
	for c.counts.Len() >= c.MaxKeyCount {
		c.evictNextKey()
	}
	c.counts.Set(key, c.counts.Get(key)+count)
}

func (c *DropCounters) evictNextKey() {
	c.evictionIndex = (c.evictionIndex + 1) % c.counts.Len()
	evicted := c.counts.Entries()[c.evictionIndex]
	c.counts.DeleteAt(c.evictionIndex)
	unattributed := DropKey{Reason: evicted.Key.Reason}
	c.counts.Set(unattributed, c.counts.Get(unattributed)+evicted.Value)
}

// Get returns the count of key.
func (c *DropCounters) Get(key DropKey) uint64 { return c.counts.Get(key) }

// All iterates over the counters in an order that depends only on the calls of Add.
func (c *DropCounters) All() iter.Seq2[DropKey, uint64] {
	return func(yield func(DropKey, uint64) bool) {
		for _, entry := range c.counts.Entries() {
			if !yield(entry.Key, entry.Value) {
				return
			}
		}
	}
}
