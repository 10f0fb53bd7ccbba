package host

import (
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessioncall"
)

// probeTimeout is how long a called host waits for its own frontend before it dials the caller.
// A later answer still keeps it there, if it arrives before the caller's Greeting.
const probeTimeout = 30 * time.Millisecond

// receiveCall follows a call unless the host is using, or already dialing, a frontend that
// the call does not list as unresponsive. host.mutex must be held.
func (s *session) receiveCall(datagram []byte) {
	call := sessioncall.Open(s.instance.machine.GetPacketKeys(), s.instance.host.id, datagram)
	if call == nil {
		return
	}
	isListed := func(address string) bool {
		return slices.Contains(call.UnresponsiveKeys, sessioncall.HashAddress(address))
	}
	current := s.current
	planned := s.search.attempt
	isDialing := planned != nil && planned.isDialing
	if current != nil && !isListed(current.address) {
		return
	}
	s.instance.machine.SuspectGateways(s.instance.host.runtime.getTime(), call.SuspectedGateways)
	switch {
	case call.Address == "":
		return
	case isDialing && !isListed(planned.address):
		return
	case s.search.call != nil && !isListed(s.search.call.Address):
		return
	}
	s.search.call = call
	if planned != nil {
		planned.cancel()
	}
	s.startSearch()
	if current != nil && s.reportable == current && s.ctx.Err() == nil {
		// A write that fails leaves the probe unanswered.
		s.goroutines.Go(func() { _ = current.WriteMessage(&sessionv1.HostMessage{IsProbe: true}) })
	}
}

// receiveProbeAnswer keeps the host with its frontend, which answers only while it receives the feed.
func (s *session) receiveProbeAnswer() {
	s.withLock(func() { s.search.call = nil })
}
