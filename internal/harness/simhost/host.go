package simhost

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/network/auth"
)

// simulatedHost is one production agent with its simulated VMs.
type simulatedHost struct {
	simulator   *simulator
	number      uint32
	id          uint64
	credentials *auth.Credentials
	agent       *host.Host
	// sessionStartTime is when the current session became synchronized, or 0.
	sessionStartTime atomic.Int64
	faults           faultState
	servers          hostServers

	// mutex guards vms and tenants.
	mutex   sync.Mutex
	vms     densemap.Map[uint64, *vm]
	tenants densemap.Map[uint64, hostTenant]
}

// hostTenant is a tenant that has a VM on the host.
type hostTenant struct {
	// reportedVersion is 0 before the first report.
	reportedVersion uint64
	vmCount         int
}

func (h *simulatedHost) newObserver() host.Observer {
	return host.Observer{
		PortAdded:        h.addPort,
		PortRemoved:      h.removePort,
		VersionsReported: h.recordVersions,
		SessionChanged:   h.setFrontend,
		SessionLeft:      h.recordSessionEnd,
		GatewaysChanged:  h.recordGateways,
	}
}

func (h *simulatedHost) setFrontend(frontend string) {
	var startTime int64
	if frontend != "" {
		startTime = history.Now()
		h.simulator.lastConnectTime.Store(startTime)
		h.recordServers("", func(servers *hostServers) { servers.frontend = frontend })
	}
	h.sessionStartTime.Store(startTime)
}

func (h *simulatedHost) isConnected() bool { return h.sessionStartTime.Load() != 0 }

func (h *simulatedHost) findVM(portID uint64) *vm {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.vms.Get(portID)
}

// addPort starts the VM of a new port, or updates the addresses of a running one.
func (h *simulatedHost) addPort(port core.Port) {
	daemon.RecordChanges(1)
	h.simulator.tenantMTU.Store(uint32(port.MTU))
	h.simulator.recorder.recordEvent(&simv1.Event{Event: &simv1.Event_PortAttachment{PortAttachment: &simv1.PortAttachment{
		TenantId: port.TenantID, Host: h.number, BoundVersion: port.BoundVersion, Time: history.Now(),
	}}})
	addresses := port.Addresses
	if running := h.findVM(port.ID); running != nil {
		running.addresses.Store(&addresses)
		return
	}
	guest := &vm{host: h, identity: history.Endpoint{TenantID: port.TenantID, PortID: port.ID, Host: h.number}}
	guest.startTime = history.Now()
	guest.addresses.Store(&addresses)
	guest.attachMutex.Lock()
	defer guest.attachMutex.Unlock()
	endpoint, err := h.agent.Attach(port.ID, guest)
	if err != nil {
		slog.Error("attaching a simulated VM failed", "host", h.number, "port_id", port.ID, "error", err)
		return
	}
	guest.endpoint.Store(endpoint)

	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.vms.Set(port.ID, guest)
	tenant := h.tenants.Get(port.TenantID)
	tenant.vmCount++
	h.tenants.Set(port.TenantID, tenant)
}

func (h *simulatedHost) removePort(port core.Port) {
	daemon.RecordChanges(1)
	guest := h.findVM(port.ID)
	if guest == nil {
		return
	}
	guest.endpoint.Swap(nil).Detach()

	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.vms.Delete(port.ID)
	tenant := h.tenants.Find(port.TenantID)
	tenant.vmCount--
	now := history.Now()
	h.simulator.recorder.recordEvent(&simv1.Event{Event: &simv1.Event_PortRemoval{PortRemoval: &simv1.PortRemoval{
		TenantId: port.TenantID, Host: h.number, BoundVersion: port.BoundVersion, StartTime: guest.startTime, EndTime: now,
		PortId: port.ID, HasOtherPorts: tenant.vmCount > 0, SessionStartTime: cmp.Or(h.sessionStartTime.Load(), now),
	}}})
	if tenant.vmCount == 0 {
		h.tenants.Delete(port.TenantID)
	}
}

func (h *simulatedHost) recordVersions(versions []core.TenantVersion) {
	var storage [16]history.Report
	reports := storage[:0]
	now := history.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, entry := range versions {
		reports = append(reports, history.Report{
			Time:     now,
			TenantID: entry.TenantID,
			Version:  entry.Version,
			Host:     h.number,
		})
		if tenant := h.tenants.Find(entry.TenantID); tenant != nil {
			tenant.reportedVersion = entry.Version
		}
	}
	h.simulator.recorder.recordReports(reports)
}

// recordInitialVersions writes the host's last reports to a recording that has just started.
func (h *simulatedHost) recordInitialVersions(writer *history.Writer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := history.Now()
	for tenantID, tenant := range h.tenants.All() {
		if tenant.reportedVersion != 0 {
			writer.AddReports(history.Report{
				Time: now, TenantID: tenantID, Version: tenant.reportedVersion, Host: h.number, Initial: true,
			})
		}
	}
}

func (h *simulatedHost) getStatus(details bool) *simv1.HostStatus {
	status := &simv1.HostStatus{
		Host:            h.number,
		HostId:          h.id,
		Connected:       h.isConnected(),
		Fault:           h.faults.current.Load(),
		DirectRuleCount: uint32(h.agent.DirectRuleCount()),
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	status.VmCount = uint32(h.vms.Len())
	if details {
		for portID := range h.vms.All() {
			status.PortIds = append(status.PortIds, portID)
		}
		slices.Sort(status.PortIds)
		status.ReportedVersions = map[uint64]uint64{}
		for tenantID, tenant := range h.tenants.All() {
			if tenant.reportedVersion != 0 {
				status.ReportedVersions[tenantID] = tenant.reportedVersion
			}
		}
	}
	return status
}
