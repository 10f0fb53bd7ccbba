package formats

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/test/previousrelease"
)

// storedOutputPattern omits the list of hosts, which names the release of their running agents.
const storedOutputPattern = "[^h]*"

// unfinalizedCluster runs the previous release, whose own upgrade was never finalized, except in controller-1.
type unfinalizedCluster struct {
	storedCluster
	previousCommand, currentCommand []string
}

func startUnfinalizedCluster(t *testing.T) unfinalizedCluster {
	previousCommand := []string{previousrelease.Load(t).Program}
	stored := openStoredCluster(t, feature.OldestSupported-1)
	c := unfinalizedCluster{stored, previousCommand, stored.Command}
	c.Command = previousCommand
	c.start()
	c.restartAs(c.currentCommand, "controller-1")
	c.waitForRefusal("controller-1", "controller-1 accepts no writes, because the cluster has feature version 4: expected at least 5; "+
		"to raise it, upgrade controller-2, controller-3, or run 'fathom cluster finalize'")
	return c
}

// restartAs also selects the program of later client commands.
func (c unfinalizedCluster) restartAs(command []string, names ...string) {
	c.Command = command
	for _, name := range names {
		require.NoError(c.t, c.Stop(name))
		require.NoError(c.t, c.Start(name))
	}
}

// waitForRefusal returns once the controller's readiness check, status and answer to a write all have expectedText.
func (c unfinalizedCluster) waitForRefusal(name, expectedText string) {
	process, err := c.GetProcess(name)
	require.NoError(c.t, err)
	api := c.connectToController(process)

	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		response, err := http.Get(fmt.Sprintf("http://%s/readyz", process.MetricsAddress))
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		require.Contains(t, string(body), expectedText)

		status, err := api.GetStatus(c.t.Context(), &fathomv1.GetStatusRequest{})
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(status.Problems), expectedText)

		// Client.Write would go on to the shard's leader. This call is repeated at one controller until its timeout.
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		creation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{}}}
		_, err = api.NetworkServiceClient.Write(ctx, &fathomv1.WriteRequest{
			Tenant: "refused", RequestId: client.NewRequestID(), Operations: []*fathomv1.Operation{creation},
		})
		require.ErrorIs(t, err, client.ErrNotSaved)
		require.ErrorContains(t, err, expectedText)
	}, time.Minute, 50*time.Millisecond)
}

func TestUnfinalizedClusterCanGoBackToThePreviousRelease(t *testing.T) {
	c := startUnfinalizedCluster(t)
	c.restartAs(c.currentCommand, "controller-2")
	c.waitForRefusal("controller-2", "upgrade controller-3, or")
	c.requireRecordedOutputs(storedOutputPattern)
	c.restartAs(c.previousCommand, "controller-1", "controller-2")
	c.start()
	c.requireEnforcement()
	c.requireFeatureVersion(feature.Version4)
}

func TestCurrentCommandAppliesAFileToThePreviousRelease(t *testing.T) {
	previousCommand := []string{previousrelease.Load(t).Program}
	c := openStoredCluster(t, previousrelease.FeatureVersion)
	currentCommand := c.Command
	c.Command = previousCommand
	c.start()
	c.Command = currentCommand
	c.requireOutput("apply -f acme.yaml", `{"changes": []}`)
}

func TestPreviousReleaseSavesWritesAndFinalizesBesideAnUpgradedController(t *testing.T) {
	c := startUnfinalizedCluster(t)
	c.Command = c.previousCommand
	c.requireEnforcement()
	c.requireOutput("cluster finalize", `{"feature_version": 5}`)
	c.start()
	c.requireOutput("port delete added -t acme --wait --timeout 30s", `{"in_force": true}`)
}

func TestUpgradeOfTheLastControllerRaisesAnUnfinalizedCluster(t *testing.T) {
	c := startUnfinalizedCluster(t)
	c.restartAs(c.currentCommand, "controller-2", "controller-3")
	c.start()
	c.requireRecordedOutputs(storedOutputPattern)
	c.requireFeatureVersion(feature.OldestSupported)

	c.restartAs(c.previousCommand, "controller-1", "controller-2", "controller-3")
	c.start()
	c.requireEnforcement()
}

func TestRemovalOfTheLastEarlierControllerRaisesAnUnfinalizedCluster(t *testing.T) {
	c := startUnfinalizedCluster(t)
	c.restartAs(c.currentCommand, "controller-2")
	c.waitForRefusal("controller-2", "upgrade controller-3, or")
	require.NoError(t, c.Kill("controller-3"))
	c.runCommand("cluster remove controller-3 --timeout 40s")
	c.requireFeatureVersion(feature.OldestSupported)
	c.requireEnforcement()
}
