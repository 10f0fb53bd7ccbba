package waits

import (
	"context"
	"sync"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

const (
	clearanceRefreshInterval = 250 * time.Millisecond
	// minSettlementInterval separates the log entries of the departures that waits have found settled.
	minSettlementInterval = 20 * time.Millisecond
)

// ApplyClearance takes a frontend's next queryv1.Clearance.
func (t *ClaimTable) ApplyClearance(frontend auth.Identity, clearance *queryv1.Clearance) {
	t.Clearances.ApplyClearance(frontend.Name, clearance)
}

// enrollmentScan says which hosts the clearance table knows: all of epoch with an ID counter below nextCounter.
type enrollmentScan struct {
	mutex              sync.Mutex
	epoch, nextCounter uint64
}

// refreshClearances gives the clearance table list of epoch, and every host of the local registry.
func (v *Waiter) refreshClearances(epoch uint64, list *model.ServerList) {
	v.claims.Clearances.SetServerList(epoch, list)
	scan := &v.enrollmentScan
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	var hostIDs []uint64
	v.shards.System.Read(func(state machine.SystemState) {
		registry := state.Registry.Replica()
		if scan.epoch != state.Position.Epoch {
			scan.epoch, scan.nextCounter = state.Position.Epoch, 0
		}
		if scan.nextCounter == registry.NextCounter() {
			return
		}
		for host := range registry.Hosts() {
			if model.CounterOfID(host.ID) >= scan.nextCounter {
				hostIDs = append(hostIDs, host.ID)
			}
		}
		scan.nextCounter = registry.NextCounter()
	})
	v.claims.Clearances.AddHosts(hostIDs)
}

// maintainClearances keeps the clearance table's passes out of the waits, and lets the frontends evict superseded sessions,
// until ctx ends.
func (v *Waiter) maintainClearances(ctx context.Context) {
	for notify.Sleep(ctx, clearanceRefreshInterval) == nil {
		v.refreshClearances(v.readServerList())
		for name, records := range v.claims.Clearances.TakeSupersededSessions() {
			v.members.Hub.SendSupersededSessions(name, records)
		}
	}
}

// settlementQueue holds the departures that their hosts have acknowledged, but maybe not claimed yet. The caller of a wait may
// shut down a drained host before its claim arrives. It is safe for concurrent use.
type settlementQueue struct {
	added notify.Signal

	mutex   sync.Mutex
	byShard map[int]*commandv1.SettledDepartures
}

// addHosts queues the departures of hostIDs up to their indexes. An update has all changed ports, so its acknowledgement
// also settles the host's earlier departures of other tenants.
func (q *settlementQueue) addHosts(shardIndex int, epoch uint64, hostIDs []uint64, indexes map[uint64]uint64) {
	if len(hostIDs) == 0 {
		return
	}
	defer q.added.Broadcast()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byShard == nil {
		q.byShard = map[int]*commandv1.SettledDepartures{}
	}
	settled := q.byShard[shardIndex]
	if settled == nil || settled.Epoch != epoch {
		settled = &commandv1.SettledDepartures{Epoch: epoch, HostIndexes: map[uint64]uint64{}}
		q.byShard[shardIndex] = settled
	}
	for _, hostID := range hostIDs {
		settled.HostIndexes[hostID] = max(settled.HostIndexes[hostID], indexes[hostID])
	}
}

func (q *settlementQueue) takeDepartures() map[int]*commandv1.SettledDepartures {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	byShard := q.byShard
	q.byShard = nil
	return byShard
}

// logSettledDepartures proposes the queued departures until ctx ends. A failure leaves them to pruneDepartures.
func (v *Waiter) logSettledDepartures(ctx context.Context) {
	_ = v.settledDepartures.added.RunCoalesced(ctx, minSettlementInterval, time.Hour, func() error {
		ctx, cancel := context.WithTimeout(ctx, tenantLoggingTimeout)
		defer cancel()
		var proposals sync.WaitGroup
		for shardIndex, settled := range v.settledDepartures.takeDepartures() {
			proposals.Go(func() { _ = v.proposeSettled(ctx, shardIndex, settled) })
		}
		proposals.Wait()
		return nil
	})
}
