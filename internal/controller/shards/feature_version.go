package shards

// This release replays the log entries of every feature version, but writes none below feature.OldestSupported. Older data
// comes from a cluster whose last upgrade was not finalized, or from an old backup. Such a controller still replicates and
// serves reads, so that it costs the cluster no replica, and so that the operator can go back to the previous release.

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

const featureVersionPollInterval = 50 * time.Millisecond

// GetFeatureVersion returns the version that new log entries get, or the reason why this controller may propose none.
func (s *Set) GetFeatureVersion() (feature.Version, error) {
	if s.System.GetFeatureVersion() == feature.Latest {
		return feature.Latest, nil
	}
	if !s.System.HasPacketKey() {
		return 0, apierror.New(connect.CodeUnavailable, "the system shard is not initialized yet")
	}
	// A replica that is still replaying its log may not have reached the entry that raised the version.
	if err := s.CheckServing(model.SystemShard); err != nil {
		return 0, err
	}
	// The version must be read after those checks, because entries are applied concurrently.
	version := s.System.GetFeatureVersion()
	if version < feature.OldestSupported {
		// With this code, a client goes on to the next controller, which may still run the previous release.
		return 0, apierror.New(connect.CodeUnavailable, "%s", s.DescribeUnsupportedVersion(version))
	}
	return version, nil
}

// DescribeUnsupportedVersion tells the operator what a cluster with a version below feature.OldestSupported needs.
func (s *Set) DescribeUnsupportedVersion(version feature.Version) string {
	remedy := "the controllers are raising it"
	if names, canFinalize := s.listEarlierControllers(); len(names) > 0 {
		remedy = "to raise it, upgrade " + apierror.JoinExamples(names)
		if canFinalize {
			remedy += ", or run 'fathom cluster finalize'"
		}
	}
	return fmt.Sprintf("%s accepts no writes, because the cluster has feature version %d: expected at least %d; %s",
		s.ControllerName, version, feature.OldestSupported, remedy)
}

// listEarlierControllers returns the other controllers that last ran an earlier release, and whether all of them support
// feature.OldestSupported. One that has not started since a restore has declared no release, and must not delay the restore.
// Nor may one that is being removed delay the raise, because its removal ends with a write.
func (s *Set) listEarlierControllers() (names []string, areSupported bool) {
	areSupported = true
	for _, controller := range s.Node.Status().Members {
		build := DecodeMetadata(controller.Member).GetBuild()
		if controller.Name != s.ControllerName && !controller.IsLeaving && build.Version != 0 && build.Version < feature.Latest {
			names, areSupported = append(names, controller.Name), areSupported && build.CheckSupported() == nil
		}
	}
	return names, areSupported
}

// RaiseUnsupportedVersion raises a lower feature version to feature.OldestSupported whenever all controllers run this
// release, until ctx ends. It stops short of feature.Latest, so that they can still go back to the previous release.
func (s *Set) RaiseUnsupportedVersion(ctx context.Context) {
	for notify.Sleep(ctx, featureVersionPollInterval) == nil {
		s.proposeOldestSupportedVersion(ctx)
	}
}

func (s *Set) proposeOldestSupportedVersion(ctx context.Context) {
	// Version 0 is that of a new cluster, whose first entry sets it.
	version := s.System.GetFeatureVersion()
	if version == 0 || version >= feature.OldestSupported || !s.Node.ShardStatus(model.SystemShard).IsLeader {
		return
	}
	// A leader that is still replaying its log knows neither the current version nor the current releases.
	if s.WaitForShard(ctx, model.SystemShard) != nil || s.System.GetFeatureVersion() != version {
		return
	}
	if names, _ := s.listEarlierControllers(); len(names) > 0 {
		return
	}
	// The header gives the change an audit record.
	_, err := s.Propose(ctx, model.SystemShard, apicall.MustMarshal(&commandv1.SystemCommand{
		FeatureVersion: uint32(feature.OldestSupported),
		Header:         machine.NewHeader("", "raise-feature-version-"+rand.Text(), nil, 0),
		Kind:           &commandv1.SystemCommand_FinalizeUpgrade{FinalizeUpgrade: uint32(feature.OldestSupported)},
	}))
	if err == nil { // The next call repeats a proposal that fails.
		slog.Warn("raised the feature version of old data", "previous_version", version, "version", feature.OldestSupported)
	}
}
