package bootstrap

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"fathom.example/fathom/internal/base/durable"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
)

// FeatureVersionFileName is the file in a controller's credentials directory that holds the cluster ID and the feature
// version with which the controller last served. It outlasts the data directory, so that the restore of an older backup
// does not return the cluster to the weaker guarantees of an earlier version.
const FeatureVersionFileName = "feature-version"

// ReadFeatureVersion returns 0 if the directory of credentials has no such file for their cluster.
func ReadFeatureVersion(credentials *auth.Credentials) (feature.Version, error) {
	path := filepath.Join(credentials.Directory(), FeatureVersionFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var clusterID string
	var version feature.Version
	if _, err := fmt.Sscan(string(content), &clusterID, &version); err != nil {
		return 0, fmt.Errorf("%s: expected a cluster ID and a feature version: %w", path, err)
	}
	if clusterID != credentials.Identity().ClusterID {
		return 0, nil
	}
	return version, nil
}

// WriteFeatureVersion durably replaces that file.
func WriteFeatureVersion(credentials *auth.Credentials, version feature.Version) error {
	content := fmt.Appendln(nil, credentials.Identity().ClusterID, version)
	return durable.WriteFile(filepath.Join(credentials.Directory(), FeatureVersionFileName), content, 0o644)
}
