package diagnostics

import (
	"cmp"
	"context"
	"fmt"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/geneve"
)

// GetStatus implements DiagnosticService.
func (s *Service) GetStatus(
	ctx context.Context, _ *fathomv1.GetStatusRequest,
) (*fathomv1.GetStatusResponse, error) {
	status := s.shards.Node.Status()
	response := &fathomv1.GetStatusResponse{
		ClusterId:   status.ClusterID,
		Epoch:       status.Epoch,
		Controller:  s.shards.ControllerName,
		HostCount:   uint64(s.shards.System.CountHosts()),
		StalenessMs: s.getStalenessMs(),
	}
	s.shards.System.Read(func(state machine.SystemState) {
		response.UnderlayMtu = cmp.Or(state.Registry.Replica().PacketKeys().GetUnderlayMtu(), geneve.DefaultUnderlayMTU)
	})
	addProblem := func(format string, arguments ...any) {
		response.Problems = append(response.Problems, fmt.Sprintf(format, arguments...))
	}
	if status.WaitReason != "" {
		addProblem("controller %s is not serving: %s", response.GetController(), status.WaitReason)
	}
	response.Witnesses = status.WitnessNames
	if status.WitnessProblem != "" && status.WaitReason == "" {
		addProblem("%s", status.WitnessProblem)
	}
	response.Controllers = describeControllers(status, addProblem)
	response.Shards = s.describeShards(ctx, status, addProblem)
	response.FeatureVersion = uint32(s.shards.System.GetFeatureVersion())
	health := s.members.QueryHostHealth(ctx, nil)
	response.ConnectedHostCount = uint64(len(health.Builds))
	response.HostReleases = health.CountByRelease()
	response.Problems = append(response.Problems, s.cluster.ListUpgradeProblems(health)...)
	response.Problems = append(response.Problems, s.cluster.ListExternalProblems(ctx)...)
	s.certificates.AddToStatus(response)
	s.addHostProblems(health, response)
	if shortage := s.writes.DescribeReplicaShortage(); shortage != "" {
		addProblem("%s", shortage)
	}
	s.addFailureProblems(ctx, addProblem)
	response.Frontends = s.describeReplicas(auth.RoleFrontend, addProblem)
	response.Gateways = s.describeReplicas(auth.RoleGateway, addProblem)
	response.ListedServers = s.describeServerList(addProblem)
	return response, nil
}

func (s *Service) describeReplicas(
	role auth.Role, addProblem func(string, ...any),
) (replicas []*fathomv1.ReplicaStatus) {
	head := s.members.Hub.GetHead()
	for _, member := range s.members.Hub.ListMembers(role) {
		replica := &fathomv1.ReplicaStatus{
			Name:         member.Identity.Name,
			Address:      member.Info.GetAddress(),
			State:        fleet.MemberStateNames[member.State],
			Release:      member.GetBuild().Release,
			Load:         float64(member.Info.GetLoad()),
			SessionCount: member.Info.GetSessionCount(),
		}
		for shardIndex, index := range head.Indexes {
			if member.Acknowledged.Epoch == head.Epoch && shardIndex < len(member.Acknowledged.Indexes) {
				index -= min(index, member.Acknowledged.Indexes[shardIndex])
			}
			replica.LagEntryCount += index
		}
		if member.State != feedv1.MemberState_MEMBER_STATE_SERVING {
			addProblem("%s %s is %s", role, replica.GetName(), replica.GetState())
		}
		replicas = append(replicas, replica)
	}
	if len(replicas) == 0 {
		addProblem("no %s is connected", role)
	}
	return replicas
}
