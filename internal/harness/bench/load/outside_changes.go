package load

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"connectrpc.com/connect"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/history"
)

// outsideChange is one change of a tenant, while it is being made.
type outsideChange struct {
	*OutsideDriver
	tenant  *outsideTenant
	random  *rand.Rand
	dueTime int64
}

// runChanges makes the tenant's share of the changes, one at a time.
func (o *OutsideDriver) runChanges(ctx context.Context, tenant *outsideTenant, random *rand.Rand) {
	change, mix := &outsideChange{OutsideDriver: o, tenant: tenant, random: random}, o.settings.Mix
	o.drawChanges(ctx, random, o.settings.ChangeRate/float64(len(o.listActiveTenants())), &change.dueTime, []changeKind{
		{mix.Address, change.toggleAddresses}, {mix.Swap, change.swapAddresses}, {mix.NAT, change.changeNAT},
		{mix.Firewall, change.toggleDenyRules}, {mix.Move, change.movePort},
	})
}

// drawPort returns one of the first portCount ports that may change, or nil.
func (c *outsideChange) drawPort(portCount int) *outsidePort {
	now := history.Now()
	for _, index := range c.random.Perm(portCount - 1) {
		if port := c.tenant.ports[1+index]; port.probeEndTime < now {
			return port
		}
	}
	return nil
}

// commit reports whether the operations were saved, and then starts a sample of in_force_ms.
func (c *outsideChange) commit(ctx context.Context, operations ...*fathomv1.Operation) bool {
	response, err := c.write(ctx, c.tenant, operations...)
	if err != nil {
		c.driver.countRefusal("outside_"+connect.CodeOf(err).String(), err)
		return false
	}
	c.sampleWait(ctx, c.dueTime, response)
	return true
}

func buildSetPublicAddresses(port *outsidePort, names []string) *fathomv1.Operation {
	update := &fathomv1.UpdatePort{Name: port.name, PublicAddresses: names, UpdateFields: []string{"public_addresses"}}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}}
}

func (c *outsideChange) toggleAddresses(ctx context.Context) {
	port := c.drawPort(c.settings.PublicPorts)
	if port == nil {
		return
	}
	if len(port.addressNames) == 0 {
		names, operations := c.buildReservations("a" + strconv.Itoa(c.tenant.requestCount))
		c.probeAddress(ctx, port, c.commit(ctx, append(operations, buildSetPublicAddresses(port, names))...))
		return
	}
	operations := []*fathomv1.Operation{buildSetPublicAddresses(port, nil)}
	for _, name := range port.addressNames {
		deletion := &fathomv1.Operation_DeletePublicAddress{DeletePublicAddress: &fathomv1.DeleteResource{Name: name}}
		operations = append(operations, &fathomv1.Operation{Kind: deletion})
	}
	c.commit(ctx, operations...)
}

// probeAddress samples the time until the outside has a reply from a new public address of port.
func (c *outsideChange) probeAddress(ctx context.Context, port *outsidePort, isSaved bool) {
	settings := c.workload.Probes
	probe := record.Probe{
		Kind: plan.ProbePublicAddress, FlowID: plan.MakeOutsideFlowID(plan.None, c.lastFlowNumber.Add(1)), DueTime: c.dueTime,
		TenantID: c.tenant.id, Refused: !isSaved, WriteLatency: time.Duration(history.Now() - c.dueTime), PortID: port.id,
		Hosts: [2]uint32{port.host, port.host},
	}
	c.mutex.Lock()
	c.probes = append(c.probes, probe)
	c.mutex.Unlock()
	if !isSaved {
		return
	}
	port.probeEndTime = history.Now() + int64(settings.Timeout)
	destination := drawElement(c.random, port.publicAddresses)
	flow := &simv1.Flow{
		Id: probe.FlowID, SourceAddress: drawServer(c.random, destination).String(), DestinationAddress: destination.String(),
		DestinationPort: probePort, PacketsPerSecond: 1 / settings.Interval.Seconds(), Duration: int64(settings.Timeout),
		Echo: true, StopOnReplyAbovePortId: new(uint64(0)),
	}
	endpoint := c.endpoint
	c.tasks.Go(func() error { return endpoint.RunFlow(ctx, flow) })
}

func (c *outsideChange) swapAddresses(ctx context.Context) {
	if first, second := c.drawPort(c.settings.PublicPorts), c.drawPort(c.settings.PublicPorts); first != second && first != nil {
		c.commit(ctx, buildSetPublicAddresses(first, nil), buildSetPublicAddresses(second, first.addressNames),
			buildSetPublicAddresses(first, second.addressNames))
	}
}

// changeNAT takes the block of a port, or gives it another. It may select a public port, which then has both kinds of access.
func (c *outsideChange) changeNAT(ctx context.Context) {
	port := c.drawPort(len(c.tenant.ports))
	if port == nil {
		return
	}
	buildSetNAT := func(name string) *fathomv1.Operation {
		update := &fathomv1.UpdatePort{Name: port.name, Nat: name, UpdateFields: []string{"nat"}}
		return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}}
	}
	if port.hasNAT && c.random.IntN(2) == 0 {
		c.commit(ctx, buildSetNAT(""))
	} else {
		c.commit(ctx, buildSetNAT(""), buildSetNAT(formatNATName(c.tenant.requestCount%(1+c.settings.SpareNATs))))
	}
}

// toggleDenyRules deletes the tenant's deny rules, or denies one direction of a third of its ports if there are none.
func (c *outsideChange) toggleDenyRules(ctx context.Context) {
	const name = "deny"
	var operations []*fathomv1.Operation
	if c.tenant.hasDenyRules {
		for _, protocol := range ruleProtocols {
			deletion := &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: name + "-" + protocol}}
			operations = append(operations, &fathomv1.Operation{Kind: deletion})
		}
	} else {
		var tags []string
		for _, index := range c.random.Perm(len(c.tenant.ports))[:len(c.tenant.ports)/3] {
			tags = append(tags, c.tenant.ports[index].name)
		}
		operations = buildExternalRules(&fathomv1.FirewallRule{
			Name: name, Direction: drawElement(c.random, []string{"ingress", "egress"}), Action: "deny", Priority: new(uint32(100)),
			TargetTags: tags,
		}, trafficPort)
	}
	if c.commit(ctx, operations...) {
		c.tenant.hasDenyRules = !c.tenant.hasDenyRules
	}
}

func (c *outsideChange) movePort(ctx context.Context) {
	port, host := c.drawPort(len(c.tenant.ports)), c.drawHost(c.random)
	if port == nil || port.host == host {
		return
	}
	move := &fathomv1.MovePort{Name: port.name, Host: formatHostName(host)}
	if c.commit(ctx, &fathomv1.Operation{Kind: &fathomv1.Operation_MovePort{MovePort: move}}) {
		c.moveFlows(ctx, c.tenant, port, host)
	}
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}
