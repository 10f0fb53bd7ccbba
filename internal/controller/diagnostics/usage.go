package diagnostics

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/network/auth"
)

const defaultUsageLimit = 10

// ListTenantUsage implements ClusterService.
func (s *Service) ListTenantUsage(
	ctx context.Context, request *fathomv1.ListTenantUsageRequest,
) (*fathomv1.ListTenantUsageResponse, error) {
	limit := int(cmp.Or(request.GetLimit(), defaultUsageLimit))
	if limit > usage.MaxReportedTenantCount {
		return nil, apierror.New(connect.CodeInvalidArgument, "limit %d: must be at most %d", limit,
			usage.MaxReportedTenantCount)
	}
	response := &fathomv1.ListTenantUsageResponse{StalenessMs: s.getStalenessMs()}
	for _, role := range []auth.Role{auth.RoleController, auth.RoleFrontend, auth.RoleGateway} {
		reports := s.fetchUsageReports(ctx, role)
		for _, name := range slices.Sorted(maps.Keys(reports)) {
			if reports[name] == nil {
				response.Unresponsive = append(response.Unresponsive, name)
			}
		}
		sums := sumUsage(reports)
		sums = sums[:min(len(sums), limit)]
		var tenantIDs []uint64
		for _, sum := range sums {
			tenantIDs = append(tenantIDs, sum.TenantID)
		}
		names := s.lookUpNames(ctx, tenantIDs, nil)
		for _, sum := range sums {
			response.Tenants = append(response.Tenants, &fathomv1.TenantUsage{
				Role:           string(role),
				Tenant:         names.getTenantName(sum.TenantID),
				TenantId:       sum.TenantID,
				CpuCores:       math.Round(sum.Cores*1e4) / 1e4,
				BytesPerSecond: uint64(sum.BytesPerSecond),
				BusiestProcess: sum.busiestProcess,
			})
		}
	}
	return response, nil
}

// usageReports holds each process's report by its name, or nil if it did not answer.
type usageReports map[string]*queryv1.TenantUsageResponse

func (s *Service) fetchUsageReports(ctx context.Context, role auth.Role) usageReports {
	if role == auth.RoleController {
		return shards.QueryControllers(s.shards.Node, func(controller raftnode.Member) (*queryv1.TenantUsageResponse, error) {
			return s.fetchControllerUsage(ctx, controller)
		})
	}
	reports := usageReports{}
	query := &queryv1.Request{Query: &queryv1.Request_TenantUsage{TenantUsage: &queryv1.TenantUsageRequest{}}}
	for answer := range s.members.QueryMembers(ctx, role, query) {
		reports[answer.Member.Name] = answer.Response.GetTenantUsage()
	}
	return reports
}

func (s *Service) fetchControllerUsage(
	ctx context.Context, controller raftnode.Member,
) (*queryv1.TenantUsageResponse, error) {
	if controller.Name == s.shards.ControllerName {
		return s.shards.Usage.EncodeReport(), nil
	}
	encoded, err := s.shards.Node.CallMember(ctx, controller, apicall.MustMarshal(&commandv1.ShardQuery{TenantUsage: true}))
	if err != nil {
		return nil, err
	}
	answer := &commandv1.ShardAnswer{}
	if err := answer.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	report := &queryv1.TenantUsageResponse{}
	return report, report.UnmarshalVT(answer.TenantUsage)
}

type usageSum struct {
	usage.Rate
	busiestProcess string
	busiestCores   float64
}

// sumUsage returns each tenant's total, the most expensive first.
func sumUsage(reports usageReports) []usageSum {
	sums := map[uint64]usageSum{}
	for name, report := range reports {
		for _, tenant := range report.GetTenants() {
			sum := sums[tenant.TenantId]
			sum.TenantID = tenant.TenantId
			sum.Cores += tenant.CpuCores
			sum.BytesPerSecond += tenant.BytesPerSecond
			if tenant.CpuCores >= sum.busiestCores {
				sum.busiestProcess = name
				sum.busiestCores = tenant.CpuCores
			}
			sums[tenant.TenantId] = sum
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b usageSum) int { return usage.CompareRates(a.Rate, b.Rate) })
}
