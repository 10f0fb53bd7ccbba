package faults

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/record"
)

func declareFault(t *testing.T, declaration string) (*record.Run, error) {
	directory := t.TempDir()
	path := filepath.Join(directory, "faults.yaml")
	require.NoError(t, os.WriteFile(path, []byte("faults: [{"+declaration+"}]"), 0o644))
	run := &record.Run{StartTime: 100e9, Outages: []record.Outage{
		{Process: "controller-1", StartTime: 101e9, EndTime: 102e9},
		{Process: "controller-1", StartTime: 110e9, EndTime: 116e9},
		{Process: "controller-2", StartTime: 110e9, EndTime: 118e9},
		{Process: "controller-3", StartTime: 110e9},
		{Process: "gateway-1", StartTime: 130e9, EndTime: 140e9},
	}}
	run.Processes = []record.Process{
		{Name: "controller-4", Role: "controller", Zone: "a"},
		{Name: "controller-5", Role: "controller", Zone: "b"},
		{Name: "gateway-2", Role: "gateway", Zone: "a"},
		{Name: "simhost-1", Role: "simhost", Zone: "a"},
	}
	return run, Declare(path, directory, run)
}

func TestDeclaredRestartLastsUntilItsProcessesWereReady(t *testing.T) {
	for declaration, expectedEndTime := range map[string]int64{
		"kind: kill, targets: [controller-1]":               116e9,
		"kind: kill, targets: [controller-2, controller-1]": 118e9,
		"kind: wipe, targets: [controller-1, controller-3]": 0,
		"kind: kill, targets: [gateway-1]":                  115e9,
		"kind: partition, targets: [controller-1]":          115e9,
	} {
		run, err := declareFault(t, declaration+", start: 110, end: 115")
		require.NoError(t, err)
		require.Equal(t, []int64{115e9, expectedEndTime}, []int64{
			run.ExternalFaults[0].UndoTime, run.ExternalFaults[0].EndTime,
		}, declaration)
	}
}

func TestInvalidDeclarationIsRefused(t *testing.T) {
	for declaration, expected := range map[string]string{
		"kind: cut_direct, targets: [gateway-1], start: 110":       `faults[0].kind: "cut_direct"`,
		"kind: kill, zone: c, start: 110":                          `faults[0].zone: "c"`,
		"kind: kill, start: 110":                                   "faults[0].targets",
		"kind: kill, targets: [gateway-1], start: 110000":          "faults[0].start: 110000.000",
		"kind: kill, targets: [gateway-1], start: 110, end: 109":   "faults[0].end: 109.000",
		"kind: kill, targets: [gateway-1], start: 110, end: 11500": "faults[0].end: 11500.000",
	} {
		_, err := declareFault(t, declaration)
		require.ErrorContains(t, err, expected)
	}
}

func TestDeclaredZoneFaultAffectsItsServers(t *testing.T) {
	run, err := declareFault(t, "kind: partition, zone: a, start: 110, end: 115")
	require.NoError(t, err)
	require.Len(t, run.ExternalFaults, 2)
	require.Equal(t, []uint32{4}, run.ExternalFaults[0].TargetNumbers)
	require.Equal(t, "gateway-2", run.ExternalFaults[1].Targets)
}
