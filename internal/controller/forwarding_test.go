package controller_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

// startForwardingCluster returns a cluster whose clients reach only a controller that lacks the one tenant shard.
func startForwardingCluster(t *testing.T, hostCount int) *testCluster {
	c := startSizedCluster(t, devcluster.Size{
		Controllers: raftnode.DefaultReplicaCount + 1, TenantShardCount: 1,
		Frontends: 1, Gateways: 1, Hosts: hostCount, HostsPerSimhost: 1,
	})
	var names []string
	waitUntil(t, func(collect *assert.CollectT) {
		status, err := c.client.GetStatus(t.Context(), &fathomv1.GetStatusRequest{})
		require.NoError(collect, err)
		isReplica := func(name string) bool { return slices.Contains(status.Shards[1].Replicas, name) }
		names = slices.DeleteFunc(c.ListNames(inventory.Controller), isReplica)
		require.Len(collect, names, 1)
	})
	c.redirect = startProxy(t, c.newPinnedClient(t, names[0]).Config())
	c.client = c.newClient(t, func(*client.Config) {})
	return c
}

// startProxy relays connections to the first endpoint of target. The result makes a configuration use the proxy, and
// trust only its authority, so that a client cannot follow a shard's leader.
func startProxy(t *testing.T, target client.Config) (redirect func(*client.Config)) {
	trust, err := auth.ParseTrust([]byte(target.CACertificate))
	require.NoError(t, err)
	authority := authtest.NewAuthority(t)
	credentials := authtest.IssueCredentials(t, authority, auth.RoleController, "proxy")
	listener, err := tls.Listen("tcp", "127.0.0.1:0", credentials.NewAPIServerConfig())
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	relayConnection := func(accepted *tls.Conn) {
		defer accepted.Close()
		if accepted.Handshake() != nil {
			return
		}
		config := trust.NewAPIClientConfig()
		config.NextProtos = strings.Fields(accepted.ConnectionState().NegotiatedProtocol)
		dialed, err := tls.Dial("tcp", target.Endpoints[0], config)
		if err != nil {
			return
		}
		go func() {
			defer dialed.Close()
			_, _ = io.Copy(dialed, accepted)
		}()
		_, _ = io.Copy(accepted, dialed)
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go relayConnection(socket.(*tls.Conn))
		}
	}()
	return func(config *client.Config) {
		config.Endpoints = []string{listener.Addr().String()}
		config.CACertificate = string(authority.EncodePEM())
	}
}

func TestForwardedAPI(t *testing.T) { runAPITests(t, startForwardingCluster(t, 2)) }

func TestForwardedHostToken(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(t, 0)
	testHostToken(t, c)
	request := &fathomv1.CreateTokenRequest{Name: "remote", Host: "other", Tenants: []string{"first", "second"}}
	created, err := c.client.CreateToken(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, created.Token.Tenants, 2)
}

func TestHostWhosePortsAreInARemoteShard(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(t, 0)
	c.enrollHost(t, "crowded", "127.0.2.1:1000")
	c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/16"))
	var tags []string
	for index := range 16 {
		tags = append(tags, fmt.Sprintf("tag-%059d", index))
	}
	// Each port takes over 1 KiB.
	const portCount, batchSize = raftnode.MaxCommandSize >> 10, 128
	for first := 0; first < portCount; first += batchSize {
		write := &fathomv1.WriteRequest{Tenant: "acme", RequestId: fmt.Sprint(first)}
		for index := range batchSize {
			write.Operations = append(write.Operations, newPortCreation(formatPortName(first+index), "crowded"))
			write.Operations[index].GetCreatePort().Tags = tags
		}
		waitUntil(t, func(collect *assert.CollectT) { require.NoError(collect, getError(c.client.Write(t.Context(), write))) })
	}
	request := &fathomv1.GetHostRequest{Name: "crowded"}
	listed, err := c.client.ListHostPorts(t.Context(), request)
	require.NoError(t, err)
	names := map[string]struct{}{}
	for _, port := range listed.Ports {
		names[port.Port.Name] = struct{}{}
	}
	require.Equal(t, [2]int{portCount, portCount}, [2]int{len(listed.Ports), len(names)})
	host, err := c.client.GetHost(t.Context(), request)
	require.NoError(t, err)
	require.EqualValues(t, portCount, host.PortCount)
}

func testRuleInJSON(t *testing.T, c *testCluster) {
	c.mustWrite(t, "json-rule", newTenantCreation("10.0.0.0/24"))
	request := strings.NewReader(`{"tenant": "json-rule", "name": "allow-internal"}`)
	rule := newHTTPClient(t, c.client.Config()).postJSON(t, fathomv1connect.NetworkServiceGetRuleProcedure, request).fields
	require.Contains(t, rule, "remote_prefixes")
	require.NotContains(t, rule, "ports")
}
