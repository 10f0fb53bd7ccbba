package catalog

import (
	"cmp"
	"hash/maphash"
	"sync"

	"fathom.example/fathom/internal/model"
)

// TenantSummary is what admission control needs to know about a tenant.
type TenantSummary struct {
	ID              uint64
	WritesPerSecond int
}

// nameDigest stands for a name, so that a table of a million names holds no strings. Its 128 bits and secret seeds make a
// collision too unlikely to affect a result.
type nameDigest [2]uint64

var digestSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func computeNameDigest(name string) nameDigest {
	return nameDigest{maphash.String(digestSeeds[0], name), maphash.String(digestSeeds[1], name)}
}

// directoryEntry spares a write the lookups of its tenant by ID, each of which costs two or three cache misses.
type directoryEntry struct {
	summary TenantSummary
	tenant  *model.Tenant
	usage   *tenantUsage
}

// tenantDirectory has an entry for each tenant by its name. Its own mutex spares readers a wait for a write.
type tenantDirectory struct {
	mutex   sync.RWMutex
	entries map[nameDigest]directoryEntry
}

func (d *tenantDirectory) findEntry(name string) (entry directoryEntry, found bool) {
	digest := computeNameDigest(name)
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	entry, found = d.entries[digest]
	return entry, found
}

func (d *tenantDirectory) removeEntry(name string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.entries, computeNameDigest(name))
}

// updateDirectory follows the creation or load of a tenant, and each change of its quota.
func (s *Shard) updateDirectory(name string, tenantID uint64) {
	summary := TenantSummary{tenantID, int(cmp.Or(s.settings[tenantID].GetMaxWritesPerSecond(), DefaultWriteRate))}
	s.directory.mutex.Lock()
	defer s.directory.mutex.Unlock()
	s.directory.entries[computeNameDigest(name)] = directoryEntry{summary, s.replica.Tenant(tenantID), s.usages[tenantID]}
}

// FindSummary returns the summary of the tenant with this normalized name. It may be called concurrently with a write.
func (s *Shard) FindSummary(name string) (summary TenantSummary, found bool) {
	entry, found := s.directory.findEntry(name)
	return entry.summary, found
}

// findDirectoryEntry returns the tenant for the user input value, and its normalized name.
func (s *Shard) findDirectoryEntry(value string) (entry directoryEntry, name string, _ error) {
	if entry, found := s.directory.findEntry(value); found {
		return entry, value, nil
	}
	named, err := s.names.find(tenantScope, "tenant", value)
	if err == nil {
		entry, _ = s.directory.findEntry(named.name)
	}
	return entry, named.name, err
}

// FindTenant returns the state of the tenant with this name.
func (s *Shard) FindTenant(name string) (*model.Tenant, error) {
	entry, _, err := s.findDirectoryEntry(name)
	return entry.tenant, err
}
