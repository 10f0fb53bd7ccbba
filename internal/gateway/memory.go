package gateway

import (
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/base/daemon"
)

const (
	// gcPercent is low because the replica has few pointers, so that a collection is cheap.
	gcPercent = 25
	// The first hugeRegionCount * hugeRegionBytes of heap hold about 4,000,000 ports.
	hugeRegionCount = 16
	hugeRegionBytes = 64 << 20
)

// configureHeap makes later allocations use transparent huge pages, because a lookup among millions of
// ports otherwise misses the TLB at each step (journal/gateway-packet-path.md). The Go runtime has no
// setting for that. It never unmaps its heap and allocates at the lowest free address, so advice for
// memory that is allocated and freed untouched applies to whatever is allocated next.
var configureHeap = sync.OnceFunc(func() {
	daemon.SetDefaultGCPercent(gcPercent)
	regions := make([][]byte, hugeRegionCount)
	for index := range regions {
		regions[index] = make([]byte, hugeRegionBytes)
		if err := unix.Madvise(regions[index], unix.MADV_HUGEPAGE); err != nil {
			slog.Info("transparent huge pages are unavailable", "error", err)
			break
		}
	}
	runtime.KeepAlive(regions)
	debug.FreeOSMemory()
})
