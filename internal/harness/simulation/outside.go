package simulation

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	gatewaycore "fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// uplinkCount leaves one gateway that passes its outbound packets on.
	uplinkCount        = gatewayCount - 1
	uplinkPollInterval = 20 * time.Millisecond
	poolEpoch          = 0
	openRuleName       = "open"
	egressRouteName    = "egress"
)

var (
	outsideServer = netip.MustParseAddrPort("198.51.100.1:443")
	// poolPrefix has 6 addresses, as many as the tenants have names for.
	poolPrefix        = netip.MustParsePrefix("203.0.113.0/29")
	addressNames      = []string{"a", "b", "c"}
	externalPortNames = []string{"p0", "p1", "p2"}
)

// outsideWorkload moves public addresses and NAT blocks between ports and tenants, and is the outside. It models the drivers
// of the release protocol: the controllers' reconciler, and each uplink's saved version.
type outsideWorkload struct {
	*workload
	judge   *outsideOracle
	uplinks []*simulatedUplink
	// pendingReservations have a write in transit.
	pendingReservations map[uint64]bool
}

// simulatedUplink is the core.Uplink of a gateway.
type simulatedUplink struct {
	*gateway
	// id is 0 if the gateway is not enrolled.
	id, savedVersion uint64
	isOpen           bool
}

// RunOutside is Run for a history with public addresses and NAT, whose packets are all to or from the outside.
func RunOutside(seed uint64, trace io.Writer) (Statistics, error) {
	return runHistory(seed, trace, startOutsideHistory)
}

func startOutsideHistory(s *simulation) {
	w := startOutside(s)
	for _, name := range tenantNames {
		w.changeAccess(name)
	}
	w.runReleaseProtocol()
	s.scheduleRepeatedly(drawElement(s, 5*time.Millisecond, 20*time.Millisecond, 60*time.Millisecond),
		func() { w.changeAccess(drawElement(s, tenantNames...)) })
	s.scheduleRepeatedly(5*time.Millisecond, func() { w.sendOutbound(w.drawVM()) })
	s.scheduleRepeatedly(10*time.Millisecond, w.sendUnsolicited)
	if s.drawChance(0.7) {
		s.scheduleFaults(faultKinds)
	} else {
		s.scheduleAt(activeDuration+recoveryDuration/2, w.judge.verifyLosses)
	}
}

// startOutside creates the pool and the uplinks.
func startOutside(s *simulation) *outsideWorkload {
	s.workload = &workload{simulation: s, tenantIDs: map[string]uint64{}}
	w := &outsideWorkload{workload: s.workload, judge: newOutsideOracle(s), pendingReservations: map[uint64]bool{}}
	s.outside = w
	w.commitRegistryChange(s.controller.registry.CreatePool(
		&fathomv1.AddressPool{Name: "default", Prefix: poolPrefix.String(), QuarantineSeconds: new(uint32(0))}, poolEpoch))
	for index, g := range s.gateways {
		w.uplinks = append(w.uplinks, &simulatedUplink{gateway: g})
		if index < uplinkCount {
			w.commitRegistryChange(s.controller.registry.CreateUplink(g.name))
			w.uplinks[index].id = s.controller.registry.ListUplinks()[index].Id
		}
	}
	return w
}

func (w *outsideWorkload) commitRegistryChange(change *statev1.RegistryChange, err error) {
	mustSucceed(err)
	if change != nil {
		w.controller.commitChange(model.SystemShard, change)
	}
}

// parseOperations takes the JSON form of a list of operations, without its brackets.
func parseOperations(format string, arguments ...any) []*fathomv1.Operation {
	var request fathomv1.WriteRequest
	mustSucceed(protojson.Unmarshal([]byte(`{"operations": [`+fmt.Sprintf(format, arguments...)+`]}`), &request))
	return request.Operations
}

func (w *outsideWorkload) drawPortCreation(name string) []*fathomv1.Operation {
	return parseOperations(`{"create_port": {"name": %q, "host": %q, "addresses": ["10.0.0.1%s"]}}`,
		name, drawElement(w.simulation, w.hosts...).name, name[1:])
}

// changeAccess makes one write, which the catalog often refuses.
func (w *outsideWorkload) changeAccess(tenant string) {
	s := w.simulation
	port, address, host := drawElement(s, externalPortNames...), drawElement(s, addressNames...), drawElement(s, s.hosts...).name
	const clearAddress = `{"update_port": {"name": %q, "update_fields": ["public_addresses"]}}`
	var operations []*fathomv1.Operation
	switch choice := s.random.IntN(100); {
	case w.tenantIDs[tenant] == 0:
		operations = parseOperations(`{"create_tenant": {"subnets": ["10.0.0.0/24"]}},
			{"create_port": {"name": "router", "host": %q, "ip_forwarding": true}},
			{"create_rule": {"name": "routed", "direction": "ingress", "action": "allow", "remote_prefixes": ["10.0.0.0/24"]}}`, host)
		for _, name := range externalPortNames {
			operations = append(operations, w.drawPortCreation(name)...)
		}
	case choice < 1:
		w.controller.write(tenant, parseOperations(`{"delete_tenant": {"force": true}}`)...)
		delete(w.tenantIDs, tenant)
		return
	case choice < 15:
		w.createAddress(tenant, address)
		return
	case choice < 40:
		// The address leaves the port that has it, for another port or for the pool.
		if holder := w.oracle.getLatestVersion(w.tenantIDs[tenant]).findPort(func(port *referencePort) bool {
			return slices.Contains(port.PublicAddresses, address)
		}); holder != nil {
			operations = parseOperations(clearAddress, holder.Name)
		}
		operations = append(operations, drawElement(s, parseOperations(`{"delete_public_address": {"name": %q}}`, address),
			parseOperations(`{"update_port": {"name": %q, "public_addresses": [%q]}}`, port, address))...)
	case choice < 45:
		operations = drawElement(s, parseOperations(`{"delete_nat": {"name": "nat"}}`),
			parseOperations(`{"create_nat": {"name": "nat", "public_addresses": [%q], "block_size": 16384}}`, address))
	case choice < 55:
		operations = parseOperations(`{"update_port": {"name": %q, "nat": %q, "update_fields": ["nat"]}}`, port, drawElement(s, "nat", "nat", ""))
	case choice < 70:
		operations = parseOperations(`{"move_port": {"name": %q, "host": %q}}`, drawElement(s, port, "router"), host)
	case choice < 73:
		operations = append(parseOperations(`{"delete_port": {"name": %q}}`, port), w.drawPortCreation(port)...)
	case choice < 85:
		operations = drawElement(s, parseOperations(`{"delete_rule": {"name": %q}}`, openRuleName), parseOperations(
			`{"create_rule": {"name": %q, "direction": "ingress", "action": "allow", "remote_prefixes": ["198.51.100.0/24"]}}`, openRuleName))
	case choice < 90:
		operations = parseOperations(`{"create_route": {"name": %q, "prefix": "128.0.0.0/1", "next_hop": "router"}}`, egressRouteName)
	default:
		operations = parseOperations(`{"delete_route": {"name": %q}}`, egressRouteName)
	}
	w.writeAndUpdateVMs(tenant, operations)
}

// createAddress makes the two commits of a creation, between which the tenant may change or be deleted.
func (w *outsideWorkload) createAddress(tenant, name string) {
	tenantID := w.tenantIDs[tenant]
	reserved, change, err := w.controller.registry.Reserve(
		&commandv1.ReserveAddresses{Tenant: tenant, TenantId: tenantID, Pools: []string{""}, Quota: 16}, poolEpoch, clockOrigin.Add(w.now))
	if err != nil {
		return
	}
	w.commitRegistryChange(change, nil)
	w.judge.recordReservation(netip.AddrFrom4([4]byte(reserved[0].Prefix)), tenantID)
	w.pendingReservations[reserved[0].ReservationId] = true
	w.scheduleAfter(w.drawDuration(30*time.Millisecond), func() {
		delete(w.pendingReservations, reserved[0].ReservationId)
		w.controller.writeWithAddresses(tenant, reserved, parseOperations(`{"create_public_address": {"name": %q}}`, name))
	})
}

func (w *outsideWorkload) runReleaseProtocol() {
	command := &commandv1.ReservationCommand{AcknowledgedVersions: map[uint64]uint64{}}
	for id, reservation := range external.GetReservations(w.controller.registry.Replica().GenericTables()).All() {
		isHeld := w.pendingReservations[id]
		if tenant := w.controller.shards[model.ShardOfID(reservation.TenantID)].Replica().Tenant(reservation.TenantID); tenant != nil {
			for _, address := range external.GetPublicAddresses(tenant.GenericTables()).All() {
				isHeld = isHeld || address.ReservationID == id
			}
		}
		if !isHeld {
			command.ReleasedIds = append(command.ReleasedIds, id)
		}
	}
	requiredVersion, _ := w.controller.registry.FindPendingWork(clockOrigin.Add(w.now))
	for _, uplink := range w.uplinks {
		if uplink.isRunning() {
			uplink.updateStatus()
			if uplink.id != 0 && requiredVersion != 0 {
				command.AcknowledgedVersions[uplink.id] = uplink.forwarder.LimitAcknowledgedVersion(uplink.savedVersion)
			}
		}
	}
	w.commitRegistryChange(w.controller.registry.AdvanceReservations(command, clockOrigin.Add(w.now)), nil)
	w.scheduleAfter(uplinkPollInterval, w.runReleaseProtocol)
}

func (u *simulatedUplink) updateStatus() {
	version := u.state.Registry.Version()
	u.isOpen = u.id != 0 && version >= u.savedVersion
	u.savedVersion = max(u.savedVersion, version)
	status := gatewaycore.UplinkStatus{IsOpen: u.isOpen, IsCurrent: true, Address: u.address}
	for _, peer := range u.gateways[:uplinkCount] {
		if peer != u.gateway {
			status.Peers = append(status.Peers, peer.address)
		}
	}
	u.forwarder.SetUplink(u)
	if u.core.SetUplinkStatus(clockOrigin.Add(u.now), status) {
		u.poll()
	}
}

// Send implements core.Uplink. The server answers each packet, sometimes late.
func (u *simulatedUplink) Send(data []byte, _ bool) {
	if u.traces != nil {
		u.traces.routeOutbound(data)
		return
	}
	if u.balancers != nil {
		u.balancers.receivePacket(nil, data)
		return
	}
	source := u.outside.judge.verifyOutbound(data)
	u.scheduleAfter(u.drawDuration(drawElement(u.simulation, 0, 0, time.Second)), func() { u.outside.sendInbound(source) })
}

func (w *outsideWorkload) sendOutbound(sender *vm) {
	if h := sender.host; h.isRunning() {
		source := netip.AddrPortFrom(sender.addresses[0], clientPort+uint16(w.random.IntN(4)))
		id := w.judge.recordPacket(&outsidePacket{sender: sender, address: source})
		h.machine.SendPackets(w.now, sender.portID, [][]byte{packet.AppendUDP(nil, source, outsideServer, binary.BigEndian.AppendUint64(nil, id))}, h)
		h.finishStep()
	}
}

func (w *outsideWorkload) sendUnsolicited() {
	address := poolPrefix.Addr().As4()
	address[3] = byte(w.random.IntN(8))
	w.sendInbound(netip.AddrPortFrom(netip.AddrFrom4(address), clientPort+uint16(w.random.IntN(8))))
}

func (w *outsideWorkload) sendInbound(destination netip.AddrPort) {
	if uplink := drawElement(w.simulation, w.uplinks[:uplinkCount]...); uplink.isRunning() {
		id := w.judge.recordPacket(&outsidePacket{address: destination})
		datagram := packet.AppendUDP(make([]byte, geneve.HeaderLength), outsideServer, destination, binary.BigEndian.AppendUint64(nil, id))
		uplink.forwarder.ReceiveInbound(clockOrigin.Add(w.now), []packet.Datagram{{Data: datagram}}, false)
		uplink.poll()
	}
}
