package requestlog

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
)

const resultSize = 50 << 10

var (
	startTime   = time.Unix(1_800_000_000, 0)
	largeResult = &commandv1.Result{Error: &fathomv1.WriteError{Message: strings.Repeat("x", resultSize)}}
)

func makeKey(number int) (key Key) {
	// Every two keys share a prefix.
	binary.BigEndian.PutUint64(key[:], uint64(number)<<31)
	return key
}

func addResult(log *Log, number int, now time.Time) {
	log.AdvanceClock(now, feature.Latest)
	log.Add(makeKey(number), uint64(number), largeResult)
}

func hasResult(log *Log, number int) bool {
	result, _ := log.Find(makeKey(number), uint64(number))
	return result != nil
}

func TestFindReturnsTheAddedResult(t *testing.T) {
	log := New(nil, 2)
	results := []*commandv1.Result{
		{}, largeResult, {Error: &fathomv1.WriteError{Message: strings.Repeat("y", 2*segmentSize)}},
		{Write: &fathomv1.WriteResponse{Version: 7}},
	}
	for number, result := range results {
		log.Add(makeKey(number), uint64(100+number), result)
	}
	for number, expected := range results {
		found, err := log.Find(makeKey(number), uint64(100+number))
		require.NoError(t, err)
		require.True(t, expected.EqualVT(found))
		_, err = log.Find(makeKey(number), 0)
		require.ErrorIs(t, err, ErrKeyReused)
	}
	require.False(t, hasResult(log, len(results)))
}

func TestSizeIsBoundedAndRetentionHolds(t *testing.T) {
	const interval = 100 * time.Millisecond
	const retainedCount = int((RetryWindow + MaxAttemptDelay) / interval)
	log := New(nil, 2)
	for number := range 5 * retainedCount {
		addResult(log, number, startTime.Add(time.Duration(number)*interval))
		require.True(t, hasResult(log, max(0, number-retainedCount)))
	}
	require.Less(t, log.Size(), retainedCount*resultSize*11/10)
	require.Less(t, log.records.index.usedCount, retainedCount*11/10)
}

func TestResultsBelowRetainedBytesDoNotExpire(t *testing.T) {
	log := New(nil, 2)
	for number := range RetainedBytes / resultSize {
		addResult(log, number, startTime.Add(time.Duration(number)*time.Second))
	}
	require.True(t, hasResult(log, 0))
}

func TestClockJumpsDoNotExpireResults(t *testing.T) {
	log := New(nil, 2)
	for number := range 2 * RetainedBytes / resultSize {
		addResult(log, number, startTime)
	}
	for _, offset := range []time.Duration{time.Hour, -time.Hour, 24 * time.Hour} {
		log.AdvanceClock(startTime.Add(offset), feature.Latest)
	}
	require.True(t, hasResult(log, 0))
}

func TestLoadedLogExpiresTheSameResults(t *testing.T) {
	const capturedCount = 501
	original := New(nil, 2)
	getTime := func(number int) time.Time { return startTime.Add(time.Duration(number) * 300 * time.Millisecond) }
	for number := range capturedCount {
		addResult(original, number, getTime(number))
	}
	clock, segments := original.Capture()
	loaded := New(clock, 2)
	for _, segment := range segments {
		require.NoError(t, loaded.LoadSegment(segment))
	}
	for number := capturedCount; number < 2*capturedCount; number++ {
		addResult(original, number, getTime(number))
		addResult(loaded, number, getTime(number))
		require.Equal(t, original.Size(), loaded.Size())
		require.Equal(t, original.byteCountByTenant, loaded.byteCountByTenant)
	}
	require.False(t, hasResult(loaded, capturedCount))
	require.Error(t, New(nil, 2).LoadSegment(&commandv1.RequestSegment{Data: segments[0].Data[:100]}))
}

func TestAttemptIsExpiredWheneverItsRecordCanBeGone(t *testing.T) {
	const interval = 100 * time.Millisecond
	log := New(nil, 2)
	addResult(log, 0, startTime)
	lastRetryClockMs := log.GetClockMs() + RetryWindow.Milliseconds()
	for number := 1; number < 3000; number++ {
		addResult(log, number, startTime.Add(time.Duration(number)*interval))
		require.True(t, hasResult(log, 0) || log.IsAttemptExpired(lastRetryClockMs))
		require.False(t, log.IsAttemptExpired(log.GetClockMs()-MaxAttemptDelay.Milliseconds()))
	}
	require.False(t, hasResult(log, 0))
}

func TestLargeResultsOfOneTenantBecomeSummaries(t *testing.T) {
	const heavyTenantID, lightTenantID, writeCount = 257, 513, 4000
	log := New(nil, 2)
	addWrite := func(number int, tenantID uint64) {
		rule := &fathomv1.OperationResult_Rule{Rule: &fathomv1.FirewallRule{Name: strings.Repeat("x", resultSize)}}
		log.AddWithinBudget(makeKey(number), 0, &commandv1.Result{Write: &fathomv1.WriteResponse{
			TenantId: tenantID, Version: uint64(number), Results: []*fathomv1.OperationResult{{Resource: rule}},
		}})
	}
	for number := range writeCount {
		addWrite(number, heavyTenantID)
		if number == writeCount/2 {
			addWrite(writeCount, lightTenantID)
		}
	}
	require.Less(t, log.Size(), MaxTenantBytes+maxOverflowBytes+1<<20)
	for number, isOmitted := range map[int]bool{
		0:              false,
		writeCount / 2: true,
		writeCount - 1: false,
		writeCount:     false,
	} {
		found, err := log.Find(makeKey(number), 0)
		require.NoError(t, err)
		require.EqualValues(t, number, found.GetWrite().GetVersion())
		require.Equal(t, isOmitted, found.GetWrite().GetResultsOmitted(), "write %d", number)
		require.Equal(t, isOmitted, len(found.GetWrite().GetResults()) == 0, "write %d", number)
	}
}

// A snapshot lacks the overflow, so the overflow must not affect when a record is discarded.
func TestRestoredLogDiscardsTheSameRecords(t *testing.T) {
	const requestCount = (MaxTenantBytes + maxOverflowBytes) / resultSize
	original := New(nil, 2)
	original.AdvanceClock(startTime, feature.Latest)
	for number := range requestCount {
		original.AddWithinBudget(makeKey(number), uint64(number), largeResult)
	}
	clock, segments := original.Capture()
	restored := New(clock, 2)
	for _, captured := range segments {
		require.NoError(t, restored.LoadSegment(captured))
	}

	for elapsed := time.Duration(0); elapsed < 2*(RetryWindow+MaxAttemptDelay); elapsed += time.Second {
		original.AdvanceClock(startTime.Add(elapsed), feature.Latest)
		restored.AdvanceClock(startTime.Add(elapsed), feature.Latest)
		require.Equal(t, hasResult(original, 0), hasResult(restored, 0), "after %s", elapsed)
		require.Equal(t, original.records.byteCount, restored.records.byteCount, "after %s", elapsed)
	}
	require.False(t, hasResult(original, 0))
}
