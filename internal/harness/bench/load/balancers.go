package load

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"strconv"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/simhost"
)

const (
	backendTag = "backend"
	// The addresses of the load balancers are the same in every tenant, so that only the tenant tells two apart.
	balancedAddress    = "10.0.3.250"
	passthroughAddress = "fd00::ffff"
	nextHopAddress     = "10.0.3.251"
	// The backends answer in place of routedAddress, as proxies would.
	routedAddress = "192.168.0.1"
)

// BalancerDriver executes workload.LoadBalancers.
type BalancerDriver struct {
	drawingDriver
	settings        *workload.LoadBalancers
	tenants         []*balancerTenant
	firstClassIndex int
	// outside is nil unless the workload has one.
	outside *simhost.Outside
}

// balancerTenant is changed by one goroutine. Its ID, its clients and its addresses are constant once it is loaded.
type balancerTenant struct {
	*BalancerDriver
	name             string
	id               uint64
	clients, servers []*balancerPort
	publicAddresses  []netip.Addr
	random           *rand.Rand
	dueTime          int64
	requestCount     int
	hasDenyRule      bool
}

type balancerPort struct {
	name                                string
	id                                  uint64
	host                                uint32
	isBackend, isDraining, isForwarding bool
}

// NewBalancerDriver returns a driver that records its calls through driver. It adds its traffic classes to run.
func NewBalancerDriver(driver *Driver, w *workload.Workload, run *record.Run, outside *simhost.Outside) *BalancerDriver {
	b := &BalancerDriver{
		drawingDriver: drawingDriver{driver: driver, workload: w, streamPrefix: 3 << 62}, settings: w.LoadBalancers, firstClassIndex: len(run.Classes),
		outside: outside,
	}
	for _, class := range b.settings.Traffic {
		run.Classes = append(run.Classes, record.Class{Name: class.Name})
	}
	return b
}

// LoadTenants creates the tenants, and returns when they are in force.
func (b *BalancerDriver) LoadTenants(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(minTenantWeight)
	for index := range b.settings.Tenants {
		tenant := &balancerTenant{BalancerDriver: b, name: "balanced_" + strconv.Itoa(index+1), random: b.newRandom(0, index)}
		b.tenants = append(b.tenants, tenant)
		operations := tenant.buildCreation()
		group.Go(func() error {
			return b.loadTenant(ctx, tenant.name, func(int) (*fathomv1.WriteResponse, error) {
				response, err := tenant.write(ctx, operations)
				if err == nil {
					err = tenant.copyResults(response)
				}
				return response, err
			})
		})
	}
	return group.Wait()
}

// copyResults takes the IDs and the public addresses from the response to buildCreation.
func (t *balancerTenant) copyResults(response *fathomv1.WriteResponse) error {
	t.id = response.TenantId
	for offset, client := range t.clients {
		client.id = response.Results[len(response.Results)-len(t.clients)+offset].GetPort().GetId()
	}
	for _, result := range response.Results {
		if balancer := result.GetLoadBalancer(); balancer.GetPublicAddress() != "" && balancer.Protocol != "udp" {
			address, err := netip.ParseAddr(balancer.Address)
			if err != nil {
				return err
			}
			t.publicAddresses = append(t.publicAddresses, address)
		}
	}
	return nil
}

// buildCreation adds the ports to the tenant, and returns its first write, which ends with the clients.
func (t *balancerTenant) buildCreation() []*fathomv1.Operation {
	creation := &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/22", "fd00::/64"}}
	operations := []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: creation}}}
	addBalancers := func(balancers ...*fathomv1.LoadBalancer) {
		for _, balancer := range balancers {
			balancer.BackendTag, balancer.HealthCheck = backendTag, "tcp:"+strconv.Itoa(probePort)
			operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_CreateLoadBalancer{CreateLoadBalancer: balancer}})
		}
	}
	ports := []string{strconv.Itoa(trafficPort)}
	addBalancers(
		&fathomv1.LoadBalancer{Name: "tcp", Address: balancedAddress, Protocol: "tcp", Ports: ports},
		&fathomv1.LoadBalancer{Name: "udp", Address: balancedAddress, Protocol: "udp", Ports: ports},
		&fathomv1.LoadBalancer{Name: "passthrough", Address: passthroughAddress, Passthrough: true})
	if t.settings.HasPattern(workload.PatternRouted) {
		addBalancers(&fathomv1.LoadBalancer{Name: "next-hop", Address: nextHopAddress, Passthrough: true})
		route := &fathomv1.Route{Name: "balanced", Prefix: routedAddress + "/32", NextHopLoadBalancer: "next-hop"}
		operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRoute{CreateRoute: route}})
	}
	if t.settings.HasPattern(workload.PatternPublic) {
		creation.Quota = &fathomv1.Quota{MaxPublicAddresses: uint32(len(PoolNames))}
		operations = append(operations, buildExternalRules(&fathomv1.FirewallRule{Name: "open", Direction: "ingress", Action: "allow"}, trafficPort)...)
		operations = append(operations, buildCreatePublicAddress("ipv4", PoolNames[0]))
		addBalancers(
			&fathomv1.LoadBalancer{Name: "public-tcp", PublicAddress: "ipv4", Protocol: "tcp", Ports: ports},
			&fathomv1.LoadBalancer{Name: "public-udp", PublicAddress: "ipv4", Protocol: "udp", Ports: ports})
		if t.workload.Outside.IPv6Pool.IsValid() {
			operations = append(operations, buildCreatePublicAddress("ipv6", PoolNames[1]))
			addBalancers(&fathomv1.LoadBalancer{Name: "public-passthrough", PublicAddress: "ipv6", Passthrough: true})
		}
	}
	for index := range t.settings.Servers + t.settings.Clients {
		port := &balancerPort{name: formatPortName(int32(index)), host: t.drawHost(t.random)}
		if index < t.settings.Servers {
			t.servers, port.isBackend = append(t.servers, port), index%4 != 3
			port.isForwarding = t.settings.HasPattern(workload.PatternRouted)
		} else {
			t.clients = append(t.clients, port)
		}
		operations = append(operations, port.buildCreation())
	}
	return operations
}

func (p *balancerPort) listTags() []string {
	if p.isBackend {
		return []string{p.name, backendTag}
	}
	return []string{p.name}
}

func (p *balancerPort) buildCreation() *fathomv1.Operation {
	creation := &fathomv1.CreatePort{Name: p.name, Host: formatHostName(p.host), Tags: p.listTags(), IpForwarding: p.isForwarding}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: creation}}
}

func (p *balancerPort) buildUpdate() []*fathomv1.Operation {
	update := &fathomv1.UpdatePort{Name: p.name, Tags: p.listTags(), Draining: p.isDraining, UpdateFields: []string{"tags", "draining"}}
	return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}}}
}

func (t *balancerTenant) write(ctx context.Context, operations []*fathomv1.Operation) (*fathomv1.WriteResponse, error) {
	t.requestCount++
	return t.driver.recordWrite(ctx, t.driver.target.Client, t.name, t.id, writeCall{requestID: strconv.Itoa(t.requestCount), operations: operations})
}

// commit reports whether the operations were saved, and then starts a sample of in_force_ms.
func (t *balancerTenant) commit(ctx context.Context, operations ...*fathomv1.Operation) bool {
	response, err := t.write(ctx, operations)
	if err != nil {
		t.driver.countRefusal("balancer_"+connect.CodeOf(err).String(), err)
		return false
	}
	t.sampleWait(ctx, t.dueTime, response)
	return true
}

// changeServer returns a change that passes a copy of a random server to edit, and keeps that copy if the operations are saved.
func (t *balancerTenant) changeServer(edit func(*balancerPort) []*fathomv1.Operation) func(context.Context) {
	return func(ctx context.Context) {
		server := drawElement(t.random, t.servers)
		if edited := *server; t.commit(ctx, edit(&edited)...) {
			*server = edited
		}
	}
}

// runChanges keeps about three quarters of the servers backends, and a quarter draining.
func (t *balancerTenant) runChanges(ctx context.Context) {
	mix := t.settings.Mix
	t.drawChanges(ctx, t.random, t.settings.ChangeRate/float64(len(t.tenants)), &t.dueTime, []changeKind{
		{mix.Membership, t.changeServer(func(port *balancerPort) []*fathomv1.Operation {
			port.isBackend = !port.isBackend || t.random.IntN(3) > 0
			return port.buildUpdate()
		})},
		{mix.Drain, t.changeServer(func(port *balancerPort) []*fathomv1.Operation {
			port.isDraining = !port.isDraining && t.random.IntN(3) == 0
			return port.buildUpdate()
		})},
		{mix.Replace, t.changeServer(func(port *balancerPort) []*fathomv1.Operation {
			*port = balancerPort{name: port.name, host: t.drawHost(t.random), isBackend: true, isForwarding: port.isForwarding}
			return []*fathomv1.Operation{{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: port.name}}}, port.buildCreation()}
		})},
		{mix.Move, t.changeServer(func(port *balancerPort) []*fathomv1.Operation {
			port.host = t.drawHost(t.random)
			move := &fathomv1.MovePort{Name: port.name, Host: formatHostName(port.host)}
			return []*fathomv1.Operation{{Kind: &fathomv1.Operation_MovePort{MovePort: move}}}
		})},
		{mix.Firewall, t.toggleDenyRule},
	})
}

func (t *balancerTenant) toggleDenyRule(ctx context.Context) {
	const name = "deny"
	operation := &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: name}}}
	if !t.hasDenyRule {
		operation.Kind = &fathomv1.Operation_CreateRule{CreateRule: &fathomv1.FirewallRule{
			Name: name, Direction: "ingress", Action: "deny", TargetTags: []string{drawElement(t.random, t.servers).name},
		}}
	}
	if t.commit(ctx, operation) {
		t.hasDenyRule = !t.hasDenyRule
	}
}

// Run makes the changes and flows of the warm-up and the measured period, which starts at origin.
func (b *BalancerDriver) Run(ctx context.Context, origin int64) error {
	b.origin = origin
	for _, tenant := range b.tenants {
		b.tasks.Go(func() error {
			tenant.runChanges(ctx)
			return nil
		})
	}
	b.startSlots(ctx, b.settings.Traffic, b.firstClassIndex, b.runFlow)
	return b.tasks.Wait()
}

func (b *BalancerDriver) runFlow(ctx context.Context, slot *flowSlot, flow *simv1.Flow) (isStarted bool, _ error) {
	tenant := drawElement(slot.random, b.tenants)
	if slot.class.Pattern == workload.PatternPublic {
		address := drawElement(slot.random, tenant.publicAddresses)
		flow.SourceAddress, flow.DestinationAddress, flow.Echo = drawServer(slot.random, address).String(), address.String(), true
		return true, b.outside.RunFlow(ctx, flow)
	}
	client := drawElement(slot.random, tenant.clients)
	flow.Host, flow.PortId, flow.DestinationAddress, flow.Echo = client.host, client.id, balancedAddress, true
	switch slot.class.Pattern {
	case workload.PatternPassthrough:
		flow.DestinationAddress = passthroughAddress
	case workload.PatternRouted:
		flow.DestinationAddress = routedAddress
	}
	b.driver.startFlow(ctx, flow)
	sleepUntil(ctx, flow.StartTime+flow.Duration)
	return true, nil
}

// FillRecord adds the tenants to run, after Driver.FillRecord.
func (b *BalancerDriver) FillRecord(run *record.Run) {
	for _, tenant := range b.tenants {
		run.TenantGroups[tenant.id] = workload.BalancerGroup
	}
}
