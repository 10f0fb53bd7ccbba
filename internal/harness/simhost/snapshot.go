package simhost

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"fathom.example/fathom/internal/harness/history"
)

// diskSnapshot is a copy of a host's saved state. It is kept in a file, so that it outlasts a restart of the simulator.
type diskSnapshot struct {
	Time  int64           `json:"time"`
	State json.RawMessage `json:"state"`
}

func (h *simulatedHost) getSnapshotPath() string {
	return filepath.Join(h.simulator.snapshotDirectory, fmt.Sprintf("host-%d.json", h.number))
}

func (h *simulatedHost) snapshotDisk() error {
	h.faults.mutex.Lock()
	defer h.faults.mutex.Unlock()
	snapshotTime := history.Now()
	state, err := h.agent.ExportSavedState()
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(diskSnapshot{snapshotTime, state})
	if err = errors.Join(err, os.MkdirAll(h.simulator.snapshotDirectory, 0o700)); err != nil {
		return err
	}
	return os.WriteFile(h.getSnapshotPath(), encoded, 0o600)
}

// loadSnapshot sets h.faults.snapshot. The caller holds h.faults.mutex.
func (h *simulatedHost) loadSnapshot() error {
	encoded, err := os.ReadFile(h.getSnapshotPath())
	if err != nil {
		return fmt.Errorf("host %d has no snapshot; call SnapshotDisk first: %w", h.number, err)
	}
	return json.Unmarshal(encoded, &h.faults.snapshot)
}
