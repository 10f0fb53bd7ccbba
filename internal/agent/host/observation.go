package host

import (
	"math"

	"fathom.example/fathom/internal/agent/conntrack"
)

// QueuedAttachment is an Attachment whose VM's packets wait in a queue before they are passed to Endpoint.Send.
type QueuedAttachment interface {
	// GetObservation must neither block nor call the Host.
	GetObservation() conntrack.Observation
}

// observeGuest is a conntrack.Observer. It requires mutex.
func (h *Host) observeGuest(portID uint64) conntrack.Observation {
	endpoint := h.endpoints.Get(portID)
	if endpoint == nil {
		return conntrack.Observation{}
	}
	if queued, hasQueue := endpoint.attachment.(QueuedAttachment); hasQueue {
		return queued.GetObservation()
	}
	return conntrack.Observation{StartAge: math.MaxInt64}
}
