package model

import (
	"iter"
	"maps"
)

// CountFencedHosts returns the number of hosts that are fenced.
func (r *Registry) CountFencedHosts() int { return len(r.fencedHostIDs) }

// FencedHostIDs iterates over the IDs of the fenced hosts in no particular order.
func (r *Registry) FencedHostIDs() iter.Seq[uint64] { return maps.Keys(r.fencedHostIDs) }
