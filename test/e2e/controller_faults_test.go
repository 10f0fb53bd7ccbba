package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// failureTimeout limits a call that must fail.
const failureTimeout = 2 * time.Second

func TestVMsCreatedDuringALeaderCrashAnswerAtTheirAddresses(t *testing.T) {
	const portCount, writerCount = 200, 40
	c := startCluster(t, devcluster.Size{})
	hosts := c.newPlacement(0, gatewayPath)
	hosts.subnet = "10.0.0.0/24"
	n := c.createTenant("acme", hosts)
	leader := n.findLeader()
	c.recordFault(simv1.FaultKind_FAULT_KIND_KILL, leader)
	ports := make([]*fathomv1.Port, portCount)
	var savedCount atomic.Int32
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	for index := range ports {
		writers.Go(func() error {
			response, err := n.tryWrite(c.api, newPortCreation(fmt.Sprint("vm-", index),
				uint32(1+index%defaultHostCount)))
			if err != nil {
				return err
			}
			ports[index] = response.Results[0].GetPort()
			if savedCount.Add(1) == writerCount {
				return c.Kill(leader)
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	require.EqualValues(t, 1+portCount+1, n.enforce(newRuleCreation("last", "deny", 100, "22")).Version)

	var flows []*flow
	for _, port := range ports {
		definition := n.newFlow(n.client, port.Addresses[0], 80)
		definition.PacketCount = 1
		flows = append(flows, n.startFlow(definition))
	}
	c.waitUntil(func(t *assert.CollectT) {
		for index, f := range flows {
			exchanges := f.listExchanges(t, 0, history.Now())
			require.Len(t, exchanges, 1)
			require.NoError(t, f.checkDelivery(exchanges[0], ports[index]))
		}
	})
}

func TestDeposedLeaderServesNoOldState(t *testing.T) {
	t.Parallel()
	for name, depose := range map[string]func(c *cluster, leader string) (undo func()){
		"paused": func(c *cluster, leader string) func() { return c.pause(leader) },
		// Clients, frontends and gateways still reach it.
		"cut-off-from-peers": func(c *cluster, leader string) func() {
			peerPort := c.getProcess(leader).PeerAddress.Port()
			return c.dropPackets(leader, fmt.Sprint("ip daddr $process tcp dport ", peerPort),
				fmt.Sprint("ip saddr $process tcp dport ", peerPort))
		},
	} {
		t.Run(name, func(t *testing.T) {
			startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
				n := l.createTenant("revoked", l.tenants[1].placement)
				connection := n.openConnection(80)
				leader := n.findLeader()
				pinned := l.newPinnedClient(leader, waitTimeout)
				l.recordReads(pinned)

				undo := depose(l.cluster, leader)
				revocation := n.enforce(newRuleDeletion(defaultRuleName), newPortCreation("contested", n.serverHost,
					n.getAddress(30)))
				revocationTime := history.Now()
				var calls errgroup.Group
				calls.Go(func() error {
					read, err := pinned.GetTenant(t.Context(), &fathomv1.GetTenantRequest{Name: n.name})
					assert.Equal(t, revocation.Version, read.GetVersion())
					return err
				})
				calls.Go(func() error {
					assert.ErrorIs(t, getError(n.tryWrite(pinned,
						newPortCreation("late", n.clientHost, n.getAddress(30)))), client.ErrRefused)
					return nil
				})
				l.requireNewVMsAnswer()
				undo()
				require.NoError(t, calls.Wait())
				l.recordReads(pinned)
				l.waitUntilHealthy()
				requireNoDelivery(revocationTime, connection)
			})
		})
	}
}

// corruptFiles inverts every 64th byte of each file below directory.
func corruptFiles(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for index := 0; index < len(content); index += 64 {
			content[index] ^= 0xff
		}
		return os.WriteFile(path, content, 0)
	})
}

func TestControllerReturnsWithADamagedDisk(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(directory, oldCopy string) error{
		"empty":   func(directory, _ string) error { return os.RemoveAll(directory) },
		"corrupt": func(directory, _ string) error { return corruptFiles(directory) },
		"old": func(directory, oldCopy string) error {
			return unix.Renameat2(unix.AT_FDCWD, oldCopy, unix.AT_FDCWD, directory, unix.RENAME_EXCHANGE)
		},
	} {
		t.Run(name, func(t *testing.T) {
			startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
				// After the last round no original disk is left.
				for _, controller := range l.ListNames(inventory.Controller) {
					directory := l.getDataDirectory(controller)
					resume := l.pause(controller)
					require.NoError(t, os.CopyFS(directory+".old", os.DirFS(directory)))
					resume()
					l.requireProgress()

					restart := l.kill(controller)
					require.NoError(t, damage(directory, directory+".old"))
					require.NoError(t, l.Start(controller))
					l.recordReads(l.newPinnedClient(controller, waitTimeout))
					restart()
				}
			})
		})
	}
}

// requireUnavailable requires that each of controllers fails a read and a write.
func (l *load) requireUnavailable(controllers ...string) {
	l.t.Helper()
	var calls errgroup.Group
	for _, controller := range controllers {
		pinned := l.newPinnedClient(controller, failureTimeout)
		calls.Go(func() error {
			creation := &fathomv1.WriteRequest{
				Tenant:     controller,
				Operations: []*fathomv1.Operation{newTenantCreation(ipv4.subnet)},
			}
			assert.Error(l.t, getError(pinned.Write(l.t.Context(), creation)), "write to %s", controller)
			assert.Error(l.t, getError(pinned.ListTenants(l.t.Context(), &fathomv1.ListTenantsRequest{})),
				"read from %s", controller)
			return nil
		})
	}
	require.NoError(l.t, calls.Wait())
}

func TestEmptyControllersFormNoSecondCluster(t *testing.T) {
	t.Parallel()
	for name, emptyCount := range map[string]int{"majority": 2, "all": 3} {
		t.Run(name, func(t *testing.T) {
			l := startCluster(t, devcluster.Size{}).startTraffic()
			controllers := l.ListNames(inventory.Controller)
			restart := l.kill(controllers...)
			empty := controllers[:emptyCount]
			for _, controller := range empty {
				require.NoError(t, os.Rename(l.getDataDirectory(controller),
					l.getDataDirectory(controller)+".unmounted"))
			}
			require.NoError(t, l.Start(empty...))
			l.requireUnavailable(empty...)
			l.requireNoLoss(0)

			require.NoError(t, l.Kill(empty...))
			for _, controller := range empty {
				require.NoError(t, os.RemoveAll(l.getDataDirectory(controller)))
				require.NoError(t, os.Rename(l.getDataDirectory(controller)+".unmounted",
					l.getDataDirectory(controller)))
			}
			restart()
			l.recordReads(l.api)
			l.requireNoLoss(0)
			l.requireEnforcement()
		})
	}
}

// limitFileSize makes each write of the named processes beyond byteCount in a file fail.
func (c *cluster) limitFileSize(byteCount uint64, names ...string) {
	for _, name := range names {
		state, pid := c.GetState(name)
		require.Equal(c.t, devcluster.Running, state, name)
		require.NoError(c.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: byteCount, Max: unix.RLIM_INFINITY},
			nil))
	}
}

func TestWritesFailWhileAMajorityOfDisksIsFull(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	stopWrites := l.startWrites()
	l.requireProgress()
	full := []string{"controller-1", "controller-2"}
	recordEnd := l.recordFault(simv1.FaultKind_FAULT_KIND_PAUSE, full...)
	l.limitFileSize(0, full...)
	l.requireUnavailable(l.ListNames(inventory.Controller)...)
	require.Contains(t, fmt.Sprint(l.getStatus(t, l.newPinnedClient(full[0], waitTimeout)).Problems), unix.EFBIG.Error())

	l.limitFileSize(unix.RLIM_INFINITY, full...)
	l.waitForReadiness(full...)
	recordEnd()
	stopWrites()
	l.kill(l.ListNames(inventory.Controller)...)()
	l.recordReads(l.api)
	l.requireNoLoss(0)
	l.requireEnforcement()
}

func TestAcknowledgedWritesSurviveCrashesOfAllControllers(t *testing.T) {
	startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
		for range 3 {
			l.kill(l.ListNames(inventory.Controller)...)()
			l.recordReads(l.api)
			l.requireProgress()
		}
	})
}
