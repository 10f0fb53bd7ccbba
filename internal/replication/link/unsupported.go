package link

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

// refusalRetention is the time for which a refusal is listed. A refused member dials again much sooner.
const refusalRetention = 10 * time.Second

// releaseRefusal is the last refusal of a member whose release cannot work beside this one.
type releaseRefusal struct {
	description string
	refusedAt   time.Time
}

// refuseUnsupportedRelease closes the link if request declares such a release, and reports whether the link is refused.
// The first request of a link has that declaration, so the member never joins the membership, and no host is sent to it.
// It requires h.mutex.
func (h *Hub) refuseUnsupportedRelease(current *memberLink, request *feedv1.Request) bool {
	if request.Info == nil || current.isRefused {
		return current.isRefused
	}
	identity := current.conn.Peer
	err := Member{Info: request.Info}.GetBuild().CheckSupported()
	if err == nil {
		delete(h.releaseRefusals, identity)
		return false
	}
	if time.Since(h.releaseRefusals[identity].refusedAt) > refusalRetention {
		slog.Warn("refusing a member's release", "member", identity.String(), "error", err)
	}
	description := fmt.Sprintf("%s %s is refused, because it %v", identity.Role, identity.Name, err)
	h.releaseRefusals[identity] = releaseRefusal{description, time.Now()}
	current.isRefused = true
	current.conn.Close()
	return true
}

// DescribeRefusedReleases returns a sentence for each frontend and gateway that was recently refused for its release.
func (h *Hub) DescribeRefusedReleases() (sentences []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, refusal := range h.releaseRefusals {
		if time.Since(refusal.refusedAt) <= refusalRetention {
			sentences = append(sentences, refusal.description)
		}
	}
	slices.Sort(sentences)
	return sentences
}
