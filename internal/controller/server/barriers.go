package server

// Before feature.Version4, a barrier fails every write that has a host and a lower registry index, whichever host or
// token it is for. Each write therefore gets a host, and the highest index at which it is still valid.

import (
	"context"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model/feature"
)

// placeholderHostIDs is immutable. No operation can name its host.
var placeholderHostIDs = map[string]uint64{"": 0}

// setAuthenticationIndex makes write fail behind the barrier of a revocation that follows systemIndex.
func setAuthenticationIndex(write *commandv1.Write, systemIndex uint64, version feature.Version) {
	if version >= feature.Version4 {
		write.AuthenticationIndex = &systemIndex
	} else if _, isResubmitted := write.HostIds[""]; len(write.HostIds) == 0 || isResubmitted {
		write.HostIds, write.RegistryIndex = placeholderHostIDs, systemIndex
	}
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
