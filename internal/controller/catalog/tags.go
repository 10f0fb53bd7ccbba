package catalog

import (
	"slices"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

// countTagUse changes a tag's reference count, and returns the new count.
func (u *tenantUsage) countTagUse(tenantID, tagID uint64, delta int32) int32 {
	count := u.tagUseCounts.add(tagID, delta)
	if count == 0 || count == delta {
		u.allocator.setUsed(tenantID, uint32(tagID), count != 0)
	}
	return count
}

func (w *write) changeTagUse(tagID uint64, delta int32) int32 {
	w.addUndoRecord(undoRecord{kind: undoTagUse, entry: nameEntry{id: tagID}, delta: delta})
	return w.usage.countTagUse(w.tenant.ID(), tagID, delta)
}

// acquireTags adds a reference to each normalized tag, and returns the tags' IDs.
func (w *write) acquireTags(field string, tags []string) ([]uint32, error) {
	var ids []uint32
	for _, tag := range tags {
		entry, found := w.names.getEntry(w.getScope(resource.Tag), tag)
		if !found {
			entry = nameEntry{w.getScope(resource.Tag), uint64(w.usage.allocator.findLowestFree(w.tenant.ID())), tag}
			if entry.id >= MaxTagsPerTenant {
				return nil, input.NewError(
					input.QuotaExceeded, field, tag, "the tenant has reached the limit of %d distinct tags",
					MaxTagsPerTenant,
				)
			}
			w.addName(entry)
		}
		w.changeTagUse(entry.id, 1)
		ids = append(ids, uint32(entry.id))
	}
	return ids, nil
}

// releaseTags removes a reference to each tag, and frees the IDs of unused tags.
func (w *write) releaseTags(ids []uint32) {
	namespace := w.getScope(resource.Tag)
	for _, id := range ids {
		if w.changeTagUse(uint64(id), -1) == 0 {
			w.removeName(nameEntry{namespace, uint64(id), w.names.getName(namespace, uint64(id))})
		}
	}
}

// releaseReplacedTags releases those of ids that tags do not name, if the tenant is so near its limit that tags may
// need their IDs. It returns the others.
func (w *write) releaseReplacedTags(ids []uint32, tags ...[]string) []uint32 {
	if w.featureVersion < feature.Version4 || w.usage.tagUseCounts.Len()+2*input.MaxTagsPerRule <= MaxTagsPerTenant {
		return ids
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool {
		isReplaced := !slices.Contains(slices.Concat(tags...), w.names.getName(w.getScope(resource.Tag), uint64(id)))
		if isReplaced {
			w.releaseTags([]uint32{id})
		}
		return isReplaced
	})
}

func listRuleTags(rule model.Rule) []uint32 {
	return slices.Concat(rule.TargetTags(), rule.RemoteTags())
}

func listPortTags(port model.Port) []uint32 {
	ids := make([]uint32, len(port.Tags()))
	for i, tag := range port.Tags() {
		ids[i] = uint32(tag)
	}
	return ids
}

func (s *Shard) formatTags(tenantID uint64, ids []uint32) []string {
	return input.FormatList(ids, func(id uint32) string {
		return s.names.getName(makeScope(tenantID, resource.Tag), uint64(id))
	})
}
