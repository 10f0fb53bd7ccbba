package raftnode

import (
	"cmp"
	"context"
	"slices"
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

const (
	// callTimeout bounds the wait for one replica, after which CallReplica tries the next.
	callTimeout = 700 * time.Millisecond
	// callRoundTripCount round trips are added to it: to the replica, from there to its leader, and on to a quorum.
	// A read may also wait for the previous one.
	callRoundTripCount = 5
	// maxAnswerSize has room for the ports of a crowded host. It is in bytes.
	maxAnswerSize = 256 << 20
	// maxCallAttempts bounds the replicas that one call tries.
	maxCallAttempts = 3
)

// CallHandler answers a request of CallReplica from the local replica of a shard. It may receive a request twice.
type CallHandler func(ctx context.Context, shardIndex int, request []byte) ([]byte, error)

// ListRemoteReplicas returns the other responsive members that have a replica of the shard, the leader first.
func (n *Node) ListRemoteReplicas(shardIndex int) []Member {
	membership := n.cluster.Load().Membership
	placement := getPlacement(membership, shardIndex)
	view := n.view.Load()
	var members []Member
	rankByID := map[uint64]int{}
	for _, id := range slices.Concat(placement.ReplicaIds, placement.LeavingIds) {
		member := findMemberByID(membership, getMemberID(id))
		if member.Name == n.name || !view.members[member.Id].isResponsive {
			continue
		}
		members = append(members, convertMember(member))
		_, state := findPlacedReplica(placement, member.Id)
		if member.Id == view.shards[shardIndex].leaderID {
			rankByID[member.Id] = -1
		} else if state != Placed || view.members[member.Id].isImpaired {
			rankByID[member.Id] = 1
		}
	}
	slices.SortStableFunc(members, func(a, b Member) int { return cmp.Compare(rankByID[a.ID], rankByID[b.ID]) })
	return members
}

// tryRemoteReplicas calls attempt for the shard's replicas on other members until it succeeds.
func (n *Node) tryRemoteReplicas(shardIndex int, attempt func(*engine, Member) error) error {
	err := newUnavailableError("no controller with a replica of shard %d is reachable", shardIndex)
	e := n.engine.Load()
	if e == nil {
		return err
	}
	members := n.ListRemoteReplicas(shardIndex)
	for _, member := range members[:min(len(members), maxCallAttempts)] {
		err = attempt(e, member)
		if err == nil {
			break
		}
	}
	return err
}

// CallReplica passes request to the Config.HandleCall of another member that has a replica of the shard.
func (n *Node) CallReplica(ctx context.Context, shardIndex int, request []byte) (response []byte, err error) {
	err = n.tryRemoteReplicas(shardIndex, func(e *engine, member Member) error {
		response, err = e.callMember(ctx, member, shardIndex, request)
		return err
	})
	return response, err
}

// CallMember passes request to the Config.HandleCall of another member, as a call for the system shard.
func (n *Node) CallMember(ctx context.Context, member Member, request []byte) ([]byte, error) {
	e := n.engine.Load()
	if e == nil {
		return nil, newUnavailableError("%s is not running", n.name)
	}
	return e.callMember(ctx, member, 0, request)
}

// getCallTimeout allows for the round trip to the peer with peerID, or to the most distant healthy one.
func (e *engine) getCallTimeout(peerID uint64) time.Duration {
	var roundTrip time.Duration
	for id, member := range e.node.view.Load().members {
		if member.isResponsive && (id == peerID || !member.isImpaired) {
			roundTrip = max(roundTrip, member.roundTrip)
		}
	}
	return callTimeout + callRoundTripCount*roundTrip
}

func (e *engine) callMember(ctx context.Context, member Member, shardIndex int, request []byte) ([]byte, error) {
	call := &shardv1.Call{Id: e.nextSequence.Add(1), Payload: request}
	envelope := &shardv1.Envelope{Payload: &shardv1.Envelope_Call{Call: call}}
	return e.sendCall(ctx, member, call.Id, peerMessage{shardIndex: shardIndex, envelope: envelope})
}

// sendCall sends message, which holds the call with callID, and waits for its result.
func (e *engine) sendCall(ctx context.Context, member Member, callID uint64, message peerMessage) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, e.getCallTimeout(member.ID))
	defer cancel()
	results := make(chan *shardv1.Call, 1)
	e.post(func() {
		if e.send(member.ID, message) {
			e.pendingCalls[callID] = results
		} else {
			cancel()
		}
	})
	select {
	case result := <-results:
		if result.Error != "" {
			return nil, newUnavailableError("%s: %s", member.Name, result.Error)
		}
		return result.Payload, nil
	case <-ctx.Done():
		e.post(func() { delete(e.pendingCalls, callID) })
		return nil, newUnavailableError("%s did not answer for shard %d", member.Name, message.shardIndex)
	}
}

// handleCall needs no limit of its own: the caller's API limits its concurrent requests.
func (e *engine) handleCall(senderID uint64, shardIndex int, call *shardv1.Call, handler CallHandler) {
	e.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(e.ctx, e.getCallTimeout(senderID))
		defer cancel()
		response, err := handler(ctx, shardIndex, call.Payload)
		if len(response) > maxAnswerSize {
			err = newInvalidArgumentError("the response has %d bytes, the limit is %d", len(response), maxAnswerSize)
		}
		result := &shardv1.Call{Id: call.Id, Payload: response}
		if err != nil {
			result = &shardv1.Call{Id: call.Id, Error: err.Error()}
		}
		envelope := &shardv1.Envelope{Payload: &shardv1.Envelope_CallResult{CallResult: result}}
		e.post(func() { e.send(senderID, peerMessage{envelope: envelope}) })
	})
}

func (e *engine) handleCallResult(result *shardv1.Call) {
	if results := e.pendingCalls[result.Id]; results != nil {
		delete(e.pendingCalls, result.Id)
		results <- result
	}
}
