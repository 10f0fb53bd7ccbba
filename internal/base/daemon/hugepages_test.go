package daemon

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var discardedObject []byte

func getPeakResidentBytes(t *testing.T) int64 {
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Maxrss << 10
}

// The runtime clears all of an ordinary object whose address range overlaps that of a freed one.
func TestRequestHugePagesMakesNoPageResident(t *testing.T) {
	const length = 512 << 20
	discardedObject = bytes.Repeat([]byte{1}, length/16)
	discardedObject = nil
	runtime.GC()
	peakBefore := getPeakResidentBytes(t)
	RequestHugePages(length)
	require.Less(t, getPeakResidentBytes(t)-peakBefore, int64(length/4))
}
