package audit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model"
)

// A page ends once it has maxPageBytes, has skipped maxSeekCount times over other tenants' entries, or has left out
// maxFilteredCount entries for their time.
const (
	maxPageBytes     = 512 << 10
	maxSeekCount     = 2000
	maxFilteredCount = 50_000
)

// NewStartCursor returns the cursor of a query for all tenants that begins with the hour of startTime.
func NewStartCursor(startTime time.Time) []byte {
	return encodeKey(getHour(startTime.UnixMilli()), 0, 0)
}

// ReadPage answers query from this controller's entries.
func (s *Store) ReadPage(query *commandv1.AuditQuery) (*commandv1.AuditPage, error) {
	reader := pageReader{query: query, page: &commandv1.AuditPage{Coverage: s.GetCoverage(), Lineages: s.getLineages()}}
	if err := s.commitPending(pebble.NoSync); err != nil || query.GetLimit() == 0 {
		return reader.page, err
	}
	err := s.useDatabase(func(database *pebble.DB) (err error) {
		reader.iterator, err = database.NewIter(&pebble.IterOptions{LowerBound: firstEntryKey})
		if err != nil {
			return err
		}
		switch {
		case query.GetOrdersByVersion():
			err = reader.readTenantByVersion()
		case query.GetTenantId() != 0:
			err = reader.readTenant()
		case query.ShardIndex != nil:
			err = reader.readShard()
		default:
			err = reader.readAll()
		}
		return errors.Join(err, reader.iterator.Close())
	})
	// The entries of a query for a shard are stored by the caller.
	if query.ShardIndex == nil {
		markDiscarded(reader.page.Entries, reader.page)
	}
	return reader.page, err
}

type pageReader struct {
	query     *commandv1.AuditQuery
	iterator  *pebble.Iterator
	page      *commandv1.AuditPage
	byteCount int
}

// addEntry sets the page's NextCursor if the current entry fills it.
func (r *pageReader) addEntry() error {
	entry := &commandv1.AuditEntry{}
	r.page.Entries = append(r.page.Entries, entry)
	r.byteCount += len(r.iterator.Value())
	if len(r.page.Entries) >= int(r.query.GetLimit()) || r.byteCount >= maxPageBytes {
		r.endPage()
	}
	return entry.UnmarshalVT(r.iterator.Value())
}

func (r *pageReader) endPage() { r.page.NextCursor = slices.Clone(r.iterator.Key()[:keySize]) }

// seekAfterCursor skips every key that starts with the cursor.
func (r *pageReader) seekAfterCursor() {
	if cursor := r.query.GetCursor(); len(cursor) > 0 {
		r.iterator.SeekGE(append(slices.Clone(cursor), math.MaxUint8))
	} else {
		r.iterator.First()
	}
}

// isInPage reports whether the page includes the current entry. A cursor cannot separate entries with one getKey.
func (r *pageReader) isInPage() bool {
	return r.iterator.Valid() && bytes.HasPrefix(r.iterator.Key(), r.page.NextCursor)
}

func (r *pageReader) readAll() error {
	for r.seekAfterCursor(); r.isInPage(); r.iterator.Next() {
		if err := r.addEntry(); err != nil {
			return err
		}
	}
	return nil
}

func (r *pageReader) readShard() error {
	var seekCount, filteredCount int
	entry := &commandv1.AuditEntry{}
	for r.seekAfterCursor(); r.isInPage(); {
		hour, tenantID := decodeKey(r.iterator.Key())
		if model.ShardOfID(tenantID) != int(r.query.GetShardIndex()) {
			end := encodeKey(hour, tenantID, math.MaxUint64)
			r.iterator.SeekGE(end)
			if seekCount++; seekCount == maxSeekCount {
				r.page.NextCursor = end
			}
			continue
		}
		if err := entry.UnmarshalVT(r.iterator.Value()); err != nil {
			return err
		}
		if entry.UnixMs >= r.query.GetStartMs() {
			if err := r.addEntry(); err != nil {
				return err
			}
		} else if filteredCount++; filteredCount == maxFilteredCount {
			r.endPage()
		}
		r.iterator.Next()
	}
	return nil
}

func (r *pageReader) readTenant() error {
	tenantID := r.query.GetTenantId()
	if len(r.query.GetCursor()) == 0 {
		r.iterator.Last()
	} else {
		r.iterator.SeekLT(r.query.GetCursor())
	}
	for seekCount := 0; r.iterator.Valid() && r.page.NextCursor == nil; {
		hour, foundID := decodeKey(r.iterator.Key())
		if foundID == tenantID {
			if err := r.addEntry(); err != nil || r.page.Entries[len(r.page.Entries)-1].GetVersion() == 1 {
				r.page.NextCursor = nil
				return err
			}
			r.iterator.Prev()
			continue
		}
		if foundID < tenantID {
			if hour == 0 {
				break
			}
			hour--
		}
		end := encodeKey(hour, tenantID, math.MaxUint64)
		r.iterator.SeekLT(end)
		seekCount++
		if seekCount == maxSeekCount {
			r.page.NextCursor = end
		}
	}
	return nil
}

// MergePages combines the answers of several controllers to query. Each
// lacks the changes that it did not apply, because it was down or had no replica.
func MergePages(query *commandv1.AuditQuery, pages []*commandv1.AuditPage) *commandv1.AuditPage {
	compareKeys := bytes.Compare
	if query.GetOrdersByVersion() {
		compareKeys = func(a, b []byte) int { return cmp.Compare(decodeVersion(b), decodeVersion(a)) }
	} else if query.GetTenantId() != 0 {
		compareKeys = func(a, b []byte) int { return bytes.Compare(b, a) }
	}
	merged := &commandv1.AuditPage{}
	for _, page := range pages {
		merged.Entries = append(merged.Entries, page.GetEntries()...)
		// An earlier release can return a unique key.
		cursor := page.GetNextCursor()
		cursor = cursor[:min(len(cursor), keySize)]
		if len(cursor) > 0 && (merged.NextCursor == nil || compareKeys(cursor, merged.NextCursor) < 0) {
			merged.NextCursor = cursor
		}
	}
	compareEntries := func(a, b *commandv1.AuditEntry) int {
		return cmp.Or(compareKeys(getKey(a), getKey(b)), cmp.Compare(a.GetUnixMs(), b.GetUnixMs()))
	}
	merged.Entries = slices.DeleteFunc(merged.Entries, func(entry *commandv1.AuditEntry) bool {
		return merged.NextCursor != nil && compareKeys(getKey(entry), merged.NextCursor) > 0
	})
	slices.SortFunc(merged.Entries, func(a, b *commandv1.AuditEntry) int {
		// Of two copies the first is kept, and that of an earlier release has no position.
		return cmp.Or(compareEntries(a, b), cmp.Compare(b.GetLogIndex(), a.GetLogIndex()))
	})
	merged.Entries = omitSupersededEntries(merged.Entries)
	merged.Entries = slices.CompactFunc(merged.Entries, func(a, b *commandv1.AuditEntry) bool {
		return compareEntries(a, b) == 0
	})
	if limit := int(query.GetLimit()); len(merged.Entries) > limit {
		merged.Entries = truncateEntries(merged.Entries, limit)
		merged.NextCursor = getKey(merged.Entries[len(merged.Entries)-1])
	}
	markDiscarded(merged.Entries, pages...)
	return merged
}

// truncateEntries keeps entries with one getKey together. It exceeds limit only if the first ones do.
func truncateEntries(entries []*commandv1.AuditEntry, limit int) []*commandv1.AuditEntry {
	isSplit := func(count int) bool {
		return count > 0 && count < len(entries) && bytes.Equal(getKey(entries[count-1]), getKey(entries[count]))
	}
	count := limit
	for isSplit(count) {
		count--
	}
	for count == 0 || isSplit(count) {
		count++
	}
	return entries[:count]
}

// IsWithoutGaps reports whether page, an answer to a query for a tenant at currentVersion, lacks no entry.
// An unconfirmed or discarded entry counts as a gap, because another store may have the write that has its version now.
func IsWithoutGaps(query *commandv1.AuditQuery, page *commandv1.AuditPage, currentVersion uint64) bool {
	expectedVersion := currentVersion
	if cursor := query.GetCursor(); len(cursor) >= 8 {
		expectedVersion = binary.BigEndian.Uint64(cursor[len(cursor)-8:]) - 1
	} else if len(page.GetEntries()) > 0 {
		expectedVersion = max(expectedVersion, page.GetEntries()[0].GetVersion())
	}
	for _, entry := range page.GetEntries() {
		if entry.GetVersion() != expectedVersion || entry.GetIsUnconfirmed() || entry.GetIsDiscarded() {
			return false
		}
		expectedVersion--
	}
	// A page also ends with the entry that fills maxPageBytes.
	entries := page.GetEntries()
	return expectedVersion == 0 || len(entries) == int(query.GetLimit()) ||
		len(entries) > 0 && bytes.Equal(page.NextCursor, getKey(entries[len(entries)-1]))
}
