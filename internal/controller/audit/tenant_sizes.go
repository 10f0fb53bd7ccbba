package audit

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// The largest tenants that together have one part in heavyDivisor of a full store lose their entries first.
	heavyDivisor = 4
	// maxSummedSize is the size of a tenant's hour from which Pebble estimates it, at the cost of estimateStepCount
	// steps of an iterator.
	maxSummedSize     = 8 << 10
	estimateStepCount = 100
	// maxScanStepCount ends a measurement after its current hour, which bounds it to a few seconds.
	maxScanStepCount = 2_000_000
	// After such a measurement, the largest tenants count only if they are at most one in sampleDivisor.
	sampleDivisor = 20
)

// sizeScanner measures the entries of a database by tenant.
type sizeScanner struct {
	database  *pebble.DB
	iterator  *pebble.Iterator
	sizes     map[uint64]uint64
	byteCount uint64
	stepCount int
}

// selectExpiry returns the oldest hour of the largest tenants, or nil if the database only awaits a compaction.
func selectExpiry(database *pebble.DB, sizeLimit uint64, maxStepCount int) (_ *expiry, err error) {
	// Estimates omit the entries that are in no table.
	if err := database.Flush(); err != nil {
		return nil, err
	}
	scanner := sizeScanner{database: database, sizes: map[uint64]uint64{}}
	if scanner.iterator, err = database.NewIter(&pebble.IterOptions{LowerBound: firstEntryKey}); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, scanner.iterator.Close()) }()
	hours, err := scanner.listHoursBySize()
	if err != nil {
		return nil, err
	}
	measuredCount := 0
	for ; measuredCount < len(hours) && scanner.stepCount < maxStepCount; measuredCount++ {
		if err := scanner.measureHour(hours[measuredCount]); err != nil {
			return nil, err
		}
	}
	isComplete := measuredCount == len(hours)
	if isComplete && scanner.byteCount <= sizeLimit-sizeLimit/heavyDivisor {
		return nil, nil
	}
	slices.Sort(hours)
	tenantIDs := scanner.listLargestTenants()
	if !isComplete && len(tenantIDs) > max(1, len(scanner.sizes)/sampleDivisor) {
		// No tenant stands out in the measured hours, so those do not show which are the largest overall.
		return &expiry{hour: hours[0]}, nil
	}
	return scanner.findOldestHour(hours, tenantIDs), nil
}

// listHoursBySize returns the hours that have entries, the largest first.
func (s *sizeScanner) listHoursBySize() (hours []uint32, err error) {
	sizes := map[uint32]uint64{}
	for s.iterator.First(); s.iterator.Valid() && err == nil; {
		hour, _ := decodeKey(s.iterator.Key())
		hours = append(hours, hour)
		sizes[hour], err = s.database.EstimateDiskUsage(encodeKey(hour, 0, 0), encodeKey(hour+1, 0, 0))
		s.iterator.SeekGE(encodeKey(hour+1, 0, 0))
	}
	slices.SortStableFunc(hours, func(a, b uint32) int { return cmp.Compare(sizes[b], sizes[a]) })
	return hours, err
}

func (s *sizeScanner) measureHour(hour uint32) error {
	for s.iterator.SeekGE(encodeKey(hour, 0, 0)); s.iterator.Valid(); {
		foundHour, tenantID := decodeKey(s.iterator.Key())
		if foundHour != hour {
			break
		}
		byteCount, err := s.measureUpTo(encodeKey(hour, tenantID, math.MaxUint64))
		if err != nil {
			return err
		}
		s.sizes[tenantID] += byteCount
		s.byteCount += byteCount
	}
	return s.iterator.Error()
}

// measureUpTo advances the iterator to endKey, and returns the size of the entries that it passes.
func (s *sizeScanner) measureUpTo(endKey []byte) (byteCount uint64, err error) {
	firstKey := slices.Clone(s.iterator.Key())
	for ; s.iterator.Valid() && bytes.Compare(s.iterator.Key(), endKey) < 0; s.iterator.Next() {
		s.stepCount++
		byteCount += uint64(keySize + len(s.iterator.Value()))
		if byteCount > maxSummedSize && s.iterator.SeekLT(endKey) {
			s.stepCount += estimateStepCount
			byteCount, err = s.database.EstimateDiskUsage(firstKey, s.iterator.Key())
			s.iterator.SeekGE(endKey)
			break
		}
	}
	return byteCount, err
}

func (s *sizeScanner) listLargestTenants() []uint64 {
	tenantIDs := slices.SortedFunc(maps.Keys(s.sizes), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(s.sizes[b], s.sizes[a]), cmp.Compare(a, b))
	})
	tenantCount := 0
	for byteCount := uint64(0); tenantCount < len(tenantIDs) && byteCount <= s.byteCount/heavyDivisor; tenantCount++ {
		byteCount += s.sizes[tenantIDs[tenantCount]]
	}
	return tenantIDs[:tenantCount]
}

// findOldestHour returns the first of hours in which some of tenantIDs have entries, or nil.
func (s *sizeScanner) findOldestHour(hours []uint32, tenantIDs []uint64) *expiry {
	for _, hour := range hours {
		presentIDs := slices.DeleteFunc(slices.Clone(tenantIDs), func(tenantID uint64) bool {
			key := encodeKey(hour, tenantID, 1)
			return !s.iterator.SeekGE(key) || !bytes.HasPrefix(s.iterator.Key(), key[:versionOffset])
		})
		if len(presentIDs) > 0 {
			return &expiry{hour: hour, tenantIDs: presentIDs}
		}
	}
	return nil
}
