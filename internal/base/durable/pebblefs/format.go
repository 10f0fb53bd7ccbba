package pebblefs

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// ErrUnsupportedFormat means that a later release wrote the data. Such data is intact, and must stay where it is.
var ErrUnsupportedFormat = errors.New("unsupported format version")

// CheckFormat returns ErrUnsupportedFormat if the database at path is too recent for this build. The error of
// pebble.Open for such a database cannot be told from corruption.
func CheckFormat(fileSystem vfs.FS, path string) error {
	// pebble.Open reports a marker that is unreadable or malformed.
	marker, _ := atomicfs.ReadMarker(fileSystem, path, "format-version")
	version, _ := strconv.ParseUint(marker, 10, 64)
	if version > uint64(pebble.FormatNewest) {
		return fmt.Errorf("%w %d of the Pebble database %q, expected at most %d: run the release that wrote it",
			ErrUnsupportedFormat, version, path, uint64(pebble.FormatNewest))
	}
	return nil
}
