package link

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

func TestExpiredQueriesLeaveABlockedOutbox(t *testing.T) {
	// No goroutine runs the outbox, as while its writer is blocked by a member that does not read.
	sender := querySender{frames: newOutbox[feedv1.Frame](), slots: make(chan struct{}, maxQueryCount)}
	for range 100 {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Microsecond)
		_, err := sender.sendQuery(ctx, []byte("query"))
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	require.Zero(t, len(sender.frames.next.Queries))
}
