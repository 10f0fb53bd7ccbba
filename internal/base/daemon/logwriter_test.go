package daemon

import (
	"bufio"
	"io"
	"log/slog"
	"strings"
	"syscall"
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

func TestRequiredRecordIsEitherWrittenOrRefused(t *testing.T) {
	for _, queuedCount := range []int{1, 1 + maxQueuedRecordCount} {
		synctest.Test(t, func(t *testing.T) {
			reader, output := io.Pipe()
			writer := newLogWriter()
			go writer.copyRecords(output)
			defer close(writer.records)
			for range queuedCount {
				_, _ = writer.Write([]byte("."))
			}
			startedAt := time.Now()
			_, err := requiredWriter{writer}.Write([]byte("refused"))
			require.ErrorIs(t, err, errLogBlocked)
			require.Equal(t, requiredRecordTimeout, time.Since(startedAt))

			var content strings.Builder
			time.AfterFunc(requiredRecordTimeout/2, func() { _, _ = io.Copy(&content, reader) })
			_, err = requiredWriter{writer}.Write([]byte("written"))
			require.NoError(t, err)
			synctest.Wait()
			require.Equal(t, strings.Repeat(".", queuedCount)+"written", content.String())

			require.NoError(t, reader.CloseWithError(syscall.ENOSPC))
			_, err = requiredWriter{writer}.Write([]byte("failed"))
			require.ErrorIs(t, err, syscall.ENOSPC)
		})
	}
}

func TestSlowLogReportsItsLossBeforeTheQueueIsEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer := newLogWriter()
		go writer.copyRecords(output)
		defer close(writer.records)
		defer reader.Close()
		logger, lines := slog.New(slog.NewJSONHandler(writer, nil)), bufio.NewScanner(reader)
		for lineCount := 0; !strings.Contains(lines.Text(), "record_count"); lineCount++ {
			require.Less(t, lineCount, 3*maxQueuedRecordCount)
			for range 3 {
				logger.Info("line")
			}
			require.True(t, lines.Scan())
		}
	})
}

func TestResumedLogHasItsRecordsAndDelaysTheCallerAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer, startedAt := newLogWriter(), time.Now()
		go writer.copyRecords(output)
		defer close(writer.records)
		defer reader.Close()
		buffer := make([]byte, 1)
		for _, line := range []string{"a", "b"} {
			copy(buffer, line) // A handler reuses its buffer.
			_, err := writer.Write(buffer)
			require.NoError(t, err)
		}
		content := make([]byte, 2)
		_, err := io.ReadFull(reader, content)
		require.NoError(t, err)
		require.Equal(t, "ab", string(content))
		synctest.Wait()
		_, err = writer.Write(buffer)
		require.NoError(t, err)
		require.Equal(t, 2*logWriteTimeout, time.Since(startedAt))
	})
}
