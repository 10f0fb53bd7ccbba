package simulation

import (
	"fmt"
	"net/netip"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// Every client has the same port number, so the next owner of an address repeats its connections.
const clientPort = 40000

var (
	tenantNames = []string{"acme", "globex"}
	serverPorts = []uint16{53, 80}
	// externalAddresses are outside the subnets. The index is that of the family in getPortAddresses.
	externalAddresses = [2][]string{
		{"198.51.100.1", "198.51.100.70", "198.51.100.130", "198.51.100.131", "203.0.113.1"},
		{"2001:db8::1", "2001:db8:1::1", "2001:db9::1"},
	}
)

// workload makes the tenants' changes, and starts their VMs and flows.
type workload struct {
	*simulation
	// tenantIDs holds the tenants that exist, by name.
	tenantIDs map[string]uint64
	vms       []*vm
	// The two ends of the last delivery on a direct path, or nil.
	directSender, directReceiver *vm
}

func newWorkload(s *simulation) *workload {
	w := &workload{simulation: s, tenantIDs: map[string]uint64{}}
	for _, name := range tenantNames {
		w.changeTenant(name)
	}
	s.scheduleRepeatedly(
		drawElement(s, 10*time.Millisecond, 30*time.Millisecond, 80*time.Millisecond, 250*time.Millisecond),
		func() { w.changeTenant(drawElement(s, tenantNames...)) },
	)
	s.scheduleRepeatedly(2*activeDuration, w.startWriteBurst)
	s.scheduleRepeatedly(100*time.Millisecond, w.startFlow)
	s.scheduleRepeatedly(200*time.Millisecond, w.toggleServerPort)
	return w
}

func (w *workload) changeTenant(name string) {
	var operations []*fathomv1.Operation
	switch tenantID, exists := w.tenantIDs[name]; {
	case !exists:
		operations = w.drawTenantCreation()
	case w.drawChance(0.005):
		w.controller.write(name, &fathomv1.Operation{
			Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{Force: true}},
		})
		delete(w.tenantIDs, name)
		return
	default:
		for range drawElement(w.simulation, 1, 1, 1, 3) {
			operations = append(operations, w.drawChange(w.oracle.getLatestVersion(tenantID))...)
		}
	}
	w.writeAndUpdateVMs(name, operations)
}

// changePort changes the port of guest, if that still exists.
func (w *workload) changePort(guest *vm, change portChange) {
	version := w.oracle.getLatestVersion(guest.tenantID)
	if port := version.ports[guest.portID]; port != nil {
		w.writeAndUpdateVMs(port.Tenant, w.drawPortChange(version, port.Name, change))
	}
}

func (w *workload) writeAndUpdateVMs(name string, operations []*fathomv1.Operation) {
	for _, result := range w.controller.write(name, operations...) {
		if tenant := result.GetTenant(); tenant != nil {
			w.tenantIDs[name] = tenant.Id
		}
		for _, h := range w.hosts {
			if port := result.GetPort(); port.GetHostId() == h.id {
				w.updateVM(h, port)
			}
		}
	}
}

// startWriteBurst advances a tenant's version faster than a packet can return to a gateway, and changes nothing else.
func (w *workload) startWriteBurst() {
	name := drawElement(w.simulation, tenantNames...)
	for index := range 300 {
		w.scheduleAfter(time.Duration(index)*2*time.Millisecond, func() { w.controller.write(name, newQuotaChange(uint32(100+index))) })
	}
}

func newQuotaChange(maxPorts uint32) *fathomv1.Operation {
	update := &fathomv1.UpdateTenant{Quota: &fathomv1.Quota{MaxPorts: maxPorts}}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateTenant{UpdateTenant: update}}
}

// updateVM configures the VM of port on h, and attaches it if it is new.
func (w *workload) updateVM(h *host, port *fathomv1.Port) {
	guest := h.findVM(port.Id)
	if guest == nil {
		guest = &vm{
			host:               h,
			tenantID:           port.TenantId,
			portID:             port.Id,
			trackedConnections: map[connectionKey]trackedConnection{},
		}
		h.vms = append(h.vms, guest)
		w.vms = append(w.vms, guest)
		if h.isRunning() {
			h.machine.SetAttached(w.now, port.Id, true, h)
			h.finishStep()
		}
	}
	guest.generation = port.Generation
	if len(port.Addresses) > 0 {
		guest.addresses = parseAll(port.Addresses, netip.MustParseAddr)
	}
}

// drawVM usually returns a VM whose port is bound to its host.
func (w *workload) drawVM() *vm {
	for {
		guest := drawElement(w.simulation, w.vms...)
		port := w.oracle.getLatestVersion(guest.tenantID).ports[guest.portID]
		isAttached := port != nil && port.HostId == guest.host.id
		if isAttached || w.drawChance(0.02) {
			return guest
		}
	}
}

// startFlow sends requests on one connection, at a rate below or above the offload threshold.
func (w *workload) startFlow() {
	s := w.simulation
	sender := w.drawVM()
	family := w.random.IntN(2)
	drawAddress := func() netip.Addr {
		if s.drawChance(0.3) {
			return netip.MustParseAddr(drawElement(s, externalAddresses[family]...))
		}
		return netip.MustParseAddr(getPortAddresses(s.random.IntN(addressCount))[family])
	}
	source := sender.addresses[family]
	destination := drawAddress()
	if s.drawChance(0.1) {
		source = drawAddress()
	}
	key := connectionKey{
		drawElement(s, "udp", "tcp"),
		netip.AddrPortFrom(source, clientPort),
		netip.AddrPortFrom(destination, drawElement(s, serverPorts...)),
	}
	if s.drawChance(0.2) {
		key.protocol = getICMPName(source)
		key.server = netip.AddrPortFrom(destination, 0)
	}
	period := drawElement(s, 10*time.Millisecond, 30*time.Millisecond, 120*time.Millisecond)
	end := min(activeDuration, s.now+s.drawDuration(3*time.Second))
	var sendNext func()
	sendNext = func() {
		if s.now < end {
			sender.sendPacket(kindRequest, key)
			s.scheduleAfter(s.drawDuration(2*period), sendNext)
		}
	}
	sendNext()
}

// toggleServerPort denies one server port in a tenant with an offloaded flow, or allows it again. Such changes narrow
// direct rules.
func (w *workload) toggleServerPort() {
	for _, name := range tenantNames {
		if w.directSender == nil || w.tenantIDs[name] != w.directSender.tenantID {
			continue
		}
		rule := &fathomv1.FirewallRule{
			Name: "server-port", Direction: "ingress", Action: "deny",
			Protocol: drawElement(w.simulation, "tcp", "udp"),
			Ports:    []string{fmt.Sprint(drawElement(w.simulation, serverPorts...))},
		}
		operation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}
		if _, exists := w.oracle.getLatestVersion(w.tenantIDs[name]).rules[rule.Name]; exists {
			operation.Kind = &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: rule.Name}}
		}
		w.controller.write(name, operation)
	}
}
