package requestlog

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

const resultSize = 50 << 10

var (
	startTime   = time.Unix(1_800_000_000, 0)
	largeResult = &commandv1.Result{Error: &fathomv1.WriteError{Message: strings.Repeat("x", resultSize)}}
)

func makeKey(number int) (key Key) {
	binary.BigEndian.PutUint64(key[:], uint64(number))
	return key
}

func addResult(log *Log, number int, now time.Time) {
	log.AdvanceClock(now)
	log.Add(makeKey(number), uint64(number), largeResult)
}

func hasResult(log *Log, number int) bool {
	_, _, ok := log.Find(makeKey(number))
	return ok
}

func TestFindReturnsTheAddedResult(t *testing.T) {
	log := New(nil)
	results := []*commandv1.Result{{}, largeResult, {Error: &fathomv1.WriteError{Message: strings.Repeat("y", 2*segmentSize)}}, {Write: &fathomv1.WriteResponse{Version: 7}}}
	for number, result := range results {
		log.Add(makeKey(number), uint64(100+number), result)
	}
	for number, expected := range results {
		contentHash, encoded, ok := log.Find(makeKey(number))
		require.True(t, ok)
		require.EqualValues(t, 100+number, contentHash)
		var decoded commandv1.Result
		require.NoError(t, decoded.UnmarshalVT(encoded))
		require.True(t, expected.EqualVT(&decoded))
	}
	require.False(t, hasResult(log, len(results)))
}

func TestSizeIsBoundedAndRetentionHolds(t *testing.T) {
	const interval = 100 * time.Millisecond
	const retainedCount = int(MinRetention / interval)
	log := New(nil)
	for number := range 5 * retainedCount {
		addResult(log, number, startTime.Add(time.Duration(number)*interval))
		require.True(t, hasResult(log, max(0, number-retainedCount)))
	}
	require.Less(t, log.Size(), retainedCount*resultSize*11/10)
	require.Less(t, len(log.locations), retainedCount*11/10)
}

func TestResultsBelowRetainedBytesDoNotExpire(t *testing.T) {
	log := New(nil)
	for number := range RetainedBytes / resultSize {
		addResult(log, number, startTime.Add(time.Duration(number)*time.Second))
	}
	require.True(t, hasResult(log, 0))
}

func TestClockJumpsDoNotExpireResults(t *testing.T) {
	log := New(nil)
	for number := range 2 * RetainedBytes / resultSize {
		addResult(log, number, startTime)
	}
	for _, offset := range []time.Duration{time.Hour, -time.Hour, 24 * time.Hour} {
		log.AdvanceClock(startTime.Add(offset))
	}
	require.True(t, hasResult(log, 0))
}

func TestLoadedLogExpiresTheSameResults(t *testing.T) {
	const capturedCount = 501
	original := New(nil)
	getTime := func(number int) time.Time { return startTime.Add(time.Duration(number) * 150 * time.Millisecond) }
	for number := range capturedCount {
		addResult(original, number, getTime(number))
	}
	clock, segments := original.Capture()
	loaded := New(clock)
	for _, segment := range segments {
		require.NoError(t, loaded.LoadSegment(segment))
	}
	for number := capturedCount; number < 2*capturedCount; number++ {
		addResult(original, number, getTime(number))
		addResult(loaded, number, getTime(number))
		require.Equal(t, original.Size(), loaded.Size())
	}
	require.False(t, hasResult(loaded, capturedCount))
	require.Error(t, New(nil).LoadSegment(&commandv1.RequestSegment{Data: segments[0].Data[:100]}))
}
