package link

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/wire"
)

// outdatedProtocol is that of the first release. Only its handshake is served, which tells who still runs that release.
var outdatedProtocol = wire.Protocol{Name: "fathom-feed/1"}

const (
	// outdatedMemberTimeout exceeds the interval at which such a member dials.
	outdatedMemberTimeout = 5 * time.Second
	// outdatedCloseDelay keeps it from dialing again at once.
	outdatedCloseDelay = time.Second
)

func (h *Hub) refuseOutdatedMember(ctx context.Context, conn *wire.Conn) {
	_, isKnown := h.outdatedDialTimes.Swap(conn.Peer.Name, time.Now())
	if !isKnown {
		slog.Warn("a member runs an earlier release, and gets no changes until it is upgraded",
			"member", conn.Peer.String())
	}
	_ = notify.Sleep(ctx, outdatedCloseDelay)
}

// ListOutdatedMembers returns the sorted names of the running frontends and gateways that are too old to link.
func (h *Hub) ListOutdatedMembers() (names []string) {
	for name, dialTime := range h.outdatedDialTimes.Range {
		if time.Since(dialTime.(time.Time)) < outdatedMemberTimeout {
			names = append(names, name.(string))
		}
	}
	slices.Sort(names)
	return names
}
