package catalog

import (
	"cmp"
	"iter"

	"github.com/google/btree"
)

// kind is the kind of a named object. The values are stored in snapshots.
type kind uint8

const (
	kindTenant kind = iota
	kindSubnet
	kindPort
	kindRule
	kindRoute
	kindTag
	kindHost

	kindBits = 3
)

func (k kind) String() string {
	return [...]string{"tenant", "subnet", "port", "rule", "route", "tag", "host"}[k]
}

// scope is a namespace: one kind within one tenant. Tenants and hosts have tenant ID 0.
type scope uint64

func makeScope(tenantID uint64, resource kind) scope {
	return scope(tenantID<<kindBits | uint64(resource))
}

func (s scope) kind() kind       { return kind(s & (1<<kindBits - 1)) }
func (s scope) tenantID() uint64 { return uint64(s >> kindBits) }

const (
	tenantScope = scope(kindTenant)
	hostScope   = scope(kindHost)
)

type nameEntry struct {
	scope scope
	id    uint64
	name  string
}

const nameTreeDegree = 32

// nameTable maps names to IDs and back, and lists each scope in name order.
type nameTable struct {
	byName, byID *btree.BTreeG[nameEntry]
}

func newNameTable() nameTable {
	return nameTable{
		byName: btree.NewG(nameTreeDegree, func(a, b nameEntry) bool {
			return a.scope < b.scope || a.scope == b.scope && a.name < b.name
		}),
		byID: btree.NewG(nameTreeDegree, func(a, b nameEntry) bool {
			return a.scope < b.scope || a.scope == b.scope && a.id < b.id
		}),
	}
}

func (t nameTable) insert(entry nameEntry) {
	t.byName.ReplaceOrInsert(entry)
	t.byID.ReplaceOrInsert(entry)
}

func (t nameTable) remove(entry nameEntry) {
	t.byName.Delete(entry)
	t.byID.Delete(entry)
}

// getName returns the name of id, or "".
func (t nameTable) getName(namespace scope, id uint64) string {
	entry, _ := t.byID.Get(nameEntry{scope: namespace, id: id})
	return entry.name
}

// find returns the entry for the user input value of field.
func (t nameTable) find(namespace scope, field, value string) (nameEntry, error) {
	name, err := NormalizeName(field, value)
	if err != nil {
		return nameEntry{}, err
	}
	entry, found := t.byName.Get(nameEntry{scope: namespace, name: name})
	if !found {
		return nameEntry{}, newError(NotFound, field, name, "no such %s", namespace.kind())
	}
	return entry, nil
}

// checkUnused returns the normalized user input value, unless the scope has that name.
func (t nameTable) checkUnused(namespace scope, field, value string) (string, error) {
	name, err := NormalizeName(field, value)
	if err == nil && t.byName.Has(nameEntry{scope: namespace, name: name}) {
		return "", newError(AlreadyExists, field, name, "a %s with this name already exists", namespace.kind())
	}
	return name, err
}

// iterate yields the scope's entries whose names are greater than after, in name order.
func (t nameTable) iterate(namespace scope, after string) iter.Seq[nameEntry] {
	return func(yield func(nameEntry) bool) {
		t.byName.AscendRange(nameEntry{scope: namespace, name: after + "\x00"}, nameEntry{scope: namespace + 1}, yield)
	}
}

// Page selects part of a list that is ordered by name.
type Page struct {
	// After is the cursor returned with the previous page, or "" for the first page.
	After string
	// Limit is at most MaxPageSize; 0 means DefaultPageSize.
	Limit int
}

func checkPageLimit(limit int) (int, error) {
	if limit < 0 || limit > MaxPageSize {
		return 0, newInvalidError("page_size", limit, "must be from 1 to %d", MaxPageSize)
	}
	return cmp.Or(limit, DefaultPageSize), nil
}

// listPage returns one page and the cursor of the next, which is "" after the last.
func listPage[T any](names nameTable, namespace scope, page Page, describe func(nameEntry) T) ([]T, string, error) {
	limit, err := checkPageLimit(page.Limit)
	if err != nil {
		return nil, "", err
	}
	var items []T
	var lastName string
	for entry := range names.iterate(namespace, page.After) {
		if len(items) == limit {
			return items, lastName, nil
		}
		items, lastName = append(items, describe(entry)), entry.name
	}
	return items, "", nil
}
