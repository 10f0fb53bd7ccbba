package server

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
)

var memberStateNames = map[feedv1.MemberState]string{
	feedv1.MemberState_MEMBER_STATE_UNSPECIFIED:  "starting",
	feedv1.MemberState_MEMBER_STATE_STARTING:     "starting",
	feedv1.MemberState_MEMBER_STATE_SERVING:      "ready",
	feedv1.MemberState_MEMBER_STATE_LAGGING:      "lagging",
	feedv1.MemberState_MEMBER_STATE_DRAINING:     "draining",
	feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE: "unresponsive",
}

// GetStatus implements DiagnosticService.
func (s *diagnosticService) GetStatus(context.Context, *fathomv1.GetStatusRequest) (*fathomv1.GetStatusResponse, error) {
	status := s.shards.node.Status()
	response := &fathomv1.GetStatusResponse{
		ClusterId: status.ClusterID, Epoch: status.Epoch, Controller: s.shards.controllerName,
		HostCount: uint64(s.shards.countHosts()), StalenessMs: s.shards.getStalenessMs(),
	}
	addProblem := func(format string, arguments ...any) {
		response.Problems = append(response.Problems, fmt.Sprintf(format, arguments...))
	}
	if status.WaitReason != "" {
		addProblem("controller %s is not serving: %s", response.GetController(), status.WaitReason)
	}
	for _, controller := range status.Members {
		metadata := decodeMetadata(controller.Member)
		response.Controllers = append(response.Controllers, &fathomv1.Controller{
			Name: controller.Name, ApiAddress: metadata.APIAddress, PeerAddress: controller.PeerAddress, FeedAddress: metadata.FeedAddress,
			Reachable: controller.IsReachable, Learner: controller.IsLearner,
		})
		if !controller.IsReachable {
			addProblem("controller %s is unreachable", controller.Name)
		}
	}
	var staleShards []int
	for shardIndex, shardStatus := range status.Shards {
		described := &fathomv1.ShardStatus{
			Index: uint32(shardIndex), Leader: shardStatus.LeaderName, Term: shardStatus.Term,
			CommitIndex: shardStatus.CommitIndex, AppliedIndex: shardStatus.Applied.Index,
			Serving: shardStatus.IsServing, WaitReason: shardStatus.WaitReason, StalenessMs: uint64(s.shards.getStaleness(shardIndex).Milliseconds()),
		}
		if shardIndex != model.SystemShard {
			tenantCount, portCount := s.shards.tenantShards[shardIndex].countResources()
			described.TenantCount, described.PortCount = uint64(tenantCount), uint64(portCount)
		}
		if s.shards.getStaleness(shardIndex) > maxStaleness {
			described.Serving, described.WaitReason = false, cmp.Or(described.GetWaitReason(), "no contact with a quorum; only diagnostics are answered")
			staleShards = append(staleShards, shardIndex)
		}
		if differing := s.shards.listDifferingControllers(shardIndex); len(differing) > 0 {
			addProblem("the state of shard %d differs between %s and %v", shardIndex, response.GetController(), differing)
		}
		response.Shards = append(response.Shards, described)
	}
	if len(staleShards) > 0 {
		addProblem("controller %s has no contact with a quorum of shards %v", response.GetController(), staleShards)
	}
	response.FeatureVersion = uint32(s.shards.system.GetFeatureVersion())
	if outdated := s.upgrader.listOutdatedProcesses(); len(outdated) > 0 && s.shards.system.GetFeatureVersion() < feature.Latest {
		addProblem("feature version %d waits for the upgrade of %s", feature.Latest, strings.Join(outdated, ", "))
	}
	response.Frontends = s.describeReplicas(auth.RoleFrontend, addProblem)
	response.Gateways = s.describeReplicas(auth.RoleGateway, addProblem)
	return response, nil
}

func (s *diagnosticService) describeReplicas(role auth.Role, addProblem func(string, ...any)) (replicas []*fathomv1.ReplicaStatus) {
	head := s.members.hub.GetHead()
	for _, member := range s.members.hub.ListMembers(role) {
		replica := &fathomv1.ReplicaStatus{
			Name: member.Identity.Name, Address: member.Info.GetAddress(), State: memberStateNames[member.State],
			Load: float64(member.Info.GetLoad()), SessionCount: member.Info.GetSessionCount(),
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
