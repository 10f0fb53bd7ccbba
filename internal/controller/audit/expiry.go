package audit

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Entries are deleted when the store exceeds maxSize bytes, or one part in diskDivisor of its file system.
	maxSize     = 64 << 30
	diskDivisor = 4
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
	var expired *expiry
	err := s.useDatabase(func(database *pebble.DB) (err error) {
		if database.Metrics().DiskSpaceUsage() > sizeLimit {
			expired, err = selectExpiry(database, sizeLimit, maxScanStepCount)
		}
		return err
	})
	s.hasJustExpired = expired != nil
	if err != nil || expired == nil {
		return err
	}
	endTime := time.Unix(0, 0).Add(time.Duration(expired.hour+1) * time.Hour).UTC()
	logger := slog.With("before", endTime, "limit_bytes", sizeLimit)
	if expired.tenantIDs != nil {
		logger = logger.With("tenant_count", len(expired.tenantIDs), "tenant_id", expired.tenantIDs[0])
	}
	logger.Warn("the audit store is full; deleting its oldest records")
	s.mutex.Lock()
	s.coverage.ExpiredBeforeMs = max(s.coverage.ExpiredBeforeMs, endTime.UnixMilli())
	s.isCoverageChanged = true
	s.mutex.Unlock()
	if err := s.Sync(); err != nil {
		return err
	}
	return s.useDatabase(expired.deleteEntries)
}

// expiry selects the entries of one hour.
type expiry struct {
	hour uint32
	// tenantIDs has the largest tenant first. nil selects all tenants.
	tenantIDs []uint64
}

func (e *expiry) deleteEntries(database *pebble.DB) (err error) {
	batch := database.NewBatch()
	defer batch.Close()
	if e.tenantIDs == nil {
		err = batch.DeleteRange(firstEntryKey, encodeKey(e.hour+1, 0, 0), nil)
	}
	for _, tenantID := range e.tenantIDs {
		err = errors.Join(err, batch.DeleteRange(encodeKey(e.hour, tenantID, 1), encodeKey(e.hour, tenantID, math.MaxUint64), nil))
	}
	if err := errors.Join(err, batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	// Pebble would not soon free the tables that also hold other entries.
	return database.Compact(context.Background(), encodeKey(e.hour, 0, 1), encodeKey(e.hour+1, 0, 0), false)
}
