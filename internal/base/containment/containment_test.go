package containment

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchContinuesAfterEachPanic(t *testing.T) {
	recorder := NewRecorder()
	divisors := []int{1, 0, 0, 2, 0}
	var index int
	var quotients []int
	recorder.RunBatch(StagePacket, &index, func() {
		for ; index < len(divisors); index++ {
			quotients = append(quotients, 10/divisors[index])
		}
	}, func() uint64 { return uint64(index) })
	require.Equal(t, []int{10, 5}, quotients)
	require.Equal(t, []Failure{{1, StagePacket}, {2, StagePacket}, {4, StagePacket}}, recorder.GetReport().Failures)
}

func TestNilRecorderContainsNothing(t *testing.T) {
	var recorder *Recorder
	require.PanicsWithValue(t, "bug", func() { recorder.Run(StagePort, 1, func() { panic("bug") }) })
}

func TestLastingFailureIsListedUntilShortlyAfterItsRepair(t *testing.T) {
	recorder := NewRecorder()
	recorder.Record(StagePacket, 1, errors.New("bug"))
	recorder.Record(StageReplica, 2, errors.New("bug"))
	report := recorder.GetReport()
	require.Equal(t, []Failure{{2, StageReplica}, {1, StagePacket}}, report.Failures)

	now := time.Now()
	recorder.setUnrepairedAt(now, StagePort, nil)
	require.Same(t, report, recorder.GetReport())
	now = now.Add(2 * eventRetention)
	recorder.setUnrepairedAt(now, StageReplica, map[uint64]bool{2: true})
	recorder.setUnrepairedAt(now, StageReplica, nil)
	require.Equal(t, []Failure{{2, StageReplica}}, recorder.GetReport().Failures)
	recorder.setUnrepairedAt(now.Add(2*repairRetention), StageReplica, nil)
	require.Empty(t, recorder.GetReport().Failures)
}

func TestReportSaysWhenItOmitsLastingFailures(t *testing.T) {
	recorder := NewRecorder()
	for tenantID := range uint64(MaxFailureCount) {
		recorder.Record(StagePacket, tenantID, errors.New("bug"))
		recorder.Record(StageReplica, tenantID, errors.New("bug"))
	}
	require.False(t, recorder.GetReport().IsTruncated)
	require.Equal(t, Failure{MaxFailureCount - 1, StageReplica}, recorder.GetReport().Failures[MaxFailureCount-1])
	recorder.Record(StagePort, 1, errors.New("bug"))
	require.True(t, recorder.GetReport().IsTruncated)
	require.Len(t, recorder.GetReport().Failures, MaxFailureCount)
}

func TestOnlyTestFilesSetAnInjector(t *testing.T) {
	var callers []string
	for _, directory := range []string{"../../../cmd", "../../../internal"} {
		require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			content, err := os.ReadFile(path)
			if bytes.Contains(content, []byte("SetInjectorForTest")) {
				callers = append(callers, path)
			}
			return err
		}))
	}
	require.Equal(t, []string{"../../../internal/base/containment/injection.go"}, callers)
}
