package demo

import (
	"context"
	"errors"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

const heavyFlowPort = 5001

var steps = []struct {
	title string
	run   func(*demo, context.Context) error
}{
	{"Two tenants use the same addresses on the same hosts", (*demo).showIsolation},
	{"A new VM answers through a gateway", (*demo).showBoot},
	{"A heavy flow goes direct, without loss", (*demo).showOffload},
	{"A firewall rule stops it", (*demo).showRevocation},
	{"Traffic continues with every controller and frontend killed", (*demo).showOutage},
}

func newLightFlow() *simv1.Flow { return &simv1.Flow{PacketCount: 20, PacketsPerSecond: 50} }

func newHeavyFlow() *simv1.Flow {
	return &simv1.Flow{PacketCount: 1000, PacketsPerSecond: 1000, Size: 1200, DestinationPort: heavyFlowPort}
}

func (d *demo) showIsolation(ctx context.Context) error {
	for _, tenant := range []string{"acme", "globex"} {
		create := &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/16"}}}
		if _, err := d.writeAndWait(ctx, tenant, &fathomv1.Operation{Kind: create}); err != nil {
			return err
		}
		if err := errors.Join(
			d.bootVM(ctx, tenant, "web", 1, "10.0.0.10"),
			d.bootVM(ctx, tenant, "db", 2, "10.0.0.11"),
		); err != nil {
			return err
		}
	}
	return d.pingBothTenants(ctx)
}

func (d *demo) pingBothTenants(ctx context.Context) error {
	for _, tenant := range []string{"acme", "globex"} {
		flow := newLightFlow()
		if _, err := d.ping(ctx, tenant+"/web", tenant+"/db", flow, flow.PacketCount); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) showBoot(ctx context.Context) error {
	startedAt := time.Now()
	if err := d.bootVM(ctx, "acme", "cache", 3, "10.0.0.12"); err != nil {
		return err
	}
	if _, err := d.ping(ctx, "acme/web", "acme/cache", &simv1.Flow{PacketCount: 1, PacketsPerSecond: 1000}, 1); err != nil {
		return err
	}
	d.printLine("%s from the API call to the first reply", formatElapsed(startedAt))
	return nil
}

func (d *demo) showOffload(ctx context.Context) error {
	flow := newHeavyFlow()
	result, err := d.ping(ctx, "acme/web", "acme/db", flow, flow.PacketCount)
	if err != nil {
		return err
	}
	if result.ViaDirect == 0 {
		return errors.New("the heavy flow was not offloaded")
	}
	d.printLine("direct after %.0f ms of traffic", float64(result.ViaGateway)/flow.PacketsPerSecond*1000)
	return nil
}

func (d *demo) showRevocation(ctx context.Context) error {
	startedAt := time.Now()
	rule := &fathomv1.FirewallRule{
		Name:      "no-bulk",
		Direction: "ingress",
		Action:    "deny",
		Protocol:  "udp",
		Ports:     []string{"5001"},
	}
	if _, err := d.writeAndWait(ctx, "acme", &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreateRule{CreateRule: rule},
	}); err != nil {
		return err
	}
	d.printLine("%s from the API call until every host and gateway reported the rule in force", formatElapsed(startedAt))
	_, err := d.ping(ctx, "acme/web", "acme/db", newHeavyFlow(), 0)
	return err
}

func (d *demo) showOutage(ctx context.Context) error {
	if err := d.cluster.Kill(d.cluster.ListNames(inventory.Controller, inventory.Frontend)...); err != nil {
		return err
	}
	if err := d.pingBothTenants(ctx); err != nil {
		return err
	}
	d.printLine("and the rule stays in force:")
	_, err := d.ping(ctx, "acme/web", "acme/db", newHeavyFlow(), 0)
	return err
}
