package link

import (
	"time"

	"fathom.example/fathom/internal/network/auth"
)

const maxRunningSilence = time.Second

// LinkedServer describes the last link of a frontend or gateway.
type LinkedServer struct {
	Identity    auth.Identity
	Certificate auth.PeerCertificate
	StartTimeUs int64
	// IsStopped is set if the process has announced its stop, and StartTimeUs tells it from its successor.
	IsStopped bool
	// IsRunning is set if it has not, and was heard on an open link within maxRunningSilence.
	IsRunning bool
}

// ListLinkedServers returns every server that has had a link since the hub's start, in no order.
func (h *Hub) ListLinkedServers() (servers []LinkedServer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for identity, server := range h.linkedServers {
		record := h.members[identity]
		server.IsRunning = !server.IsStopped && record != nil && record.link != nil && time.Since(record.LastContact) < maxRunningSilence
		servers = append(servers, server)
	}
	return servers
}
