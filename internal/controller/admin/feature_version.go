package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

// featureUpgrader raises the feature version of an upgraded cluster.
type featureUpgrader struct {
	shards  *shards.Set
	members *fleet.Querier
}

// describeOutdatedProcesses returns one sentence for each role and release that does not support feature.Latest,
// and for each server that is refused for its release.
func (u *featureUpgrader) describeOutdatedProcesses(health fleet.HostHealth) (sentences []string) {
	type group struct{ role, release string }
	namesByGroup := map[group][]string{}
	addProcess := func(role auth.Role, name string, build feature.Build) {
		if build.Version != 0 && build.Version < feature.Latest {
			key := group{string(role), build.Release}
			namesByGroup[key] = append(namesByGroup[key], name)
		}
	}
	for _, controller := range u.shards.Node.Members() {
		addProcess(auth.RoleController, controller.Name, shards.DecodeMetadata(controller).GetBuild())
	}
	for _, member := range u.listMembers() {
		addProcess(member.Identity.Role, member.Identity.Name, member.GetBuild())
	}
	for host := range u.shards.System.CaptureHosts() {
		addProcess(auth.RoleHost, host.Name, health.Builds[host.ID])
	}
	for key, names := range namesByGroup {
		sentences = append(sentences,
			fmt.Sprintf("%d %ss run the earlier release %s: %s", len(names), key.role, key.release, apierror.JoinExamples(names)))
	}
	slices.Sort(sentences)
	return append(sentences, u.members.Hub.DescribeRefusedReleases()...)
}

func (u *featureUpgrader) listMembers() []link.Member {
	return slices.Concat(u.members.Hub.ListMembers(auth.RoleFrontend), u.members.Hub.ListMembers(auth.RoleGateway))
}

// ListUpgradeProblems says what remains of an upgrade.
func (s *Cluster) ListUpgradeProblems(health fleet.HostHealth) []string {
	problems := s.upgrader.describeOutdatedProcesses(health)
	switch version := s.shards.System.GetFeatureVersion(); {
	case version == 0 || version == feature.Latest:
	case version < feature.OldestSupported:
		problems = append(problems, s.shards.DescribeUnsupportedVersion(version))
	case len(problems) == 0:
		problems = append(problems, "the upgrade is not finalized; run 'fathom cluster finalize'")
	}
	return problems
}

// checkProcesses returns an error unless every server, and the agent of every connected host, supports feature.Latest.
// A disconnected host is no obstacle, because frontends serve the agents of the previous release at any version.
func (u *featureUpgrader) checkProcesses(ctx context.Context) error {
	if !u.members.Hub.IsWarm() {
		return apierror.New(connect.CodeUnavailable, "%s has just started", u.shards.ControllerName)
	}
	health := u.members.QueryHostHealth(ctx, nil)
	obstacles := u.describeOutdatedProcesses(health)
	// A server that is down may be returning to the previous release.
	for _, controller := range u.shards.Node.Status().Members {
		if !controller.IsReachable || shards.DecodeMetadata(controller.Member).GetBuild().Version == 0 {
			obstacles = append(obstacles, fmt.Sprintf("controller %s is unreachable", controller.Name))
		}
	}
	members := u.listMembers()
	obstacles = append(obstacles, u.members.DescribeAbsentServers(members)...)
	for _, member := range members {
		if !member.IsResponsive() {
			obstacles = append(obstacles,
				fmt.Sprintf("%s %s is %s", member.Identity.Role, member.Identity.Name, fleet.MemberStateNames[member.State]))
		}
	}
	if len(obstacles) > 0 {
		return apierror.New(connect.CodeFailedPrecondition, "the upgrade is incomplete: %s", strings.Join(obstacles, "; "))
	}
	if health.IsIncomplete {
		return apierror.New(connect.CodeUnavailable, "a frontend did not list the releases of its hosts")
	}
	return nil
}

// FinalizeUpgrade implements ClusterService.
func (s *Cluster) FinalizeUpgrade(
	ctx context.Context, request *fathomv1.FinalizeUpgradeRequest,
) (*fathomv1.FinalizeUpgradeResponse, error) {
	if err := s.shards.WaitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	version, err := s.shards.GetFeatureVersion()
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
	_, err = s.writes.WriteSystem(ctx, request, feature.GetRelease(), command, nil)
	return &fathomv1.FinalizeUpgradeResponse{FeatureVersion: uint32(feature.Latest)}, err
}
