package daemon

import (
	"os"
	"runtime/debug"
)

// SetDefaultGCPercent sets the heap growth at which the garbage collector runs, unless GOGC is set.
func SetDefaultGCPercent(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}
