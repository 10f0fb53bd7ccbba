package host

import "context"

// ResolveTCPQuery returns the response to a DNS message from a TCP connection of the VM. It returns nil if the query was
// dropped, the host is stopped or ctx ends.
func (e *Endpoint) ResolveTCPQuery(ctx context.Context, message []byte) []byte {
	step := e.host.beginStep()
	if step == nil {
		return nil
	}
	responses := make(chan []byte, 1)
	step.machine.ReceiveTCPQuery(step.now, e.portID, message, func(response []byte) { responses <- response }, step)
	step.end()
	select {
	case response := <-responses:
		return response
	case <-ctx.Done():
		return nil
	}
}

// FinishUpstreamQuery takes the result of a call of the ForwardDNSQuery in Config.Limits.
func (h *Host) FinishUpstreamQuery(token uint32, response []byte, hasFailed bool) {
	if step := h.beginStep(); step != nil {
		step.machine.FinishUpstreamQuery(token, response, hasFailed, step)
		step.end()
	}
}
