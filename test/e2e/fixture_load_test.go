package e2e

import (
	"context"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/history"
)

// writeInterval is the pause between two background writes of one tenant.
const writeInterval = 50 * time.Millisecond

// load is one tenant for each of packetPaths, with a connection whose replies depend on connection tracking.
type load struct {
	*cluster
	tenants     []*tenant
	connections []*flow
}

// startTraffic starts a load without writes.
func (c *cluster) startTraffic() *load {
	l := &load{cluster: c}
	for index, path := range packetPaths {
		n := c.createTenant(path.name, c.newPlacement(index, path), newHTTPOnlyPolicy()...)
		l.tenants = append(l.tenants, n)
		l.connections = append(l.connections, c.startFlow(n.newServerFlow(80)))
	}
	l.waitForPaths()
	return l
}

// runUnderLoad runs operation during traffic and writes, none of which may fail.
func (c *cluster) runUnderLoad(operation func(*load)) {
	l := c.startTraffic()
	stopWrites := l.startWrites()
	operation(l)
	stopWrites()
	l.requireNoLoss(0)
	l.requireEnforcement()
}

// waitForPaths waits until each connection is on its tenant's path, and returns a time from which that held.
func (l *load) waitForPaths() (startTime int64) {
	l.t.Helper()
	for index, n := range l.tenants {
		startTime = l.connections[index].waitForPath(n.server, n.path)
	}
	return startTime
}

// requireNoLoss requires that each connection is on its path, and has lost no packet since startTime.
func (l *load) requireNoLoss(startTime int64) {
	l.t.Helper()
	l.waitForPaths()
	for index, n := range l.tenants {
		l.connections[index].requireNoLoss(startTime, n.server)
	}
}

// requireEnforcement requires that a rule change still takes effect everywhere. It ends the connections.
func (l *load) requireEnforcement() {
	l.t.Helper()
	for _, n := range l.tenants {
		n.enforce(newRuleDeletion("http"))
	}
	requireNoDelivery(history.Now(), l.connections...)
}

// startWrites replaces a VM in each tenant continually. stop requires that every write was
// acknowledged, had exactly one version, and is in a later read.
func (l *load) startWrites() (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var writers errgroup.Group
	for _, n := range l.tenants {
		n.write(newPortCreation("vm-0", n.spareHost))
		writers.Go(func() error {
			for index := 0; notify.Sleep(ctx, writeInterval) == nil; index++ {
				host := []uint32{n.clientHost, n.serverHost, n.spareHost}[index%3]
				if _, err := n.tryWrite(n.api, newPortDeletion(fmt.Sprint("vm-", index)),
					newPortCreation(fmt.Sprint("vm-", index+1), host)); err != nil {
					return fmt.Errorf("write %d of tenant %s: %w", index, n.name, err)
				}
			}
			return nil
		})
	}
	return func() {
		l.t.Helper()
		cancel()
		require.NoError(l.t, writers.Wait())
		l.recordReads(l.api)
	}
}

// recordReads reads each tenant's ports through api. The checker compares them with the acknowledged writes.
func (l *load) recordReads(api *client.Client) {
	l.t.Helper()
	for _, n := range l.tenants {
		invokeTime := history.Now()
		response, err := api.ListPorts(l.t.Context(), &fathomv1.ListRequest{Tenant: n.name})
		require.NoError(l.t, err)
		l.recording.AddRead(&simv1.Read{
			InvokeTime: invokeTime, ReturnTime: history.Now(), TenantId: n.id, Version: response.Version,
			Ports: response.Ports, AllPorts: response.NextPageToken == "",
		})
	}
}

// requireProgress requires that a new version of each tenant comes into force.
func (l *load) requireProgress() {
	l.t.Helper()
	var responses []*fathomv1.WriteResponse
	for _, n := range l.tenants {
		responses = append(responses, n.write(newRuleCreation("rule-"+client.NewRequestID(), "deny", 100, "22")))
	}
	for _, response := range responses {
		l.waitUntilInForce(response)
	}
}

// requireNewVMsAnswer boots a VM in each tenant, and requires that it answers from the first packet.
func (l *load) requireNewVMsAnswer() {
	l.t.Helper()
	for _, n := range l.tenants {
		booted := n.bootVM(newPortCreation("booted-"+client.NewRequestID(), n.serverHost))
		connection := n.startFlow(n.newFlow(n.client, booted.Addresses[0], 80))
		connection.requireNoLoss(0, booted)
		connection.stop()
	}
}
