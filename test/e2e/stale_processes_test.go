package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/test/previousrelease"
)

// The removed frontend and gateway still permit the flow, and do not know of their removal. Neither host has the denial.
func TestHostsThatReachOnlyRemovedServersDeliverNoDeniedPacket(t *testing.T) {
	t.Parallel()
	for _, agent := range []string{"running", "restarted", "previous release"} {
		t.Run(agent, func(t *testing.T) {
			c := startCluster(t, devcluster.Size{})
			n := c.createTenant("offloaded", c.newPlacement(0, directPath))
			s := &serverListTest{tenant: n}
			c.waitUntilHostsAreTracked()
			removed, simulators := []string{"frontend-2", "gateway-2"}, c.ListNames(inventory.Simhost)
			for _, name := range removed {
				c.separateProcess(name, c.listServersExcept(removed...)...)
			}
			for _, name := range removed {
				c.removeServer(name)
			}
			s.reconnectHosts(s.writeUnrelatedRule())
			c.waitUntilHostsAreTracked()
			c.separateProcess("frontend-1", simulators...)
			c.waitUntilInForce(s.writeDenial())
			startTime := history.Now()
			c.separateProcess("gateway-1", simulators...)

			if agent == "previous release" {
				c.Command = []string{previousrelease.Load(t).Program}
			}
			if agent != "running" {
				c.terminate(simulators...)
				require.NoError(t, c.Start(simulators...))
				for _, host := range []uint32{n.clientHost, n.serverHost} {
					c.waitUntil(func(t *assert.CollectT) { require.Positive(t, c.getSimulatedHost(t, host).VmCount) })
				}
			}
			connection := c.startFlow(n.newServerFlow(80))
			time.Sleep(2 * blockedWaitTimeout)
			requireNoDelivery(startTime, connection)
		})
	}
}

func TestServersOfThePreviousReleaseDecideNoPacketAfterFinalization(t *testing.T) {
	s := startServerListTest(t)
	s.cutOffTrackedHosts()
	currentCommand := s.Command
	restart := s.terminate("gateway-2")
	s.waitForListedState("gateway-2", "stopped")
	s.Command = []string{previousrelease.Load(t).Program}
	require.NoError(t, s.Start("gateway-2"))
	time.Sleep(blockedWaitTimeout)
	heal := s.separateProcess("gateway-2", s.listServersExcept()...)
	s.waitUntilInForce(s.writeDenial())
	startTime := history.Now()
	s.separateProcess("gateway-1", s.ListNames(inventory.Simhost)...)
	time.Sleep(blockedWaitTimeout)
	requireNoDelivery(startTime, s.connection)

	heal()
	require.NoError(t, s.Kill("gateway-2"))
	s.Command = currentCommand
	restart()
	s.waitForListedState("gateway-2", "confirmed")
}

// The disks are only milliseconds old, and no other server ran meanwhile, so only the credentials directories remember the writes.
func TestControllersDetectARollbackOfTheLastConcurrentWrites(t *testing.T) {
	const tenantCount = 32
	c := startCluster(t, devcluster.Size{TenantShardCount: 16})
	controllers := c.ListNames(inventory.Controller)
	c.kill(c.ListNames(inventory.Frontend, inventory.Gateway)...)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var writers sync.WaitGroup
	acknowledgedTags := make([]string, tenantCount)
	for index := range tenantCount {
		request := &fathomv1.WriteRequest{Tenant: fmt.Sprint("tenant-", index), Operations: []*fathomv1.Operation{
			newTenantCreation(ipv4.subnet), newPortCreation("vm", 0), newTagChange("vm", "tag"),
		}}
		require.NoError(t, getError(c.api.Write(ctx, request)))
		writers.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				tag := fmt.Sprintf("tag-%09d", count)
				change := &fathomv1.WriteRequest{Tenant: request.Tenant, Operations: []*fathomv1.Operation{newTagChange("vm", tag)}}
				if _, err := c.api.Write(ctx, change); err == nil {
					acknowledgedTags[index] = tag
				}
			}
		})
	}
	time.Sleep(time.Second)
	require.NoError(t, c.Pause(controllers...))
	time.Sleep(pollInterval)
	for _, name := range controllers {
		require.NoError(t, os.CopyFS(c.getDataDirectory(name)+".image", os.DirFS(c.getDataDirectory(name))))
	}
	require.NoError(t, c.Resume(controllers...))
	time.Sleep(rand.N(40 * time.Millisecond))
	c.kill(controllers...)
	cancel()
	writers.Wait()
	for _, name := range controllers {
		require.NoError(t, os.Rename(c.getDataDirectory(name), c.getDataDirectory(name)+".current"))
		require.NoError(t, os.Rename(c.getDataDirectory(name)+".image", c.getDataDirectory(name)))
	}
	require.NoError(t, c.Start(c.listServersExcept()...))

	checkTags := func(timeout time.Duration, mayRefuse bool) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var readers sync.WaitGroup
		for index, acknowledgedTag := range acknowledgedTags {
			readers.Go(func() {
				response, err := c.api.ListPorts(ctx, &fathomv1.ListRequest{Tenant: fmt.Sprint("tenant-", index)})
				if (err == nil || !mayRefuse) && assert.NoError(t, err) {
					// The version proves nothing, because a recovery raises it.
					assert.GreaterOrEqual(t, response.Ports[0].Tags[0], acknowledgedTag, "tenant-%d", index)
				}
			})
		}
		readers.Wait()
	}
	checkTags(2*blockedWaitTimeout, true)

	require.NoError(t, c.Kill(controllers...))
	for _, name := range controllers {
		require.NoError(t, os.Rename(c.getDataDirectory(name), c.getDataDirectory(name)+".image"))
		require.NoError(t, os.Rename(c.getDataDirectory(name)+".current", c.getDataDirectory(name)))
	}
	// Shard 0 lacked no entry, and so has served from the old disks.
	c.runCommand(0, "cluster", "recover", "--data-dir", c.getDataDirectory("controller-1"),
		"--survivors", strings.Join(controllers, ","), "--revocations-from", c.getDataDirectory("controller-1")+".image")
	require.NoError(t, c.Start(controllers...))
	checkTags(waitTimeout, false)
}

// Both ends of each flow keep their direct rule, whatever happens to their ports and to the servers.
func TestNoKindOfRevocationIsInForceWhileAStalePairDelivers(t *testing.T) {
	c := startCluster(t, devcluster.Size{Frontends: 3, Hosts: 48})
	type stalePair struct {
		*tenant
		connection *flow
		operations []*fathomv1.Operation
		written    *fathomv1.WriteResponse
	}
	var pairs []*stalePair
	for _, path := range []packetPath{directPath, {"one-host-direct", history.PathDirect, true, ipv4}} {
		for kind := range 5 {
			n := c.createTenant(fmt.Sprint(path.name, "-", kind), c.newPlacement(len(pairs), path),
				newRuleCreation("no-tag", "deny", 100, "80", "denied"))
			pairs = append(pairs, &stalePair{tenant: n, connection: n.openConnection(80), operations: [][]*fathomv1.Operation{
				{newTenantDeletion()},
				{newPortDeletion("client"), newPortDeletion("server")},
				{newPortMove("client", n.spareHost), newPortMove("server", n.spareHost)},
				{newAddressChange("server", n.getAddress(21)), newPortMove("server", n.spareHost)},
				{newTagChange("client", "denied"), newPortMove("client", n.spareHost)},
			}[kind]})
		}
	}
	c.waitUntilHostsAreTracked()
	for _, pair := range pairs {
		c.setHostFault(controlPartition, pair.clientHost, pair.serverHost)
		pair.written = pair.write(pair.operations...)
	}
	requirePending := func(step string) {
		var waits sync.WaitGroup
		for _, pair := range pairs {
			waits.Go(func() {
				assert.False(t, (&serverListTest{tenant: pair.tenant}).isInForce(pair.written), "%s: %s", step, pair.name)
			})
		}
		waits.Wait()
	}
	requirePending("at first")
	for _, name := range c.ListNames(inventory.Frontend) {
		c.terminate(name)()
	}
	requirePending("after a rolling restart of the frontends")
	c.kill(c.ListNames(inventory.Controller)...)()
	requirePending("after a crash of the controllers")
	c.terminate("frontend-1")
	c.removeServer("frontend-1")
	requirePending("after the removal of a frontend")
	c.kill("frontend-2", "frontend-3")()
	requirePending("after a crash of the frontends")

	for _, pair := range pairs {
		pair.connection.waitForPath(pair.server, pair.path)
		c.setHostFault(nil, pair.serverHost)
		c.setHostFault(nil, pair.clientHost)
	}
	for _, pair := range pairs {
		c.waitUntilInForce(pair.written)
	}
}
