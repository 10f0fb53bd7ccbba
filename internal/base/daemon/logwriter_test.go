package daemon

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedLogDelaysOneRecordAndReportsItsLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer, startedAt := newLogWriter(), time.Now()
		go func() {
			writer.copyRecords(output)
			output.Close()
		}()
		for range 1 + maxQueuedRecordCount + 7 {
			_, err := writer.Write([]byte("line\n"))
			require.NoError(t, err)
		}
		require.Equal(t, logWriteTimeout, time.Since(startedAt))
		close(writer.records)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, 1+maxQueuedRecordCount, strings.Count(string(content), "line\n"))
		require.Contains(t, string(content), `"record_count":7`)
	})
}

func TestFlushWaitsForABlockedLogUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer, startedAt := newLogWriter(), time.Now()
		go writer.copyRecords(output)
		defer close(writer.records)
		const blockedDuration = logFlushTimeout + time.Second
		time.AfterFunc(blockedDuration, func() { reader.Close() })
		_, err := writer.Write([]byte("line\n"))
		require.NoError(t, err)
		for _, expected := range []time.Duration{logWriteTimeout + logFlushTimeout, blockedDuration} {
			writer.flushRecords()
			require.Equal(t, expected, time.Since(startedAt))
		}
	})
}
