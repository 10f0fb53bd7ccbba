package history

// A run that continues on the tenants of earlier runs needs their writes, but no other record: the simulators have
// started a new recording.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// earlierDirectoryName is the subdirectory of a history that holds the drivers' files of earlier runs.
const earlierDirectoryName = "earlier"

// LinkEarlierFiles makes the files of source in the history earlierDirectory, its own earlier ones included, earlier
// files of the history in directory. Both must be on one file system.
func LinkEarlierFiles(earlierDirectory, directory, source string) error {
	files, err := ListFiles(earlierDirectory)
	if err != nil {
		return err
	}
	directory = filepath.Join(directory, earlierDirectoryName)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, file := range files {
		if file.Header.Source != source {
			continue
		}
		if err := os.Link(file.Path, filepath.Join(directory, filepath.Base(file.Path))); err != nil {
			return err
		}
	}
	return nil
}

func listEarlierFiles(directory string) ([]File, error) {
	files, err := indexFiles(filepath.Join(directory, earlierDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for index := range files {
		files[index].isEarlier = true
	}
	return files, err
}

// restrictToWrites returns a visitor that gets only writes, without a due time: their own run has measured them.
func (v Visitor) restrictToWrites() Visitor {
	if v.Event == nil {
		return Visitor{}
	}
	return Visitor{SelectsTenant: v.SelectsTenant, Event: func(event *simv1.Event) {
		if write := event.GetWrite(); write != nil {
			write.DueTime = 0
			v.Event(event)
		}
	}}
}
