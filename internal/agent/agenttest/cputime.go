package agenttest

import (
	"syscall"
	"time"
)

// ReadProcessCPUTime returns the user and system time of this process.
func ReadProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
