package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// access is the owner and the mode of a file.
type access struct {
	userID  int
	groupID int
	mode    os.FileMode
}

func readAccess(path string) (access, error) {
	info, err := os.Stat(path)
	if err != nil {
		return access{}, err
	}
	status := info.Sys().(*syscall.Stat_t)
	return access{userID: int(status.Uid), groupID: int(status.Gid), mode: info.Mode().Perm()}, nil
}

// findInheritedAccess returns the access for a file that root creates or replaces, so that the daemon whose
// directory it is can still read it: the owner of the replaced file, or else that of the directory.
// Nothing is inherited in a directory in which anybody could have placed the file.
func findInheritedAccess(path string, mode os.FileMode) (inherited access, found bool) {
	inherited, err := readAccess(filepath.Dir(path))
	if err != nil || os.Geteuid() != 0 || inherited.mode&0o002 != 0 {
		return access{}, false
	}
	if replaced, err := readAccess(path); err == nil {
		inherited = replaced
		if replaced.groupID != os.Getegid() {
			mode |= replaced.mode & 0o040
		}
	}
	inherited.mode = mode
	return inherited, inherited.userID != 0 || inherited.groupID != os.Getegid()
}

// InheritOwners gives everything below directory to its owner, if the caller is root. A command calls it
// after it has written a daemon's data directory by other means than this package.
func InheritOwners(directory string) error {
	owner, err := readAccess(directory)
	if err != nil || os.Geteuid() != 0 || owner.userID == 0 {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, root.Lchown(path, owner.userID, owner.groupID))
	})
}
