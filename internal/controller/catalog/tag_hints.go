package catalog

import (
	"slices"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
)

// maxHintCount is so far above the size of a backend tag that the removal of stale hints, and the scan for a tag that had
// too many ports, each follow hundreds of operations.
const maxHintCount = 4 * balancer.MaxBackends

// tagHints has, by tag ID, ports that may have the tag. It spares a large tenant the scan for a new backend tag's ports.
// It may lack ports, and have stale ones, so it needs no rollback: a reader checks it against the number of the tag's ports.
type tagHints [][]uint64

// newTagHints scans the tenant's ports.
func newTagHints(tenant *model.Tenant) *tagHints {
	hints := make(tagHints, MaxTagsPerTenant)
	usedCount := 0
	for port := range tenant.Ports() {
		for _, tag := range port.Tags() {
			if len(hints[tag]) < maxHintCount {
				hints[tag], usedCount = append(hints[tag], port.ID()), max(usedCount, int(tag)+1)
			}
		}
	}
	return new(slices.Clone(hints[:usedCount]))
}

// addPort may precede the port's put. It does nothing for a nil h.
func (h *tagHints) addPort(tenant *model.Tenant, tag model.TagID, portID uint64) {
	if h == nil {
		return
	}
	if missingCount := int(tag) + 1 - len(*h); missingCount > 0 {
		*h = append(*h, make(tagHints, missingCount)...)
	}
	if len((*h)[tag]) >= maxHintCount {
		if (*h)[tag] = h.listPorts(tenant, tag); len((*h)[tag]) > maxHintCount/2 {
			(*h)[tag] = nil
		}
	}
	(*h)[tag] = append((*h)[tag], portID)
}

// listPorts returns the hinted ports that have tag, each once.
func (h *tagHints) listPorts(tenant *model.Tenant, tag model.TagID) []uint64 {
	if h == nil || int(tag) >= len(*h) {
		return nil
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values((*h)[tag]))), func(portID uint64) bool {
		port, exists := tenant.Port(portID)
		return !exists || !slices.Contains(port.Tags(), tag)
	})
}
