package model

import (
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/network/geneve"
)

// ExternalPort stands for the outside in every tenant. It forwards, and has no address, tag or host.
var ExternalPort = Port{record: &portRecord{id: geneve.ExternalPortID, ipForwarding: true}}

// GetAccess returns how a port reaches the outside, or nil.
func (t *tables) GetAccess(portID uint64) *external.Access {
	return external.GetAccess(t.generic, portID)
}
