package feature

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"sync"
)

// OldestSupported is the lowest version of a process that may work beside this build, and of a cluster in which this
// build accepts writes. Log entries and snapshots of lower versions remain readable.
const OldestSupported = Version5

// packageVersion is set by the linker in a package build.
var packageVersion string

// GetRelease returns the name of this build: the package's version, or else the one that the Go toolchain recorded.
var GetRelease = sync.OnceValue(func() string {
	var moduleVersion string
	if info, found := debug.ReadBuildInfo(); found {
		moduleVersion = info.Main.Version
	}
	return cmp.Or(packageVersion, moduleVersion, "unknown")
})

// Build is what a daemon declares about its program.
type Build struct {
	Release string
	// Version is the highest that the program supports.
	Version Version
}

// DecodeBuild returns the build of a daemon that has declared release and version. Early releases declare neither.
func DecodeBuild(release string, version uint32) Build {
	return Build{Release: cmp.Or(release, "unknown"), Version: max(Version(version), Version1)}
}

// CheckSupported returns an error unless a process with this build may work beside this one. Its text continues a
// sentence whose subject is that process.
func (b Build) CheckSupported() error {
	if b.Version < OldestSupported {
		return fmt.Errorf("runs release %s with feature version %d: expected at least feature version %d; upgrade it",
			b.Release, b.Version, OldestSupported)
	}
	return nil
}
