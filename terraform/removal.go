package main

import (
	"context"
	"sync"
)

// creationKey has the process ID, because a destroy first plans the configuration's creations in another process.
type creationKey struct {
	processID          int
	kind, tenant, name string
}

// plannedCreations has the creations in the record of the applied plan. It is empty if the record is missing.
type plannedCreations struct {
	once      sync.Once
	isPlanned map[creationKey]bool
}

func (r *managedResource) getRemovalKey(identity resourceIdentity) [3]string {
	return [3]string{r.kind.name, identity.Tenant, identity.Name}
}

// checkRemoval validates the plan if it creates removed again at another resource address, as after a change of its
// label or index.
func (r *managedResource) checkRemoval(ctx context.Context, check replacementCheck, removed resourceIdentity, result outcome) error {
	// The creation may run concurrently, and has to outlast the validation.
	r.provider.startedRemovals.Store(r.getRemovalKey(removed), true)
	creations := &r.provider.creations
	creations.once.Do(func() {
		creations.isPlanned = map[creationKey]bool{}
		entries, _, _ := r.provider.record.readEntries(check.RecordName, 0)
		for _, entry := range entries {
			if entry.Creation != nil {
				creations.isPlanned[creationKey{entry.ProcessID, entry.Kind, entry.Planned.Tenant, entry.Planned.Name}] = true
			}
		}
	})
	if !creations.isPlanned[creationKey{check.RemovalProcessID, r.kind.name, removed.Tenant, removed.Name}] {
		return nil
	}
	_, err := r.provider.getValidation(ctx, check, removed.Tenant, result)
	if err != nil {
		r.provider.startedRemovals.Delete(r.getRemovalKey(removed))
	}
	return err
}
