package admission

import "sync"

// Counter bounds something that each tenant holds, such as calls or bytes in progress.
// The zero value is ready for concurrent use.
type Counter struct {
	mutex  sync.Mutex
	counts map[uint64]int
}

// Acquire adds amount unless the tenant would exceed limit. Release must follow a true result.
func (c *Counter) Acquire(tenantID uint64, amount, limit int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts[tenantID]+amount > limit {
		return false
	}
	if c.counts == nil {
		c.counts = map[uint64]int{}
	}
	c.counts[tenantID] += amount
	return true
}

// Release returns an acquired amount.
func (c *Counter) Release(tenantID uint64, amount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts[tenantID] == amount {
		delete(c.counts, tenantID)
	} else {
		c.counts[tenantID] -= amount
	}
}

// GetCount returns the amount that the tenant holds.
func (c *Counter) GetCount(tenantID uint64) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counts[tenantID]
}
