package catalog

import (
	"bytes"
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"strings"

	"fathom.example/fathom/internal/controller/catalog/packedmap"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

// scope is a namespace: one kind within one tenant. Tenants and hosts have tenant ID 0. All tenant IDs of a shard end
// with its index, so the kind takes those bits.
type scope uint64

func makeScope(tenantID uint64, kind resource.KindID) scope {
	return scope(model.MakeID(model.CounterOfID(tenantID), int(kind)))
}

func (s scope) kind() resource.KindID { return resource.KindID(model.ShardOfID(uint64(s))) }

// getTenantID returns 0 for the scopes of tenants and hosts.
func (s scope) getTenantID(shardIndex int) uint64 {
	if counter := model.CounterOfID(uint64(s)); counter != 0 {
		return model.MakeID(counter, shardIndex)
	}
	return 0
}

const (
	tenantScope = scope(resource.Tenant)
	hostScope   = scope(resource.Host)
)

type nameEntry struct {
	scope scope
	id    uint64
	name  string
}

// keyBuffer holds the longest key or value of a nameTable.
type keyBuffer [maxKeyPrefixLength + input.MaxNameLength]byte

// A key is the tenant's counter, a keyType, the kind, and then an ID or a name. So all entries of a small tenant are in
// neighboring leaves, and a write's later searches find the nodes of its first one in the CPU's cache.
type keyType byte

const (
	keyTypeID keyType = iota
	keyTypeName

	maxKeyPrefixLength = 1 + 8 + 1 + 1
)

// appendNumber appends a length and that many big-endian bytes, which sort as the numbers do.
func appendNumber(buffer []byte, number uint64) []byte {
	length := (bits.Len64(number) + 7) / 8
	buffer = append(buffer, byte(length))
	for shift := 8 * (length - 1); shift >= 0; shift -= 8 {
		buffer = append(buffer, byte(number>>shift))
	}
	return buffer
}

// splitNumber decodes the output of appendNumber, and returns the bytes after it.
func splitNumber(data []byte) (number uint64, rest []byte) {
	end := 1 + int(data[0])
	for _, digit := range data[1:end] {
		number = number<<8 | uint64(digit)
	}
	return number, data[end:]
}

func (b *keyBuffer) encodePrefix(namespace scope, target keyType) []byte {
	return append(appendNumber(b[:0], model.CounterOfID(uint64(namespace))), byte(target), byte(namespace.kind()))
}

func (b *keyBuffer) encodeName(namespace scope, name string) []byte {
	return append(b.encodePrefix(namespace, keyTypeName), name...)
}

func (b *keyBuffer) encodeID(namespace scope, id uint64) []byte {
	return appendNumber(b.encodePrefix(namespace, keyTypeID), id)
}

// nameTable maps names to IDs and back, and lists each scope in name order. The zero value is an empty table.
type nameTable struct{ entries packedmap.Map }

func (t *nameTable) countNames() int { return t.entries.Len() / 2 }

func (t *nameTable) insert(entry nameEntry) {
	var key, value keyBuffer
	t.entries.Insert(key.encodeName(entry.scope, entry.name), appendNumber(value[:0], entry.id))
	t.entries.Insert(key.encodeID(entry.scope, entry.id), append(value[:0], entry.name...))
}

func (t *nameTable) remove(entry nameEntry) {
	var key keyBuffer
	t.entries.Delete(key.encodeName(entry.scope, entry.name))
	t.entries.Delete(key.encodeID(entry.scope, entry.id))
}

// getName returns the name of id, or "".
func (t *nameTable) getName(namespace scope, id uint64) string {
	var key keyBuffer
	name, _ := t.entries.Get(key.encodeID(namespace, id))
	return string(name)
}

// getEntry returns the entry with this normalized name.
func (t *nameTable) getEntry(namespace scope, name string) (entry nameEntry, found bool) {
	var key keyBuffer
	value, found := t.entries.Get(key.encodeName(namespace, name))
	if !found {
		return nameEntry{}, false
	}
	id, _ := splitNumber(value)
	return nameEntry{namespace, id, name}, true
}

// capture returns an iterator over the current entries in the order of scope and ID. It may run concurrently with changes.
func (t *nameTable) capture() iter.Seq[nameEntry] {
	captured := t.entries.Capture()
	return func(yield func(nameEntry) bool) {
		for key, name := range captured {
			counter, rest := splitNumber(key)
			if keyType(rest[0]) != keyTypeID {
				continue
			}
			id, _ := splitNumber(rest[2:])
			if !yield(nameEntry{scope(model.MakeID(counter, int(rest[1]))), id, string(name)}) {
				return
			}
		}
	}
}

// nameLoader fills an empty nameTable. It is fastest with entries in the order of capture.
type nameLoader struct {
	builder *packedmap.Builder
	// pending has the entries of one tenant that lack their key of keyTypeName.
	pending []nameEntry
}

func newNameLoader(table *nameTable) *nameLoader {
	return &nameLoader{builder: packedmap.NewBuilder(&table.entries)}
}

func (l *nameLoader) addEntry(entry nameEntry) {
	if len(l.pending) > 0 && model.CounterOfID(uint64(l.pending[0].scope)) != model.CounterOfID(uint64(entry.scope)) {
		l.addPendingNames()
	}
	var key, value keyBuffer
	l.builder.Add(key.encodeID(entry.scope, entry.id), append(value[:0], entry.name...))
	l.pending = append(l.pending, entry)
}

func (l *nameLoader) addPendingNames() {
	slices.SortFunc(l.pending, func(a, b nameEntry) int {
		if a.scope != b.scope {
			return cmp.Compare(a.scope, b.scope)
		}
		return strings.Compare(a.name, b.name)
	})
	var key, value keyBuffer
	for _, entry := range l.pending {
		l.builder.Add(key.encodeName(entry.scope, entry.name), appendNumber(value[:0], entry.id))
	}
	l.pending = l.pending[:0]
}

// flush completes the table.
func (l *nameLoader) flush() {
	l.addPendingNames()
	l.builder.Flush()
}

// find returns the entry for the user input value of field.
func (t *nameTable) find(namespace scope, field, value string) (nameEntry, error) {
	name, err := input.NormalizeName(field, value)
	if err != nil {
		return nameEntry{}, err
	}
	entry, found := t.getEntry(namespace, name)
	if !found {
		return nameEntry{}, input.NewError(input.NotFound, field, name, "no such %s", namespace.kind())
	}
	return entry, nil
}

// checkUnused returns the normalized user input value, unless the scope has that name.
func (t *nameTable) checkUnused(namespace scope, field, value string) (string, error) {
	name, err := input.NormalizeName(field, value)
	if err != nil {
		return "", err
	}
	if _, found := t.getEntry(namespace, name); found {
		return "", input.NewError(input.AlreadyExists, field, name, "a %s with this name already exists",
			namespace.kind())
	}
	return name, nil
}

// iterate yields the scope's entries whose names are greater than after, in name order.
func (t *nameTable) iterate(namespace scope, after string) iter.Seq[nameEntry] {
	return func(yield func(nameEntry) bool) {
		var first, prefixBuffer keyBuffer
		prefix := prefixBuffer.encodePrefix(namespace, keyTypeName)
		for key, value := range t.entries.AscendFrom(first.encodeName(namespace, after+"\x00")) {
			name, isInScope := bytes.CutPrefix(key, prefix)
			if !isInScope {
				return
			}
			if id, _ := splitNumber(value); !yield(nameEntry{namespace, id, string(name)}) {
				return
			}
		}
	}
}

// Page selects part of a list that is ordered by name.
type Page struct {
	// After is the cursor returned with the previous page, or "" for the first page.
	After string
	// Limit is at most input.MaxPageSize; 0 means input.DefaultPageSize.
	Limit int
}

func newPageTokenError(token string) error {
	return input.NewInvalidError("page_token", token, "not the next_page_token of this list")
}

func checkPageLimit(limit int) (int, error) {
	if limit < 0 || limit > input.MaxPageSize {
		return 0, input.NewInvalidError("page_size", limit, "must be from 1 to %d", input.MaxPageSize)
	}
	return cmp.Or(limit, input.DefaultPageSize), nil
}

// listPage returns one page and the cursor of the next, which is "" after the last.
func listPage[T any](names *nameTable, namespace scope, page Page, describe func(nameEntry) T) ([]T, string, error) {
	limit, err := checkPageLimit(page.Limit)
	if err != nil {
		return nil, "", err
	}
	if _, err := input.NormalizeName("page_token", page.After); err != nil && page.After != "" {
		return nil, "", newPageTokenError(page.After)
	}
	var items []T
	var lastName string
	for entry := range names.iterate(namespace, page.After) {
		if len(items) == limit {
			return items, lastName, nil
		}
		items = append(items, describe(entry))
		lastName = entry.name
	}
	return items, "", nil
}
