package diagnostics

import (
	"context"
	"slices"

	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/network/auth"
)

// maxNamedFailureCount bounds the problems of one server.
const maxNamedFailureCount = 10

// addFailureProblems names the tenants for which a frontend or gateway has contained an internal error.
func (s *Service) addFailureProblems(ctx context.Context, addProblem func(string, ...any)) {
	members := slices.Concat(s.members.Hub.ListMembers(auth.RoleFrontend), s.members.Hub.ListMembers(auth.RoleGateway))
	var tenantIDs []uint64
	for _, member := range members {
		failures := member.Failures.GetFailures()
		for _, failure := range failures[:min(len(failures), maxNamedFailureCount)] {
			if failure.TenantId != 0 {
				tenantIDs = append(tenantIDs, failure.TenantId)
			}
		}
	}
	var names nameDirectory
	if len(tenantIDs) > 0 {
		names = s.lookUpNames(ctx, tenantIDs, nil)
	}
	for _, member := range members {
		failures := member.Failures.GetFailures()
		for _, failure := range failures[:min(len(failures), maxNamedFailureCount)] {
			tenant := "an unknown tenant"
			if failure.TenantId != 0 {
				tenant = "tenant " + names.getTenantName(failure.TenantId)
			} else if failure.Stage == string(containment.StageRegistry) {
				tenant = "shard 0"
			}
			if failure.IsLasting {
				tenant += ", whose versions are not in force"
			}
			addProblem("%s %s has an internal error in stage %s for %s; see its log", member.Identity.Role, member.Identity.Name, failure.Stage, tenant)
		}
		if len(failures) > maxNamedFailureCount {
			addProblem("%s %s has at least %d further internal errors", member.Identity.Role, member.Identity.Name, len(failures)-maxNamedFailureCount)
		}
	}
}
