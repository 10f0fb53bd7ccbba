package storage

import (
	"os"
	"path/filepath"
)

// HasManifest reports whether path, in the operating system's file system, is a data directory that holds a node.
func HasManifest(path string) bool {
	_, err := os.Stat(filepath.Join(path, manifestName))
	return err == nil
}
