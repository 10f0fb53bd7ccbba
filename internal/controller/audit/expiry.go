package audit

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Entries are deleted when the store exceeds maxSize bytes, or one part in diskDivisor of its file system.
	maxSize     = 64 << 30
	diskDivisor = 4
	// A tenant with over one part in tenantDivisor of a full store loses its entries before the others do.
	tenantDivisor = 4
)

func (s *Store) getSizeLimit() uint64 {
	disk, err := s.fileSystem.GetDiskUsage(s.directory)
	if err != nil {
		return maxSize
	}
	return min(maxSize, disk.TotalBytes/diskDivisor)
}

// expireOldestHour does nothing while the database has at most sizeLimit bytes.
func (s *Store) expireOldestHour(sizeLimit uint64) error {
	var tenantID uint64
	var endHour uint32
	err := s.useDatabase(func(database *pebble.DB) (err error) {
		if database.Metrics().DiskSpaceUsage() <= sizeLimit {
			return nil
		}
		var hours []uint32
		if tenantID, hours, err = findHeavyTenant(database); err == nil {
			endHour, err = findFirstHourEnd(database, tenantID, hours)
		}
		return err
	})
	if err != nil || endHour == 0 {
		return err
	}
	endTime := time.Unix(0, 0).Add(time.Duration(endHour) * time.Hour).UTC()
	logger := slog.With("before", endTime, "limit_bytes", sizeLimit)
	start, end := firstEntryKey, encodeKey(endHour, 0, 0)
	if tenantID != 0 {
		logger = logger.With("tenant_id", tenantID)
		start, end = encodeKey(endHour-1, tenantID, 0), encodeKey(endHour-1, tenantID, math.MaxUint64)
	}
	logger.Warn("the audit store is full; deleting its oldest records")
	s.mutex.Lock()
	s.coverage.ExpiredBeforeMs = max(s.coverage.ExpiredBeforeMs, endTime.UnixMilli())
	s.isCoverageChanged = true
	s.mutex.Unlock()
	if err := s.Sync(); err != nil {
		return err
	}
	return s.useDatabase(func(database *pebble.DB) error {
		return errors.Join(database.DeleteRange(start, end, pebble.NoSync), database.Flush())
	})
}

// findFirstHourEnd returns the successor of the first of hours in which the tenant has an entry, or of the oldest
// entry's hour if tenantID is 0. It returns 0 if there is none, as while deleted entries await their compaction.
func findFirstHourEnd(database *pebble.DB, tenantID uint64, hours []uint32) (endHour uint32, err error) {
	iterator, err := database.NewIter(nil)
	if err != nil {
		return 0, err
	}
	hasEntry := func(hour uint32) bool {
		return iterator.SeekGE(encodeKey(hour, tenantID, 0)) &&
			bytes.Compare(iterator.Key(), encodeKey(hour, tenantID, math.MaxUint64)) < 0
	}
	if tenantID == 0 && iterator.SeekGE(firstEntryKey) || slices.ContainsFunc(hours, hasEntry) {
		hour, _ := decodeKey(iterator.Key())
		endHour = hour + 1
	}
	return endHour, iterator.Close()
}

// findHeavyTenant returns the largest tenant, or 0 if it is within its share, and the hours in which it fills a table.
// It counts only such tables, so it reads no entry.
func findHeavyTenant(database *pebble.DB) (heaviestID uint64, heavyHours []uint32, err error) {
	levels, err := database.SSTables()
	if err != nil {
		return 0, nil, err
	}
	var totalSize uint64
	sizes := map[uint64]uint64{}
	hours := map[uint64][]uint32{}
	for _, table := range slices.Concat(levels...) {
		totalSize += table.Size
		hour, tenantID := decodeKey(table.Smallest.UserKey)
		if lastHour, lastID := decodeKey(table.Largest.UserKey); lastHour != hour || lastID != tenantID || tenantID == 0 {
			continue
		}
		sizes[tenantID] += table.Size
		hours[tenantID] = append(hours[tenantID], hour)
		if sizes[tenantID] > sizes[heaviestID] {
			heaviestID = tenantID
		}
	}
	if sizes[heaviestID] <= totalSize/tenantDivisor {
		return 0, nil, nil
	}
	return heaviestID, slices.Sorted(slices.Values(hours[heaviestID])), nil
}
