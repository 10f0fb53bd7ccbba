package audit

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"fathom.example/fathom/internal/base/durable/pebblefs"
)

// formatVersion covers the keys and values. It is stored in the name of a marker file, so that it can be
// checked before Pebble modifies the directory.
const (
	formatVersion    = "1"
	formatMarkerName = "audit-format"
)

// checkFormat reports whether directory has a marker. One without it is new.
func checkFormat(fileSystem vfs.FS, directory string) (exists bool, err error) {
	version, err := atomicfs.ReadMarker(fileSystem, directory, formatMarkerName)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	if version != "" && version != formatVersion {
		return true, fmt.Errorf("%w %s, expected %s: run the release that wrote it",
			pebblefs.ErrUnsupportedFormat, version, formatVersion)
	}
	return version != "", pebblefs.CheckFormat(fileSystem, directory)
}

// writeFormatMarker does nothing if the marker exists. It takes a FailStopFS, because Move panics if a sync fails.
func writeFormatMarker(fileSystem *pebblefs.FailStopFS, directory string) error {
	marker, version, err := atomicfs.LocateMarker(fileSystem, directory, formatMarkerName)
	if err != nil {
		return err
	}
	if version == "" {
		err = marker.Move(formatVersion)
	}
	return errors.Join(err, marker.Close())
}
