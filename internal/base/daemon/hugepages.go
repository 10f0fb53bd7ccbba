package daemon

import (
	"errors"
	"log/slog"
	"runtime"

	"golang.org/x/sys/unix"
)

// RequestHugePages makes the next length bytes of heap growth use transparent huge pages, which saves TLB misses in a
// process that reads its heap at random. It is called at the start of a process: the runtime reuses the address
// range of a freed object, and the range keeps its advice. See journal/decisions/agent-runtime.md.
func RequestHugePages(length int) {
	// The kernel refuses a mapping that approaches the machine's memory, although no page of it is used.
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // It fails only for an invalid pointer.
	region := make([]byte, min(length, int(machine.Totalram)*int(machine.Unit)/4))
	// MADV_DONTNEED frees the small pages that the runtime may have used to clear the region.
	if err := errors.Join(unix.Madvise(region, unix.MADV_DONTNEED),
		unix.Madvise(region, unix.MADV_HUGEPAGE)); err != nil {
		slog.Debug("huge pages are not available", "error", err)
	}
	runtime.GC()
}
