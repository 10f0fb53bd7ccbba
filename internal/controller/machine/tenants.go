package machine

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/base/cputime"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/requestlog"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/replication/feed"
)

// ErrOutdatedAttempt fails an attempt that was prepared before a HostBarrier. The controller prepares it again.
var ErrOutdatedAttempt = connect.NewError(connect.CodeUnavailable, errors.New("a host was cordoned during the write"))

// NewTenantDeniedError is the refusal of a token that does not belong to the tenant with this name.
func NewTenantDeniedError(tenant string) error {
	return connect.NewError(
		connect.CodePermissionDenied, fmt.Errorf("tenant %q: the token belongs to another or a deleted tenant", tenant),
	)
}

// TenantCommandResult is the raftnode.Entry.Result of a TenantCommand.
type TenantCommandResult struct {
	// Writes has an element for each write of the command.
	Writes []*commandv1.Result
	// Costs has the admission cost of each write.
	Costs []time.Duration
	// HostPortCount is the result of the command's HostBarrier.
	HostPortCount int
}

// TenantState is the state of a tenant shard, as Tenants.Read shows it.
type TenantState struct {
	Catalog  *catalog.Shard
	Position raftnode.Position
	// RegistryIndex is the index of the system shard that has every host that Catalog names.
	RegistryIndex  uint64
	RecentVersions *RecentVersions
	// EpochCounter is above the counter of each ID from an earlier epoch, and of no other.
	EpochCounter uint64
	// TakenReservations is valid for the reservations of writes from feature.Version6 on.
	TakenReservations TakenReservations

	deletedTenants *deletedTenants
}

// TenantSummary is what admission control needs to know about a tenant.
type TenantSummary = catalog.TenantSummary

// AppliedWrite describes the work of one write, whether or not it was saved.
type AppliedWrite struct {
	Tenant string
	// Summary is zero if the tenant did not exist before the write.
	Summary TenantSummary
	Work    admission.WriteWork
	// IsLocal reports whether this controller admitted the write.
	IsLocal bool
	// IsByOperator reports whether the write's token belongs to no tenant or host.
	IsByOperator bool
}

// Tenants is the raftnode.StateMachine of one tenant shard.
type Tenants struct {
	base
	// Departures is maintained by Apply and pruned by the caller.
	Departures Departures
	// OnWrite, if set before the first Apply, is told of the writes of each log entry. It must neither block nor retain them.
	OnWrite func([]AppliedWrite)

	// These belong to the entry that is being applied.
	balancerByteCount      int
	unreportedWrites       []AppliedWrite
	unreportedAuditEntries []commandv1.AuditEntry

	recentVersions        RecentVersions
	catalog               *catalog.Shard
	requiredRegistryIndex uint64
	barriers              barrierList
	takenReservations     TakenReservations
	deletedTenants        deletedTenants
	// epochCounter is that of commandv1.SnapshotHeader.
	epochCounter uint64
	// dryRunMutex precedes the state's mutex. It guards dryRunResumeTimes, which is by tenant name.
	dryRunMutex       sync.Mutex
	dryRunResumeTimes map[string]time.Time
	// isFreeingMemory is set while freeDeletedTenants runs.
	isFreeingMemory bool
	// unlockedCatalog is catalog, for FindSummary. Admission runs in the receiver of a write stream, where a wait for Apply
	// would delay all later writes.
	unlockedCatalog atomic.Pointer[catalog.Shard]
}

// NewTenants returns the empty state of the tenant shard at shardIndex.
func NewTenants(shardIndex, shardCount int, publisher Publisher) *Tenants {
	t := &Tenants{
		base: base{
			shardIndex: shardIndex,
			shardCount: shardCount,
			publisher:  publisher,
			requests:   requestlog.New(nil, shardCount),
		},
		catalog:           catalog.NewShard(shardIndex),
		dryRunResumeTimes: map[string]time.Time{},
	}
	t.unlockedCatalog.Store(t.catalog)
	t.resetPosition(raftnode.Position{})
	return t
}

// Read calls read with the current state, which it must neither modify nor retain.
func (t *Tenants) Read(read func(TenantState)) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	read(TenantState{
		Catalog: t.catalog, Position: t.position, RegistryIndex: t.requiredRegistryIndex, RecentVersions: &t.recentVersions,
		EpochCounter: max(t.epochCounter, t.position.Epoch), TakenReservations: t.takenReservations, deletedTenants: &t.deletedTenants,
	})
}

// FindSummary returns the summary of the tenant with this normalized name. It never waits for Apply.
func (t *Tenants) FindSummary(name string) (summary TenantSummary, found bool) {
	return t.unlockedCatalog.Load().FindSummary(name)
}

func (t *Tenants) executeDryRun(
	write *commandv1.Write, request *fathomv1.WriteRequest, version feature.Version,
) *commandv1.Result {
	t.mutex.Lock()
	defer t.unlockOrRollBack()
	if failure := t.checkAttempt(write, request); failure != nil {
		return &commandv1.Result{Error: failure}
	}
	if refusal := write.GetHeader().GetRefusal(); refusal != nil {
		return &commandv1.Result{Error: refusal}
	}
	result, err := t.catalog.Write(t.newCatalogRequest(write, request, max(version, t.GetFeatureVersion())))
	containment.InjectPanic(containment.SiteDryRun, result.TenantID)
	if err != nil {
		return redactResult(write, &commandv1.Result{Error: NewWriteError(fathomv1.Outcome_OUTCOME_REFUSED, err)})
	}
	return convertResult(result)
}

// Apply implements raftnode.StateMachine. It releases the mutex between entries.
func (t *Tenants) Apply(entries []raftnode.Entry) {
	for index := range entries {
		t.applyEntry(&entries[index])
	}
}

func (t *Tenants) applyEntry(entry *raftnode.Entry) {
	command := decodedCommands.Get().(*decodedCommand)
	defer command.release()
	if entry.Command != nil {
		t.decodeCommand(entry, tenantCommandSchema, command)
	}
	requests := command.requests
	for _, write := range command.GetWrites() {
		t.stopOnUnknownContent(entry, writeRequestSchema.CheckFields(write.GetRequest(), feature.Latest))
	}
	t.Departures.RemoveSettled(t.position.Epoch, command.GetSettledDepartures())

	t.mutex.Lock()
	defer t.unlockOrRollBack()
	if entry.Command != nil {
		t.beginCommand(entry, command, t.catalog.AdvanceCounter)
	}
	result := &TenantCommandResult{
		Writes: make([]*commandv1.Result, len(requests)),
		Costs:  make([]time.Duration, len(requests)),
	}
	records := t.applyWrites(entry, command, result)
	t.reportWrites()
	if barrier := command.GetHostBarrier(); barrier != nil {
		t.barriers.addBarrier(barrier, feature.Version(command.GetFeatureVersion()))
		result.HostPortCount = len(t.catalog.ListPortIDsOnHost(barrier.GetHostId()))
	}
	entry.Result = result
	t.advancePosition(entry.Index, records)
}

// applyWrites fills result with those of the writes of command, and returns the records of their changes.
func (t *Tenants) applyWrites(entry *raftnode.Entry, command *decodedCommand, result *TenantCommandResult) []*feed.Record {
	requests := command.requests
	records, recordValues := make([]*feed.Record, 0, len(requests)), make([]feed.Record, len(requests))
	timer := cputime.StartTimer()
	defer timer.Stop()
	// A read of the thread's clock is a system call, so only a slow write is followed by one. unmeasured is the wall time of
	// the writes since the last read, which bounds their part of the next.
	var unmeasured time.Duration
	startTime := time.Now()
	for index, write := range command.GetWrites() {
		request := requests[index]
		summary, _ := t.FindSummary(request.GetTenant())
		t.balancerByteCount = 0
		written, change := t.applyWrite(entry, write, request, summary.ID)
		if change != nil {
			record := &recordValues[index]
			record.Index, record.RegistryIndex, record.Data = entry.Index, write.GetRegistryIndex(), change
			records = append(records, record)
		}
		work := admission.WriteWork{
			OperationCount: len(request.GetOperations()),
			ByteCount:      len(write.GetRequest()) + written.SizeVT() + len(change) + t.balancerByteCount,
			ApplyDuration:  time.Since(startTime),
		}
		startTime = startTime.Add(work.ApplyDuration)
		if work.IsSlow() {
			work.CPUDuration, unmeasured = max(0, timer.TakeElapsed()-unmeasured), 0
		} else {
			unmeasured += work.ApplyDuration
		}
		if slices.ContainsFunc(request.GetOperations(), isRuleDefinition) {
			work.RuleChangeByteCount = len(change)
		}
		result.Writes[index] = written
		result.Costs[index] = work.ComputeCost()
		t.unreportedWrites = append(t.unreportedWrites, AppliedWrite{
			Tenant: request.GetTenant(), Summary: summary, Work: work, IsLocal: entry.IsLocal, IsByOperator: write.GetTokenTenantId() == 0,
		})
	}
	return records
}

// reportWrites passes on the writes of one log entry together, because all shards contend for the locks of the recipients.
func (t *Tenants) reportWrites() {
	t.applyingTenant = ""
	t.Audit.AppendAll(t.unreportedAuditEntries)
	if t.OnWrite != nil && len(t.unreportedWrites) > 0 {
		t.OnWrite(t.unreportedWrites)
	}
	clear(t.unreportedAuditEntries)
	clear(t.unreportedWrites)
	t.unreportedAuditEntries, t.unreportedWrites = t.unreportedAuditEntries[:0], t.unreportedWrites[:0]
}

// applyWrite returns the write's result, and its encoded change if this attempt saved it.
func (t *Tenants) applyWrite(
	entry *raftnode.Entry, write *commandv1.Write, request *fathomv1.WriteRequest, tenantID uint64,
) (result *commandv1.Result, change []byte) {
	t.applyingTenant = request.GetTenant()
	if failure := t.checkAttempt(write, request); failure != nil {
		return &commandv1.Result{Error: failure}, nil
	}
	current := attempt{
		header:        write.GetHeader(),
		tenantID:      tenantID,
		tokenTenantID: write.GetTokenTenantId(),
		tokenHostID:   write.GetTokenHostId(),
	}
	result = t.executeOnce(current, func() (*commandv1.Result, error) {
		written, err := t.executeWrite(entry, write, request)
		if err != nil {
			return nil, err
		}
		change, err = written.Change.MarshalVT()
		mustSucceed(err)
		return convertResult(written), nil
	})
	return redactResult(write, result), change
}

// redactResult removes the names of other ports from the refusal of a host token's write.
func redactResult(write *commandv1.Write, result *commandv1.Result) *commandv1.Result {
	if write.GetTokenHostId() != 0 && result.GetError() != nil {
		result.Error.Message = catalog.RedactRefusal(result.Error.Message)
	}
	return result
}

// checkAttempt returns a failure that depends on the attempt, not on the request, and so is not retained.
func (t *Tenants) checkAttempt(write *commandv1.Write, request *fathomv1.WriteRequest) *fathomv1.WriteError {
	if tenantID := write.GetTokenTenantId(); tenantID != 0 && t.catalog.TenantName(tenantID) != request.GetTenant() {
		return NewWriteError(fathomv1.Outcome_OUTCOME_NOT_SAVED, NewTenantDeniedError(request.GetTenant()))
	}
	if t.barriers.isOutdated(write) {
		return NewWriteError(fathomv1.Outcome_OUTCOME_NOT_SAVED, ErrOutdatedAttempt)
	}
	return nil
}

func (t *Tenants) executeWrite(
	entry *raftnode.Entry, write *commandv1.Write, request *fathomv1.WriteRequest,
) (catalog.Result, error) {
	result, err := t.catalog.Write(t.newCatalogRequest(write, request, t.GetFeatureVersion()))
	if err != nil {
		return result, err
	}
	containment.InjectPanicAtVersion(containment.SiteWrite, result.TenantID, result.Version)
	t.balancerByteCount = result.BalancerByteCount
	t.requiredRegistryIndex = max(t.requiredRegistryIndex, write.GetRegistryIndex())
	if len(write.GetReservedAddresses()) > 0 && t.GetFeatureVersion() >= feature.Version6 {
		t.takenReservations.addHeld(t.catalog.Replica().Tenant(result.TenantID), write.GetReservedAddresses())
	}
	t.recentVersions.AddWrite(&result, entry.Index)
	t.Departures.add(result.TenantID, entry.Index, result.LeftHostIDs...)
	t.catalog.GetAddressReleases().AssignIndex(entry.Index)
	if result.Change.GetDeleteTenant() {
		t.deletedTenants.addTenant(result.TenantID)
		if !t.isFreeingMemory {
			t.isFreeingMemory = true
			go t.freeDeletedTenants()
		}
	}
	t.unreportedAuditEntries = append(t.unreportedAuditEntries, commandv1.AuditEntry{
		TenantId: result.TenantID,
		Version:  result.Version,
		Epoch:    t.position.Epoch,
		LogIndex: entry.Index,
		LogTerm:  entry.Term,
		UnixMs:   entry.Time.UnixMilli(),
		TokenId:  write.GetHeader().GetTokenId(),
		Content:  write.GetRequest(),
	})
	return result, nil
}

// freeDeletedTenants works in short steps, between which writes and reads proceed.
func (t *Tenants) freeDeletedTenants() {
	for t.runDeferredWork() {
		time.Sleep(time.Millisecond)
	}
}

func (t *Tenants) newCatalogRequest(
	write *commandv1.Write, request *fathomv1.WriteRequest, version feature.Version,
) catalog.Request {
	return catalog.Request{
		Tenant:            request.GetTenant(),
		Operations:        request.GetOperations(),
		ExpectedVersion:   request.ExpectedVersion,
		ExpectedTenantID:  request.GetExpectedTenantId(),
		TokenHostID:       write.GetTokenHostId(),
		HostIDs:           write.GetHostIds(),
		ReservedAddresses: write.GetReservedAddresses(),
		DryRun:            request.GetDryRun(),
		FeatureVersion:    version,
		EpochCounter:      t.epochCounter,

		DiscardedGeneration: write.GetDiscardedGeneration(),
	}
}

func convertResult(result catalog.Result) *commandv1.Result {
	// One allocation holds both messages.
	messages := &struct {
		result   commandv1.Result
		response fathomv1.WriteResponse
	}{response: fathomv1.WriteResponse{TenantId: result.TenantID, Version: result.Version, Results: result.Results}}
	messages.result.Write = &messages.response
	return &messages.result
}

// StartEpoch implements raftnode.StateMachine.
func (t *Tenants) StartEpoch(position raftnode.Position) {
	t.mutex.Lock()
	defer t.unlockOrRollBack()
	t.catalog.JumpEpoch(position.Epoch)
	if t.GetFeatureVersion() >= feature.Version4 {
		t.catalog.AdvanceCounter(func(counter uint64) uint64 {
			t.epochCounter = counter
			return counter
		})
	}
	// Indexes of the previous epoch say nothing about this one.
	t.requiredRegistryIndex = 0
	t.barriers = barrierList{}
	t.deletedTenants = deletedTenants{}
	t.recentVersions = RecentVersions{}
	t.replaceDepartures(t.Departures.capture(), position.Index)
	t.startEpoch(position)
}

// Snapshot implements raftnode.StateMachine.
func (t *Tenants) Snapshot() raftnode.SnapshotFunc {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	departures := t.Departures.capture()
	chunks := t.deletedTenants.encodeChunks(t.position.Epoch)
	listChunks := func() []*commandv1.SnapshotChunk {
		for part := range slices.Chunk(departures, recordsPerChunk) {
			chunks = append(chunks, &commandv1.SnapshotChunk{Departures: encodeDepartures(part)})
		}
		return chunks
	}
	header := &commandv1.SnapshotHeader{
		RequiredRegistryIndex: t.requiredRegistryIndex,
		BarrierRegistryIndex:  t.barriers.minRegistryIndex,
		RecentBarriers:        slices.Clone(t.barriers.recent),
		TakenReservationIds:   slices.Clone(t.takenReservations),
		EpochCounter:          t.epochCounter,
	}
	return t.newSnapshotFunc(header, t.catalog.Capture().Chunks(), listChunks)
}

// Restore implements raftnode.StateMachine.
func (t *Tenants) Restore(position raftnode.Position, snapshot io.Reader) error {
	return t.restore(position, snapshot, &t.mutex)
}

// restore holds lock while it replaces the state.
func (t *Tenants) restore(position raftnode.Position, snapshot io.Reader, lock sync.Locker) error {
	loader := catalog.NewLoader(t.shardIndex)
	requests, loaded, err := t.readSnapshot(snapshot, loader.Load)
	if err != nil {
		return err
	}
	for _, log := range loaded.GetAuditLogs() {
		if err := t.Audit.ImportLog(log); err != nil {
			return err
		}
	}
	restored, err := loader.Finish()
	if err != nil {
		return err
	}
	lock.Lock()
	defer lock.Unlock()
	defer stopOnPanic()
	t.catalog = restored
	t.deletedTenants = decodeDeletedTenants(loaded, restored)
	t.recentVersions = RecentVersions{}
	t.replaceDepartures(decodeDepartures(loaded.GetDepartures()), position.Index)
	t.requiredRegistryIndex = loaded.GetHeader().GetRequiredRegistryIndex()
	t.barriers = barrierList{loaded.GetHeader().GetBarrierRegistryIndex(), loaded.GetHeader().GetRecentBarriers()}
	t.takenReservations = loaded.GetHeader().GetTakenReservationIds()
	t.epochCounter = loaded.GetHeader().GetEpochCounter()
	t.unlockedCatalog.Store(restored)
	t.restoreBase(position, loaded, requests)
	return nil
}

// CaptureReplica returns the state that frontends and gateways load. clusterVersion is the system shard's feature
// version, which the shard's own reaches only with its next log entry.
func (t *Tenants) CaptureReplica(clusterVersion feature.Version) feed.ShardSnapshot {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	capture := t.catalog.Replica().Capture
	if max(clusterVersion, t.GetFeatureVersion()) >= feature.Version5 {
		capture = t.catalog.CaptureReplicaWithLabels
	}
	return feed.ShardSnapshot{
		Epoch:         t.position.Epoch,
		Index:         t.position.Index,
		RegistryIndex: t.requiredRegistryIndex,
		Encode:        feed.NewChunkEncoder(capture().Chunks()),
	}
}

func isRuleDefinition(operation *fathomv1.Operation) bool {
	return operation.GetCreateRule() != nil || operation.GetUpdateRule() != nil
}
