package e2e

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/network/auth"
)

// rotateKey completes a rotation of the packet key, and returns the IDs of the keys that remain.
func (c *cluster) rotateKey() any {
	c.t.Helper()
	return c.runCommand(0, "key", "rotate", "--timeout", waitTimeout.String())["key_ids"]
}

// waitForBlockedRotation starts a rotation, and waits until only host blocks the activation of the new key.
func (c *cluster) waitForBlockedRotation(host uint32) {
	c.t.Helper()
	c.runCommand(cli.ExitHostsPending, "key", "rotate", "--timeout", failureTimeout.String())
	c.waitUntil(func(t *assert.CollectT) {
		status, err := c.api.GetPacketKeyStatus(c.t.Context(), &fathomv1.GetPacketKeyStatusRequest{})
		require.NoError(t, err)
		require.Equal(t, []string{formatHostName(host)}, status.BlockingHosts)
		require.EqualValues(t, 1, status.SendingKeyId)
	})
}

func TestKeyRotationWaitsForAnAbsentHostAndLosesNoPacket(t *testing.T) {
	startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
		absentHost := l.tenants[1].clientHost
		l.setHostFault(controlPartition, absentHost)
		l.waitForBlockedRotation(absentHost)
		l.requireNoLoss(0)
		l.setHostFault(nil, absentHost)
		for _, expectedKeyID := range []float64{2, 3, 4} {
			require.Equal(t, []any{expectedKeyID}, l.rotateKey())
		}
	})
}

func TestKeyRotationWaitsForAGatewayWithoutItsFeed(t *testing.T) {
	l := startCluster(t, devcluster.Size{Gateways: 1}).startTraffic()
	heal := l.dropPackets("gateway-1", dialedInput)
	// The restarted controllers have never heard of the gateway, which the hosts still use.
	l.kill(l.ListNames(inventory.Controller)...)()
	require.EqualValues(t, 1, l.runCommand(cli.ExitHostsPending, "key", "rotate", "--timeout",
		(3 * failureTimeout).String())["sending_key_id"])
	heal()
	require.Equal(t, []any{2.0}, l.rotateKey())
	l.requireNoLoss(0)
}

func TestFencedHostIsExcludedAfterKeyRotation(t *testing.T) {
	const fencedHost = defaultHostCount / 2
	startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
		var tenants []*tenant
		var connections []*flow
		for _, other := range l.tenants[:2] {
			hosts := other.placement
			hosts.clientHost = fencedHost
			n := l.createTenant("fenced-"+other.name, hosts)
			tenants = append(tenants, n)
			connections = append(connections, n.openConnection(80))
		}
		l.setHostFault(controlPartition, fencedHost)
		l.waitForBlockedRotation(fencedHost)

		// To the checker, a fenced host is one that is cut off for ever.
		l.recording.AddFault(&simv1.Fault{
			Kind:      simv1.FaultKind_FAULT_KIND_PARTITION,
			Role:      simv1.Role_ROLE_HOST,
			Hosts:     []uint32{fencedHost},
			StartTime: history.Now(),
		})
		require.Equal(t, true, l.runCommand(0, "host", "fence", formatHostName(fencedHost))["fence_unconfirmed"])
		// The host may have received the key of the rotation that was in progress, so a second one follows.
		l.rotateKey()
		l.rotateKey()
		l.requireProgress()
		requireNoDelivery(history.Now(), connections...)
		// A host that reaches a frontend learns of its fence, and stops by itself.
		l.setHostFault(nil, fencedHost)
		l.waitUntil(func(t *assert.CollectT) {
			host := l.getSimulatedHost(t, fencedHost)
			require.Zero(t, host.VmCount)
			require.False(t, host.Connected)
		})
		l.waitUntil(func(t *assert.CollectT) { require.False(t, l.getHost(t, fencedHost).Host.FenceUnconfirmed) })

		for _, n := range tenants {
			move := n.write(newPortMove("client", n.spareHost))
			n.waitUntilInForce(move, "client")
			n.client = move.Results[0].GetPort()
			n.openConnection(80).requireNoLoss(0, n.server)
		}
		l.runCommand(0, "host", "delete", formatHostName(fencedHost))
		tenants[0].enforce(newRuleDeletion(defaultRuleName))
	})
}

func TestRunningDaemonsAdoptRenewedCertificates(t *testing.T) {
	const expiryMetric = "fathom_certificate_expiry_timestamp_seconds"
	startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
		// Expiry times have a resolution of one second.
		time.Sleep(time.Second)
		for _, name := range l.ListNames(inventory.Controller, inventory.Frontend, inventory.Gateway) {
			oldExpiry := l.getMetric(t, name, expiryMetric)
			l.runCommand(0, "certificate", "renew", "--credentials", name)
			l.waitUntil(func(t *assert.CollectT) {
				require.Greater(t, l.getMetric(t, name, expiryMetric), oldExpiry, name)
			})
		}
		renewed, err := auth.LoadCredentials(filepath.Join(l.Directory, "controller-2"), auth.RoleController)
		require.NoError(t, err)
		connection, err := tls.Dial("tcp", l.getProcess("controller-2").Address.String(),
			renewed.Trust().NewAPIClientConfig())
		require.NoError(t, err)
		defer connection.Close()
		require.Equal(t, renewed.Certificate().SerialNumber,
			connection.ConnectionState().PeerCertificates[0].SerialNumber)

		// The restarts make the other processes use their new certificates in handshakes.
		l.terminate("controller-1")()
		l.terminate("frontend-1")()
		restarted := l.newPinnedClient("controller-1", waitTimeout)
		l.waitUntil(func(t *assert.CollectT) {
			status := l.getStatus(t, restarted)
			require.Empty(t, status.Problems)
			require.Equal(t, []int{2, 2}, []int{len(status.Frontends), len(status.Gateways)})
		})
	})
}

// One controller misses the revocation, and has the holder's calls in its sockets when it resumes.
func TestRevokedTokenIsRefusedByEveryController(t *testing.T) {
	startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
		n := l.tenants[0]
		for _, paused := range l.ListNames(inventory.Controller) {
			token, err := l.api.CreateToken(t.Context(), &fathomv1.CreateTokenRequest{Name: "leaked", Tenant: n.name})
			require.NoError(t, err)
			var holders []*client.Client
			for _, controller := range l.ListNames(inventory.Controller) {
				holder := l.newClient(func(config *client.Config) {
					*config = l.newPinnedClient(controller, waitTimeout).Config()
					config.Token = token.Secret
				})
				require.NoError(t, getError(n.tryWrite(holder, newPortCreation(paused+"-"+controller, 0))))
				holders = append(holders, holder)
			}

			resume := l.pause(paused)
			require.NoError(t, getError(l.api.RevokeToken(t.Context(), &fathomv1.RevokeTokenRequest{Name: "leaked"})))
			results := make(chan error, 3*len(holders))
			for _, holder := range holders {
				go func() { results <- getError(n.tryWrite(holder, newPortCreation(client.NewRequestID(), 0))) }()
				go func() {
					results <- getError(holder.GetTenant(t.Context(), &fathomv1.GetTenantRequest{Name: n.name}))
				}()
				go func() {
					results <- getError(holder.ListFlows(t.Context(), &fathomv1.ListFlowsRequest{Tenant: n.name}))
				}()
			}
			resume()
			for range cap(results) {
				err := <-results
				assert.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), "%s was paused: %v", paused, err)
			}
		}
	})
}
