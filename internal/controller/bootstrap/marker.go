package bootstrap

import (
	"errors"
	"io/fs"
	"os"
	"strings"

	"fathom.example/fathom/internal/base/durable"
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
	return durable.WriteFile(m.path, []byte(clusterID+"\n"), 0o644)
}
