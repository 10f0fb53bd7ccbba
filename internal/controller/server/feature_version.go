package server

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

// getFeatureVersion returns the version that new log entries get.
func (s *Shards) getFeatureVersion() (feature.Version, error) {
	if s.system.GetFeatureVersion() == feature.Latest {
		return feature.Latest, nil
	}
	if !s.hasPacketKey() {
		return 0, newError(connect.CodeUnavailable, "the system shard is not initialized yet")
	}
	// A replica that is still replaying its log may not have reached the entry that raised the version.
	if err := s.checkServing(model.SystemShard); err != nil {
		return 0, err
	}
	// The version must be read after those checks, because entries are applied concurrently.
	return s.system.GetFeatureVersion(), nil
}

// featureUpgrader raises the feature version of an upgraded cluster.
type featureUpgrader struct {
	shards  *Shards
	members *memberQuerier
}

// describeOutdatedProcesses returns one sentence for each role and release that does not support feature.Latest.
func (u *featureUpgrader) describeOutdatedProcesses(health hostHealth) (sentences []string) {
	type group struct{ role, release string }
	namesByGroup := map[group][]string{}
	addProcess := func(role auth.Role, name string, build feature.Build) {
		if build.Version != 0 && build.Version < feature.Latest {
			key := group{string(role), build.Release}
			namesByGroup[key] = append(namesByGroup[key], name)
		}
	}
	for _, controller := range u.shards.node.Members() {
		addProcess(auth.RoleController, controller.Name, decodeMetadata(controller).getBuild())
	}
	for _, member := range u.listMembers() {
		addProcess(member.Identity.Role, member.Identity.Name, member.GetBuild())
	}
	u.shards.system.Read(func(system machine.SystemState) {
		for host := range system.Registry.Replica().Hosts() {
			addProcess(auth.RoleHost, host.Name, health.builds[host.ID])
		}
	})
	for key, names := range namesByGroup {
		sentences = append(sentences,
			fmt.Sprintf("%d %ss run the earlier release %s: %s", len(names), key.role, key.release, joinExamples(names)))
	}
	slices.Sort(sentences)
	return sentences
}

func (u *featureUpgrader) listMembers() []link.Member {
	return slices.Concat(u.members.hub.ListMembers(auth.RoleFrontend), u.members.hub.ListMembers(auth.RoleGateway))
}

// listProblems says what remains of an upgrade.
func (u *featureUpgrader) listProblems(health hostHealth) []string {
	problems := u.describeOutdatedProcesses(health)
	if version := u.shards.system.GetFeatureVersion(); len(problems) == 0 && version != 0 && version < feature.Latest {
		return []string{"the upgrade is not finalized; run 'fathom cluster finalize'"}
	}
	return problems
}

// checkProcesses returns an error unless every server, and the agent of every connected host, supports feature.Latest.
// A disconnected host is no obstacle, because frontends serve the agents of the previous release at any version.
func (u *featureUpgrader) checkProcesses(ctx context.Context) error {
	if !u.members.hub.IsWarm() {
		return newError(connect.CodeUnavailable, "%s has just started", u.shards.controllerName)
	}
	health := u.members.queryHostHealth(ctx, nil)
	obstacles := u.describeOutdatedProcesses(health)
	// A server that is down may be returning to the previous release.
	for _, controller := range u.shards.node.Status().Members {
		if !controller.IsReachable || decodeMetadata(controller.Member).getBuild().Version == 0 {
			obstacles = append(obstacles, fmt.Sprintf("controller %s is unreachable", controller.Name))
		}
	}
	members := u.listMembers()
	obstacles = append(obstacles, u.shards.describeAbsentServers(members)...)
	for _, member := range members {
		if !member.IsResponsive() {
			obstacles = append(obstacles,
				fmt.Sprintf("%s %s is %s", member.Identity.Role, member.Identity.Name, memberStateNames[member.State]))
		}
	}
	if len(obstacles) > 0 {
		return newError(connect.CodeFailedPrecondition, "the upgrade is incomplete: %s", strings.Join(obstacles, "; "))
	}
	if health.isIncomplete {
		return newError(connect.CodeUnavailable, "a frontend did not list the releases of its hosts")
	}
	return nil
}

// FinalizeUpgrade implements ClusterService.
func (s *clusterService) FinalizeUpgrade(
	ctx context.Context, request *fathomv1.FinalizeUpgradeRequest,
) (*fathomv1.FinalizeUpgradeResponse, error) {
	if err := s.shards.waitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	version, err := s.shards.getFeatureVersion()
	if err != nil || version == feature.Latest {
		return &fathomv1.FinalizeUpgradeResponse{FeatureVersion: uint32(version)}, err
	}
	// A refusal stays out of the log, because its entry would raise the version.
	if err := s.upgrader.checkProcesses(ctx); err != nil {
		return nil, err
	}
	command := &commandv1.SystemCommand{
		FeatureVersion: uint32(feature.Latest),
		Kind:           &commandv1.SystemCommand_FinalizeUpgrade{FinalizeUpgrade: uint32(feature.Latest)},
	}
	_, err = s.writes.writeSystem(ctx, request, feature.GetRelease(), command, nil)
	return &fathomv1.FinalizeUpgradeResponse{FeatureVersion: uint32(feature.Latest)}, err
}
