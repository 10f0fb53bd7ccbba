package waits

import (
	"context"
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

// mayHaveConnected is false only for a host without a claim or a published session that was enrolled after every frontend's
// link had started.
func (t *ClaimTable) mayHaveConnected(hostID uint64) bool {
	if t.Clearances.HasSession(hostID) {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return model.CounterOfID(hostID) < t.firstObservedCounter || len(t.byHost[hostID]) > 0
}

// trackObservedHosts sets firstObservedCounter after the start of each link, until ctx ends. readNextCounter must return
// the registry's next ID counter, linearizably.
func (t *ClaimTable) trackObservedHosts(ctx context.Context, readNextCounter func(context.Context) (uint64, error)) {
	getLinkCount := func() uint64 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return t.linkCount
	}
	for ctx.Err() == nil {
		linkCount := getLinkCount()
		counter, err := readNextCounter(ctx)
		if err != nil {
			_ = notify.Sleep(ctx, pendingListLifetime)
			continue
		}
		t.mutex.Lock()
		if t.linkCount == linkCount {
			t.firstObservedCounter = counter
		}
		t.mutex.Unlock()
		_ = t.linkStarted.WaitUntil(ctx, func() bool { return getLinkCount() != linkCount })
	}
}

func (v *Waiter) readNextHostCounter(ctx context.Context) (counter uint64, err error) {
	err = v.shards.WaitForShard(ctx, model.SystemShard)
	v.shards.System.Read(func(state machine.SystemState) { counter = state.Registry.Replica().NextCounter() })
	return counter, err
}

// areAllFrontendsLinked reports whether this controller gets the claims of every frontend that may be running.
func (v *Waiter) areAllFrontendsLinked() bool {
	members := v.members.Hub.ListMembers(auth.RoleFrontend)
	isUnresponsive := func(member link.Member) bool { return !member.IsResponsive() }
	mayBeRunning := func(server *shardv1.Server) bool {
		return auth.Role(server.Role) == auth.RoleFrontend && !server.IsStopped
	}
	return !slices.ContainsFunc(members, isUnresponsive) && !slices.ContainsFunc(v.members.ListAbsentServers(members), mayBeRunning)
}
