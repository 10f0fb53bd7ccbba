package controller_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/apicodec"
	"fathom.example/fathom/internal/network/auth"
)

const (
	largeTenant     = "large"
	readSampleCount = 15
)

// BenchmarkReads measures each read of a tenant with 40,000 ports on 30,000 simulated hosts,
// 1,000 rules and 1,000 routes. -scale applies to the hosts. Run it with -benchtime 1x; it needs curl.
func BenchmarkReads(b *testing.B) {
	hostCount := int(30_000 * *benchmarkScale)
	c := startSizedCluster(b, devcluster.Size{
		Controllers: *benchmarkControllers,
		Frontends:   1 + hostCount/6000,
		Gateways:    2,
		Hosts:       hostCount,
	})
	c.createLargeTenant(b, hostCount)
	api := c.client
	for _, pageSize := range []uint32{input.DefaultPageSize, input.MaxPageSize} {
		b.Run(fmt.Sprint("PageSize", pageSize), func(b *testing.B) {
			page := &fathomv1.ListRequest{Tenant: largeTenant, PageSize: pageSize}
			list := fmt.Sprint(" list --page-size ", pageSize)
			measureRead(b, c, "NetworkService/ListPorts", api.ListPorts, page, "port"+list+" -t large")
			measureRead(b, c, "NetworkService/ListRules", api.ListRules, page, "rule"+list+" -t large")
			measureRead(b, c, "NetworkService/ListRoutes", api.ListRoutes, page, "route"+list+" -t large")
			measureRead(b, c, "NetworkService/ListAuditRecords", api.ListAuditRecords, page, "audit"+list+" -t large")
			measureRead(
				b, c, "HostService/ListHosts", api.ListHosts, &fathomv1.ListHostsRequest{PageSize: pageSize},
				"host"+list,
			)
			measureRead(
				b, c, "NetworkService/ListTenants", api.ListTenants, &fathomv1.ListTenantsRequest{PageSize: pageSize},
				"tenant"+list,
			)
		})
	}
	newGet := func(name string) *fathomv1.GetRequest { return &fathomv1.GetRequest{Tenant: largeTenant, Name: name} }
	host := &fathomv1.GetHostRequest{Name: "host-1"}
	trace := &fathomv1.TraceRequest{Tenant: largeTenant, From: "port-1", To: "port-2"}
	measureRead(
		b, c, "NetworkService/ListSubnets", api.ListSubnets, &fathomv1.ListRequest{Tenant: largeTenant},
		"subnet list -t large",
	)
	measureRead(
		b, c, "NetworkService/GetTenant", api.GetTenant, &fathomv1.GetTenantRequest{Name: largeTenant},
		"tenant get large",
	)
	measureRead(b, c, "NetworkService/GetSubnet", api.GetSubnet, newGet("subnet-1"), "subnet get subnet-1 -t large")
	measureRead(b, c, "NetworkService/GetPort", api.GetPort, newGet("port-1"), "port get port-1 -t large")
	measureRead(b, c, "NetworkService/GetRule", api.GetRule, newGet("rule-1"), "rule get rule-1 -t large")
	measureRead(b, c, "NetworkService/GetRoute", api.GetRoute, newGet("route-1"), "route get route-1 -t large")
	measureRead(b, c, "HostService/GetHost", api.GetHost, host, "host get host-1")
	measureRead(b, c, "HostService/ListHostPorts", api.ListHostPorts, host, "port list --host host-1")
	measureRead(b, c, "DiagnosticService/Trace", api.Trace, trace, "trace -t large --from port-1 --to port-2")
	measureRead(
		b, c, "DiagnosticService/ListFlows", api.ListFlows, &fathomv1.ListFlowsRequest{Tenant: largeTenant},
		"flow list -t large",
	)
	measureRead(
		b, c, "DiagnosticService/ListDropCounters", api.ListDropCounters,
		&fathomv1.ListDropCountersRequest{Tenant: largeTenant}, "drop list -t large",
	)
	measureRead(b, c, "DiagnosticService/GetStatus", api.GetStatus, &fathomv1.GetStatusRequest{}, "status")
}

// createLargeTenant also creates enough empty tenants to fill a page.
func (c *testCluster) createLargeTenant(b *testing.B, hostCount int) {
	var group errgroup.Group
	group.SetLimit(256)
	for index := range input.MaxPageSize {
		group.Go(func() error {
			return c.writeUntilAdmitted(b, formatTenantName(index), newTenantCreation("10.0.0.0/16"))
		})
	}
	require.NoError(b, group.Wait())
	operations := []*fathomv1.Operation{newTenantCreation("10.0.0.0/16")}
	for index := range 40_000 {
		creation := newPortCreation(formatPortName(index), fmt.Sprint("host-", 1+index%hostCount))
		creation.GetCreatePort().Tags = []string{"web"}
		operations = append(operations, creation)
	}
	for batch := range slices.Chunk(operations, input.MaxOperationsPerWrite) {
		require.NoError(b, c.writeUntilAdmitted(b, largeTenant, batch...))
	}
	for index := range 1000 {
		rule := &fathomv1.FirewallRule{
			Name: fmt.Sprint("rule-", index), Direction: "ingress", Action: "deny", Protocol: "tcp",
			Ports: []string{fmt.Sprint(index + 1)}, RemotePrefixes: []string{"10.0.0.0/8"}, TargetTags: []string{"web"},
		}
		route := &fathomv1.Route{
			Name:    fmt.Sprint("route-", index),
			Prefix:  fmt.Sprintf("172.%d.%d.0/24", 16+index/256, index%256),
			NextHop: formatPortName(index),
		}
		require.NoError(b, c.writeUntilAdmitted(
			b, largeTenant,
			&fathomv1.Operation{
				Kind: &fathomv1.Operation_CreateRule{CreateRule: rule},
			},
			&fathomv1.Operation{Kind: &fathomv1.Operation_CreateRoute{CreateRoute: route}},
		))
	}
	c.requireInForce(b, c.mustWrite(b, largeTenant, newPortDeletion(formatPortName(0))))
}

// measureRead reports the latency of one call through each kind of client. For curl and
// the command line that includes starting a process and a TLS handshake.
func measureRead[Request, Response any](
	b *testing.B, c *testCluster, method string, call func(context.Context, *Request) (*Response, error),
	request *Request, commandLine string,
) {
	config := c.client.Config()
	trust, err := auth.ParseTrust([]byte(config.CACertificate))
	require.NoError(b, err)
	body, err := apicodec.JSON("json").Marshal(request)
	require.NoError(b, err)
	transport := &http.Transport{TLSClientConfig: trust.NewAPIClientConfig(), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	url := "https://" + config.Endpoints[0] + "/fathom.v1." + method
	authorization := "Bearer " + config.Token
	grpcClient := connect.NewClient[Request, Response](&http.Client{Transport: transport}, url, connect.WithGRPC())
	callsByClient := map[string]func(ctx context.Context) error{
		"go": func(ctx context.Context) error { return getError(call(ctx, request)) },
		"grpc": func(ctx context.Context) error {
			wrapped := connect.NewRequest(request)
			wrapped.Header().Set("Authorization", authorization)
			return getError(grpcClient.CallUnary(ctx, wrapped))
		},
		"curl": func(ctx context.Context) error {
			return exec.CommandContext(
				ctx, "curl", "--fail", "--noproxy", "*", "--cacert",
				filepath.Join(c.Directory, auth.AuthorityCertificateFile), "-H", "Authorization: "+authorization,
				"--json", string(body), url,
			).Run()
		},
		"cli": func(ctx context.Context) error {
			return exec.CommandContext(
				ctx, os.Args[0],
				append(strings.Fields(commandLine), "-o", "json", "--config", c.GetClientConfigPath())...).Run()
		},
	}
	b.Run(path.Base(method), func(b *testing.B) {
		b.ReportMetric(0, "ns/op")
		for clientName, call := range callsByClient {
			latencies := make([]time.Duration, readSampleCount)
			for index := range latencies {
				startTime := time.Now()
				require.NoError(b, call(b.Context()), clientName)
				latencies[index] = time.Since(startTime)
			}
			reportQuantiles(b, clientName, latencies, "p50", "max")
		}
	})
}
