package feature

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// secondRelease is the only release in use that does not declare its name.
const secondRelease = "c72763b"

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

// DecodeBuild returns the build of a daemon that has declared release and version, which may be zero values.
func DecodeBuild(release string, version uint32) Build {
	return Build{Release: cmp.Or(release, secondRelease), Version: max(Version(version), Version2)}
}
