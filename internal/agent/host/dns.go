package host

import "time"

// StartTCPQuery resolves a DNS message from a TCP connection of the VM. respond gets the response, or nil if the query was
// dropped. It must not block or call the Host, and is never called if the host stops first.
func (e *Endpoint) StartTCPQuery(message []byte, respond func(response []byte)) {
	step := e.host.beginStep()
	if step == nil {
		respond(nil)
		return
	}
	defer step.end()
	step.machine.ReceiveTCPQuery(step.now, e.portID, message, respond, step)
}

// FinishUpstreamQuery takes the result of a call of the ForwardDNSQuery in Config.Limits.
func (h *Host) FinishUpstreamQuery(token uint32, response []byte, hasFailed bool) {
	if step := h.beginStep(); step != nil {
		step.machine.FinishUpstreamQuery(step.now, token, response, hasFailed, step)
		step.end()
	}
}

// RequestUpstreamPermission reports whether the query of a call of ForwardDNSQuery may be sent again. It returns false if no
// gateway has answered within timeout.
func (h *Host) RequestUpstreamPermission(token uint32, timeout time.Duration) bool {
	step := h.beginStep()
	if step == nil {
		return false
	}
	permissions := make(chan bool, 1)
	step.machine.RequestUpstreamPermission(step.now, token, func(isPermitted bool) { permissions <- isPermitted }, step)
	step.end()
	select {
	case isPermitted := <-permissions:
		return isPermitted
	case <-time.After(timeout):
		return false
	}
}
