package cli

import "runtime/debug"

// getBuildVersion returns the module version that the Go toolchain recorded, which names the commit, and the Go version.
func getBuildVersion() string {
	info, found := debug.ReadBuildInfo()
	if !found {
		return "unknown"
	}
	return info.Main.Version + " (" + info.GoVersion + ")"
}
