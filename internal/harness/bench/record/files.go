package record

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

// The contents of a run's output directory.
const (
	FileName             = "run.json"
	HistoryDirectoryName = "history"
)

const formatVersion = 1

// Save writes run.json in directory.
func (r *Run) Save(directory string) error { return r.writeFile(filepath.Join(directory, FileName)) }

// Load reads run.json in directory.
func Load(directory string) (*Run, error) { return readFile(filepath.Join(directory, FileName)) }

func (r *Run) writeFile(path string) error {
	r.FormatVersion = formatVersion
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o644)
}

func readFile(path string) (*Run, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var run Run
	if err := json.Unmarshal(content, &run); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if run.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s: format_version %d: expected %d", path, run.FormatVersion, formatVersion)
	}
	return &run, nil
}

// ReplaceHistoryFile starts a file for events that are added after the run, in place of the source's earlier one.
func (r *Run) ReplaceHistoryFile(directory, source string) (*history.Writer, error) {
	// A fixed start time gives the file a fixed name.
	historyDirectory := filepath.Join(directory, HistoryDirectoryName)
	name := fmt.Sprintf("%s.%d%s", source, r.StartTime, history.FileExtension)
	if err := os.RemoveAll(filepath.Join(historyDirectory, name)); err != nil {
		return nil, err
	}
	return history.Create(historyDirectory, &simv1.Header{Source: source, StartTime: r.StartTime})
}
