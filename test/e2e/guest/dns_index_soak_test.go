//go:build soak

package guest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

const indexedPortCount = 20_000

// indexedPort keeps its address, and has the name port-INDEX-REVISION.
type indexedPort struct {
	index                            int
	startedRevision, inForceRevision atomic.Int64
}

func (p *indexedPort) formatName(revision int64) string {
	return fmt.Sprint("port-", p.index, "-", revision)
}

func (p *indexedPort) formatAddress() string {
	return fmt.Sprint("10.9.", 1+p.index/200, ".", 1+p.index%200)
}

func (p *indexedPort) buildCreation() *fathomv1.Operation {
	port := &fathomv1.CreatePort{Name: p.formatName(p.startedRevision.Load()), Addresses: []string{p.formatAddress()}}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: port}}
}

// buildChange renames the port, replaces it, or changes its tags.
func (p *indexedPort) buildChange() []*fathomv1.Operation {
	update := &fathomv1.UpdatePort{Name: p.formatName(p.startedRevision.Load())}
	switch rand.IntN(3) {
	case 0:
		p.startedRevision.Add(1)
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: update.Name}}}, p.buildCreation()}
	case 1:
		update.NewName, update.UpdateFields = p.formatName(p.startedRevision.Add(1)), []string{"new_name"}
	default:
		update.Tags, update.UpdateFields = []string{fmt.Sprint("tag-", rand.IntN(10))}, []string{"tags"}
	}
	return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}}}
}

// changePorts does not wait for a write before the next, so that changes also reach a gateway that has just started.
func changePorts(ctx context.Context, t *testing.T, api *client.Client, ports []indexedPort) (writeCount int) {
	var waits sync.WaitGroup
	defer waits.Wait()
	for ; notify.Sleep(ctx, 2*time.Millisecond) == nil; writeCount++ {
		request, revisions := &fathomv1.WriteRequest{Tenant: "acme"}, map[*indexedPort]int64{}
		for range 10 {
			port := &ports[rand.IntN(len(ports))]
			if _, isChanged := revisions[port]; !isChanged {
				request.Operations = append(request.Operations, port.buildChange()...)
				revisions[port] = port.startedRevision.Load()
			}
		}
		written, err := api.Write(t.Context(), request)
		if !assert.NoError(t, err) {
			break
		}
		waits.Go(func() {
			waited, _ := api.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{TenantId: written.TenantId, Version: written.Version, TimeoutMs: 1000})
			for port, revision := range revisions {
				if previous := port.inForceRevision.Load(); waited.GetInForce() && previous < revision {
					port.inForceRevision.CompareAndSwap(previous, revision) // A lower revision only weakens one check.
				}
			}
		})
	}
	return writeCount
}

// verifyName returns the error of an unanswered query, and fails the test for a wrong answer.
func (p *indexedPort) verifyName(vm *guest) error {
	inForce := p.inForceRevision.Load()
	revision := inForce - min(inForce, rand.Int64N(4)/3)
	address, err := vm.queryAddress(p.formatName(revision) + ".internal.")
	switch {
	case err != nil:
	case revision < inForce:
		assert.Empty(vm.t, address, "%s has revision %d in force", p.formatName(revision), inForce)
	case address != "" || p.startedRevision.Load() == revision:
		assert.Equal(vm.t, p.formatAddress(), address, p.formatName(revision))
	}
	return err
}

func TestNamesOfALargeTenantDuringChangesAndGatewayRestarts(t *testing.T) {
	c := startCluster(t, "")
	guests := []*guest{c.hosts[0].startGuest(10), c.hosts[1].startGuest(11), c.hosts[2].startGuest(12)}
	config, err := client.LoadConfig(c.GetClientConfigPath())
	require.NoError(t, err)
	api, err := client.New(config)
	require.NoError(t, err)
	c.runFathom("subnet create large --tenant acme --prefix 10.9.0.0/16")
	ports, request := make([]indexedPort, indexedPortCount), &fathomv1.WriteRequest{Tenant: "acme"}
	for index := range ports {
		ports[index].index = index
		if request.Operations = append(request.Operations, ports[index].buildCreation()); len(request.Operations) == 100 {
			_, err := api.Write(t.Context(), request)
			require.NoError(t, err)
			request = &fathomv1.WriteRequest{Tenant: "acme"}
		}
	}
	c.runFathom("port create last --tenant acme --wait")
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() { t.Log("writes:", changePorts(ctx, t, api, ports)) })
	defer writer.Wait()
	defer cancel()

	// queryEachPort runs action during the queries, which stay below the limit of each guest.
	queryEachPort := func(name string, action func()) {
		const workerCount = 6
		var workers sync.WaitGroup
		defer workers.Wait()
		var longestLatencies [workerCount]time.Duration
		for worker := range workerCount {
			workers.Go(func() {
				for index := worker; index < len(ports) && !t.Failed(); index += workerCount {
					startTime := time.Now()
					assert.NoError(t, ports[index].verifyName(guests[worker%len(guests)]), name)
					longestLatencies[worker] = max(longestLatencies[worker], time.Since(startTime).Round(time.Millisecond))
					time.Sleep(500 * time.Microsecond)
				}
			})
		}
		action()
		workers.Wait()
		t.Log(name, "longest latencies:", longestLatencies)
	}
	queryEachPort("first queries", func() {})
	gateways := c.ListNames(inventory.Gateway)
	for range 3 {
		for name, stop := range map[string]func(...string) error{"kill": c.Kill, "stop": c.Stop} {
			queryEachPort(name+" each gateway", func() {
				for _, gateway := range gateways {
					require.NoError(t, stop(gateway))
					c.startProcesses(gateway)
				}
			})
		}
		require.NoError(t, c.Kill(gateways...))
		c.startProcesses(gateways...)
		queryEachPort("after the start of all gateways", func() {})
	}

	cancel()
	writer.Wait()
	c.runFathom("port delete last --tenant acme --wait")
	require.NoError(t, c.Kill(c.ListNames(inventory.Controller, inventory.Frontend)...))
	queryEachPort("kill each gateway without a controller", func() {
		for _, gateway := range gateways {
			require.NoError(t, c.Kill(gateway))
			c.startProcesses(gateway)
		}
	})
	require.Equal(t, ports[0].formatAddress(), guests[0].runDig("@%s +short %s.internal", ipv4Resolver, ports[0].formatName(ports[0].startedRevision.Load())))
}
