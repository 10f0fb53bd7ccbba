package daemon

import (
	"errors"
	"log/slog"
	"runtime"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RequestHugePages makes the next length bytes of heap growth use transparent huge pages, which saves TLB misses in a
// process that reads its heap at random. It is called at the start of a process: the runtime reuses the address
// range of a freed object, and the range keeps its advice. See journal/decisions/agent-runtime.md.
func RequestHugePages(length int) {
	// The kernel refuses a mapping that approaches the machine's memory, although no page of it is used.
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // It fails only for an invalid pointer.
	region := allocateUncleared(min(length, int(machine.Totalram)*int(machine.Unit)/4))
	// MADV_DONTNEED frees the small pages of earlier objects in the region.
	if err := errors.Join(unix.Madvise(region, unix.MADV_DONTNEED),
		unix.Madvise(region, unix.MADV_HUGEPAGE)); err != nil {
		slog.Debug("huge pages are not available", "error", err)
	}
	runtime.GC()
}

// allocateUncleared touches only the first page. If any part of the range was used before, make would clear all of it, and so
// make length bytes resident, which can exceed a container's memory limit.
func allocateUncleared(length int) []byte {
	var builder strings.Builder
	builder.Grow(length)
	builder.WriteByte(0) // The data pointer of an empty string is unspecified.
	return unsafe.Slice(unsafe.StringData(builder.String()), length)
}
