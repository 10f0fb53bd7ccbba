package link

import (
	"maps"
	"slices"

	"fathom.example/fathom/internal/network/auth"
)

// LinkedServer describes the last link of a frontend or gateway.
type LinkedServer struct {
	Identity    auth.Identity
	Certificate auth.PeerCertificate
	StartTimeUs int64
	// IsStopped is set if the process has announced its stop, and StartTimeUs tells it from its successor.
	IsStopped bool
}

// ListLinkedServers returns every server that has had a link since the hub's start, in no order.
func (h *Hub) ListLinkedServers() []LinkedServer {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Values(h.linkedServers))
}
