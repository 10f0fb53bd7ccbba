package controller_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/network/auth"
)

func TestAPI(t *testing.T) { runAPITests(t, startCluster(t, 3, 2)) }

// runAPITests runs the tests that need no fault on one cluster. Each uses its own tenants and hosts.
func runAPITests(t *testing.T, c *testCluster) {
	for name, test := range map[string]func(*testing.T, *testCluster){
		"RequestID":                testRequestID,
		"RequestIDScope":           testRequestIDScope,
		"RequestIDSpellings":       testRequestIDSpellings,
		"UndecodableCalls":         testUndecodableCalls,
		"UndecodableStreamedWrite": testUndecodableStreamedWrite,
		"StreamedWritesAreNoCalls": testStreamedWritesAreNoCalls,
		"RuleInJSON":               testRuleInJSON,
		"RequestBudget":            testRequestBudget,
		"RefusalIsFinal":           testRefusalIsFinal,
		"InvalidWrites":            testInvalidWrites,
		"DryRun":                   testDryRun,
		"ReadsAreLinearizable":     testReadsAreLinearizable,
		"TenantPagination":         testTenantPagination,
		"Protocols":                testProtocols,
		"TenantToken":              testTenantToken,
		"TokenLifecycle":           testTokenLifecycle,
		"LimitedTokens":            testLimitedTokens,
		"Audit":                    testAudit,
		"RateLimit":                testRateLimit,
		"HostEnrollment":           testHostEnrollment,
		"HostDeletion":             testHostDeletion,
		"HostDeletionRacesBind":    testHostDeletionRacesBind,
		"Certificates":             testCertificates,
		"Trace":                    testTrace,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

func testRequestID(t *testing.T, c *testCluster) {
	c.mustWrite(t, "retry", newTenantCreation("10.0.0.0/24"))
	request := newWrite("retry", newPortCreation("web", "host-1"))
	request.RequestId = "first"
	first, err := c.client.Write(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, "host-1", first.Results[0].GetPort().Host)
	c.mustWrite(t, "retry", newPortDeletion("web"))

	for _, name := range []string{"controller-1", "controller-2", "controller-3"} {
		retried, err := c.newPinnedClient(t, name).Write(t.Context(), request)
		require.NoError(t, err)
		require.True(t, first.EqualVT(retried), retried)
	}
	request.Operations[0] = newPortCreation("other", "")
	_, err = c.client.Write(t.Context(), request)
	require.ErrorIs(t, err, client.ErrRefused)
	requireError(t, err, connect.CodeInvalidArgument, "request_id")
	require.Empty(t, c.listPorts(t, "retry"))

	otherTenant := newWrite("retry-2", newTenantCreation("10.0.0.0/24"))
	otherTenant.RequestId = "first"
	_, err = c.client.Write(t.Context(), otherTenant)
	require.NoError(t, err, "request IDs are scoped to a tenant")
}

// A delayed copy of a refused request must not take effect when the state would admit it.
func testRefusalIsFinal(t *testing.T, c *testCluster) {
	request := newWrite("late", newPortCreation("web", ""))
	request.RequestId = "early"
	_, err := c.client.Write(t.Context(), request)
	requireError(t, err, connect.CodeNotFound, `"late"`)
	c.mustWrite(t, "late", newTenantCreation("10.0.0.0/24"))
	_, err = c.client.Write(client.WithEarlierAttempt(t.Context()), request)
	require.ErrorIs(t, err, client.ErrRefused)
	require.Empty(t, c.listPorts(t, "late"))
}

func testInvalidWrites(t *testing.T, c *testCluster) {
	created := c.mustWrite(t, "invalid", newTenantCreation("10.0.0.0/24"))
	valid := newPortCreation("web", "")
	withUnknownField := newPortCreation("web", "")
	withUnknownField.GetCreatePort().ProtoReflect().SetUnknown(
		protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1),
	)
	for _, test := range []struct {
		request      *fathomv1.WriteRequest
		expectedCode connect.Code
		expectedText string
	}{
		{newWrite("in valid", valid), connect.CodeInvalidArgument, `tenant "in valid"`},
		{newWrite("invalid"), connect.CodeInvalidArgument, `operations "0"`},
		{newWrite("invalid", make([]*fathomv1.Operation, 1001)...), connect.CodeInvalidArgument, `operations "1001"`},
		{newWrite("invalid", make([]*fathomv1.Operation, 200_000)...), connect.CodeInvalidArgument, "when decoded"},
		{
			newWrite("invalid", newPortCreation(strings.Repeat("x", 1<<20), "")), connect.CodeInvalidArgument,
			"must be 1 to 63",
		},
		{newWrite("invalid", &fathomv1.Operation{}), connect.CodeInvalidArgument, "kind"},
		{newWrite("invalid", withUnknownField), connect.CodeInvalidArgument, "CreatePort: unknown field number 99"},
		{newWrite("invalid", valid, newPortCreation("db", "no-such-host")), connect.CodeNotFound, `"no-such-host"`},
		{newWrite("invalid", valid, valid), connect.CodeAlreadyExists, `operations[1].name "web"`},
		{
			newWrite("invalid", newPortCreation(strings.Repeat("x", 5<<20), "")), connect.CodeInvalidArgument,
			"the limit is",
		},
		{
			&fathomv1.WriteRequest{
				Tenant:          "invalid",
				Operations:      []*fathomv1.Operation{valid},
				ExpectedVersion: new(uint64(7)),
			}, connect.CodeAborted, `expected_version "7"`,
		},
		{
			&fathomv1.WriteRequest{
				Tenant:     "invalid",
				Operations: []*fathomv1.Operation{valid},
				RequestId:  strings.Repeat("x", 129),
			}, connect.CodeInvalidArgument, "request_id",
		},
	} {
		_, err := c.client.Write(t.Context(), test.request)
		require.ErrorIs(t, err, client.ErrRefused)
		requireError(t, err, test.expectedCode, test.expectedText)
	}
	require.Equal(t, created.Version+1, c.mustWrite(t, " invalid\r\n", valid).Version)
}

func testDryRun(t *testing.T, c *testCluster) {
	c.mustWrite(t, "dry", newTenantCreation("10.0.0.0/24"))
	request := newWrite("dry", newPortCreation("web", "host-1"))
	request.DryRun = true
	predicted, err := c.client.Write(t.Context(), request)
	require.NoError(t, err)
	require.Empty(t, c.listPorts(t, "dry"))
	saved := c.mustWrite(t, "dry", request.Operations...)
	// An ID, and the MAC that is derived from it, depend on the time of the write.
	predicted.Results[0].GetPort().Id = saved.Results[0].GetPort().Id
	predicted.Results[0].GetPort().Mac = saved.Results[0].GetPort().Mac
	require.True(t, predicted.EqualVT(saved), "predicted %v, saved %v", predicted, saved)
}

func testReadsAreLinearizable(t *testing.T, c *testCluster) {
	c.mustWrite(t, "linear", newTenantCreation("10.0.0.0/24"))
	clients := []*client.Client{
		c.newPinnedClient(t, "controller-1"), c.newPinnedClient(t, "controller-2"),
		c.newPinnedClient(t, "controller-3"),
	}
	for index := range 30 {
		host := fmt.Sprintf("linear-%d", index)
		c.enrollHost(t, host, fmt.Sprintf("127.0.1.1:%d", 1000+index))
		_, err := clients[index%3].Write(t.Context(), newWrite("linear", newPortCreation(formatPortName(index), host)))
		require.NoError(t, err)
		port, err := clients[(index+1)%3].GetPort(
			t.Context(), &fathomv1.GetRequest{Tenant: "linear", Name: formatPortName(index)},
		)
		require.NoError(t, err)
		require.Equal(t, host, port.Host)
	}
}

func testTenantPagination(t *testing.T, c *testCluster) {
	requireError(
		t, getError(c.client.ListTenants(t.Context(), &fathomv1.ListTenantsRequest{PageToken: "a/b"})),
		connect.CodeInvalidArgument, `page_token "a/b"`,
	)
	var expected, listed []string
	for index := range 10 {
		expected = append(expected, fmt.Sprintf("paged-%d", index))
		c.mustWrite(t, expected[index], newTenantCreation("10.0.0.0/24"))
	}
	for request := (&fathomv1.ListTenantsRequest{PageSize: 3}); ; {
		page, err := c.client.ListTenants(t.Context(), request)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Tenants), 3)
		for _, tenant := range page.Tenants {
			if strings.HasPrefix(tenant.Name, "paged-") {
				listed = append(listed, tenant.Name)
			}
		}
		request.PageToken = page.NextPageToken
		if request.PageToken == "" {
			break
		}
	}
	require.Equal(t, expected, listed)
	_, err := c.client.ListTenants(t.Context(), &fathomv1.ListTenantsRequest{PageSize: 5001})
	requireError(t, err, connect.CodeInvalidArgument, "page_size 5001")
}

func testProtocols(t *testing.T, c *testCluster) {
	config := c.client.Config()
	trust, err := auth.ParseTrust([]byte(config.CACertificate))
	require.NoError(t, err)
	baseURL := "https://" + config.Endpoints[0]
	newHTTPClient := func(isHTTP2 bool) *http.Client {
		transport := &http.Transport{TLSClientConfig: trust.NewAPIClientConfig(), ForceAttemptHTTP2: isHTTP2}
		t.Cleanup(transport.CloseIdleConnections)
		return &http.Client{Transport: transport}
	}
	postJSON := func(token, body string) (int, string) {
		request, err := http.NewRequestWithContext(
			t.Context(), http.MethodPost, baseURL+fathomv1connect.NetworkServiceWriteProcedure, strings.NewReader(body),
		)
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := newHTTPClient(false).Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.False(t, response.Uncompressed, "the response was compressed")
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(text)
	}
	const creation = `{"tenant": "json", "request_id": "1", "operations": [{"create_tenant": {}}]}`
	for _, test := range []struct {
		token, body    string
		expectedStatus int
		expectedText   string
	}{
		{"", creation, http.StatusUnauthorized, "OUTCOME_NOT_SAVED"},
		{config.Token + "x", creation, http.StatusUnauthorized, "OUTCOME_NOT_SAVED"},
		{config.Token, `{"tenant": "json", "color": 1}`, http.StatusBadRequest, "color"},
		{config.Token, `{"operations": [{"create_rule": {"ports": []}}]}`, http.StatusBadRequest, "OUTCOME_REFUSED"},
		{
			config.Token, `{"tenant": "json", "operations": [{"create_tenant": {}}]}`, http.StatusBadRequest,
			`bytes","outcome":"OUTCOME_REFUSED"}` + "\n",
		},
		{config.Token, "\uFEFF" + creation + "\r\n", http.StatusOK, `"tenant_id"`},
	} {
		status, text := postJSON(test.token, test.body)
		require.Equal(t, test.expectedStatus, status, text)
		require.Contains(t, text, test.expectedText)
	}

	ctx, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set("Authorization", "Bearer "+config.Token)
	tenant, err := fathomv1connect.NewNetworkServiceClient(
		newHTTPClient(true), baseURL, connect.WithGRPC(),
	).GetTenant(ctx, &fathomv1.GetTenantRequest{Name: "json"})
	require.NoError(t, err)
	require.EqualValues(t, 1, tenant.Version)

	reflection := grpcreflect.NewClient(newHTTPClient(true), baseURL, connect.WithGRPC()).NewStream(t.Context())
	services, err := reflection.ListServices()
	require.NoError(t, err)
	require.Contains(t, services, protoreflect.FullName(fathomv1connect.NetworkServiceName))
	_, err = reflection.FileContainingSymbol("grpc.health.v1.Health")
	require.NoError(t, err)
	_, err = reflection.Close()
	require.NoError(t, err)

	// The status SERVING has the value 1 in field 1.
	health := connect.NewClient[emptypb.Empty, wrapperspb.Int32Value](
		newHTTPClient(true), baseURL+"/grpc.health.v1.Health/Check", connect.WithGRPC())
	status, err := health.CallUnary(t.Context(), connect.NewRequest(&emptypb.Empty{}))
	require.NoError(t, err)
	require.EqualValues(t, 1, status.Msg.GetValue())

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	changes, err := connect.NewClient[emptypb.Empty, wrapperspb.Int32Value](
		newHTTPClient(true), baseURL+"/grpc.health.v1.Health/Watch", connect.WithGRPC(),
	).CallServerStream(ctx, connect.NewRequest(&emptypb.Empty{}))
	require.NoError(t, err)
	require.True(t, changes.Receive(), changes.Err())
	require.EqualValues(t, 1, changes.Msg().GetValue())
}

func testTrace(t *testing.T, c *testCluster) {
	denySSH := &fathomv1.FirewallRule{
		Name:      "no-ssh",
		Direction: "ingress",
		Action:    "deny",
		Protocol:  "tcp",
		Ports:     []string{"22"},
	}
	c.requireInForce(
		t,
		c.mustWrite(
			t, "trace", newTenantCreation("10.0.0.0/24"), newPortCreation("web", "host-1"),
			newPortCreation("db", "host-2"),
			&fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: denySSH}},
			&fathomv1.Operation{
				Kind: &fathomv1.Operation_CreateRoute{
					CreateRoute: &fathomv1.Route{Name: "nat", Prefix: "192.0.2.0/24", NextHop: "db"},
				},
			},
		),
		"web", "db", // A wait for the whole tenant needs no report of their hosts.
	)
	for _, test := range []struct {
		to, protocol, sourceAddress string
		port                        uint32
		// expected is the verdict, reason, route, destination port and ingress rule.
		expected string
	}{
		{to: "db", expected: "deliver//subnet-1/db/allow-internal"},
		{to: "10.0.0.3", protocol: "TCP", port: 22, expected: "drop/ingress_denied/subnet-1/db/no-ssh"},
		{to: "192.0.2.9", expected: "one_way/next_hop_without_ip_forwarding/nat/db/allow-internal"},
		{to: "10.0.0.99", expected: "drop/no_port/subnet-1//"},
		{to: "198.51.100.1", expected: "drop/no_route///"},
		{to: "db", sourceAddress: "10.0.0.77", expected: "drop/spoofed_source///"},
	} {
		trace, err := c.client.Trace(t.Context(), &fathomv1.TraceRequest{
			Tenant:        "trace",
			From:          "web",
			To:            test.to,
			Protocol:      test.protocol,
			Port:          test.port,
			SourceAddress: test.sourceAddress,
		})
		require.NoError(t, err)
		require.Equal(
			t, test.expected,
			strings.Join(
				[]string{trace.Verdict, trace.Reason, trace.Route, trace.Destination.Port, trace.Destination.Rule}, "/",
			),
		)
		require.Equal(t, "host-1", trace.Source.Host)
		require.EqualValues(t, 1, trace.Source.GetAppliedVersion())
	}
	for expectedText, request := range map[string]*fathomv1.TraceRequest{
		`to "010.0.0.3"`: {To: "010.0.0.3"},
		`to "fd00::1"`:   {To: "fd00::1"},
		"port 0":         {To: "db", Protocol: "udp"},
		"port 53":        {To: "db", Port: 53},
		`protocol "any"`: {To: "db", Protocol: "any"},
	} {
		request.Tenant = "trace"
		request.From = "web"
		_, err := c.client.Trace(t.Context(), request)
		requireError(t, err, connect.CodeInvalidArgument, expectedText)
	}
}
