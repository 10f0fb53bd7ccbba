package load

import (
	"context"
	"math/rand/v2"
	"strconv"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/workload"
)

const (
	backendTag = "backend"
	// The addresses of the load balancers are the same in every tenant, so that only the tenant tells two apart.
	balancedAddress    = "10.0.3.250"
	passthroughAddress = "fd00::ffff"
)

// BalancerDriver executes workload.LoadBalancers.
type BalancerDriver struct {
	drawingDriver
	settings        *workload.LoadBalancers
	tenants         []*balancerTenant
	firstClassIndex int
}

// balancerTenant is changed by one goroutine. Its ID and its clients are constant once it is loaded.
type balancerTenant struct {
	*BalancerDriver
	name             string
	id               uint64
	clients, servers []*balancerPort
	random           *rand.Rand
	dueTime          int64
	requestCount     int
	hasDenyRule      bool
}

type balancerPort struct {
	name                  string
	id                    uint64
	host                  uint32
	isBackend, isDraining bool
}

// NewBalancerDriver returns a driver that records its calls through driver. It adds its traffic classes to run.
func NewBalancerDriver(driver *Driver, w *workload.Workload, run *record.Run) *BalancerDriver {
	b := &BalancerDriver{
		drawingDriver: drawingDriver{driver: driver, workload: w, streamPrefix: 3 << 62}, settings: w.LoadBalancers, firstClassIndex: len(run.Classes),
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
					tenant.id = response.TenantId
					for offset, client := range tenant.clients {
						client.id = response.Results[len(operations)-len(tenant.clients)+offset].GetPort().GetId()
					}
				}
				return response, err
			})
		})
	}
	return group.Wait()
}

// buildCreation adds the ports to the tenant, and returns its first write, which ends with the clients.
func (t *balancerTenant) buildCreation() []*fathomv1.Operation {
	creation := &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/22", "fd00::/64"}}
	operations := []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: creation}}}
	for _, balancer := range []*fathomv1.LoadBalancer{
		{Name: "tcp", Address: balancedAddress, Protocol: "tcp", Ports: []string{strconv.Itoa(trafficPort)}},
		{Name: "udp", Address: balancedAddress, Protocol: "udp", Ports: []string{strconv.Itoa(trafficPort)}},
		{Name: "passthrough", Address: passthroughAddress, Passthrough: true},
	} {
		balancer.BackendTag, balancer.HealthCheck = backendTag, "tcp:"+strconv.Itoa(probePort)
		operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_CreateLoadBalancer{CreateLoadBalancer: balancer}})
	}
	for index := range t.settings.Servers + t.settings.Clients {
		port := &balancerPort{name: formatPortName(int32(index)), host: t.drawHost(t.random)}
		if index < t.settings.Servers {
			t.servers, port.isBackend = append(t.servers, port), index%4 != 3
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
	creation := &fathomv1.CreatePort{Name: p.name, Host: formatHostName(p.host), Tags: p.listTags()}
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
			*port = balancerPort{name: port.name, host: t.drawHost(t.random), isBackend: true}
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
	client := drawElement(slot.random, drawElement(slot.random, b.tenants).clients)
	flow.Host, flow.PortId, flow.DestinationAddress, flow.Echo = client.host, client.id, balancedAddress, true
	if slot.class.Pattern == workload.PatternPassthrough {
		flow.DestinationAddress = passthroughAddress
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
