package server

import (
	"context"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
)

const (
	featureCheckInterval = 250 * time.Millisecond
	// featureRaiseDelay is how long all processes must support a version before the cluster adopts it.
	// It gives every running frontend and gateway time to connect to a controller that has just started.
	featureRaiseDelay = 5 * time.Second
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

// listOutdatedProcesses returns the controllers, frontends and gateways that are not known to support feature.Latest.
func (u *featureUpgrader) listOutdatedProcesses() (names []string) {
	for _, controller := range u.shards.node.Members() {
		if decodeMetadata(controller).FeatureVersion < feature.Latest {
			names = append(names, controller.Name)
		}
	}
	for _, role := range []auth.Role{auth.RoleFrontend, auth.RoleGateway} {
		for _, member := range u.members.hub.ListMembers(role) {
			if feature.Version(member.Info.GetFeatureVersion()) < feature.Latest {
				names = append(names, member.Identity.Name)
			}
		}
	}
	return append(names, u.members.hub.ListOutdatedMembers()...)
}

// raiseFeatureVersion returns when the cluster has feature.Latest. The system
// shard's leader proposes that version once every process supports it.
func (u *featureUpgrader) raiseFeatureVersion(ctx context.Context) {
	lastBlockedTime := time.Now()
	for u.shards.system.GetFeatureVersion() < feature.Latest && notify.Sleep(ctx, featureCheckInterval) == nil {
		if u.shards.CheckReadiness() != nil || len(u.listOutdatedProcesses()) > 0 {
			lastBlockedTime = time.Now()
		}
		if time.Since(lastBlockedTime) < featureRaiseDelay || !u.shards.node.ShardStatus(model.SystemShard).IsLeader {
			continue
		}
		command := &commandv1.SystemCommand{FeatureVersion: uint32(feature.Latest)}
		if _, err := u.shards.propose(ctx, model.SystemShard, mustMarshal(command)); err == nil {
			slog.Info("raised the cluster's feature version", "feature_version", feature.Latest)
		}
	}
}
