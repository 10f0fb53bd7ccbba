package model

// The registry belongs to no tenant, so nothing can be quarantined after a panic in its change. The replica returns to the
// registry before that change, and reports an error. It then acknowledges no later position, like one that is cut off, until
// it has loaded a snapshot. See journal/decisions/panic-containment.md.

import (
	"errors"
	"fmt"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/containment"
)

// maxRegistryHistoryLength is the number of changes that share the cost of one capture.
const maxRegistryHistoryLength = 256

// ErrRegistryFailure is the error of a record or snapshot of the system shard that has panicked.
var ErrRegistryFailure = errors.New("internal error in the registry")

// registryHistory can rebuild a registry. The zero value has no base.
type registryHistory struct {
	base    *RegistrySnapshot
	changes []*statev1.RegistryChange
}

// applyRegistryRecord leaves the registry as it was after an error or a contained panic.
func (s *State) applyRegistryRecord(record *DecodedRecord) (err error) {
	history := &s.registryHistory
	if s.Failures != nil && (history.base == nil || len(history.changes) >= maxRegistryHistoryLength) {
		*history = registryHistory{base: s.Registry.Capture()}
	}
	packetKeys, servers := s.Registry.packetKeys, s.Registry.servers
	isComplete := s.Failures.Run(containment.StageRegistry, 0, func() {
		if record.failure != nil {
			panic(record.failure)
		}
		err = s.Registry.Apply(record.registryChange)
		containment.InjectPanicAtVersion(containment.SiteRegistry, SystemShard, record.registryChange.Version)
	})
	if !isComplete {
		*s.Registry = *history.rebuildRegistry()
		s.Registry.packetKeys, s.Registry.servers = packetKeys, servers // Readers compare these addresses.
		return ErrRegistryFailure
	}
	if err == nil && history.base != nil {
		history.changes = append(history.changes, record.registryChange)
	}
	return err
}

// rebuildRegistry repeats only work that has succeeded before. It panics otherwise, because no state would be left.
func (h *registryHistory) rebuildRegistry() *Registry {
	requireSuccess := func(err error) {
		if err != nil {
			panic(fmt.Errorf("rebuild the registry: %w", err))
		}
	}
	loader := NewRegistryLoader()
	for chunk, err := range h.base.Chunks() {
		requireSuccess(err)
		requireSuccess(loader.Load(chunk))
	}
	registry, err := loader.Finish()
	requireSuccess(err)
	for _, change := range h.changes {
		requireSuccess(registry.Apply(change))
	}
	return registry
}
