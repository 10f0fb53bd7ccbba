package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/model"
)

// waitForVersion returns an error unless the version of request comes into force within waitTimeout.
func (c *cluster) waitForVersion(request *fathomv1.WaitForVersionRequest) error {
	request.WaitForUnreachableHosts, request.TimeoutMs = true, uint32(waitTimeout.Milliseconds())
	response, err := c.api.WaitForVersion(c.t.Context(), request)
	if err != nil || response.InForce {
		return err
	}
	return fmt.Errorf("not in force: request %v: response %v", request, response)
}

// waitUntilInForce waits for the gateways, and for the hosts of portNames or else all hosts of the tenant.
func (c *cluster) waitUntilInForce(written *fathomv1.WriteResponse, portNames ...string) {
	c.t.Helper()
	invokeTime := history.Now()
	require.NoError(c.t, c.waitForVersion(
		&fathomv1.WaitForVersionRequest{TenantId: written.TenantId, Version: written.Version, Ports: portNames}))
	if len(portNames) == 0 {
		c.recording.AddEvent(&simv1.Event{Event: &simv1.Event_Wait{Wait: &simv1.Wait{
			InvokeTime: invokeTime, ReturnTime: history.Now(), TenantId: written.TenantId, Version: written.Version, InForce: true,
		}}})
	}
}

// waitForPendingHosts waits until exactly hosts lack the version, and requires that it is never said to be in force.
func (c *cluster) waitForPendingHosts(written *fathomv1.WriteResponse, hosts ...uint32) {
	c.t.Helper()
	var expected []string
	for _, host := range hosts {
		expected = append(expected, formatHostName(host))
	}
	c.waitUntil(func(t *assert.CollectT) {
		response, err := c.api.WaitForVersion(c.t.Context(),
			&fathomv1.WaitForVersionRequest{TenantId: written.TenantId, Version: written.Version})
		require.NoError(t, err)
		assert.False(c.t, response.InForce)
		require.Subset(t, response.PendingHosts, expected)
		require.Subset(t, expected, response.PendingHosts)
		require.Empty(t, response.PendingGateways)
	})
}

// waitUntilHostsAreTracked waits until every controller can confirm a version without the report of any one host.
func (c *cluster) waitUntilHostsAreTracked() {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		for _, name := range c.ListNames(inventory.Controller) {
			require.EqualValues(t, c.CountHosts(), c.getMetric(t, name, "fathom_controller_tracked_hosts"), name)
		}
	})
}

// getHost returns the control plane's view of host.
func (c *cluster) getHost(t require.TestingT, host uint32) *fathomv1.GetHostResponse {
	response, err := c.api.GetHost(c.t.Context(), &fathomv1.GetHostRequest{Name: formatHostName(host)})
	require.NoError(t, err)
	return response
}

// getSimulatedHost returns the host's own view.
func (c *cluster) getSimulatedHost(t require.TestingT, host uint32) *simv1.HostStatus {
	response, err := c.getSimulator(host).ListHosts(c.t.Context(),
		&simv1.ListHostsRequest{Hosts: []uint32{host}, Details: true})
	require.NoError(t, err)
	return response.Hosts[0]
}

func (c *cluster) getStatus(t require.TestingT, api *client.Client) *fathomv1.GetStatusResponse {
	status, err := api.GetStatus(c.t.Context(), &fathomv1.GetStatusRequest{})
	require.NoError(t, err)
	return status
}

// logDiagnostics prints the problems, drop counters and direct rules if the test has failed.
func (c *cluster) logDiagnostics() {
	if !c.t.Failed() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), client.DefaultTimeout)
	defer cancel()
	status, statusErr := c.api.GetStatus(ctx, &fathomv1.GetStatusRequest{})
	drops, dropsErr := c.api.ListDropCounters(ctx, &fathomv1.ListDropCountersRequest{})
	flows, flowsErr := c.api.ListFlows(ctx, &fathomv1.ListFlowsRequest{})
	c.t.Logf("problems: %q; errors: %v", status.GetProblems(), errors.Join(statusErr, dropsErr, flowsErr))
	for _, counter := range drops.GetCounters() {
		c.t.Log("drops:", counter)
	}
	for _, rule := range flows.GetFlows() {
		c.t.Log("direct rule:", rule)
	}
}

// waitUntilHealthy waits until the status shows no problem.
func (c *cluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.getStatus(t, c.api).Problems) })
}

// getMetric returns the sum of a counter or gauge of the named process over all its labels.
func (c *cluster) getMetric(t require.TestingT, processName, metricName string) (sum float64) {
	response, err := http.Get("http://" + c.getProcess(processName).MetricsAddress.String() + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(prometheusmodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(t, err)
	require.NotNil(t, families[metricName], "metric %s of %s", metricName, processName)
	for _, metric := range families[metricName].Metric {
		sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
	}
	return sum
}

func (c *cluster) readPeakResidentBytes(t require.TestingT, processName string) uint64 {
	_, pid := c.GetState(processName)
	process, err := procfs.NewProc(pid)
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	return status.VmHWM
}

// findLeader returns the controller that leads the tenant's shard.
func (n *tenant) findLeader() (name string) {
	n.waitUntil(func(t *assert.CollectT) {
		name = n.getStatus(t, n.api).Shards[model.ShardOfID(n.id)].Leader
		require.NotEmpty(t, name)
	})
	return name
}

// countDrops returns the number of the tenant's packets that gateways and hosts have dropped for reason.
func (n *tenant) countDrops(t require.TestingT, reason string) (packetCount int) {
	response, err := n.api.ListDropCounters(n.t.Context(), &fathomv1.ListDropCountersRequest{Tenant: n.name})
	require.NoError(t, err)
	require.Empty(t, response.Unresponsive)
	for _, counter := range response.Counters {
		if counter.Reason == reason {
			packetCount += int(counter.PacketCount)
		}
	}
	return packetCount
}

// waitForDrops waits until the tenant's drop counters for reason have reached packetCount.
func (n *tenant) waitForDrops(reason string, packetCount int) {
	n.t.Helper()
	n.waitUntil(func(t *assert.CollectT) { require.GreaterOrEqual(t, n.countDrops(t, reason), packetCount, reason) })
}

func (n *tenant) listDirectRules(t require.TestingT) []*fathomv1.Flow {
	response, err := n.api.ListFlows(n.t.Context(), &fathomv1.ListFlowsRequest{Tenant: n.name})
	require.NoError(t, err)
	return response.Flows
}
