package geneve

import "time"

// These control messages let a host without a frontend learn of its fence. Each has a FenceMessage.
const (
	// ControlFenceQuery asks a gateway whether a host is fenced, deleted or discarded by a restore.
	//
	// A host that no gateway answers may have only retired keys. It adds a ControlFenceAnswer as the body, sealed and with
	// FlagReturned. A gateway then authenticates neither, and sends the body back if it is true.
	ControlFenceQuery ControlType = 10
	// ControlFenceAnswer says that the host is one of those in the answer's epoch.
	ControlFenceAnswer ControlType = 11
	// ControlNoFenceAnswer says that the gateway knows no fence in the answer's epoch. It overrides the answers of earlier
	// epochs, so a gateway sends it only if its epoch is later than the query's.
	ControlNoFenceAnswer ControlType = 12
)

const (
	// FenceNoticeDelay is the time after a fence by which a running host has learned of it, if it reaches a frontend or a
	// current gateway. It covers the host's silence timeout of 1.75 s, and the 1 s between the queries of a host with
	// direct rules.
	FenceNoticeDelay = 3 * time.Second
	// FenceQueryInterval separates the queries of a host without direct rules, whose packets only an outdated gateway
	// forwards. It leaves 1 s for the fence to reach a gateway, and for the query's round trip.
	FenceQueryInterval = FenceNoticeDelay - time.Second
)

// FenceMessage is the content of a fence query or answer.
type FenceMessage struct {
	HostID uint64
	// Epoch is that of the host's slice in a query, and that of the gateway's state in an answer. A gateway of feature
	// version 4 repeats the query's.
	Epoch uint64
	// Nonce identifies a query, and the answer repeats it. An agent of feature version 4 sets neither it nor Epoch.
	Nonce uint64
}

// GetFenceMessage decodes the fields that SetFenceMessage sets.
func (header *Header) GetFenceMessage() FenceMessage {
	return FenceMessage{HostID: header.Version, Epoch: header.Source.Generation, Nonce: header.OpenerPortID}
}

// SetFenceMessage stores message in 64-bit fields that no kernel packet filter reads.
func (header *Header) SetFenceMessage(message FenceMessage) {
	header.Version, header.Source.Generation, header.OpenerPortID = message.HostID, message.Epoch, message.Nonce
}
