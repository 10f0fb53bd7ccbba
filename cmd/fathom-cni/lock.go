package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/agent/agentclient"
	"fathom.example/fathom/internal/base/notify"
)

const lockPollInterval = 5 * time.Millisecond

// lockPort locks the byte for portName in a file beside the agent's socket. ADD holds the lock from the creation of a
// port to its attachment, so any other port without an interface is garbage. Closing the file releases the lock.
func (p *plugin) lockPort(ctx context.Context, portName string) (*os.File, error) {
	socketPath, err := agentclient.ResolveSocketPath(p.config.Socket)
	if err != nil {
		return nil, err
	}
	// The directory may be absent while the agent is stopped.
	if err := os.MkdirAll(filepath.Dir(socketPath), 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(socketPath+".cni-lock", os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(xxhash.Sum64String(portName) >> 2), Len: 1}
	for {
		err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &lock)
		if err == nil {
			return file, nil
		}
		if !errors.Is(err, unix.EAGAIN) || notify.Sleep(ctx, lockPollInterval) != nil {
			file.Close()
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("lock port %q: %w", portName, err))
		}
	}
}

// waitForAddition returns when no ADD of portName is in progress.
func (p *plugin) waitForAddition(ctx context.Context, portName string) error {
	lock, err := p.lockPort(ctx, portName)
	if err != nil {
		return err
	}
	return lock.Close()
}
