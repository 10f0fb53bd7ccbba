package simhost

import (
	"sync"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/harness/history"
)

// hostServers holds the servers that a host uses.
type hostServers struct {
	mutex    sync.Mutex
	frontend string
	gateways core.ActiveGateways
}

// recordServers runs change, and writes the resulting servers to the recording.
func (h *simulatedHost) recordServers(leaveReason string, change func(*hostServers)) {
	servers := &h.servers
	servers.mutex.Lock()
	defer servers.mutex.Unlock()
	change(servers)
	event := &simv1.HostServers{Host: h.number, Time: history.Now(), Frontend: servers.frontend, LeaveReason: leaveReason}
	for _, gateway := range servers.gateways {
		if gateway.IsValid() {
			event.Gateways = append(event.Gateways, gateway.String())
		}
	}
	h.simulator.recorder.recordEvent(&simv1.Event{Event: &simv1.Event_HostServers{HostServers: event}})
}

func (h *simulatedHost) recordSessionEnd(reason string) {
	h.recordServers(reason, func(servers *hostServers) { servers.frontend = "" })
}

func (h *simulatedHost) recordGateways(gateways core.ActiveGateways) {
	h.recordServers("", func(servers *hostServers) { servers.gateways = gateways })
}
