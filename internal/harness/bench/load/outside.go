package load

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/simhost"
)

// PoolNames holds the names of the pools of workload.Outside.ListPools.
var PoolNames = [2]string{"ipv4", "ipv6"}

const (
	// Firewall changes deny trafficPort, and never probePort.
	trafficPort = 7
	probePort   = 9
)

func formatNATName(index int) string { return "egress-" + strconv.Itoa(index) }

// outsideSubnets are those of every tenant, so that only the tenant tells two ports apart.
var outsideSubnets = []string{"10.0.0.0/24", "fd00::/64"}

// OutsideDriver executes workload.Outside. The system selects the public addresses, so it has no plan: each change and
// flow is drawn from the state at its due time.
type OutsideDriver struct {
	drawingDriver
	settings *workload.Outside
	endpoint *simhost.Outside
	tenants  []*outsideTenant

	mutex  sync.Mutex
	probes []record.Probe
}

// outsideTenant is written by one goroutine, which holds mutex only while it changes ports.
type outsideTenant struct {
	name         string
	id           uint64
	requestCount int
	hasDenyRules bool

	mutex sync.Mutex
	// ports holds the public ports, and then those of the NAT. The first keeps its addresses and its host.
	ports []*outsidePort
}

type outsidePort struct {
	name string
	id   uint64
	host uint32
	// addressNames and publicAddresses are in the order of the pools, and privateAddresses in that of outsideSubnets.
	addressNames                      []string
	publicAddresses, privateAddresses []netip.Addr
	hasNAT                            bool
	// probeEndTime is the time until which no change may affect the port.
	probeEndTime int64
	// flows holds the port's outbound flows that have not ended, by their slot.
	flows map[*flowSlot]*simv1.Flow
}

// NewOutsideDriver returns a driver that records its calls through driver.
func NewOutsideDriver(driver *Driver, w *workload.Workload, endpoint *simhost.Outside) *OutsideDriver {
	return &OutsideDriver{drawingDriver: drawingDriver{driver: driver, workload: w, streamPrefix: 1 << 63}, settings: w.Outside, endpoint: endpoint}
}

// LoadTenants creates the tenants, and returns when they are in force.
func (o *OutsideDriver) LoadTenants(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(minTenantWeight)
	for index := range o.settings.Tenants {
		tenant := &outsideTenant{name: "outside_" + strconv.Itoa(index+1)}
		o.tenants = append(o.tenants, tenant)
		operations := o.buildTenant(tenant, index)
		group.Go(func() error {
			return o.loadTenant(ctx, tenant.name, func(int) (*fathomv1.WriteResponse, error) { return o.write(ctx, tenant, operations...) })
		})
	}
	return group.Wait()
}

// buildTenant adds the ports to tenant, and returns its first write. Every second public port starts with addresses. Every
// second tenant denies other egress than to trafficPort, so that its replies depend on connection tracking.
func (o *OutsideDriver) buildTenant(tenant *outsideTenant, index int) []*fathomv1.Operation {
	quota := &fathomv1.Quota{MaxPublicAddresses: uint32(2*o.settings.PublicPorts + 1 + o.settings.SpareNATs)}
	operations := []*fathomv1.Operation{
		{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: outsideSubnets, Quota: quota}}},
	}
	for natIndex := range 1 + o.settings.SpareNATs {
		name := formatNATName(natIndex)
		nat := &fathomv1.Nat{Name: name, PublicAddresses: []string{name}, BlockSize: uint32(o.settings.NATBlockSize)}
		operations = append(operations,
			buildCreatePublicAddress(name, PoolNames[0]), &fathomv1.Operation{Kind: &fathomv1.Operation_CreateNat{CreateNat: nat}})
	}
	operations = slices.Concat(operations,
		buildExternalRules(&fathomv1.FirewallRule{Name: "open-in", Direction: "ingress", Action: "allow"}, trafficPort, probePort),
		buildExternalRules(&fathomv1.FirewallRule{Name: "open-out", Direction: "egress", Action: "allow"}, trafficPort))
	if index%2 == 1 {
		operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: &fathomv1.FirewallRule{
			Name: "closed", Direction: "egress", Action: "deny", Priority: new(uint32(2000)), RemotePrefixes: []string{"external"},
		}}})
	}
	random := o.newRandom(0, index)
	for portIndex := range o.settings.PublicPorts + o.settings.NATPorts {
		port := &outsidePort{name: formatPortName(int32(portIndex)), host: o.drawHost(random), flows: map[*flowSlot]*simv1.Flow{}}
		tenant.ports = append(tenant.ports, port)
		creation := &fathomv1.CreatePort{Name: port.name, Host: formatHostName(port.host), Tags: []string{port.name}}
		if portIndex >= o.settings.PublicPorts {
			creation.Nat = formatNATName(0)
		} else if portIndex%2 == 0 {
			var reservations []*fathomv1.Operation
			creation.PublicAddresses, reservations = o.buildReservations(port.name)
			operations = append(operations, reservations...)
		}
		operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: creation}})
	}
	return operations
}

// buildReservations returns the names and the creations of one address in each pool.
func (o *OutsideDriver) buildReservations(namePrefix string) (names []string, operations []*fathomv1.Operation) {
	for _, pool := range PoolNames[:len(o.settings.ListPools())] {
		names = append(names, namePrefix+"-"+pool)
		operations = append(operations, buildCreatePublicAddress(namePrefix+"-"+pool, pool))
	}
	return names, operations
}

func buildCreatePublicAddress(name, pool string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePublicAddress{
		CreatePublicAddress: &fathomv1.PublicAddress{Name: name, Pool: pool},
	}}
}

// buildExternalRules creates a copy of rule for each of ruleProtocols, from or to the outside, with the destination ports.
func buildExternalRules(rule *fathomv1.FirewallRule, ports ...int) (operations []*fathomv1.Operation) {
	for _, protocol := range ruleProtocols {
		copied := rule.CloneVT()
		copied.Name, copied.Protocol, copied.RemotePrefixes = rule.Name+"-"+protocol, protocol, []string{"external"}
		for _, port := range ports {
			copied.Ports = append(copied.Ports, strconv.Itoa(port))
		}
		operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: copied}})
	}
	return operations
}

var ruleProtocols = []string{"tcp", "udp"}

// write makes and records one write, and copies the ports of its results to tenant.
func (o *OutsideDriver) write(
	ctx context.Context, tenant *outsideTenant, operations ...*fathomv1.Operation,
) (*fathomv1.WriteResponse, error) {
	tenant.requestCount++
	call := writeCall{requestID: strconv.Itoa(tenant.requestCount), operations: operations}
	response, err := o.driver.recordWrite(ctx, o.driver.target.Client, tenant.name, tenant.id, call)
	if err != nil {
		return nil, err
	}
	tenant.mutex.Lock()
	defer tenant.mutex.Unlock()
	if tenant.id == 0 {
		tenant.id = response.TenantId
	}
	ports := tenant.ports
	for index, result := range response.Results {
		if operations[index].GetCreatePort() != nil {
			err = errors.Join(err, ports[0].copyResult(result.GetPort()))
			ports = ports[1:]
		}
		for _, port := range tenant.ports {
			if port.name == operations[index].GetUpdatePort().GetName() {
				err = errors.Join(err, port.copyResult(result.GetPort()))
			}
		}
	}
	return response, err
}

func (p *outsidePort) copyResult(result *fathomv1.Port) error {
	var err error
	parseAll := func(texts []string) (addresses []netip.Addr) {
		for _, text := range texts {
			address, parseErr := netip.ParseAddr(text)
			addresses, err = append(addresses, address), errors.Join(err, parseErr)
		}
		return addresses
	}
	p.id, p.addressNames, p.hasNAT = result.GetId(), result.GetPublicAddresses(), result.GetNatBlock() != ""
	p.publicAddresses, p.privateAddresses = parseAll(result.GetPublicIpAddresses()), parseAll(result.GetAddresses())
	return err
}

// Run makes the changes and flows of the warm-up and the measured period, which starts at origin.
func (o *OutsideDriver) Run(ctx context.Context, origin int64) error {
	o.origin = origin
	for index, tenant := range o.listActiveTenants() {
		o.tasks.Go(func() error {
			o.runChanges(ctx, tenant, o.newRandom(1, index))
			return nil
		})
	}
	o.startSlots(ctx, o.settings.Traffic, len(o.workload.Traffic), o.runFlow)
	return o.tasks.Wait()
}

// FillRecord adds the tenants and the probes to run, after Driver.FillRecord.
func (o *OutsideDriver) FillRecord(run *record.Run) {
	for _, tenant := range o.tenants {
		run.TenantGroups[tenant.id] = workload.OutsideGroup
	}
	run.Probes = append(run.Probes, o.probes...)
	run.UplinkCount = o.settings.Uplinks
}
