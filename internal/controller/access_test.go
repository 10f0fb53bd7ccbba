package controller_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli"
	"fathom.example/fathom/internal/network/auth"
)

// newTenantClient creates a token named after tenant, and a client that uses it.
func (c *testCluster) newTenantClient(t testing.TB, tenant string) *client.Client {
	created, err := c.client.CreateToken(t.Context(), &fathomv1.CreateTokenRequest{Name: tenant, Tenant: tenant})
	require.NoError(t, err)
	return c.newClient(t, func(config *client.Config) { config.Token = created.Secret })
}

func getError[T any](_ T, err error) error { return err }

func testTenantToken(t *testing.T, c *testCluster) {
	ctx := t.Context()
	written := c.mustWrite(
		t, "own", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "host-1"), newPortCreation("db", "host-2"),
	)
	foreign := c.mustWrite(t, "foreign", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "host-1"))
	tenantClient := c.newTenantClient(t, "own")

	for index, err := range []error{
		getError(tenantClient.Write(ctx, newWrite("own", newPortCreation("bound", "host-1")))),
		getError(tenantClient.Write(ctx, newWrite("own", newTenantDeletion()))),
		getError(tenantClient.Write(ctx, newWrite("foreign", newPortDeletion("web")))),
		getError(tenantClient.GetPort(ctx, &fathomv1.GetRequest{Tenant: "foreign", Name: "web"})),
		getError(tenantClient.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: "absent"})),
		getError(tenantClient.WaitForVersion(ctx,
			&fathomv1.WaitForVersionRequest{TenantId: foreign.TenantId, Version: 1})),
		getError(tenantClient.Trace(ctx, &fathomv1.TraceRequest{Tenant: "foreign", From: "web", To: "web"})),
		getError(tenantClient.ListFlows(ctx, &fathomv1.ListFlowsRequest{Host: "host-1"})),
		getError(tenantClient.ListDropCounters(ctx, &fathomv1.ListDropCountersRequest{Tenant: "foreign"})),
		getError(tenantClient.GetStatus(ctx, &fathomv1.GetStatusRequest{})),
		getError(tenantClient.GetHost(ctx, &fathomv1.GetHostRequest{Name: "host-1"})),
		getError(tenantClient.CreateToken(ctx, &fathomv1.CreateTokenRequest{Name: "escalated", Operator: true})),
	} {
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err), "call %d: %v", index, err)
	}

	tenants, err := tenantClient.ListTenants(ctx, &fathomv1.ListTenantsRequest{})
	require.NoError(t, err)
	require.Len(t, tenants.Tenants, 1)
	require.Equal(t, written.TenantId, tenants.Tenants[0].Id)
	trace, err := tenantClient.Trace(ctx, &fathomv1.TraceRequest{Tenant: "own", From: "web", To: "db"})
	require.NoError(t, err)
	require.Empty(t, trace.Source.Host+trace.Destination.Host)
	ports, err := tenantClient.ListPorts(ctx, &fathomv1.ListRequest{Tenant: "own"})
	require.NoError(t, err)
	deleted, err := tenantClient.Write(ctx, newWrite("own", newPortDeletion("web")))
	require.NoError(t, err)
	for _, port := range append(ports.Ports, deleted.Results[0].GetPort()) {
		require.Empty(t, port.Host)
		require.Zero(t, port.HostId)
	}

	c.mustWrite(t, "own", newTenantDeletion())
	c.mustWrite(t, "own", newTenantCreation("10.0.0.0/24"))
	requireError(
		t, getError(tenantClient.Write(ctx, newWrite("own", newPortCreation("web", "")))), connect.CodePermissionDenied,
		"deleted tenant",
	)
	requireError(
		t, getError(tenantClient.ListPorts(ctx, &fathomv1.ListRequest{Tenant: "own"})), connect.CodePermissionDenied,
		"deleted tenant",
	)
}

// A tenant that reuses a name must not receive the retained results of the deleted one.
func testRequestIDScope(t *testing.T, c *testCluster) {
	request := newWrite("reused", newPortCreation("web", ""))
	request.RequestId = "create-web"
	c.mustWrite(t, "reused", newTenantCreation("10.0.0.0/24"))
	require.NoError(t, getError(c.client.Write(t.Context(), request)))
	c.mustWrite(t, "reused", newTenantDeletion())
	recreated := c.mustWrite(t, "reused", newTenantCreation("10.0.0.0/24"))
	written, err := c.newTenantClient(t, "reused").Write(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, recreated.TenantId, written.TenantId)
	require.Len(t, c.listPorts(t, "reused"), 1)
}

func testTokenLifecycle(t *testing.T, c *testCluster) {
	ctx := t.Context()
	requireError(
		t, getError(c.client.RevokeToken(ctx, &fathomv1.RevokeTokenRequest{Name: "operator"})),
		connect.CodeFailedPrecondition, "last operator token",
	)
	requireError(
		t, getError(c.client.CreateToken(ctx, &fathomv1.CreateTokenRequest{Name: "neither"})),
		connect.CodeInvalidArgument, "exactly one",
	)
	requireError(
		t, getError(c.client.CreateToken(ctx, &fathomv1.CreateTokenRequest{Name: "orphan", Tenant: "absent"})),
		connect.CodeNotFound, `"absent"`,
	)

	request := &fathomv1.CreateTokenRequest{Name: "second", Operator: true, RequestId: "second"}
	created, err := c.client.CreateToken(ctx, request)
	require.NoError(t, err)
	retried, err := c.client.CreateToken(ctx, request)
	require.NoError(t, err)
	require.Equal(t, created.Secret, retried.Secret)

	useToken := func(config *client.Config) { config.Token = created.Secret }
	withOpenStreams := c.newClient(t, useToken)
	require.NoError(t, getError(withOpenStreams.Write(ctx, newWrite("revoked", newTenantCreation("10.0.0.0/24")))))
	require.NoError(t, getError(c.client.RevokeToken(ctx, &fathomv1.RevokeTokenRequest{Name: "second"})))
	for _, revoked := range []*client.Client{withOpenStreams, c.newClient(t, useToken)} {
		err := getError(revoked.Write(ctx, newWrite("revoked", newTenantDeletion())))
		require.ErrorIs(t, err, client.ErrNotSaved)
		requireError(t, err, connect.CodeUnauthenticated, "revoked")
		requireError(
			t, getError(revoked.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: "revoked"})),
			connect.CodeUnauthenticated, "revoked",
		)
	}
	tokens, err := c.client.ListTokens(ctx, &fathomv1.ListTokensRequest{PageSize: 1})
	require.NoError(t, err)
	require.Equal(t, "operator", tokens.Tokens[0].Name)
	require.NotEmpty(t, tokens.NextPageToken)
}

func testAudit(t *testing.T, c *testCluster) {
	c.mustWrite(t, "audited", newTenantCreation("10.0.0.0/24"), newPortCreation("web", ""))
	deletion := newPortDeletion("web")
	deletion.ExpectedId = c.listPorts(t, "audited")[0].Id
	require.NoError(t, getError(c.newTenantClient(t, "audited").Write(t.Context(), newWrite("audited", deletion))))
	request := &fathomv1.ListRequest{Tenant: "audited", PageSize: 1}
	for _, expected := range []*fathomv1.AuditRecord{
		{Version: 2, TokenName: "audited", Operation: "delete_port", OperationCount: 1},
		{Version: 1, TokenName: "operator", Operation: "create_tenant", OperationCount: 2},
	} {
		page, err := c.client.ListAuditRecords(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, page.Records, 1)
		record := page.Records[0]
		require.NoError(t, getError(time.Parse(time.RFC3339Nano, record.Time)))
		require.Equal(t, expected.Version, record.Version)
		require.Equal(t, expected.TokenName, record.TokenName)
		require.Equal(t, expected.Operation, record.Operation)
		require.Len(t, record.Changes, int(expected.OperationCount))
		require.Contains(t, record.Changes[len(record.Changes)-1], `_port":{"name":"web"}`)
		request.PageToken = page.NextPageToken
	}
	require.Empty(t, request.PageToken)

	t.Run("TokenCreationHasItsID", func(t *testing.T) {
		written, err := c.client.ListAuditRecords(t.Context(), &fathomv1.ListRequest{Tenant: "audited", PageSize: 1})
		require.NoError(t, err)
		system, err := c.client.ListAllAuditRecords(t.Context(), &fathomv1.ListAllAuditRecordsRequest{PageSize: 1000})
		require.NoError(t, err)
		index := slices.IndexFunc(system.Records, func(record *fathomv1.AuditRecord) bool { return record.CreatedTokenId == written.Records[0].TokenId })
		require.GreaterOrEqual(t, index, 0)
		require.Contains(t, system.Records[index].Changes[0], `"name":"audited"`)
	})
	t.Run("TenantTokenSeesNoHosts", func(t *testing.T) { testAuditHidesHosts(t, c) })
	t.Run("InvalidRequestID", func(t *testing.T) {
		update := &fathomv1.UpdateHostRequest{RequestId: "\xff", Name: "host-1", Cordoned: new(false)}
		require.NoError(t, getError(c.client.UpdateHost(t.Context(), update)))
		export := &fathomv1.ListAllAuditRecordsRequest{PageSize: 5000}
		require.NoError(t, getError(c.client.ListAllAuditRecords(t.Context(), export)))
	})
}

func testAuditHidesHosts(t *testing.T, c *testCluster) {
	c.mustWrite(t, "audited-hosts", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "host-1"))
	move := &fathomv1.Operation_MovePort{MovePort: &fathomv1.MovePort{Name: "web", Host: "host-2"}}
	c.mustWrite(t, "audited-hosts", &fathomv1.Operation{Kind: move}, newPortDeletion("web"))
	request := &fathomv1.ListRequest{Tenant: "audited-hosts"}
	operatorPage, err := c.client.ListAuditRecords(t.Context(), request)
	require.NoError(t, err)
	tenantPage, err := c.newTenantClient(t, "audited-hosts").ListAuditRecords(t.Context(), request)
	require.NoError(t, err)

	require.Len(t, tenantPage.Records, 2)
	for _, host := range []string{"host-1", "host-2"} {
		require.Contains(t, operatorPage.String(), host)
		require.NotContains(t, tenantPage.String(), host)
	}
}

// A tenant above its rate gets retryable refusals that change nothing, and its shard keeps serving others.
func testRateLimit(t *testing.T, c *testCluster) {
	creation := newTenantCreation("10.0.0.0/16")
	creation.GetCreateTenant().Quota = &fathomv1.Quota{MaxWritesPerSecond: 1}
	c.mustWrite(t, "limited", creation)
	c.mustWrite(t, "unlimited", newTenantCreation("10.0.0.0/16"))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	// The unary call shows each attempt's own error after the short timeout.
	shortTimeoutClient := c.newClient(t, func(config *client.Config) { config.Timeout = 300 * time.Millisecond })
	for index := 0; ; index++ {
		require.NoError(t, ctx.Err(), "no write was refused")
		err := getError(
			shortTimeoutClient.NetworkServiceClient.Write(
				ctx, newWrite("limited", newPortCreation(formatPortName(index), "")),
			),
		)
		if connect.CodeOf(err) != connect.CodeResourceExhausted || !errors.Is(err, client.ErrNotSaved) {
			continue
		}
		require.ErrorContains(t, err, "limit of 1 writes per second")
		require.NotErrorIs(t, err, client.ErrRefused)
		requireError(
			t, getError(c.client.GetPort(ctx, &fathomv1.GetRequest{Tenant: "limited", Name: formatPortName(index)})),
			connect.CodeNotFound, "port",
		)
		break
	}
	c.mustWrite(t, "unlimited", newPortCreation("web", ""))
	// Controllers can admit a write each before they count the others', and repaying that outlasts
	// client.MaxOverloadDelay.
	waitUntil(t, func(collect *assert.CollectT) {
		err := getError(c.client.Write(ctx, newWrite("limited", newPortCreation("after-backoff", ""))))
		if !assert.NoError(collect, err) {
			assert.ErrorContains(t, err, "limit of 1 writes per second")
		}
	})
}

func testCertificates(t *testing.T, c *testCluster) {
	c.enrollHost(t, "certified", "127.0.2.1:1000")
	for role, name := range map[auth.Role]string{
		auth.RoleFrontend: "frontend-9",
		auth.RoleGateway:  "gateway-9",
		auth.RoleHost:     "certified",
	} {
		directory := filepath.Join(t.TempDir(), name)
		c.mustRunCommand(t, "certificate", "issue", string(role), name, "--credentials", directory)
		requireRenewal(t, c, directory, role)
	}
	requireRenewal(t, c, filepath.Join(c.Directory, "controller-1"), auth.RoleController)

	require.NoError(
		t, getError(c.client.UpdateHost(t.Context(), &fathomv1.UpdateHostRequest{Name: "certified", Fence: true})),
	)
	for _, arguments := range [][]string{{"host", "certified"}, {"host", "absent"}, {"operator", "name"}} {
		exitCode, _ := c.runCommand(t, "certificate", "issue", arguments[0], arguments[1], "--credentials", t.TempDir())
		require.Equal(t, cli.ExitFailure, exitCode)
	}
}

func requireRenewal(t *testing.T, c *testCluster, directory string, role auth.Role) {
	loadCredentials := func() *auth.Credentials {
		credentials, err := auth.LoadCredentials(directory, role)
		require.NoError(t, err)
		require.NoError(t, getError(credentials.Trust().VerifyCertificate(credentials.Certificate(), role)))
		return credentials
	}
	before := loadCredentials()
	certificate := before.Certificate()
	c.mustRunCommand(t, "certificate", "renew", "--credentials", directory)
	after := loadCredentials()
	require.Equal(t, before.Identity(), after.Identity())
	require.Equal(t, certificate.IPAddresses, after.Certificate().IPAddresses)
	require.NotEqual(t, certificate.SerialNumber, after.Certificate().SerialNumber)
}

func testLimitedTokens(t *testing.T, c *testCluster) {
	ctx := t.Context()
	newClient := func(request *fathomv1.CreateTokenRequest) *client.Client {
		created, err := c.client.CreateToken(ctx, request)
		require.NoError(t, err)
		return c.newClient(t, func(config *client.Config) { config.Token = created.Secret })
	}
	c.mustWrite(t, "scheduled", newTenantCreation("10.0.0.0/24"))
	scheduler := newClient(&fathomv1.CreateTokenRequest{Name: "scheduler", Operator: true, Access: "scheduler"})
	monitor := newClient(&fathomv1.CreateTokenRequest{Name: "monitor", Operator: true, Access: "read-only"})
	boot := newWrite("scheduled", newPortCreation("web", "host-1"))
	requireError(t, getError(monitor.Write(ctx, boot)), connect.CodePermissionDenied, "read-only")
	require.NoError(t, getError(scheduler.Write(ctx, boot)))
	list := &fathomv1.ListRequest{Tenant: "scheduled"}
	require.NoError(t, getError(monitor.ListRules(ctx, list)))
	requireError(t, getError(scheduler.ListRules(ctx, list)), connect.CodePermissionDenied, "scheduler")
	for access, limited := range map[string]*client.Client{"scheduler": scheduler, "read-only": monitor} {
		require.NoError(t, getError(limited.ListPorts(ctx, list)))
		for _, err := range []error{
			getError(limited.Write(ctx, newWrite("scheduled", newTenantDeletion()))),
			getError(limited.CreateToken(ctx, &fathomv1.CreateTokenRequest{Name: "full", Operator: true})),
			getError(limited.IssueCertificate(ctx, &fathomv1.IssueCertificateRequest{})),
			getError(limited.UpdateHost(ctx, &fathomv1.UpdateHostRequest{Name: "host-1", Fence: true})),
		} {
			requireError(t, err, connect.CodePermissionDenied, access)
		}
	}
	temporary := newClient(&fathomv1.CreateTokenRequest{Name: "temporary", Operator: true, LifetimeSeconds: 1})
	waitUntil(t, func(collect *assert.CollectT) {
		require.ErrorContains(collect, getError(temporary.GetStatus(ctx, &fathomv1.GetStatusRequest{})), "expired")
	})
}

func TestHostTokenReachesOnlyItsPorts(t *testing.T) { testHostToken(t, startCluster(t, 3, 0)) }

func testHostToken(t *testing.T, c *testCluster) {
	ctx := t.Context()
	c.enrollHost(t, "own", "127.0.2.1:1000")
	c.enrollHost(t, "other", "127.0.2.2:1000")
	for _, tenant := range []string{"first", "second", "foreign"} {
		c.mustWrite(t, tenant, newTenantCreation("10.0.0.0/24"), newPortCreation("local", "own"),
			newPortCreation("remote", "other"), newPortCreation("unbound", ""))
	}
	exitCode, _ := c.runCommand(t, "token", "create", "no-tenants", "--host", "own")
	require.NotZero(t, exitCode)
	configPath := filepath.Join(t.TempDir(), "cni.yaml")
	c.mustRunCommand(t, "token", "create", "cni", "--host", "own", "--tenant", "first,second", "--write-config", configPath)
	host, err := client.Open(configPath)
	require.NoError(t, err)
	defer host.Close()

	forwarder := newPortCreation("forwarder", "own")
	forwarder.GetCreatePort().IpForwarding = true
	retag := &fathomv1.Operation_UpdatePort{UpdatePort: &fathomv1.UpdatePort{Name: "remote", Tags: []string{"admin"}}}
	move := &fathomv1.Operation_MovePort{MovePort: &fathomv1.MovePort{Name: "remote", Host: "own"}}
	for index, err := range []error{
		getError(host.Write(ctx, newWrite("foreign", newPortDeletion("local")))),
		getError(host.Write(ctx, newWrite("foreign", newPortCreation("pod", "own")))),
		getError(host.Write(ctx, newWrite("first", newPortCreation("pod", "other")))),
		getError(host.Write(ctx, newWrite("first", newPortCreation("pod", "")))),
		getError(host.Write(ctx, newWrite("first", forwarder))),
		getError(host.Write(ctx, newWrite("first", &fathomv1.Operation{Kind: retag}))),
		getError(host.Write(ctx, newWrite("first", &fathomv1.Operation{Kind: move}))),
		getError(host.Write(ctx, newWrite("first", newTenantDeletion()))),
		getError(host.GetPort(ctx, &fathomv1.GetRequest{Tenant: "foreign", Name: "local"})),
		getError(host.ListPorts(ctx, &fathomv1.ListRequest{Tenant: "first"})),
		getError(host.ListHostPorts(ctx, &fathomv1.GetHostRequest{Name: "other"})),
		getError(host.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{Tenant: "foreign", Version: 1})),
		getError(host.CreateToken(ctx, &fathomv1.CreateTokenRequest{Name: "full", Operator: true})),
	} {
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err), "call %d: %v", index, err)
	}
	for _, name := range []string{"remote", "unbound"} {
		requireError(t, getError(host.Write(ctx, newWrite("first", newPortDeletion(name)))), connect.CodeNotFound, name)
		requireError(t, getError(host.GetPort(ctx, &fathomv1.GetRequest{Tenant: "first", Name: name})),
			connect.CodeNotFound, name)
	}
	require.Len(t, c.listPorts(t, "first"), 3)

	listed, err := host.ListHostPorts(ctx, &fathomv1.GetHostRequest{Name: "own"})
	require.NoError(t, err)
	require.Len(t, listed.Ports, 2)
	for _, tenant := range []string{"first", "second"} {
		require.NoError(t, getError(host.Write(ctx, newWrite(tenant, newPortCreation("pod", "own"), newPortDeletion("local")))))
		require.NoError(t, getError(host.GetPort(ctx, &fathomv1.GetRequest{Tenant: tenant, Name: "pod"})))
	}

	c.mustWrite(t, "second", newTenantDeletion())
	c.mustWrite(t, "second", newTenantCreation("10.0.0.0/24"))
	requireError(t, getError(host.Write(ctx, newWrite("second", newPortCreation("pod", "own")))),
		connect.CodePermissionDenied, "deleted tenant")
	require.NoError(t, getError(c.client.UpdateHost(ctx, &fathomv1.UpdateHostRequest{Name: "own", Fence: true})))
	waitUntil(t, func(collect *assert.CollectT) {
		err := getError(host.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: "first"}))
		require.Equal(collect, connect.CodeUnauthenticated, connect.CodeOf(err))
	})
}

func TestRevokedTokenGetsNoStatusFromAControllerWithoutState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	ctx := t.Context()
	revoked := c.newPinnedClient(t, "controller-1")
	require.NoError(t, getError(c.client.CreateToken(ctx, &fathomv1.CreateTokenRequest{Name: "second", Operator: true})))
	require.NoError(t, getError(c.client.RevokeToken(ctx, &fathomv1.RevokeTokenRequest{Name: "operator"})))
	require.NoError(t, c.Kill("controller-1", "controller-2", "controller-3"))
	require.NoError(t, os.RemoveAll(c.getDataDirectory(t, "controller-1")))
	require.NoError(t, c.Start("controller-1"))
	requireNoStatus(t, revoked, "is not serving shard 0")
}

// createOperatorClient creates a token without an expiry, and returns a client that sends it only to controller.
func (c *testCluster) createOperatorClient(t testing.TB, name, controller string) *client.Client {
	created, err := c.client.CreateToken(t.Context(), &fathomv1.CreateTokenRequest{Name: name, Operator: true})
	require.NoError(t, err)
	operator := c.newClient(t, func(config *client.Config) {
		*config = c.newPinnedClient(t, controller).Config()
		config.Token = created.Secret
	})
	require.NoError(t, getError(operator.ListTenants(t.Context(), &fathomv1.ListTenantsRequest{})))
	return operator
}

// requireNoStatus waits until GetStatus fails with expectedText. It must never succeed.
func requireNoStatus(t *testing.T, caller *client.Client, expectedText string) {
	t.Helper()
	waitUntil(t, func(collect *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := caller.GetStatus(ctx, &fathomv1.GetStatusRequest{})
		if assert.Error(t, err) {
			require.ErrorContains(collect, err, expectedText)
		}
	})
}

func TestControllerThatMissedARevocationRefusesTheToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	leaked := c.createOperatorClient(t, "leaked", "controller-1")
	require.NoError(t, c.Stop("controller-1"))
	require.NoError(t, getError(c.client.RevokeToken(t.Context(), &fathomv1.RevokeTokenRequest{Name: "leaked"})))
	require.NoError(t, c.Kill("controller-2", "controller-3"))
	require.NoError(t, c.Start("controller-1"))

	require.NoError(t, getError(c.client.GetStatus(t.Context(), &fathomv1.GetStatusRequest{})))
	requireNoStatus(t, leaked, `only the token "operator"`)
}

func TestEveryControllerStoresTheRevocationOfTheEmergencyToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	ctx := t.Context()
	revoked := c.newPinnedClient(t, "controller-1")
	second := c.createOperatorClient(t, "second", "controller-2")
	third := c.createOperatorClient(t, "third", "controller-2")
	dataDirectory := c.getDataDirectory(t, "controller-1")
	require.NoError(t, c.Stop("controller-1"))
	require.NoError(t, os.CopyFS(dataDirectory+".old", os.DirFS(dataDirectory)))

	request := &fathomv1.RevokeTokenRequest{Name: "operator", RequestId: "revocation"}
	requireError(t, getError(second.RevokeToken(ctx, request)), connect.CodeFailedPrecondition, "[controller-1]")
	require.NoError(t, c.Start("controller-1"))
	waitUntil(t, func(collect *assert.CollectT) { require.NoError(collect, getError(second.RevokeToken(ctx, request))) })

	require.NoError(t, c.Kill("controller-1", "controller-3"))
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Rename(dataDirectory+".old", dataDirectory))
	require.NoError(t, c.Start("controller-1"))
	requireNoStatus(t, revoked, "revoked")
	// The restart ends the lease under which controller-2 accepts every valid token.
	require.NoError(t, c.Stop("controller-2"))
	require.NoError(t, c.Start("controller-2"))
	requireNoStatus(t, third, `only the token "second"`)
	require.NoError(t, getError(second.GetStatus(ctx, &fathomv1.GetStatusRequest{})))
}
