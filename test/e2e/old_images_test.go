package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// waitForWitnesses returns the process names of the witnesses once there are three.
func (c *cluster) waitForWitnesses() (names []string) {
	c.waitUntil(func(t *assert.CollectT) {
		names = nil
		for _, witness := range c.getStatus(t, c.api).Witnesses {
			names = append(names, filepath.Base(witness))
		}
		require.Len(t, names, 3)
	})
	return names
}

// takeImage copies a controller's data and credentials directories. loadImage requires that it is stopped.
func (c *cluster) takeImage(name string) (loadImage func()) {
	directories := []string{c.getDataDirectory(name), filepath.Join(c.Directory, name)}
	restart := c.terminate(name)
	for _, directory := range directories {
		require.NoError(c.t, os.CopyFS(directory+".image", os.DirFS(directory)))
	}
	restart()
	return func() {
		for _, directory := range directories {
			require.NoError(c.t, os.RemoveAll(directory))
			require.NoError(c.t, os.Rename(directory+".image", directory))
		}
	}
}

func (c *cluster) waitForProblem(controller, expected string) {
	c.t.Helper()
	pinned := c.newPinnedClient(controller, time.Second)
	c.waitUntil(func(t *assert.CollectT) { require.Contains(t, fmt.Sprint(c.getStatus(t, pinned).Problems), expected) })
}

func TestControllerOnAnImageFromBeforeGrowthDoesNotServe(t *testing.T) {
	const first = "controller-1"
	c := startCluster(t, devcluster.Size{Controllers: 1})
	c.waitForWitnesses()
	loadImage := c.takeImage(first)
	for range 2 {
		_, err := c.AddController(t.Context())
		require.NoError(t, err)
	}
	controllers := c.ListNames(inventory.Controller)
	c.waitUntil(func(t *assert.CollectT) {
		for _, shard := range c.getStatus(t, c.api).Shards {
			require.Len(t, shard.Replicas, len(controllers))
		}
	})
	l := c.startTraffic()

	resume := l.pause(controllers[1:]...)
	restart := l.kill(first)
	loadImage()
	require.NoError(t, l.Start(first))
	l.requireUnavailable(first)
	l.waitForProblem(first, "a witness knows a later state")
	resume()
	restart()
	l.recordReads(l.api)
	l.requireNoLoss(0)
	l.requireEnforcement()
}

func TestRestartOfEverythingNeedsAnOperatorOnlyWithoutWitnesses(t *testing.T) {
	c := startCluster(t, devcluster.Size{})
	witnesses := c.waitForWitnesses()
	controllers := c.ListNames(inventory.Controller)
	c.kill(c.ListNames(inventory.Controller, inventory.Frontend, inventory.Gateway)...)()

	restart := c.kill(controllers...)
	restartWitnesses := c.kill(witnesses...)
	require.NoError(t, c.Start(controllers...))
	c.waitForProblem(controllers[0], "fathom cluster confirm")
	c.runCommand(3, "cluster", "confirm", "--controllers", controllers[0])
	c.runCommand(0, "cluster", "confirm", "--controllers", strings.Join(controllers, ","))
	restart()
	restartWitnesses()
	c.waitForWitnesses()
	c.startTraffic().requireEnforcement()
}

func TestRemovedControllerLeavesStatusToTheOthers(t *testing.T) {
	t.Parallel()
	const removed = "controller-3"
	for name, isStopped := range map[string]bool{"running": false, "stopped during the removal": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Size{})
			if isStopped {
				require.NoError(t, c.Stop(removed))
			}
			c.runCommand(0, "cluster", "remove", removed)
			if isStopped {
				for _, member := range []string{"controller-1", "controller-2"} {
					// The call makes the member enforce the revocation.
					status, err := c.newPinnedClient(member, waitTimeout).
						GetCertificateStatus(t.Context(), &fathomv1.GetCertificateStatusRequest{})
					require.NoError(t, err)
					require.Equal(t, []string{"controller/" + removed}, status.Revoked)
				}
				require.NoError(t, c.Start(removed))
			}
			pinned := c.newPinnedClient(removed, 200*time.Millisecond)
			c.waitUntil(func(t *assert.CollectT) {
				require.ErrorContains(t, getError(pinned.GetStatus(c.t.Context(), &fathomv1.GetStatusRequest{})), "not a member")
			})
			for range 20 {
				require.Empty(t, c.getStatus(t, c.newClient(func(*client.Config) {})).Problems)
			}
		})
	}
}
