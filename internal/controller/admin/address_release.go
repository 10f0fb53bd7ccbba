package admin

import (
	"context"
	"log/slog"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/cputime"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
)

const (
	// releaseInterval is the least pause between two passes. It grows with the CPU time of a pass's scans, so that those take
	// at most 1 in releaseIdleFactor parts of a core.
	releaseInterval   = 250 * time.Millisecond
	releaseIdleFactor = 100
	// reservationGrace is the time that a write gets to take its reservations. After it, the write is prepared again.
	reservationGrace = 2 * time.Second
	releaseTimeout   = 5 * time.Second
	// maxReleasesPerCommand bounds the size of a log entry.
	maxReleasesPerCommand = 1000
)

// registrySample is a position of the system shard. Every reservation with an ID counter below nextCounter precedes it.
type registrySample struct {
	epoch, index, nextCounter uint64
	takenAt                   time.Time
}

// tenantKey selects a tenant by its ID, or by its name if that is 0.
type tenantKey struct {
	id   uint64
	name string
}

// RunReleases releases the reservations that no tenant holds, and frees them, until ctx ends. The leader of a tenant shard
// does the former for its tenants, and that of the system shard the latter.
func (e *External) RunReleases(ctx context.Context) {
	var samples []registrySample
	for pause := releaseInterval; notify.Sleep(ctx, pause) == nil; {
		startedAt := time.Now()
		e.shards.System.Read(func(state machine.SystemState) {
			samples = append(samples, registrySample{state.Position.Epoch, state.Position.Index, state.Registry.Replica().NextCounter(), startedAt})
		})
		for len(samples) > 1 && startedAt.Sub(samples[1].takenAt) >= reservationGrace {
			samples = samples[1:]
		}
		sample := samples[0]
		if startedAt.Sub(sample.takenAt) < reservationGrace {
			continue
		}
		unheldByShard := map[*shards.TenantShard]map[tenantKey][]uint64{}
		owners := &commandv1.ReservationCommand{TenantIds: map[uint64]uint64{}}
		var work pendingWork
		// A wait for the lock of a busy shard must not lengthen the pause.
		pause = max(releaseInterval, releaseIdleFactor*cputime.MeasureCall(func() {
			for shard, byTenant := range e.listLedReservations(sample) {
				if removeHeld(shard, sample.epoch, byTenant, owners.TenantIds); len(byTenant) > 0 {
					unheldByShard[shard] = byTenant
				}
			}
			if e.shards.Node.ShardStatus(model.SystemShard).IsLeader {
				work = e.findPendingWork()
			}
		}))

		passContext, cancel := context.WithTimeout(ctx, releaseTimeout)
		if len(owners.TenantIds) > 0 {
			_, _ = e.shards.ChangeReservations(passContext, owners) // The next pass tries again.
		}
		for shard, byTenant := range unheldByShard {
			if err := e.releaseUnheld(passContext, shard, sample, byTenant); err != nil && ctx.Err() == nil {
				slog.Warn("cannot release public addresses yet", "shard", shard.Index, "error", err)
			}
		}
		e.completeWork(passContext, work)
		cancel()
	}
}

// listLedReservations returns the IDs of the unreleased reservations before sample, for the shards that this controller leads.
func (e *External) listLedReservations(sample registrySample) map[*shards.TenantShard]map[tenantKey][]uint64 {
	var reserved []*external.Reservation
	var ids []uint64
	e.shards.System.Read(func(state machine.SystemState) {
		for id, reservation := range external.GetReservations(state.Registry.Replica().GenericTables()).All() {
			if !reservation.IsReleased() && model.CounterOfID(id) < sample.nextCounter && state.Position.Epoch == sample.epoch {
				reserved, ids = append(reserved, reservation), append(ids, id)
			}
		}
	})
	byShard := map[*shards.TenantShard]map[tenantKey][]uint64{}
	isLed := map[*shards.TenantShard]bool{}
	for index, reservation := range reserved {
		shard := e.shards.GetTenantShard(reservation.TenantName)
		if _, isKnown := isLed[shard]; !isKnown {
			if isLed[shard] = e.shards.Node.ShardStatus(shard.Index).IsLeader && e.shards.CheckServing(shard.Index) == nil; isLed[shard] {
				byShard[shard] = map[tenantKey][]uint64{}
			}
		}
		if key := (tenantKey{reservation.TenantID, reservation.TenantName}); isLed[shard] {
			byShard[shard][key] = append(byShard[shard][key], ids[index])
		}
	}
	return byShard
}

// removeHeld removes from byTenant the reservations that their tenants hold in the local replica, and all of them if that is
// of another epoch. It adds to tenantIDs those held ones that lack their tenant's ID.
func removeHeld(shard *shards.TenantShard, epoch uint64, byTenant map[tenantKey][]uint64, tenantIDs map[uint64]uint64) {
	for key, ids := range byTenant {
		shard.Read(func(state machine.TenantState) {
			tenant := state.Catalog.Replica().Tenant(key.id)
			if key.id == 0 {
				tenant, _ = state.Catalog.FindTenant(key.name)
			}
			isHeld := shards.ListHeldReservations(tenant)
			byTenant[key] = slices.DeleteFunc(ids, func(id uint64) bool {
				if isHeld[id] && key.id == 0 {
					tenantIDs[id] = tenant.ID()
				}
				return isHeld[id] || state.Position.Epoch != epoch
			})
		})
		if len(byTenant[key]) == 0 {
			delete(byTenant, key)
		}
	}
}

// releaseUnheld first saves a barrier. A delayed write has then either taken its reservation in the local replica, or fails.
func (e *External) releaseUnheld(ctx context.Context, shard *shards.TenantShard, sample registrySample, byTenant map[tenantKey][]uint64) error {
	barrier, err := e.shards.Queries.NewHostBarrierQuery(&commandv1.HostBarrier{HostId: machine.ReservationBarrierID, RegistryIndex: sample.index})
	if err != nil {
		return err
	}
	if _, err := e.shards.Propose(ctx, shard.Index, barrier.HostBarrier); err != nil {
		return err
	}
	if err := e.shards.WaitForShard(ctx, shard.Index); err != nil {
		return err
	}
	removeHeld(shard, sample.epoch, byTenant, map[uint64]uint64{})
	var unheldIDs []uint64
	for _, ids := range byTenant {
		unheldIDs = append(unheldIDs, ids...)
	}
	for ids := range slices.Chunk(unheldIDs, maxReleasesPerCommand) {
		command, err := e.shards.NewReleaseCommand(shard, sample.epoch, ids)
		if err != nil {
			return err
		}
		if _, failure := e.shards.ChangeReservations(ctx, command); failure != nil {
			return apierror.ConvertWriteError(failure)
		}
	}
	return nil
}

// pendingWork is what the pools and the released addresses wait for. The zero value is none.
type pendingWork struct {
	epoch, requiredVersion uint64
	// uplinkIDs has, by name, the uplinks that have not acknowledged requiredVersion.
	uplinkIDs       map[string]uint64
	isCompletionDue bool
}

func (e *External) findPendingWork() (work pendingWork) {
	e.shards.System.Read(func(state machine.SystemState) {
		work.epoch, work.uplinkIDs = state.Position.Epoch, map[string]uint64{}
		work.requiredVersion, work.isCompletionDue = state.Registry.FindPendingWork(time.Now())
		hasNewUplink := false
		for _, uplink := range state.Registry.ListUplinks() {
			// An uplink that is enrolled after a restore may know of reverted reservations, and stays closed until their release.
			isNew := uplink.AcknowledgedVersion == 0 && work.epoch != 0
			if hasNewUplink = hasNewUplink || isNew; isNew || uplink.AcknowledgedVersion < work.requiredVersion {
				work.uplinkIDs[uplink.Name] = uplink.Id
			}
		}
		if hasNewUplink {
			work.requiredVersion = state.Registry.Replica().Version()
		}
	})
	return work
}

// completeWork collects the acknowledgements of the uplinks, and saves what follows from them.
func (e *External) completeWork(ctx context.Context, work pendingWork) {
	command := &commandv1.ReservationCommand{Epoch: work.epoch, AcknowledgedVersions: map[uint64]uint64{}}
	isPending := func(name string) bool { return work.uplinkIDs[name] != 0 }
	if len(work.uplinkIDs) > 0 {
		for name, answer := range e.queryUplinks(ctx, work.requiredVersion, isPending) {
			// Another tenant may have had these addresses in a discarded history.
			if ids := answer.GetRevertedReservationIds(); len(ids) > len(command.ReleasedIds) {
				command.ReleasedIds = ids[:min(len(ids), maxReleasesPerCommand)]
			}
			// An uplink with deferred packets answers a lower version, which may cover earlier releases.
			if version := min(answer.GetSavedVersion(), work.requiredVersion); version != 0 {
				command.AcknowledgedVersions[work.uplinkIDs[name]] = version
			}
		}
	}
	if len(command.AcknowledgedVersions) > 0 || len(command.ReleasedIds) > 0 || work.isCompletionDue {
		_, _ = e.shards.ChangeReservations(ctx, command) // The next pass tries again.
	}
}
