package geneve

import "time"

// ControlFenceQuery asks a gateway whether the host whose ID is in Version is fenced or deleted. Only in that case does
// the gateway send the header back, as a ControlFenceAnswer.
//
// A host that no gateway answers may have only retired keys. It adds that answer as the body, sealed and with FlagReturned.
// A gateway then authenticates neither, and sends the body back instead.
const (
	ControlFenceQuery  ControlType = 10
	ControlFenceAnswer ControlType = 11
)

const (
	// FenceNoticeDelay is the time after a fence by which a running host has learned of it, from a frontend or a gateway.
	// Waits count the host for that long. It covers the host's silence timeout of 1.75 s, and the 1 s between the queries
	// of a host with direct rules.
	FenceNoticeDelay = 3 * time.Second
	// FenceQueryInterval separates the queries of a host without direct rules, whose packets only an outdated gateway
	// forwards. It leaves 1 s for the fence to reach a gateway, and for the query's round trip.
	FenceQueryInterval = FenceNoticeDelay - time.Second
)
