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
)

// tenantSize describes a tenant's entries in the measured hours.
type tenantSize struct {
	tenantID, byteCount uint64
	firstHour           uint32
}

// sizeScanner measures the entries of a database by tenant.
type sizeScanner struct {
	database  *pebble.DB
	iterator  *pebble.Iterator
	sizes     map[uint64]*tenantSize
	byteCount uint64
	stepCount int
}

// selectExpiry returns the oldest hour of the largest tenants, or nil if the database only awaits a compaction.
func selectExpiry(database *pebble.DB, sizeLimit uint64) (_ *expiry, err error) {
	// Estimates omit the entries that are in no table.
	if err := database.Flush(); err != nil {
		return nil, err
	}
	scanner := sizeScanner{database: database, sizes: map[uint64]*tenantSize{}}
	if scanner.iterator, err = database.NewIter(&pebble.IterOptions{LowerBound: firstEntryKey}); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, scanner.iterator.Close()) }()
	hours, err := scanner.listHoursBySize()
	if err != nil {
		return nil, err
	}
	for _, hour := range hours {
		switch {
		case scanner.stepCount < maxScanStepCount:
			if err := scanner.measureHour(hour); err != nil {
				return nil, err
			}
		case scanner.byteCount > sizeLimit/heavyDivisor:
			return scanner.selectLargestTenants(), nil
		default:
			// Even the largest hours consist of very many small tenants.
			return &expiry{hour: slices.Min(hours)}, nil
		}
	}
	if scanner.byteCount <= sizeLimit-sizeLimit/heavyDivisor {
		return nil, nil
	}
	return scanner.selectLargestTenants(), nil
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
		size := cmp.Or(s.sizes[tenantID], &tenantSize{tenantID: tenantID, firstHour: hour})
		size.byteCount += byteCount
		size.firstHour = min(size.firstHour, hour)
		s.sizes[tenantID] = size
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

func (s *sizeScanner) selectLargestTenants() *expiry {
	expired := &expiry{hour: math.MaxUint32}
	var byteCount uint64
	for _, size := range slices.SortedFunc(maps.Values(s.sizes), func(a, b *tenantSize) int {
		return cmp.Or(cmp.Compare(b.byteCount, a.byteCount), cmp.Compare(a.tenantID, b.tenantID))
	}) {
		if size.firstHour < expired.hour {
			*expired = expiry{hour: size.firstHour}
		}
		if size.firstHour == expired.hour {
			expired.tenantIDs = append(expired.tenantIDs, size.tenantID)
		}
		if byteCount += size.byteCount; byteCount > s.byteCount/heavyDivisor {
			break
		}
	}
	return expired
}
