package faults

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/history"
)

// externalSource names the history file that holds the declared faults.
const externalSource = "external-faults"

// declarationTolerance is how far outside the measured period a declared fault may start.
const declarationTolerance = time.Hour

// outageTolerance is how long after a restart the harness may first have seen the process as not ready.
const outageTolerance = time.Second

var restartKinds = []workload.Keyword{workload.FaultKill, workload.FaultStop, workload.FaultRollback, workload.FaultWipe}

var processNamePattern = regexp.MustCompile(`^(controller|frontend|gateway|simhost)-[1-9][0-9]*$`)

// declaration is one fault that someone else applied. Times are Unix seconds on the driver's clock.
type declaration struct {
	Kind    workload.Keyword `yaml:"kind"`
	Targets []string         `yaml:"targets"`
	// Start is a time before the injection.
	Start float64 `yaml:"start"`
	// End is a time after the fault was undone or the targets were started again; 0 if that never happened.
	End float64 `yaml:"end"`
	// Snapshot, for a rollback, is a time before the disk was copied.
	Snapshot float64       `yaml:"snapshot"`
	Delay    time.Duration `yaml:"delay"`
}

func convertUnixSeconds(seconds float64) int64 { return int64(math.Round(seconds*1e3)) * 1e6 }

// convert validates the declaration, and returns one interval per target.
func (d declaration) convert(run *record.Run) (intervals []*simv1.Fault, err error) {
	startTime, endTime, latestTime := convertUnixSeconds(d.Start), convertUnixSeconds(d.End), run.StartTime+int64(run.Duration+declarationTolerance)
	switch {
	case historyKinds[d.Kind] == 0:
		return nil, fmt.Errorf("kind: %q is not a fault of a process", d.Kind)
	case len(d.Targets) == 0:
		return nil, errors.New("targets: must not be empty")
	case startTime < run.StartTime-int64(declarationTolerance) || startTime > latestTime:
		return nil, fmt.Errorf("start: %.3f is not within %s of the run, which started at %d", d.Start, declarationTolerance, run.StartTime/1e9)
	case d.End != 0 && (endTime < startTime || endTime > latestTime):
		return nil, fmt.Errorf("end: %.3f is before start %.3f, or more than %s after the run", d.End, d.Start, declarationTolerance)
	}
	for _, name := range d.Targets {
		if !processNamePattern.MatchString(name) {
			return nil, fmt.Errorf("targets: %q must match %s", name, processNamePattern)
		}
		intervals = append(intervals, &simv1.Fault{
			Kind: historyKinds[d.Kind], Role: historyRoles[getRole(name)], Targets: []string{name}, Delay: int64(d.Delay),
			StartTime: startTime, EndTime: d.findEndTime(name, run), SnapshotTime: convertUnixSeconds(d.Snapshot),
		})
	}
	return intervals, nil
}

// findEndTime returns when the fault of the named process ended. For a restart that is when the process was ready, or 0 if it never was.
func (d declaration) findEndTime(name string, run *record.Run) int64 {
	undoTime := convertUnixSeconds(d.End)
	if undoTime == 0 || !slices.Contains(restartKinds, d.Kind) {
		return undoTime
	}
	for _, outage := range run.Outages {
		if outage.Process == name && outage.StartTime < undoTime+int64(outageTolerance) && (outage.EndTime == 0 || outage.EndTime > undoTime) {
			return outage.EndTime
		}
	}
	return undoTime
}

func getRole(processName string) workload.Keyword {
	role, _, _ := strings.Cut(processName, "-")
	return workload.Keyword(role)
}

// Declare adds the faults in the file at path to the run in directory, in place of those declared before.
func Declare(path, directory string, run *record.Run) error {
	var file struct {
		Faults []declaration `yaml:"faults"`
	}
	if err := workload.DecodeFile(path, &file); err != nil {
		return err
	}
	var intervals []*simv1.Fault
	var entries []record.Fault
	for index, fault := range file.Faults {
		converted, err := fault.convert(run)
		if err != nil {
			return fmt.Errorf("%s: faults[%d].%w", path, index, err)
		}
		intervals = append(intervals, converted...)
		last := slices.MaxFunc(converted, func(a, b *simv1.Fault) int {
			return cmp.Compare(cmp.Or(a.EndTime, math.MaxInt64), cmp.Or(b.EndTime, math.MaxInt64))
		})
		entries = append(entries, record.Fault{
			Kind: fault.Kind, Role: getRole(fault.Targets[0]), Targets: describeTargets(fault.Targets),
			StartTime: last.StartTime, UndoTime: convertUnixSeconds(fault.End), EndTime: last.EndTime,
		})
	}
	// A fixed start time gives the file a fixed name.
	historyDirectory := filepath.Join(directory, record.HistoryDirectoryName)
	previous := filepath.Join(historyDirectory, fmt.Sprintf("%s.%d%s", externalSource, run.StartTime, history.FileExtension))
	if err := os.RemoveAll(previous); err != nil {
		return err
	}
	writer, err := history.Create(historyDirectory, &simv1.Header{Source: externalSource, StartTime: run.StartTime})
	if err != nil {
		return err
	}
	for _, interval := range intervals {
		writer.AddFault(interval)
	}
	run.ExternalFaults = entries
	return errors.Join(writer.Close(), run.Save(directory))
}
