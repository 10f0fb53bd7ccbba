package link

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/feed"
)

func TestStallOfTheControllerIsNotTheSilenceOfAFrontend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var nextStall atomic.Int64
		hub := NewHub(HubConfig{Source: feed.NewSource(feed.SourceConfig{}), ListControllers: func() []string {
			time.Sleep(time.Duration(nextStall.Swap(0)))
			return nil
		}})
		identity := auth.Identity{Role: auth.RoleFrontend, Name: "frontend-1"}
		hub.members[identity] = &memberRecord{link: &memberLink{}, Member: Member{
			Identity: identity, Info: &feedv1.MemberInfo{IsReady: true}, LastContact: time.Now(),
		}}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go hub.runUpdates(ctx)
		requireAfter := func(stall, runningTime time.Duration, expected bool) {
			t.Helper()
			nextStall.Store(int64(stall))
			time.Sleep(stall + runningTime)
			require.Equal(t, expected, hub.HasResponsiveMember(auth.RoleFrontend))
		}

		requireAfter(10*frontendSilenceTimeout, 2*feed.HeartbeatInterval, true)
		requireAfter(0, frontendSilenceTimeout, false)
		requireAfter(10*frontendSilenceTimeout, 2*feed.HeartbeatInterval, false)
	})
}
