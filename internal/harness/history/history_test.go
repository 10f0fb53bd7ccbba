package history

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

type records struct {
	requestIDs []string
	reports    []Report
	sends      []Send
	deliveries []Delivery
}

func readRecords(file File) (all records, endTime int64, err error) {
	endTime, err = file.Read(Visitor{
		Event:    func(event *simv1.Event) { all.requestIDs = append(all.requestIDs, event.GetWrite().GetRequestId()) },
		Report:   func(report Report) { all.reports = append(all.reports, report) },
		Send:     func(send Send) { all.sends = append(all.sends, send) },
		Delivery: func(delivery Delivery) { all.deliveries = append(all.deliveries, delivery) },
	})
	return all, endTime, err
}

func generateRecords(count int) (all records) {
	random := rand.New(rand.NewPCG(1, 2))
	generateEndpoint := func() Endpoint { return Endpoint{random.Uint64(), random.Uint64(), random.Uint32()} }
	for index := range count {
		now := 1_800_000_000_000_000_000 + int64(index)*nanosecondsPerUnit
		send := Send{
			FlowID:   random.Uint64N(50),
			Time:     now,
			Sender:   generateEndpoint(),
			Sequence: random.Uint32(),
			Reply:    index%2 == 0,
			Hop:      uint8(index),
		}
		send.Refused = index%3 == 0
		all.reports = append(all.reports, Report{
			now, random.Uint64N(50), random.Uint64(), random.Uint32(), index%3 == 0,
		})
		all.sends = append(all.sends, send)
		all.deliveries = append(all.deliveries, Delivery{
			send, now - 5*nanosecondsPerUnit, generateEndpoint(), Path(index % 2), [16]byte{0: byte(index), 15: byte(index + 1)},
		})
	}
	all.requestIDs = []string{"first", "second"}
	return all
}

func writeRecords(t *testing.T, all records) File {
	directory := t.TempDir()
	writer, err := Create(directory, &simv1.Header{Source: "simhost-1", FirstHost: 3, HostCount: 4})
	require.NoError(t, err)
	for _, requestID := range all.requestIDs {
		writer.AddWrite(&simv1.Write{RequestId: requestID})
	}
	writer.AddReports(all.reports...)
	writer.AddSends(all.sends...)
	for _, delivery := range all.deliveries {
		writer.AddDelivery(delivery)
	}
	require.NoError(t, writer.Close())
	files, err := ListFiles(directory)
	require.NoError(t, err)
	require.Len(t, files, 1)
	return files[0]
}

func TestRoundTripKeepsOrderWithinTenantAndFlow(t *testing.T) {
	expected := generateRecords(maxBlockRecords + 100)
	file := writeRecords(t, expected)
	require.Equal(t, uint32(3), file.Header.FirstHost)
	actual, endTime, err := readRecords(file)
	require.NoError(t, err)
	require.GreaterOrEqual(t, endTime, file.Header.StartTime)
	for _, all := range []records{expected, actual} {
		slices.SortStableFunc(all.reports, func(a, b Report) int { return cmp.Compare(a.TenantID, b.TenantID) })
		slices.SortStableFunc(all.sends, func(a, b Send) int { return cmp.Compare(a.FlowID, b.FlowID) })
		slices.SortStableFunc(all.deliveries, func(a, b Delivery) int {
			return cmp.Compare(a.Send.FlowID, b.Send.FlowID)
		})
	}
	require.Equal(t, expected.requestIDs, actual.requestIDs)
	require.True(t, slices.Equal(expected.reports, actual.reports))
	require.True(t, slices.Equal(expected.sends, actual.sends))
	require.True(t, slices.Equal(expected.deliveries, actual.deliveries))
}

func TestTruncatedFileIsValidUpToItsLastCompleteBlock(t *testing.T) {
	file := writeRecords(t, generateRecords(100))
	info, err := os.Stat(file.Path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(file.Path, info.Size()-100))
	files, err := ListFiles(filepath.Dir(file.Path))
	require.NoError(t, err)
	actual, endTime, err := readRecords(files[0])
	require.NoError(t, err)
	require.Zero(t, endTime)
	require.Len(t, actual.reports, 100)
	require.Less(t, len(actual.sends), 100)
}

func TestPartsHoldEachRecordOnce(t *testing.T) {
	file := writeRecords(t, generateRecords(100))
	for _, partBytes := range []int64{0, 1000, 1 << 30} {
		var recordCount int
		for _, part := range file.Split(partBytes) {
			actual, _, err := readRecords(part)
			require.NoError(t, err)
			recordCount += len(actual.reports) + len(actual.sends) + len(actual.deliveries)
		}
		require.Equal(t, 300, recordCount)
	}
}

func TestCorruptFileIsRefused(t *testing.T) {
	for name, offset := range map[string]int{"format version": len(fileMagic) - 1, "payload": 1000} {
		t.Run(name, func(t *testing.T) {
			file := writeRecords(t, generateRecords(100))
			content, err := os.ReadFile(file.Path)
			require.NoError(t, err)
			content[offset]++
			require.NoError(t, os.WriteFile(file.Path, content, 0o644))
			files, err := ListFiles(filepath.Dir(file.Path))
			if err == nil {
				_, _, err = readRecords(files[0])
			}
			require.ErrorContains(t, err, file.Path)
		})
	}
}

func TestGetDestination(t *testing.T) {
	require.Equal(t, "10.0.0.255", GetDestination(netip.MustParseAddr("10.0.0.255"), 0, 7).String())
	require.Equal(t, "10.0.1.2", GetDestination(netip.MustParseAddr("10.0.0.255"), 4, 7).String())
	require.Equal(t, "fd00::4", GetDestination(netip.MustParseAddr("fd00::1"), 4, 7).String())
}
