package output

import (
	"bytes"
	"io"
	"runtime"
	"sync"
)

// rowsPerBlock is the number of rows that one goroutine formats at a time.
const rowsPerBlock = 2048

// writeBlocks writes the text of rowCount rows in order. It calls formatBlock concurrently, each time for the rows from
// first to before end, because formatting is three quarters of the time of a long list.
func writeBlocks(writer io.Writer, rowCount int, formatBlock func(buffer *bytes.Buffer, first, end int)) {
	buffers := make([]bytes.Buffer, runtime.GOMAXPROCS(0))
	for next := 0; next < rowCount; {
		var workers sync.WaitGroup
		for index := 0; index < len(buffers) && next < rowCount; index, next = index+1, next+rowsPerBlock {
			first := next
			workers.Go(func() { formatBlock(&buffers[index], first, min(first+rowsPerBlock, rowCount)) })
		}
		workers.Wait()
		for index := range buffers {
			_, _ = buffers[index].WriteTo(writer) // The caller's Flush returns the error.
		}
	}
}
