package server

import (
	"cmp"
	"context"
	"fmt"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/geneve"
)

var memberStateNames = map[feedv1.MemberState]string{
	feedv1.MemberState_MEMBER_STATE_UNSPECIFIED:  "starting",
	feedv1.MemberState_MEMBER_STATE_STARTING:     "starting",
	feedv1.MemberState_MEMBER_STATE_SERVING:      "ready",
	feedv1.MemberState_MEMBER_STATE_LAGGING:      "lagging",
	feedv1.MemberState_MEMBER_STATE_IMPAIRED:     "lagging",
	feedv1.MemberState_MEMBER_STATE_DRAINING:     "draining",
	feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE: "unresponsive",
}

// GetStatus implements DiagnosticService.
func (s *diagnosticService) GetStatus(
	ctx context.Context, _ *fathomv1.GetStatusRequest,
) (*fathomv1.GetStatusResponse, error) {
	status := s.shards.node.Status()
	response := &fathomv1.GetStatusResponse{
		ClusterId:   status.ClusterID,
		Epoch:       status.Epoch,
		Controller:  s.shards.controllerName,
		HostCount:   uint64(s.shards.countHosts()),
		StalenessMs: s.shards.getStalenessMs(),
	}
	s.shards.system.Read(func(state machine.SystemState) {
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
	response.Shards = s.shards.describeShards(ctx, status, addProblem)
	response.FeatureVersion = uint32(s.shards.system.GetFeatureVersion())
	health := s.members.queryHostHealth(ctx, nil)
	response.ConnectedHostCount = uint64(len(health.builds))
	response.HostReleases = health.countByRelease()
	response.Problems = append(response.Problems, s.upgrader.listProblems(health)...)
	s.inspector.addToStatus(response)
	s.addHostProblems(health, response)
	if shortage := s.replicaSize.describeShortage(); shortage != "" {
		addProblem("%s", shortage)
	}
	response.Frontends = s.describeReplicas(auth.RoleFrontend, addProblem)
	response.Gateways = s.describeReplicas(auth.RoleGateway, addProblem)
	return response, nil
}

func (s *diagnosticService) describeReplicas(
	role auth.Role, addProblem func(string, ...any),
) (replicas []*fathomv1.ReplicaStatus) {
	head := s.members.hub.GetHead()
	for _, member := range s.members.hub.ListMembers(role) {
		replica := &fathomv1.ReplicaStatus{
			Name:         member.Identity.Name,
			Address:      member.Info.GetAddress(),
			State:        memberStateNames[member.State],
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
