//go:build soak

package guest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/test/previousrelease"
)

// renamingTenant has a port at 10.0.1.5 whose name is TENANT-STEP. Each step also exchanges the names of two other ports, and
// gives the one that becomes db an IPv6 address with the tenant's index and the step.
type renamingTenant struct {
	name                     string
	index                    int
	startedStep, inForceStep atomic.Uint32
}

// queryPhase counts the results of the queries that were sent during one step of a test.
type queryPhase struct {
	name string
	// allowsFailures is true if docs/dns.md lets a query get SERVFAIL or no answer.
	allowsFailures            bool
	answerCount, failureCount atomic.Int64
}

func (r *renamingTenant) formatAddress(step uint32) string {
	return fmt.Sprintf("fd00:1::%x:%x", r.index+1, step)
}

func (r *renamingTenant) runRenames(ctx context.Context, api *client.Client) {
	update := func(port *fathomv1.UpdatePort) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: port}}
	}
	rename := func(name, newName string) *fathomv1.Operation {
		return update(&fathomv1.UpdatePort{Name: name, NewName: newName, UpdateFields: []string{"new_name"}})
	}
	for step := uint32(2); notify.Sleep(ctx, 10*time.Millisecond) == nil; {
		r.startedStep.Store(step)
		written, err := api.Write(ctx, &fathomv1.WriteRequest{Tenant: r.name, RequestId: fmt.Sprint(r.name, step), Operations: []*fathomv1.Operation{
			rename(fmt.Sprint(r.name, "-", step-1), fmt.Sprint(r.name, "-", step)),
			rename("db", "swapped"), rename("standby", "db"), rename("swapped", "standby"),
			update(&fathomv1.UpdatePort{Name: "db", Addresses: []string{r.formatAddress(step)}, UpdateFields: []string{"addresses"}}),
		}})
		if err != nil {
			time.Sleep(time.Second) // A rename needs feature version 5 and a quorum.
			continue
		}
		waited, _ := api.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{TenantId: written.TenantId, Version: written.Version, TimeoutMs: 1000})
		if waited.GetInForce() {
			r.inForceStep.Store(step)
		}
		step++
	}
}

// runQueries requires that each answer is the tenant's, and of a step from the one in force to the last started.
func (r *renamingTenant) runQueries(ctx context.Context, t *testing.T, vm *guest, network string, current *atomic.Pointer[queryPhase]) {
	resolver := &dns.Client{Net: network, Timeout: 3 * time.Second}
	var connection *dns.Conn
	for notify.Sleep(ctx, 5*time.Millisecond) == nil {
		request := new(dns.Msg).SetQuestion("db.internal.", dns.TypeAAAA)
		if rand.IntN(2) == 0 {
			request.SetQuestion("5.1.0.10.in-addr.arpa.", dns.TypePTR)
		}
		phase, firstStep := current.Load(), r.inForceStep.Load()
		var response *dns.Msg
		var err error
		if connection == nil {
			err = vm.runOnThread(func() (err error) {
				connection, err = resolver.Dial(ipv4Resolver + ":53")
				return err
			})
		}
		if err == nil {
			if response, _, err = resolver.ExchangeWithConn(request, connection); err != nil {
				connection.Close()
				connection = nil
			}
		}
		if err != nil || response.Rcode == dns.RcodeServerFailure {
			if !current.Load().allowsFailures {
				phase.failureCount.Add(1)
			}
			continue
		}
		isExpected := false
		for step := firstStep; step <= r.startedStep.Load() && len(response.Answer) == 1; step++ {
			isExpected = isExpected || slices.Contains([]string{r.formatAddress(step), fmt.Sprint(r.name, "-", step, ".internal.")},
				dns.Field(response.Answer[0], 1))
		}
		if !assert.True(t, isExpected, "%s: %s had step %d in force, and has started %d: %v", phase.name, r.name, firstStep, r.startedStep.Load(), response) {
			return
		}
		phase.answerCount.Add(1)
	}
}

func TestNamesDuringAnUpgradeAndFaults(t *testing.T) {
	created, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), devcluster.Size{Controllers: 3, Frontends: 3, Gateways: 3, TenantShardCount: 2})
	require.NoError(t, err)
	c := &cluster{Cluster: created, t: t}
	currentCommand, previousCommand := c.Command, []string{previousrelease.Load(t).Program}
	roles := []inventory.Role{inventory.Controller, inventory.Gateway, inventory.Frontend, "agent"}
	t.Cleanup(func() { assert.NoError(t, c.Kill(c.ListNames(roles...)...)) })
	c.Command = previousCommand
	require.NoError(t, c.Up(t.Context()))
	for range 3 {
		c.addHost()
	}
	config, err := client.LoadConfig(c.GetClientConfigPath())
	require.NoError(t, err)
	api, err := client.New(config)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	t.Cleanup(func() { cancel(); workers.Wait() })
	var currentPhase atomic.Pointer[queryPhase]
	currentPhase.Store(&queryPhase{allowsFailures: true})
	var guests []*guest
	var tenants []*renamingTenant
	for index, name := range []string{"acme", "globex"} {
		r := &renamingTenant{name: name, index: index}
		tenants = append(tenants, r)
		r.startedStep.Store(1)
		r.inForceStep.Store(1)
		c.createTenant(name)
		c.runFathom("port create %[1]s-1 --tenant %[1]s --address 10.0.1.5", name)
		c.runFathom("port create db --tenant %s --address %s", name, r.formatAddress(1))
		c.runFathom("port create standby --tenant %s --address %s", name, r.formatAddress(0xffff))
		for number, h := range c.hosts[:2] {
			vm := h.createGuest(name, 0, 10+number)
			vm.attachNamespace()
			guests = append(guests, vm)
			for _, network := range []string{"udp", "tcp"} {
				workers.Go(func() { r.runQueries(ctx, t, vm, network, &currentPhase) })
			}
		}
		workers.Go(func() { r.runRenames(ctx, api) })
	}
	var phases []*queryPhase
	runAction := func(phase *queryPhase, action func()) {
		phases = append(phases, phase)
		currentPhase.Store(phase)
		action()
		time.Sleep(2 * time.Second)
	}
	runPhase := func(name string, action func()) { runAction(&queryPhase{name: name}, action) }
	runOutage := func(name string, action func()) { runAction(&queryPhase{name: name, allowsFailures: true}, action) }
	restartAll := func(command []string, roles ...inventory.Role) func() {
		return func() {
			c.Command = command
			for _, role := range roles {
				for _, name := range c.ListNames(role) {
					require.NoError(t, c.Stop(name))
					c.startProcesses(name)
				}
			}
		}
	}
	bindAction := func(action func(...string) error, names ...string) func() {
		return func() { require.NoError(t, action(names...)) }
	}
	gateways, frontends, controllers := c.ListNames(inventory.Gateway), c.ListNames(inventory.Frontend), c.ListNames(inventory.Controller)
	runOutage("upgrade", restartAll(currentCommand, roles...))
	runOutage("rollback", restartAll(previousCommand, roles...))
	runOutage("upgrade", restartAll(currentCommand, roles...))
	runOutage("finalize", func() { c.runFathom("cluster finalize") })
	runPhase("idle", func() {})
	runPhase("pause a gateway", bindAction(c.Pause, gateways[0]))
	runPhase("resume it", bindAction(c.Resume, gateways[0]))
	for _, gateway := range gateways {
		runPhase("isolate "+gateway, func() {
			process, _ := c.GetProcess(gateway)
			namespace{t: t}.run("nft 'add table ip feed; add chain ip feed input { type filter hook input priority 0; }; "+
				"add rule ip feed input ip daddr %s tcp dport >= 32768 drop'", process.IP)
		})
		runPhase("heal it", func() { namespace{t: t}.run("nft delete table ip feed") })
	}
	runOutage("move", func() {
		for range 3 {
			guests[0].moveTo(c.hosts[2])
			guests[0].moveTo(c.hosts[0])
		}
	})
	runPhase("restart gateways", restartAll(currentCommand, inventory.Gateway))
	runPhase("kill controllers", bindAction(c.Kill, controllers...))
	runPhase("restart gateways without controllers", func() {
		for _, gateway := range gateways {
			require.NoError(t, c.Stop(gateway))
			c.startProcesses(gateway)
		}
	})
	runPhase("crash gateways without controllers", func() {
		for _, gateway := range gateways {
			require.NoError(t, c.Kill(gateway))
			c.startProcesses(gateway)
		}
	})
	runPhase("restart frontends without controllers", restartAll(currentCommand, inventory.Frontend))
	runOutage("crash all gateways", func() {
		require.NoError(t, c.Kill(gateways...))
		c.startProcesses(gateways...)
	})
	runOutage("start controllers", func() { c.startProcesses(controllers...) })
	runPhase("kill frontends", bindAction(c.Kill, frontends...))
	runPhase("start frontends", func() { c.startProcesses(frontends...) })
	runOutage("roll back an agent", func() { c.hosts[0].restartAs(previousCommand[0]) })
	runOutage("upgrade it", func() { c.hosts[0].restartAs(currentCommand[0]) })
	runPhase("idle", func() {})
	cancel()
	workers.Wait()
	for _, phase := range phases {
		t.Logf("%s: %d answers", phase.name, phase.answerCount.Load())
		if !phase.allowsFailures {
			assert.Zero(t, phase.failureCount.Load(), phase.name)
			assert.Positive(t, phase.answerCount.Load(), phase.name)
		}
	}
	for _, r := range tenants {
		assert.Greater(t, r.inForceStep.Load(), uint32(len(phases)), r.name)
	}
}

func TestQueryFloodsOfManyPorts(t *testing.T) {
	const floodingPortCount = 30
	c := startCluster(t, "")
	c.createTenant("globex")
	victim, peer := c.hosts[0].createGuest("globex", 0, 10), c.hosts[1].createGuest("globex", 0, 11)
	victim.attachNamespace()
	peer.attachNamespace()
	victim.waitForResolver()
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer func() { cancel(); workers.Wait() }()
	var sockets []net.Conn
	for number := range floodingPortCount {
		vm := c.hosts[0].startGuest(10 + number)
		sockets = append(sockets, openIn(vm.namespace, func() (net.Conn, error) { return net.Dial("udp", ipv4Resolver+":53") }))
	}
	requireAnswers := func(phase string) {
		connection := &dns.Conn{Conn: openIn(victim.namespace, func() (net.Conn, error) { return net.Dial("udp", ipv4Resolver+":53") })}
		var durations []time.Duration
		failureCount := 0
		for endTime := time.Now().Add(4 * time.Second); time.Now().Before(endTime); time.Sleep(5 * time.Millisecond) {
			response, duration, err := (&dns.Client{Timeout: 2500 * time.Millisecond}).ExchangeWithConn(new(dns.Msg).SetQuestion(peer.name+".internal.", dns.TypeA), connection)
			if durations = append(durations, duration); err != nil || len(response.Answer) != 1 {
				failureCount++
			}
		}
		slices.Sort(durations)
		t.Logf("%s: %d queries, p50 %v, max %v", phase, len(durations), durations[len(durations)/2], durations[len(durations)-1])
		assert.Zero(t, failureCount, phase)
		assert.Contains(t, victim.run("ping -q -c 200 -i 0.005 %s", peer.ipv4), " 0% packet loss", phase)
	}
	requireAnswers("no flood")
	packed, _ := new(dns.Msg).SetQuestion("missing.internal.", dns.TypeA).Pack()
	workers.Go(func() {
		for ctx.Err() == nil {
			for _, socket := range sockets {
				for range 8 {
					_, _ = socket.Write(packed)
				}
			}
		}
	})
	requireAnswers("flood")
	require.NoError(t, c.Pause(c.ListNames(inventory.Gateway)[0]))
	time.Sleep(time.Second)
	requireAnswers("flood and a paused gateway")
	require.NoError(t, c.Pause(c.ListNames(inventory.Gateway)[1]))
	time.Sleep(3 * time.Second)
	require.NoError(t, c.Resume(c.ListNames(inventory.Gateway)...))
	requireAnswers("flood after a pause of all gateways")
	require.Positive(t, c.countDrops("dns_limit"))
}
