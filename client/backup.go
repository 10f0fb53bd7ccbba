package client

import (
	"context"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// DownloadBackup writes a backup of the cluster to output and returns its size.
// It tries other controllers until the first byte arrives. After an error the output is incomplete.
func (c *Client) DownloadBackup(ctx context.Context, output io.Writer) (byteCount int64, err error) {
	for range c.transport.endpoints {
		// An internal error, such as a full disk, may concern only one controller.
		if byteCount, err = c.downloadFromAvailableController(ctx, output); byteCount > 0 ||
			connect.CodeOf(err) != connect.CodeInternal {
			break
		}
	}
	return byteCount, err
}

func (c *Client) downloadFromAvailableController(ctx context.Context, output io.Writer) (byteCount int64, err error) {
	deadline := time.Now().Add(c.timeout)
	retryContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var stream *connect.ServerStreamForClient[fathomv1.BackupResponse]
	failure := c.runAttempts(retryContext, deadline, "", "", func() *WriteError {
		stream, err = c.Backup(ctx, &fathomv1.BackupRequest{})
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
		return 0, failure.Cause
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
