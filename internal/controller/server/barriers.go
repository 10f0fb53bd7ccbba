package server

// Before feature.Version4, a barrier fails every write that has a host and a lower registry index, whichever host or
// token it is for. Each write therefore gets a host, and the highest index at which it is still valid.

import (
	"context"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

// placeholderHostIDs is immutable. No operation can name its host.
var placeholderHostIDs = map[string]uint64{"": 0}

// setAuthenticationIndex makes the write fail behind the barrier of a revocation that follows systemIndex.
func (w *pendingWrite) setAuthenticationIndex(systemIndex uint64) {
	switch _, hasPlaceholder := w.command.HostIds[""]; {
	case w.featureVersion >= feature.Version4:
		w.command.AuthenticationIndex = &systemIndex
	case len(w.command.HostIds) > 0 && !hasPlaceholder:
	case w.resubmissionCount > 0 && w.pipeline.shards.hasEarlierController():
		// That controller does not call delayBarrier, so its cordons could overtake every attempt. See revokedWriteRefuser.
		w.command.HostIds = nil
	default:
		w.command.HostIds, w.command.RegistryIndex = placeholderHostIDs, systemIndex
	}
}

// hasEarlierController reports whether a controller is not known to support feature.Version4.
func (s *Shards) hasEarlierController() bool {
	return slices.ContainsFunc(s.node.Members(), func(member raftnode.Member) bool {
		return decodeMetadata(member).FeatureVersion < feature.Version4
	})
}

// raiseRegistryIndex sets the registry index of write to the current one, unless its token or one of its hosts has
// become invalid.
func (s *Shards) raiseRegistryIndex(write *commandv1.Write) {
	_, systemIndex, err := s.findCaller(write.GetHeader().GetTokenId())
	if err != nil {
		return
	}
	for _, hostID := range write.GetHostIds() {
		if host := s.findHostByID(hostID); host.ID != hostID || host.Cordoned {
			return
		}
	}
	write.RegistryIndex = systemIndex
}

// delayBarrier follows a command of the system shard that was proposed at startTime. It lets the writes that other
// controllers prepared without that command reach their logs before its barrier, so frequent barriers starve none.
func (s *Shards) delayBarrier(ctx context.Context, startTime time.Time) {
	if s.system.GetFeatureVersion() < feature.Version4 {
		// The proposal of the barrier fails if ctx has ended.
		_ = notify.Sleep(ctx, min(2*time.Since(startTime), tokenLease))
	}
}
