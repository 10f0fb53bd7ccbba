package faults

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/workload"
)

// externalSource names the history file that holds the declared faults.
const externalSource = "external-faults"

// declarationTolerance is how far outside the measured period a declared fault may start.
const declarationTolerance = time.Hour

// outageTolerance is how long after a restart the harness may first have seen the process as not ready.
const outageTolerance = time.Second

var processNamePattern = regexp.MustCompile(`^(controller|frontend|gateway|simhost)-[1-9][0-9]{0,5}$`)

// declaration is one fault that someone else applied. Times are Unix seconds on the driver's clock.
type declaration struct {
	Kind    workload.Keyword `yaml:"kind"`
	Targets []string         `yaml:"targets"`
	// Zone adds the controllers, frontends and gateways of a zone to Targets.
	Zone string `yaml:"zone"`
	// Peers restricts a fault of packets to the traffic with these roles.
	Peers []workload.Keyword `yaml:"peers"`
	// Start is a time before the injection.
	Start float64 `yaml:"start"`
	// End is a time after the fault was undone or the targets were started again; 0 if that never happened.
	End float64 `yaml:"end"`
	// Snapshot, for a rollback, is a time before the disk was copied.
	Snapshot float64       `yaml:"snapshot"`
	Delay    time.Duration `yaml:"delay"`
}

func convertUnixSeconds(seconds float64) int64 { return int64(math.Round(seconds*1e3)) * 1e6 }

// listTargets returns the named processes, and the servers of the zone.
func (d declaration) listTargets(run *record.Run) []string {
	targets := slices.Clone(d.Targets)
	for _, process := range run.Processes {
		if d.Zone != "" && process.Zone == d.Zone && process.Role != workload.RoleSimhost {
			targets = append(targets, process.Name)
		}
	}
	return targets
}

func (d declaration) validate(run *record.Run) error {
	startTime := convertUnixSeconds(d.Start)
	endTime := convertUnixSeconds(d.End)
	latestTime := run.StartTime + int64(run.Duration+declarationTolerance)
	switch {
	case historyKinds[d.Kind] == 0:
		return fmt.Errorf("kind: %q is not a fault of a process", d.Kind)
	case d.Zone != "" && len(d.listTargets(run)) == len(d.Targets):
		return fmt.Errorf("zone: %q has no controller, frontend or gateway", d.Zone)
	case d.Zone == "" && len(d.Targets) == 0:
		return errors.New("targets: must not be empty without zone")
	case startTime < run.StartTime-int64(declarationTolerance) || startTime > latestTime:
		return fmt.Errorf("start: %.3f is not within %s of the run, which started at %d",
			d.Start, declarationTolerance, run.StartTime/1e9)
	case d.End != 0 && (endTime < startTime || endTime > latestTime):
		return fmt.Errorf("end: %.3f is before start %.3f, or more than %s after the run",
			d.End, d.Start, declarationTolerance)
	}
	for _, name := range d.Targets {
		if !processNamePattern.MatchString(name) {
			return fmt.Errorf("targets: %q must match %s", name, processNamePattern)
		}
	}
	for _, peer := range d.Peers {
		if !slices.Contains(workload.FaultRoles, peer) {
			return fmt.Errorf("peers: %q must be one of %v", peer, workload.FaultRoles)
		}
	}
	return nil
}

// convert returns the history's interval for each target, and the run's entry for each role.
func (d declaration) convert(run *record.Run) (intervals []*simv1.Fault, entries []record.Fault) {
	for _, role := range workload.FaultRoles {
		entry := record.Fault{
			Kind:      d.Kind,
			Role:      role,
			Peers:     d.Peers,
			Delay:     d.Delay,
			StartTime: convertUnixSeconds(d.Start),
			UndoTime:  convertUnixSeconds(d.End),
		}
		var names []string
		var endTimes []int64
		for _, name := range d.listTargets(run) {
			var number uint32
			if _, err := fmt.Sscanf(name, string(role)+"-%d", &number); err != nil {
				continue
			}
			interval := &simv1.Fault{
				Kind:         historyKinds[d.Kind],
				Role:         historyRoles[role],
				Targets:      []string{name},
				PeerRoles:    convertPeers(d.Peers),
				Delay:        int64(d.Delay),
				StartTime:    entry.StartTime,
				EndTime:      d.findEndTime(name, run),
				SnapshotTime: convertUnixSeconds(d.Snapshot),
			}
			intervals = append(intervals, interval)
			names = append(names, name)
			endTimes = append(endTimes, interval.EndTime)
			entry.TargetNumbers = append(entry.TargetNumbers, number)
		}
		if len(names) == 0 {
			continue
		}
		entry.Targets = describeTargets(names)
		if !slices.Contains(endTimes, 0) {
			entry.EndTime = slices.Max(endTimes)
		}
		entries = append(entries, entry)
	}
	return intervals, entries
}

// findEndTime returns when the fault of the named process ended.
// For a restart that is when the process was ready, or 0 if it never was.
func (d declaration) findEndTime(name string, run *record.Run) int64 {
	undoTime := convertUnixSeconds(d.End)
	if undoTime == 0 || !slices.Contains(workload.RestartFaultKinds, d.Kind) {
		return undoTime
	}
	for _, outage := range run.Outages {
		if outage.Process == name && outage.StartTime < undoTime+int64(outageTolerance) &&
			(outage.EndTime == 0 || outage.EndTime > undoTime) {
			return outage.EndTime
		}
	}
	return undoTime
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
		if err := fault.validate(run); err != nil {
			return fmt.Errorf("%s: faults[%d].%w", path, index, err)
		}
		faultIntervals, faultEntries := fault.convert(run)
		intervals = append(intervals, faultIntervals...)
		entries = append(entries, faultEntries...)
	}
	writer, err := run.ReplaceHistoryFile(directory, externalSource)
	if err != nil {
		return err
	}
	for _, interval := range intervals {
		writer.AddFault(interval)
	}
	run.ExternalFaults = entries
	return errors.Join(writer.Close(), run.Save(directory))
}
