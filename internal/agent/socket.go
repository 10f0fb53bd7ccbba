package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"fathom.example/fathom/api/fathom/agent/v1/agentv1connect"
	"fathom.example/fathom/internal/agent/agentclient"
	"fathom.example/fathom/internal/network/apicodec"
)

const (
	maxRequestBytes   = 16 << 10
	readHeaderTimeout = 10 * time.Second
	shutdownTimeout   = 5 * time.Second
)

// listenOnUnixSocket returns a listener that only the process's user can reach. It replaces a socket without a listener.
func listenOnUnixSocket(path string) (net.Listener, error) {
	path, err := agentclient.ResolveSocketPath(path)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o755)
	}
	if err != nil {
		return nil, fmt.Errorf("socket %q: %w", path, err)
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if connection, err := net.Dial("unix", path); err == nil {
			connection.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			os.Remove(path)
		}
	}
	// The file gets the mode that the socket has when it is bound.
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) { err = syscall.Fchmod(int(descriptor), 0o600) })
		return errors.Join(controlErr, err)
	}}
	listener, err := config.Listen(context.Background(), "unix", path)
	if err != nil {
		return nil, fmt.Errorf("socket %q: %w", path, err)
	}
	return listener, nil
}

// serveAPI serves Connect and gRPC until ctx ends and the calls in progress have finished.
func serveAPI(ctx context.Context, listener net.Listener, service agentv1connect.AgentServiceHandler) error {
	_, handler := agentv1connect.NewAgentServiceHandler(
		service,
		connect.WithReadMaxBytes(maxRequestBytes),
		connect.WithCodec(apicodec.Binary{}),
		connect.WithCodec(apicodec.JSON("json")),
		connect.WithCodec(apicodec.JSON("json; charset=utf-8")),
	)
	server := &http.Server{Handler: handler, ReadHeaderTimeout: readHeaderTimeout, Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
	}
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		return server.Close()
	}
	return nil
}
