package controller_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestRevocationEndsCallsInProgress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	c.enrollHost(t, "absent", "127.0.2.1:1000")
	c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "absent"))
	revokeToken := func(name string) {
		assert.NoError(t, getError(c.client.RevokeToken(ctx, &fathomv1.RevokeTokenRequest{Name: name})))
	}
	deletion := newWrite("acme", newPortDeletion("web"))
	deletion.RequestId = "late"

	t.Run("Wait", func(t *testing.T) {
		caller := c.createHTTPClient(t, &fathomv1.CreateTokenRequest{Name: "wait", Tenant: "acme"})
		isBodyRequested := make(chan struct{})
		errs := make(chan error, 1)
		go func() {
			caller.beforeBody = sync.OnceFunc(func() { close(isBodyRequested) })
			request := &fathomv1.WaitForVersionRequest{
				Tenant: "acme", Version: 1, TimeoutMs: uint32(testTimeout.Milliseconds()), WaitForUnreachableHosts: true,
			}
			errs <- getError(fathomv1connect.NewNetworkServiceClient(caller, caller.baseURL).WaitForVersion(ctx, request))
		}()
		<-isBodyRequested
		startTime := time.Now()
		revokeToken("wait")
		requireError(t, <-errs, connect.CodeUnauthenticated, "revoked")
		require.Less(t, time.Since(startTime), testTimeout)
	})

	for name, call := range map[string]func(connect.HTTPClient, string) error{
		"write": func(caller connect.HTTPClient, baseURL string) error {
			return getError(fathomv1connect.NewNetworkServiceClient(caller, baseURL).Write(ctx, deletion))
		},
		"read": func(caller connect.HTTPClient, baseURL string) error {
			request := &fathomv1.ListRequest{Tenant: "acme"}
			return getError(fathomv1connect.NewNetworkServiceClient(caller, baseURL).ListPorts(ctx, request))
		},
		"token": func(caller connect.HTTPClient, baseURL string) error {
			request := &fathomv1.CreateTokenRequest{RequestId: "late", Name: "late", Operator: true}
			return getError(fathomv1connect.NewClusterServiceClient(caller, baseURL).CreateToken(ctx, request))
		},
		"backup": func(caller connect.HTTPClient, baseURL string) error {
			stream, err := fathomv1connect.NewClusterServiceClient(caller, baseURL).Backup(ctx, &fathomv1.BackupRequest{})
			require.NoError(t, err)
			defer stream.Close()
			stream.Receive()
			return stream.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			caller := c.createHTTPClient(t, &fathomv1.CreateTokenRequest{Name: name, Operator: true})
			caller.beforeBody = sync.OnceFunc(func() { revokeToken(name) })
			requireError(t, call(caller, caller.baseURL), connect.CodeUnauthenticated, "revoked")
		})
	}

	t.Run("Streams", func(t *testing.T) {
		caller := c.createHTTPClient(t, &fathomv1.CreateTokenRequest{Name: "streams", Tenant: "acme"})
		service := fathomv1connect.NewNetworkServiceClient(caller, caller.baseURL)
		const maxTenantCalls = 256
		for range maxTenantCalls {
			stream := openWriteStream(t.Context(), t, service)
			t.Cleanup(func() { _ = stream.CloseRequest() })
		}
		revokeToken("streams")
		// The streams would end by themselves after 45 s.
		ctx, cancel := context.WithTimeout(ctx, testTimeout/2)
		defer cancel()
		valid := c.newTenantClient(t, "acme")
		waitUntil(t, func(collect *assert.CollectT) {
			require.NoError(collect, getError(valid.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: "acme"})))
		})
	})

	t.Run("Fence", func(t *testing.T) {
		caller := c.createHTTPClient(t, &fathomv1.CreateTokenRequest{Name: "host", Host: "absent", Tenants: []string{"acme"}})
		caller.beforeBody = sync.OnceFunc(func() {
			startTime := time.Now()
			assert.NoError(t, getError(c.client.UpdateHost(ctx, &fathomv1.UpdateHostRequest{Name: "absent", Fence: true})))
			assert.GreaterOrEqual(t, time.Since(startTime), 600*time.Millisecond, "the fence must outlast a token lease")
		})
		err := getError(fathomv1connect.NewNetworkServiceClient(caller, caller.baseURL).Write(ctx, deletion))
		requireError(t, err, connect.CodeUnauthenticated, "revoked")
	})
	require.Len(t, c.listPorts(t, "acme"), 1)
}

// Cordons and revocations make a shard fail the writes that were prepared before them.
func TestBarriersFailNoUnrelatedWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.enrollHost(t, "used", "127.0.2.1:1000")
	c.enrollHost(t, "cordoned", "127.0.2.2:1000")
	c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/16"))
	caller := newHTTPClient(t, c.client.Config())
	stream := openWriteStream(t.Context(), t, fathomv1connect.NewNetworkServiceClient(caller, caller.baseURL))
	const batchSize = 200
	for round := range 10 {
		cordonErrors := make(chan error, 1)
		go func() {
			request := &fathomv1.UpdateHostRequest{Name: "cordoned", Cordoned: new(true)}
			cordonErrors <- getError(c.client.UpdateHost(t.Context(), request))
		}()
		batch := &fathomv1.StreamWritesRequest{}
		for index := range batchSize {
			name := formatPortName(round*batchSize + index)
			write := &fathomv1.WriteRequest{Tenant: "acme", RequestId: name}
			for range 5 {
				write.Operations = append(write.Operations, newPortCreation(name, "used"), newPortDeletion(name))
			}
			batch.Writes = append(batch.Writes, &fathomv1.StreamedWrite{Request: write})
		}
		require.NoError(t, stream.Send(batch))
		for resultCount := 0; resultCount < batchSize; {
			response, err := stream.Receive()
			require.NoError(t, err)
			for _, result := range response.Results {
				require.NotContains(t, result.GetError().GetMessage(), "cordoned")
			}
			resultCount += len(response.Results)
		}
		require.NoError(t, <-cordonErrors)
	}
	require.NoError(t, stream.CloseRequest())
}

func TestKeyRotationExcludesARevokedGateway(t *testing.T) {
	t.Parallel()
	c := startSizedCluster(t, devcluster.Size{Controllers: 3, Frontends: 1, Gateways: 2, TenantShardCount: 1})
	request := &fathomv1.AdvancePacketKeyRotationRequest{Step: "add"}
	require.NoError(t, getError(c.client.AdvancePacketKeyRotation(t.Context(), request)))
	revoked, err := auth.LoadCredentials(filepath.Join(c.Directory, "gateway-2"), auth.RoleGateway)
	require.NoError(t, err)

	c.mustRunCommand(t, "certificate", "revoke", "gateway", "gateway-2")
	for _, name := range []string{"controller-1", "controller-2", "controller-3", "frontend-1", "gateway-1"} {
		trust, err := auth.LoadTrust(filepath.Join(c.Directory, name))
		require.NoError(t, err)
		assert.True(t, trust.IsRevoked(revoked.Identity(), revoked.Certificate()), name)
	}
	// The gateway has received key 2.
	require.Equal(t, []any{3.0}, c.mustRunCommand(t, "key", "rotate", "--timeout", testTimeout.String())["key_ids"])
}

// advanceKeyRotation also returns the start of the attempt that succeeded.
func (c *testCluster) advanceKeyRotation(
	t *testing.T, step string,
) (response *fathomv1.AdvancePacketKeyRotationResponse, startTime time.Time) {
	waitUntil(t, func(collect *assert.CollectT) {
		startTime = time.Now()
		var err error
		response, err = c.client.AdvancePacketKeyRotation(t.Context(), &fathomv1.AdvancePacketKeyRotationRequest{Step: step})
		require.NoError(collect, err)
	})
	return response, startTime
}

// pauseHostBeforeRetirement returns a cluster whose host has acknowledged the activation of a key, and is paused.
func pauseHostBeforeRetirement(t *testing.T) *testCluster {
	c := startCluster(t, 1, 1)
	c.advanceKeyRotation(t, "add")
	c.advanceKeyRotation(t, "activate")
	waitUntil(t, func(collect *assert.CollectT) {
		status, err := c.client.GetPacketKeyStatus(t.Context(), &fathomv1.GetPacketKeyStatusRequest{})
		require.NoError(collect, err)
		require.Zero(collect, status.BlockingHostCount)
	})
	require.NoError(t, c.Pause("simhost-1"))
	return c
}

func TestHostThatMissesTheRetirementOfAKeyIsReported(t *testing.T) {
	t.Parallel()
	c := pauseHostBeforeRetirement(t)
	c.advanceKeyRotation(t, "retire")
	status, err := c.client.GetPacketKeyStatus(t.Context(), &fathomv1.GetPacketKeyStatusRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"host-1"}, status.PendingHosts)
	require.Empty(t, status.BlockingHosts)
}

func TestCallsWithAShortTimeoutRetireAKey(t *testing.T) {
	t.Parallel()
	c := pauseHostBeforeRetirement(t)
	request := &fathomv1.AdvancePacketKeyRotationRequest{RequestId: "retirement", Step: "retire"}
	waitUntil(t, func(collect *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := getError(c.client.AdvancePacketKeyRotation(ctx, request))
		if failure, isFailure := errors.AsType[*client.WriteError](err); isFailure && failure.Outcome == fathomv1.Outcome_OUTCOME_REFUSED {
			request.RequestId = client.NewRequestID()
		}
		require.NoError(collect, err)
	})
}

func TestRetirementOfAKeyWaitsForQueuedPackets(t *testing.T) {
	t.Parallel()
	c := pauseHostBeforeRetirement(t)
	defer time.AfterFunc(2500*time.Millisecond, func() { assert.NoError(t, c.Resume("simhost-1")) }).Stop()
	response, startTime := c.advanceKeyRotation(t, "retire")
	require.GreaterOrEqual(t, time.Since(startTime), 2*time.Second)
	host, err := c.client.GetHost(t.Context(), &fathomv1.GetHostRequest{Name: "host-1"})
	require.NoError(t, err)
	if time.Since(startTime) < 5*time.Second { // Otherwise the wait for the host may have timed out.
		require.Equal(t, response.Version, host.PacketKeySetVersion)
	}
}

func TestReissuedGatewayBlocksTheReplacementOfTheAuthority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	require.NoError(t, c.Kill("gateway-1"))
	c.mustRunCommand(t, "certificate", "revoke", "gateway", "gateway-1")
	directory := filepath.Join(c.Directory, "gateway-1")
	require.NoError(t, os.Remove(filepath.Join(directory, auth.CertificateFile)))
	c.mustRunCommand(t, "certificate", "issue", "gateway", "gateway-1", "--credentials", directory)
	c.startAll(t)

	require.NoError(t, c.Kill("gateway-1"))
	waitUntil(t, func(collect *assert.CollectT) {
		status, err := c.client.GetStatus(t.Context(), &fathomv1.GetStatusRequest{})
		require.NoError(collect, err)
		require.Contains(collect, fmt.Sprint(status.Problems), "gateway-1")
	})
	c.mustRunCommand(t, "certificate", "ca", "add")
	status, err := c.client.GetCertificateStatus(t.Context(), &fathomv1.GetCertificateStatusRequest{})
	require.NoError(t, err)
	require.Contains(t, status.Blocking, "gateway/gateway-1")
}

func TestEmergencyTokenListsUsageAndLatenciesWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	other := c.createOperatorClient(t, "other", "controller-1")
	require.NoError(t, c.Kill("controller-2", "controller-3"))
	waitUntil(t, func(collect *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorContains(collect, getError(other.GetStatus(ctx, &fathomv1.GetStatusRequest{})), "only the token")
	})
	usage, err := c.client.ListTenantUsage(t.Context(), &fathomv1.ListTenantUsageRequest{})
	require.NoError(t, err)
	require.Positive(t, usage.StalenessMs)
	require.NoError(t, getError(c.client.ListHopLatencies(t.Context(), &fathomv1.ListHopLatenciesRequest{})))
}

func TestAddedControllerWithAPartOfTheLogRefusesTheRevokedEmergencyToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	revoked := c.newPinnedClient(t, "controller-1")
	second := c.createOperatorClient(t, "second", "controller-2")
	directory, dataDirectory := filepath.Join(c.Directory, "controller-1"), c.getDataDirectory(t, "controller-1")
	authority, err := auth.LoadAuthority(directory)
	require.NoError(t, err)
	require.NoError(t, c.Stop("controller-1"))
	require.NoError(t, os.CopyFS(dataDirectory+".partial", os.DirFS(dataDirectory)))
	c.startAll(t)
	request := &fathomv1.RevokeTokenRequest{Name: "operator", RequestId: "revocation"}
	waitUntil(t, func(collect *assert.CollectT) {
		require.NoError(collect, getError(second.RevokeToken(t.Context(), request)))
	})
	status, err := second.GetCertificateStatus(t.Context(), &fathomv1.GetCertificateStatusRequest{})
	require.NoError(t, err)
	require.NoError(t, c.Kill("controller-1", "controller-2", "controller-3"))

	// These are the credentials that 'cluster add' writes from the initial directory.
	authority.MinPolicyVersion = status.Version
	require.NoError(t, authtest.IssueCredentials(t, authority, auth.RoleController, "controller-1").Save(directory))
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Rename(dataDirectory+".partial", dataDirectory))
	require.NoError(t, c.Start("controller-1"))
	requireNoStatus(t, revoked, "is not serving shard 0")
}

// A restore that loses revocations leaves such a policy in the credentials directories.
func TestTokenThatOnlyThePolicyRevokesWorksWithAQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	require.NoError(t, c.Stop("controller-1"))
	directory := filepath.Join(c.Directory, "controller-1")
	authority, err := auth.LoadAuthority(directory)
	require.NoError(t, err)
	_, policy := authtest.PrepareRevocation(t, authority)
	policy.Revocations[0].Identity = fmt.Sprint("token/", token.InitialID)
	require.NoError(t, errors.Join(authority.SignPolicy(policy), authority.UpdatePolicy(policy), authority.Save(directory)))
	require.NoError(t, c.Start("controller-1"))
	require.NoError(t, getError(c.client.ListTenants(t.Context(), &fathomv1.ListTenantsRequest{})))
}
