package load

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/miekg/dns"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/workload"
)

// RunNameQueries starts the queries of w.NameQueries, and returns when the last ones have started.
func (d *Driver) RunNameQueries(ctx context.Context, origin int64, w *workload.Workload) {
	settings := w.NameQueries
	if settings.Share == 0 {
		return
	}
	random := rand.New(rand.NewPCG(w.Seed, 1<<62))
	var calls sync.WaitGroup
	defer calls.Wait()
	for index, change := range d.plan.Changes {
		tenant := &d.plan.Tenants[change.Tenant]
		if change.Kind != plan.CreatePort && change.Kind != plan.DeletePort || tenant.IsInOtherShare || random.Float64() >= settings.Share {
			continue
		}
		start := change.Due - settings.Duration/4
		if !sleepUntil(ctx, origin+int64(start)) {
			return
		}
		client := tenant.Ports.First + random.Int32N(tenant.Ports.Count)
		flow := &simv1.Flow{
			Id: plan.MakeNameQueryFlowID(index), Host: d.plan.Ports[client].Host, PortId: d.portIDs[client].Load(),
			DestinationAddress: tenant.Subnet.Addr().Next().String(), PacketsPerSecond: settings.QueriesPerSecond,
			Duration:    int64(min(settings.Duration, max(1, w.Duration-start))),
			NameQueries: d.listQuestions(change.Resources.First, random.Int32N(int32(len(d.plan.Ports)))),
		}
		calls.Go(func() { d.startFlow(ctx, flow) })
	}
}

// listQuestions asks for the name and the address of the changed port, and for the name of a port of any tenant.
func (d *Driver) listQuestions(changed, other int32) []string {
	address, addressType := d.plan.GetAddress(changed), "A "
	if address.Is6() {
		addressType = "AAAA "
	}
	reverseName, _ := dns.ReverseAddr(address.String()) // The address is valid.
	return []string{addressType + formatPortName(changed) + ".internal.", "PTR " + reverseName, addressType + formatPortName(other) + ".internal."}
}
