package catalog

import (
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

// tenantView implements kinds.View, and write adds the methods of kinds.Write. Those interfaces document them.
type tenantView struct {
	*Shard
	tenant *model.Tenant
	usage  *tenantUsage
}

func (s *Shard) newView(tenant *model.Tenant) *tenantView {
	return &tenantView{s, tenant, s.usages[tenant.ID()]}
}

func (v *tenantView) getScope(kind resource.KindID) scope { return makeScope(v.tenant.ID(), kind) }

func (e nameEntry) export() kinds.Entry { return kinds.Entry{ID: e.id, Name: e.name} }

func (v *tenantView) GetReplica() *model.Tenant { return v.tenant }

func (v *tenantView) GetIndex(kind resource.KindID) any {
	return v.usage.indexes[kindsByID[kind].indexOffset]
}

func (v *tenantView) GetName(kind resource.KindID, id uint64) string {
	return v.names.getName(v.getScope(kind), id)
}

func (w *write) GetFeatureVersion() feature.Version { return w.featureVersion }

func (w *write) Create(kind resource.KindID, name string) (kinds.Entry, error) {
	entry, err := w.registerResource(kind, name)
	return entry.export(), err
}

func (w *write) Find(kind resource.KindID, name string) (kinds.Entry, error) {
	entry, err := w.findResource(kind, name)
	return entry.export(), err
}

func (w *write) Delete(kind resource.KindID, entry kinds.Entry) error {
	return w.unregisterResource(nameEntry{w.getScope(kind), entry.ID, entry.Name})
}

func (w *write) FindReference(kind resource.KindID, field, name string) (uint64, error) {
	entry, err := w.names.find(w.getScope(kind), field, name)
	return entry.id, err
}

func (w *write) CountReference(targetID uint64, delta int32) {
	w.usage.referenceCounts.add(targetID, delta)
	w.OnRollback(func() { w.usage.referenceCounts.add(targetID, -delta) })
}

func (w *write) CheckNextHopID(id uint64) error {
	expectedID := w.uncheckedNextHopID
	w.uncheckedNextHopID = 0
	return checkID("expected_next_hop_id", expectedID, id)
}

func (w *write) Mutate(mutation *statev1.Mutation) { w.transaction.Mutate(mutation) }

func (w *write) OnRollback(step func()) { w.transaction.OnRollback(step) }

func (w *write) addName(entry nameEntry) {
	w.names.insert(entry)
	w.addUndoRecord(undoRecord{kind: undoAddedName, entry: entry})
}

func (w *write) removeName(entry nameEntry) {
	w.names.remove(entry)
	w.addUndoRecord(undoRecord{kind: undoRemovedName, entry: entry})
}

// registerResource is Create for a built-in kind.
func (w *write) registerResource(kind resource.KindID, name string) (nameEntry, error) {
	name, err := w.names.checkUnused(w.getScope(kind), "name", name)
	if err != nil {
		return nameEntry{}, err
	}
	if err := w.checkQuota(kindsByID[kind], name); err != nil {
		return nameEntry{}, err
	}
	entry := nameEntry{w.getScope(kind), w.transaction.NextID(), name}
	w.addName(entry)
	return entry, nil
}

// findResource is Find for a built-in kind.
func (w *write) findResource(kind resource.KindID, name string) (nameEntry, error) {
	entry, err := w.names.find(w.getScope(kind), "name", name)
	if err == nil {
		err = checkID("expected_id", w.uncheckedID, entry.id)
	}
	w.uncheckedID = 0
	return entry, err
}

// unregisterResource is Delete for a built-in kind.
func (w *write) unregisterResource(entry nameEntry) error {
	if count := w.usage.referenceCounts.Get(entry.id); count > 0 {
		return input.NewError(input.FailedPrecondition, "name", entry.name,
			"the %s is in use; remove the references to it first (%d)", entry.scope.kind(), count)
	}
	w.removeName(entry)
	return nil
}

// renameResource gives entry the name in the "new_name" field of an operation, which may be its current one.
func (w *write) renameResource(entry *nameEntry, newName string) (err error) {
	w.removeName(*entry)
	if entry.name, err = w.names.checkUnused(entry.scope, "new_name", newName); err == nil {
		w.addName(*entry)
	}
	return err
}
