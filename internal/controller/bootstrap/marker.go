package bootstrap

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// UsageMarker is a file beside the bootstrap file that holds the cluster ID once
// the cluster has formed. It is outside the data directory, so that controllers
// whose volumes are all missing do not form the cluster a second time.
type UsageMarker struct{ path string }

// NewUsageMarker returns the marker of the bootstrap file at bootstrapPath.
func NewUsageMarker(bootstrapPath string) UsageMarker { return UsageMarker{bootstrapPath + ".used"} }

// IsSet reports whether Set has succeeded for clusterID.
func (m UsageMarker) IsSet(clusterID string) (bool, error) {
	content, err := os.ReadFile(m.path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return strings.TrimSpace(string(content)) == clusterID, err
}

// Set durably records that the cluster with clusterID has formed.
func (m UsageMarker) Set(clusterID string) error {
	if err := renameio.WriteFile(m.path, []byte(clusterID+"\n"), 0o644); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(m.path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
