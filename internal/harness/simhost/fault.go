package simhost

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/network/backendhealth"
)

const maxFaultDelay = 10 * time.Second

// faultState is the injected fault of one host.
type faultState struct {
	// current is nil for a healthy host.
	current atomic.Pointer[simv1.HostFault]
	control controlGate

	// mutex guards the fields below, and serializes changes of the fault.
	mutex  sync.Mutex
	filter *underlayFilter
	// openIntervals are the history records of the current fault.
	openIntervals []*simv1.Fault
	// snapshot is that of the last validated rollback.
	snapshot diskSnapshot
}

// validateFault checks that fault can be applied to the host.
func (h *simulatedHost) validateFault(fault *simv1.HostFault) error {
	h.faults.mutex.Lock()
	defer h.faults.mutex.Unlock()
	if fault.GetDisk() != simv1.DiskFault_DISK_FAULT_UNSPECIFIED && !fault.GetCrashed() {
		return fmt.Errorf("disk %s: needs crashed", fault.GetDisk())
	}
	if fault.GetDisk() == simv1.DiskFault_DISK_FAULT_ROLLBACK {
		if err := h.loadSnapshot(); err != nil {
			return fmt.Errorf("disk %s: %w", fault.GetDisk(), err)
		}
	}
	return errors.Join(
		checkRange("disk", fault.GetDisk(), simv1.DiskFault_DISK_FAULT_UNSPECIFIED, simv1.DiskFault_DISK_FAULT_WIPE),
		checkRange("loss", fault.GetLoss(), 0, 1),
		checkRange("duplication", fault.GetDuplication(), 0, 1),
		checkRange("delay", fault.GetDelay(), 0, int64(maxFaultDelay)))
}

// setFault replaces the host's fault with a validated one, and records the intervals of both.
func (h *simulatedHost) setFault(fault *simv1.HostFault) error {
	state := &h.faults
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if fault.SizeVT() == 0 {
		fault = nil
	}
	endedIntervals := state.openIntervals
	state.openIntervals = h.listFaultIntervals(fault)
	h.simulator.recorder.recordFaults(state.openIntervals)

	wasCrashed := state.current.Swap(fault).GetCrashed()
	state.control.setCuts(fault.GetCutControlIn() || fault.GetPaused(), fault.GetCutControlOut() || fault.GetPaused())
	h.replaceUnderlayFilter(fault)
	var err error
	switch {
	case fault.GetCrashed():
		err = h.crash(fault.Disk, wasCrashed)
	case wasCrashed:
		err = h.agent.Start()
	}
	for _, interval := range endedIntervals {
		interval.EndTime = history.Now()
	}
	h.simulator.recorder.recordFaults(endedIntervals)
	return err
}

func (h *simulatedHost) crash(disk simv1.DiskFault, wasCrashed bool) error {
	if !wasCrashed {
		h.agent.Crash()
		h.sessionStartTime.Store(0)
	}
	switch disk {
	case simv1.DiskFault_DISK_FAULT_ROLLBACK:
		return h.agent.ReplaceSavedState(h.faults.snapshot.State)
	case simv1.DiskFault_DISK_FAULT_WIPE:
		return h.agent.ReplaceSavedState(nil)
	default:
		return nil
	}
}

// answerHealthProbe is core.Config.StartHealthProbe.
func (h *simulatedHost) answerHealthProbe(core.HealthProbe) (_ backendhealth.Status, isFinished bool) {
	if h.faults.current.Load().GetFailChecks() {
		return backendhealth.Status{Reason: backendhealth.ConnectionRefused}, true
	}
	return backendhealth.Status{Reason: backendhealth.Passed}, true
}

// recordOpenFaults writes the current fault to a recording that has just started.
func (h *simulatedHost) recordOpenFaults() {
	h.faults.mutex.Lock()
	defer h.faults.mutex.Unlock()
	h.simulator.recorder.recordFaults(h.faults.openIntervals)
}

// listFaultIntervals returns one history record, starting now, for each effect of fault.
func (h *simulatedHost) listFaultIntervals(fault *simv1.HostFault) []*simv1.Fault {
	if fault == nil {
		return nil
	}
	effects := []struct {
		active bool
		kind   simv1.FaultKind
		plane  simv1.Plane
	}{
		{fault.CutControlIn || fault.CutControlOut, simv1.FaultKind_FAULT_KIND_PARTITION, simv1.Plane_PLANE_CONTROL},
		{fault.CutDataIn || fault.CutDataOut, simv1.FaultKind_FAULT_KIND_PARTITION, simv1.Plane_PLANE_DATA},
		{fault.CutDirect, simv1.FaultKind_FAULT_KIND_PARTITION, simv1.Plane_PLANE_DIRECT},
		{fault.Loss > 0, simv1.FaultKind_FAULT_KIND_LOSS, simv1.Plane_PLANE_DATA},
		{fault.Duplication > 0, simv1.FaultKind_FAULT_KIND_DUPLICATION, simv1.Plane_PLANE_DATA},
		{fault.Delay > 0, simv1.FaultKind_FAULT_KIND_DELAY, simv1.Plane_PLANE_DATA},
		{active: fault.FailChecks, kind: simv1.FaultKind_FAULT_KIND_FAILED_CHECKS},
		{active: fault.Paused, kind: simv1.FaultKind_FAULT_KIND_PAUSE},
		{active: fault.Crashed, kind: simv1.FaultKind_FAULT_KIND_KILL},
		{active: fault.Disk == simv1.DiskFault_DISK_FAULT_ROLLBACK, kind: simv1.FaultKind_FAULT_KIND_DISK_ROLLBACK},
		{active: fault.Disk == simv1.DiskFault_DISK_FAULT_WIPE, kind: simv1.FaultKind_FAULT_KIND_DISK_WIPE},
	}
	var intervals []*simv1.Fault
	for _, effect := range effects {
		if effect.active {
			intervals = append(intervals, &simv1.Fault{
				Kind:         effect.kind,
				Plane:        effect.plane,
				Role:         simv1.Role_ROLE_HOST,
				Hosts:        []uint32{h.number},
				StartTime:    history.Now(),
				SnapshotTime: h.faults.snapshot.Time,
				Delay:        fault.Delay,
				IsOneWay:     fault.CutControlIn != fault.CutControlOut,
			})
		}
	}
	return intervals
}
