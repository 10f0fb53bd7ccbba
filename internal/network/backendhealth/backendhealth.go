// Package backendhealth is the health of a load balancer's backend, as its host reports it to gateways and a gateway to the API.
package backendhealth

import (
	"encoding/binary"
	"fmt"
)

// Reason is why a backend has its health. The values are part of the packet format.
type Reason uint8

// Reason values.
const (
	// NotQueried is a gateway's status of a backend until its host answers or times out.
	NotQueried Reason = iota
	// Starting means that the host has not finished enough probes since a boot, a move, a restart or a change of the check.
	Starting
	// NoCheck means that the guest is attached, and the load balancer has no health check.
	NoCheck
	Passed
	ConnectionRefused
	TimedOut
	// BadHTTPStatus means that the guest answered with a status of 400 or above.
	BadHTTPStatus
	// BadResponse means that the guest closed the connection, or sent no valid HTTP header within the size limit.
	BadResponse
	Detached
	// Unbound, NoAddress and HostSilent are determined by a gateway.
	Unbound
	NoAddress
	HostSilent
	// PortMissing means that the host has not learned the backend's binding, as when it has no session.
	PortMissing
)

// The states that the API and the metrics show.
const (
	StateHealthy   = "healthy"
	StateUnhealthy = "unhealthy"
	StateUnknown   = "unknown"
)

var descriptions = [...]struct{ state, text string }{
	NotQueried:        {StateUnknown, "no gateway has an answer from its host yet"},
	Starting:          {StateUnknown, "the health check has no result yet"},
	NoCheck:           {StateUnknown, "the guest is attached, and there is no health check"},
	Passed:            {StateHealthy, "the health check passes"},
	ConnectionRefused: {StateUnhealthy, "the guest refuses the health check's connection"},
	TimedOut:          {StateUnhealthy, "the health check times out"},
	BadHTTPStatus:     {StateUnhealthy, "the health check gets HTTP status"},
	BadResponse:       {StateUnhealthy, "the health check gets no valid HTTP response"},
	Detached:          {StateUnhealthy, "no guest is attached to the port"},
	Unbound:           {StateUnhealthy, "the port is on no host"},
	NoAddress:         {StateUnhealthy, "the port has no address of the load balancer's family"},
	HostSilent:        {StateUnhealthy, "its host does not answer"},
	PortMissing:       {StateUnknown, "its host has not learned the port yet"},
}

// Status is the health of one backend of one load balancer, or the result of one probe.
type Status struct {
	Reason Reason
	// HTTPStatus is valid with BadHTTPStatus.
	HTTPStatus uint16
}

// GetState returns StateHealthy, StateUnhealthy or StateUnknown. A Reason of a later release is unknown.
func (s Status) GetState() string {
	if int(s.Reason) >= len(descriptions) {
		return StateUnknown
	}
	return descriptions[s.Reason].state
}

// String describes the reason.
func (s Status) String() string {
	switch {
	case int(s.Reason) >= len(descriptions):
		return fmt.Sprintf("its host reports reason %d", s.Reason)
	case s.Reason == BadHTTPStatus:
		return fmt.Sprintf("%s %d", descriptions[s.Reason].text, s.HTTPStatus)
	}
	return descriptions[s.Reason].text
}

// EncodedLength is the length of an encoded Status.
const EncodedLength = 3

// AppendTo appends the encoded status to body.
func (s Status) AppendTo(body []byte) []byte {
	return binary.BigEndian.AppendUint16(append(body, byte(s.Reason)), s.HTTPStatus)
}

// Decode reads the status at the start of body.
func Decode(body []byte) (status Status, isValid bool) {
	if len(body) < EncodedLength {
		return status, false
	}
	return Status{Reason: Reason(body[0]), HTTPStatus: binary.BigEndian.Uint16(body[1:])}, true
}
