// Package agentclient is the client of an agent's local API.
package agentclient

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"

	"fathom.example/fathom/api/fathom/agent/v1/agentv1connect"
)

const (
	// SocketVariable is the environment variable that replaces DefaultSocketPath.
	SocketVariable = "FATHOM_AGENT_SOCKET"
	// DefaultSocketPath is where an agent serves its local API.
	DefaultSocketPath = "/run/fathom/agent.sock"
	// SocketUsage describes the flag that sets the socket's path.
	SocketUsage = "`path` of the agent's local API (default $" + SocketVariable + " or " + DefaultSocketPath + ")"
)

// ResolveSocketPath applies the defaults. The result is absolute, and so never names an abstract socket, which has no permissions.
func ResolveSocketPath(path string) (string, error) {
	return filepath.Abs(cmp.Or(path, os.Getenv(SocketVariable), DefaultSocketPath))
}

// New returns a client of the local API at socketPath, or at the default path if that is empty.
func New(socketPath string) agentv1connect.AgentServiceClient {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		path, err := ResolveSocketPath(socketPath)
		if err != nil {
			return nil, err
		}
		return new(net.Dialer).DialContext(ctx, "unix", path)
	}}
	return agentv1connect.NewAgentServiceClient(&http.Client{Transport: transport}, "http://agent")
}
