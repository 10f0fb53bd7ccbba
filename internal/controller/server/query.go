package server

import (
	"context"
	"iter"
	"sync"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

const (
	// queryTimeout is how long a frontend or gateway may take to answer, beyond any wait that the query asks for.
	queryTimeout = time.Second
	// maxListedHosts bounds a list of pending or blocking hosts.
	maxListedHosts = 1000
)

// memberQuerier asks the frontends and gateways that have a link to this controller.
type memberQuerier struct {
	hub *link.Hub
}

// queryAnswer is one member's answer. response is nil if it gave none.
type queryAnswer struct {
	member   auth.Identity
	response *queryv1.Response
}

// queryMembers sends request to every responsive member with role, and yields an
// answer for every member as it arrives. Ending the iteration cancels the rest.
func (q *memberQuerier) queryMembers(
	ctx context.Context, role auth.Role, request *queryv1.Request,
) iter.Seq[queryAnswer] {
	return q.queryListedMembers(ctx, q.hub.ListMembers(role), request)
}

// queryListedMembers is queryMembers for members.
func (q *memberQuerier) queryListedMembers(
	ctx context.Context, members []link.Member, request *queryv1.Request,
) iter.Seq[queryAnswer] {
	return func(yield func(queryAnswer) bool) {
		ctx, cancel := context.WithTimeout(ctx,
			queryTimeout+time.Duration(request.GetWait().GetTimeoutMs())*time.Millisecond)
		var queries sync.WaitGroup
		defer queries.Wait()
		defer cancel()
		encoded := mustMarshal(request)
		answers := make(chan queryAnswer, len(members))
		for _, member := range members {
			queries.Go(func() {
				answer := queryAnswer{member: member.Identity}
				if member.IsResponsive() {
					response := &queryv1.Response{}
					body, err := q.hub.Query(ctx, member.Identity, encoded)
					if err == nil && response.UnmarshalVT(body) == nil {
						answer.response = response
					}
				}
				answers <- answer
			})
		}
		for range members {
			if !yield(<-answers) {
				return
			}
		}
	}
}

// queryControllers calls fetch for all controllers at once. It returns their answers by name, with nil for a failure.
func queryControllers[T any](node *raftnode.Node, fetch func(raftnode.Member) (*T, error)) map[string]*T {
	answers := map[string]*T{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, controller := range node.Members() {
		calls.Go(func() {
			answer, err := fetch(controller)
			if err != nil {
				answer = nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			answers[controller.Name] = answer
		})
	}
	calls.Wait()
	return answers
}

// getStalenessMs returns the age of the oldest state among this controller and answers.
func (s *Shards) getStalenessMs(answers ...queryAnswer) uint64 {
	stalenessMs := uint64(s.GetClusterStaleness().Milliseconds())
	for _, answer := range answers {
		stalenessMs = max(stalenessMs, uint64(answer.response.GetStalenessMs()))
	}
	return stalenessMs
}

// hostSet is a set of host IDs.
type hostSet map[uint64]struct{}

func (h hostSet) add(hostIDs ...uint64) {
	for _, hostID := range hostIDs {
		h[hostID] = struct{}{}
	}
}

func (h hostSet) contains(hostID uint64) bool {
	_, isFound := h[hostID]
	return isFound
}

func (h hostSet) remove(hostIDs ...uint64) {
	for _, hostID := range hostIDs {
		delete(h, hostID)
	}
}
