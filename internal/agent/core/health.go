package core

// A host probes its own guests, and tells the gateways that ask. Health is no version and is not saved: after a boot, a
// move or a restart, a backend takes no new flow until one probe has passed, and keeps the flows that it has.
// See journal/decisions/backend-health.md.

import (
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/backendhealth"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// A guest that hangs just after a probe is unhealthy after probeInterval + 2*HealthProbeTimeout, which must be below 3 s.
	probeInterval = time.Second
	// HealthProbeTimeout is the time in which a probe must pass.
	HealthProbeTimeout = 800 * time.Millisecond
	// confirmationInterval replaces probeInterval after a result that contradicts the health.
	confirmationInterval = 500 * time.Millisecond
)

// HealthCheck is what a probe asks of a guest.
type HealthCheck struct {
	// Source is a router address, so a probe needs neither an address of the subnet nor a firewall rule.
	Source netip.Addr
	Target netip.AddrPort
	// Path is that of an HTTP request. If it is empty, a TCP handshake suffices.
	Path string
}

// HealthProbe is one run of a HealthCheck.
type HealthProbe struct {
	HealthCheck
	PortID uint64
	token  uint64
}

// healthMonitor is the state of one check of one port. Load balancers with equal checks share it.
type healthMonitor struct {
	check       HealthCheck
	balancerIDs []uint64
	status      backendhealth.Status
	// isContradicted is true if the last result alone would have changed the health.
	isContradicted bool
	// token identifies the running probe, and is 0 between probes.
	token     uint64
	startedAt Time
	// dueAt is the timeout of the running probe, or else the start of the next.
	dueAt Time
}

// recordResult ends the running probe. The health changes after two equal results, or after the first pass.
func (m *healthMonitor) recordResult(result backendhealth.Status) {
	isStarting := m.status.Reason == backendhealth.Starting
	isPass := result.Reason == backendhealth.Passed
	isDecisive := isStarting && isPass || !isStarting && isPass == (m.status.Reason == backendhealth.Passed)
	m.token = 0
	m.isContradicted = !isDecisive && !m.isContradicted
	if m.isContradicted {
		m.dueAt = m.startedAt + confirmationInterval
	} else {
		m.status, m.dueAt = result, m.startedAt+probeInterval
	}
}

// getHealthCheck returns the check of balancer for p. A passthrough backend must answer at the load balancer's address, as it
// must for clients, so only the guest that holds a virtual IP passes. A port that forwards need not have that address.
func (p *Port) getHealthCheck(balancer *model.Balancer) HealthCheck {
	address := balancer.Address
	index := slices.IndexFunc(p.Addresses, func(own netip.Addr) bool { return own.Is4() == address.Is4() })
	if index < 0 || !balancer.IsPassthrough || p.Message.IpForwarding {
		index = max(index, 0)
		address = p.Addresses[index]
	}
	return HealthCheck{p.Routers[index], netip.AddrPortFrom(address, balancer.HealthCheck.Port), balancer.HealthCheck.Path}
}

// IsHealthCheckTarget reports whether the host probes the guest at source.
func (p *Port) IsHealthCheckTarget(source netip.AddrPort) bool {
	return len(p.Addresses) > 0 && slices.ContainsFunc(p.Balancers, func(balancer *model.Balancer) bool {
		return balancer.HealthCheck.Port != 0 && p.getHealthCheck(balancer).Target == source
	})
}

// getCheckStatus returns the health for a load balancer, whether or not the guest is attached.
func (p *port) getCheckStatus(balancerID uint64) backendhealth.Status {
	for _, monitor := range p.healthMonitors {
		if slices.Contains(monitor.balancerIDs, balancerID) {
			return monitor.status
		}
	}
	if slices.ContainsFunc(p.Balancers, func(balancer *model.Balancer) bool {
		return balancer.ID == balancerID && balancer.HealthCheck.Port == 0
	}) {
		return backendhealth.Status{Reason: backendhealth.NoCheck}
	}
	return backendhealth.Status{Reason: backendhealth.Starting}
}

// isHealthy reports whether the health check lets p take a new flow of a load balancer.
func (p *port) isHealthy(balancerID uint64) bool {
	reason := p.getCheckStatus(balancerID).Reason
	return reason == backendhealth.Passed || reason == backendhealth.NoCheck
}

// hasFailed reports whether p fails the health check. Unlike !isHealthy, it is false while the health is unknown.
func (p *port) hasFailed(balancerID uint64) bool {
	return p.getCheckStatus(balancerID).GetState() == backendhealth.StateUnhealthy
}

func (p *port) hasGuest() bool { return p.isAttached && !p.lacksCarrier }

func (p *port) getBackendStatus(now Time, balancerID uint64) backendhealth.Status {
	switch {
	case p.isAboutToAttach(now):
		return backendhealth.Status{Reason: backendhealth.Starting}
	case !p.hasGuest():
		return backendhealth.Status{Reason: backendhealth.Detached}
	}
	return p.getCheckStatus(balancerID)
}

// updateHealthMonitors follows each change of the description or the attachment of p. An unchanged check keeps its state.
func (h *hostTables) updateHealthMonitors(now Time, p *port) {
	previous := p.healthMonitors
	p.healthMonitors = nil
	for _, balancer := range p.Balancers {
		if balancer.HealthCheck.Port == 0 || !p.isAttached || len(p.Addresses) == 0 {
			continue
		}
		check := p.getHealthCheck(balancer)
		hasCheck := func(monitor healthMonitor) bool { return monitor.check == check }
		index := slices.IndexFunc(p.healthMonitors, hasCheck)
		if index < 0 {
			monitor := healthMonitor{check: check, status: backendhealth.Status{Reason: backendhealth.Starting}, dueAt: now}
			if previousIndex := slices.IndexFunc(previous, hasCheck); previousIndex >= 0 {
				monitor = previous[previousIndex]
				monitor.balancerIDs = nil
			}
			index, p.healthMonitors = len(p.healthMonitors), append(p.healthMonitors, monitor)
			h.probesDueAt = getEarlier(h.probesDueAt, monitor.dueAt)
		}
		p.healthMonitors[index].balancerIDs = append(p.healthMonitors[index].balancerIDs, balancer.ID)
	}
}

// runHealthProbes starts the probes that are due, and fails those that have timed out.
func (h *hostTables) runHealthProbes(now Time) {
	for _, entry := range h.ports.Entries() {
		for index := range entry.Value.healthMonitors {
			monitor := &entry.Value.healthMonitors[index]
			if monitor.dueAt <= now && monitor.token != 0 {
				monitor.recordResult(backendhealth.Status{Reason: backendhealth.TimedOut})
			}
			if monitor.dueAt <= now {
				h.startHealthProbe(now, entry.Key, monitor)
			}
			h.probesDueAt = getEarlier(h.probesDueAt, monitor.dueAt)
		}
	}
}

func (h *hostTables) startHealthProbe(now Time, portID uint64, monitor *healthMonitor) {
	h.lastProbeToken++
	monitor.token, monitor.startedAt, monitor.dueAt = h.lastProbeToken, now, now+HealthProbeTimeout
	result, isFinished := backendhealth.Status{Reason: backendhealth.Passed}, true
	if h.config.StartHealthProbe != nil {
		result, isFinished = h.config.StartHealthProbe(HealthProbe{monitor.check, portID, monitor.token})
	}
	if isFinished {
		monitor.recordResult(result)
	}
}

// FinishHealthProbe takes the result of a probe. It ignores one that has timed out, or whose check or guest is gone.
func (m *Machine) FinishHealthProbe(probe HealthProbe, result backendhealth.Status) {
	if p := m.ports.Get(probe.PortID); p != nil {
		for index := range p.healthMonitors {
			if monitor := &p.healthMonitors[index]; monitor.token == probe.token {
				monitor.recordResult(result)
				m.probesDueAt = getEarlier(m.probesDueAt, monitor.dueAt)
			}
		}
	}
}

// CountBackends returns the number of pairs of a port and one of its load balancers, by backendhealth.Status.GetState.
func (m *Machine) CountBackends(now Time) map[string]int {
	counts := map[string]int{backendhealth.StateHealthy: 0, backendhealth.StateUnhealthy: 0, backendhealth.StateUnknown: 0}
	for _, entry := range m.ports.Entries() {
		for _, balancer := range entry.Value.Balancers {
			counts[entry.Value.getBackendStatus(now, balancer.ID).GetState()]++
		}
	}
	return counts
}

// answerHealthQuery answers a geneve.ControlHealthQuery by the way that it came.
func (h *hostTables) answerHealthQuery(now Time, source netip.AddrPort, header geneve.Header, body []byte, output Output) {
	gateway, padding := geneve.CutRelayAddress(body)
	if len(padding) < backendhealth.EncodedLength || header.Flags&geneve.FlagReply != 0 {
		h.dropOnHost(now, header.TenantID, packet.DropMalformed)
		return
	}
	status := backendhealth.Status{Reason: backendhealth.PortMissing}
	if p := h.findDestination(&header); p != nil {
		status = p.getBackendStatus(now, header.OpenerPortID)
	}
	header.Flags, header.HopCount = geneve.FlagReply, 0
	h.sendDatagram(source, &header, status.AppendTo(geneve.AppendRelayAddress(nil, gateway)), output)
}
