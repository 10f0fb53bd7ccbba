package client

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// DownloadBackup writes a backup of the cluster to output and returns its size.
// It tries other controllers until the first byte arrives. After an error the output is incomplete.
func (c *Client) DownloadBackup(ctx context.Context, output io.Writer) (byteCount int64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.selectBackupStream(ctx)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	for hasMessage := true; hasMessage; hasMessage = stream.Receive() {
		count, err := output.Write(stream.Msg().GetData())
		byteCount += int64(count)
		if err != nil {
			return byteCount, fmt.Errorf("write backup: %w", err)
		}
	}
	return byteCount, stream.Err()
}

type backupStream = connect.ServerStreamForClient[fathomv1.BackupResponse]

// selectBackupStream returns the first stream with a message. It asks a further controller after an internal error or
// the timeout, because either may come from one controller's disk. Earlier calls continue until ctx ends, because a
// large backup can take longer than the timeout. No call retries after the timeout.
func (c *Client) selectBackupStream(ctx context.Context) (*backupStream, error) {
	type openResult struct {
		stream  *backupStream
		err     error
		isFirst bool
	}
	maxCount := len(c.transport.endpoints)
	results := make(chan openResult, maxCount)
	idleEndpoints := c.listBackupEndpoints()
	isFirstPending := true
	deadline := time.Now().Add(c.timeout)
	for startedCount, failedCount := 0, 0; ; {
		if startedCount < maxCount {
			isFirst := startedCount == 0
			startedCount++
			go func() {
				stream, err := c.openBackupStream(ctx, deadline, idleEndpoints)
				results <- openResult{stream, err, isFirst}
			}()
		}
		select {
		case <-time.After(c.timeout + minAttemptDuration): // The margin lets a call that is only retrying fail first.
		case result := <-results:
			isFirstPending = isFirstPending && !result.isFirst
			if connect.CodeOf(result.err) == connect.CodeUnavailable && isFirstPending {
				startedCount-- // The first call may be stalled, so the others are asked until they return.
				sleep(ctx, minAttemptDuration)
				continue
			}
			if connect.CodeOf(result.err) != connect.CodeInternal {
				maxCount = startedCount
			}
			if failedCount++; result.err == nil || failedCount == maxCount {
				return result.stream, result.err
			}
		}
	}
}

// listBackupEndpoints returns a queue of all controllers, in which the first has no recent failure.
func (c *Client) listBackupEndpoints() chan *endpoint {
	endpoints := c.transport.endpoints
	firstIndex := slices.Index(endpoints, c.transport.selectEndpoint())
	queue := make(chan *endpoint, len(endpoints))
	for _, target := range slices.Concat(endpoints[firstIndex:], endpoints[:firstIndex]) {
		queue <- target
	}
	return queue
}

// openBackupStream returns a stream that has received its first message. Each attempt takes one of idleEndpoints, so
// that a stalled controller holds only one call.
func (c *Client) openBackupStream(
	ctx context.Context, deadline time.Time, idleEndpoints chan *endpoint,
) (stream *backupStream, err error) {
	failure := c.runAttempts(ctx, deadline, "", "", func() *WriteError {
		target := <-idleEndpoints
		defer func() { idleEndpoints <- target }()
		stream, err = c.Backup(withEndpoint(ctx, target), &fathomv1.BackupRequest{})
		if err != nil {
			return classifyError(err)
		}
		if stream.Receive() {
			return nil
		}
		defer stream.Close()
		if stream.Err() == nil {
			return classifyError(io.ErrUnexpectedEOF)
		}
		return classifyError(stream.Err())
	})
	if failure != nil {
		return nil, failure.Cause
	}
	return stream, nil
}
