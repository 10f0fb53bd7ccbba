package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

const tenantID = 257

func appendVersions(log *Log, first, last uint64) {
	deletion := &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{}}}
	for version := first; version <= last; version++ {
		log.Append(tenantID, NewRecord(version, time.UnixMilli(int64(version)), 9, []*fathomv1.Operation{deletion, {}}))
	}
}

func TestLogKeepsTheLatestRecords(t *testing.T) {
	log := New()
	appendVersions(log, 1, 5*MinRecordCount+1)
	records := log.ListRecords(tenantID)
	require.Len(t, records, MinRecordCount+1)
	for index, record := range records {
		version := uint64(5*MinRecordCount + 1 - index)
		require.Equal(t, Record{version, time.UnixMilli(int64(version)), 9, 2, record.operationField}, record)
		require.Equal(t, "delete_port", record.FirstOperation())
	}
	log.DeleteTenant(tenantID)
	require.Empty(t, log.ListRecords(tenantID))
}

func TestCaptureIsIndependentOfLaterRecords(t *testing.T) {
	log, loaded := New(), New()
	appendVersions(log, 1, MinRecordCount+10)
	captured, expected := log.Capture(), log.ListRecords(tenantID)
	appendVersions(log, MinRecordCount+11, 3*MinRecordCount)
	loaded.Load(captured)
	require.Equal(t, expected, loaded.ListRecords(tenantID))
	appendVersions(loaded, MinRecordCount+11, 3*MinRecordCount)
	require.Equal(t, log.ListRecords(tenantID), loaded.ListRecords(tenantID))
}
