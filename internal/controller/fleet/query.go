// Package fleet asks the frontends and gateways that have a link to this controller about themselves and their hosts,
// and lists the known ones that have no link.
package fleet

import (
	"context"
	"iter"
	"sync"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

const (
	// QueryTimeout is how long a frontend or gateway may take to answer, beyond any wait that the query asks for.
	QueryTimeout = time.Second
)

// Querier asks the frontends and gateways that have a link to this controller.
type Querier struct {
	Hub *link.Hub
	// node knows the servers that have no link.
	node *raftnode.Node
}

// NewQuerier returns a querier of the members of hub.
func NewQuerier(hub *link.Hub, node *raftnode.Node) *Querier {
	return &Querier{Hub: hub, node: node}
}

// Answer is one member's answer. response is nil if it gave none.
type Answer struct {
	Member   auth.Identity
	Response *queryv1.Response
}

// QueryMembers sends request to the members with role, and yields an answer for every member as it arrives. Ending the
// iteration cancels the rest. It omits only those that have been silent for QueryTimeout, because a member's state
// reacts to much shorter stalls, and follows its start with a delay.
func (q *Querier) QueryMembers(
	ctx context.Context, role auth.Role, request *queryv1.Request,
) iter.Seq[Answer] {
	now := time.Now()
	return q.querySelectedMembers(ctx, q.Hub.ListMembers(role), func(member link.Member) bool { return mayAnswer(member, now) }, request)
}

func mayAnswer(member link.Member, now time.Time) bool {
	return member.IsResponsive() || now.Sub(member.LastContact) < QueryTimeout
}

// QueryListedMembers is QueryMembers for members, of which it asks only the responsive ones.
func (q *Querier) QueryListedMembers(
	ctx context.Context, members []link.Member, request *queryv1.Request,
) iter.Seq[Answer] {
	return q.querySelectedMembers(ctx, members, link.Member.IsResponsive, request)
}

func (q *Querier) querySelectedMembers(
	ctx context.Context, members []link.Member, isSelected func(link.Member) bool, request *queryv1.Request,
) iter.Seq[Answer] {
	return func(yield func(Answer) bool) {
		ctx, cancel := context.WithTimeout(ctx,
			QueryTimeout+time.Duration(request.GetWait().GetTimeoutMs())*time.Millisecond)
		var queries sync.WaitGroup
		defer queries.Wait()
		defer cancel()
		encoded := apicall.MustMarshal(request)
		answers := make(chan Answer, len(members))
		for _, member := range members {
			queries.Go(func() {
				answer := Answer{Member: member.Identity}
				if isSelected(member) {
					response := &queryv1.Response{}
					body, err := q.Hub.Query(ctx, member.Identity, encoded)
					if err == nil && response.UnmarshalVT(body) == nil {
						answer.Response = response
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

// MemberStateNames has the name that the API gives each state of a frontend or gateway.
var MemberStateNames = map[feedv1.MemberState]string{
	feedv1.MemberState_MEMBER_STATE_UNSPECIFIED:  "starting",
	feedv1.MemberState_MEMBER_STATE_STARTING:     "starting",
	feedv1.MemberState_MEMBER_STATE_SERVING:      "ready",
	feedv1.MemberState_MEMBER_STATE_LAGGING:      "lagging",
	feedv1.MemberState_MEMBER_STATE_IMPAIRED:     "lagging",
	feedv1.MemberState_MEMBER_STATE_DRAINING:     "draining",
	feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE: "unresponsive",
}
