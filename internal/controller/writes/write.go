// Package writes takes a change from its request to its result in a shard's log.
//
// A tenant's write is validated, authorized and admitted, and then waits in its shard's queue, which is fair between
// tenants, until a proposer packs it into a log entry. A command of the system shard is proposed at once. Both have a
// request ID, under which the state machine stores the result for retries.
package writes

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/cputime"
	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/replication/link"
)

const (
	// An operation's result and change have about this size beyond that of the operation,
	// unless it concerns an existing rule, whose lists it need not repeat.
	resultOverheadBytes = 150
	maxRuleResultBytes  = 2700
	// maxResubmissionCount bounds the attempts of a write that one host barrier after another overtakes.
	maxResubmissionCount = 8
)

var outdatedAttemptFailure = apierror.NewNotSaved(machine.ErrOutdatedAttempt)

// Pipeline takes every write from its validation through admission to its result.
type Pipeline struct {
	shards      *shards.Set
	hub         *link.Hub
	metrics     *writeMetrics
	usage       *usage.Meter
	Hops        *hoptrace.Recorder
	Admission   admission.Controller
	replicaSize replicaSizeLimit
	// proposers is indexed by shard index; element 0 is nil.
	proposers       []*shardProposer
	hasQueuedWrites notify.Signal
	pacer           batchPacer
}

// Config holds what a Pipeline depends on.
type Config struct {
	// Shards must be open.
	Shards *shards.Set
	// Hub reports the lag and the size of the frontends and gateways.
	Hub        *link.Hub
	Usage      *usage.Meter
	Hops       *hoptrace.Recorder
	Registerer prometheus.Registerer
	// MaxReplicaMiB limits the memory of all tenants in each frontend and gateway; 0 selects DefaultMaxReplicaMiB.
	MaxReplicaMiB int
}

// NewPipeline returns a pipeline that proposes no tenant write until Run is called.
func NewPipeline(config Config) *Pipeline {
	p := &Pipeline{
		shards: config.Shards, hub: config.Hub, usage: config.Usage, Hops: config.Hops, proposers: []*shardProposer{nil},
	}
	p.replicaSize.maxMiB = cmp.Or(config.MaxReplicaMiB, DefaultMaxReplicaMiB)
	for _, tenants := range p.shards.Tenants[1:] {
		tenants.OnWrite = func(writes []machine.AppliedWrite) { p.chargeAppliedWrites(tenants.Index, writes) }
		p.proposers = append(p.proposers, newShardProposer(
			func(command []byte, done func(raftnode.Result, error)) {
				p.proposeCommand(tenants.Index, command, done)
			},
			func() error { return p.shards.CheckWritable(tenants.Index) },
			&p.hasQueuedWrites,
		))
	}
	factory := promauto.With(config.Registerer)
	p.metrics = newWriteMetrics(factory)
	p.addWriteGauges(factory)
	return p
}

// Run proposes the queued writes, and adapts the limits on writes to the load, until ctx ends.
func (p *Pipeline) Run(ctx context.Context) {
	notify.RunAll(ctx, p.runProposers, p.watchLoad)
}

func (p *Pipeline) chargeAppliedWrites(shardIndex int, writes []machine.AppliedWrite) {
	// A replica that catches up applies old writes faster than they were made. A slow write may be why it is behind.
	if p.shards.GetStaleness(shardIndex) > shards.MaxStaleness {
		writes = slices.DeleteFunc(slices.Clone(writes), func(write machine.AppliedWrite) bool { return write.Work.GetExcessCPU() == 0 })
	}
	p.usage.ChargeAll(len(writes), func(index int) (uint64, time.Duration, int) {
		return writes[index].Summary.ID, writes[index].Work.ApplyDuration, writes[index].Work.ByteCount
	})
	const usualWriteCount = 64
	requests := make([]admission.Request, 0, usualWriteCount)
	for _, write := range writes {
		if write.Summary.ID != 0 && !write.IsLocal {
			request := newAdmissionRequest(write.Tenant, write.Summary, write.Work)
			request.Priority = getWritePriority(write.IsByOperator, nil)
			requests = append(requests, request)
		}
	}
	p.Admission.Charge(requests, time.Now())
}

func getWritePriority(isByOperator bool, operations []*fathomv1.Operation) admission.Priority {
	switch {
	case !isByOperator:
		return admission.TenantPriority
	case len(operations) == 1 && operations[0].GetUpdateTenant() != nil:
		return admission.QuotaPriority
	}
	return admission.OperatorPriority
}

func newAdmissionRequest(tenant string, summary machine.TenantSummary, work admission.WriteWork) admission.Request {
	return admission.Request{
		Tenant:          tenant,
		Class:           admission.Write,
		Cost:            work.ComputeCost(),
		WritesPerSecond: cmp.Or(summary.WritesPerSecond, catalog.DefaultWriteRate),
	}
}

// Write implements NetworkService.
func (p *Pipeline) Write(ctx context.Context, request *fathomv1.WriteRequest) (*fathomv1.WriteResponse, error) {
	results := make(chan *commandv1.Result, 1)
	p.StartWrite(ctx, access.GetCaller(ctx), request, func(result *commandv1.Result) { results <- result })
	select {
	case result := <-results:
		if result.GetError() != nil {
			return nil, apierror.ConvertWriteError(result.GetError())
		}
		access.DescribeResultHosts(ctx, p.shards, result.GetWrite())
		return result.GetWrite(), nil
	case <-ctx.Done():
		return nil, apierror.ConvertWriteError(apierror.NewProposalError(ctx.Err()))
	}
}

// StartWrite validates and submits a write without blocking, and may modify
// request. It calls done exactly once; done must not block.
func (p *Pipeline) StartWrite(
	ctx context.Context, caller access.Caller, request *fathomv1.WriteRequest, done func(*commandv1.Result),
) {
	write := &pendingWrite{pipeline: p, receiptTime: time.Now(), done: done}
	spelling := getFormerRequestID(request.GetRequestId())
	encoded, err := encodeWrite(request)
	if err != nil {
		write.deliverResult(&commandv1.Result{Error: apierror.NewRefusal(err)})
		return
	}
	tenants := p.shards.GetTenantShard(request.GetTenant())
	if err := p.admitWrite(write, caller, tenants, request, encoded); err != nil {
		write.deliverResult(&commandv1.Result{Error: apierror.NewNotSaved(err)})
		return
	}
	write.sizeError = p.replicaSize.checkGrowth(request.GetOperations())
	write.command = &commandv1.Write{
		Header:        machine.NewHeader(request.GetTenant(), request.GetRequestId(), encoded, caller.GetId()),
		Request:       encoded,
		TokenTenantId: caller.FindTenantID(request.GetTenant()),
		TokenHostId:   caller.GetHostId(),
	}
	write.request = request
	if spelling != request.GetRequestId() && !request.GetDryRun() {
		write.addFormerKey(spelling)
	}
	write.submitAfterReadBarrier = func() { p.submitAfterReadBarrier(ctx, write, tenants, request) }
	if access.HasTokenLease(p.shards) && !write.needsPreview() && p.resolveHosts(write.command, request) && !request.GetDryRun() {
		p.submitWrite(ctx, write, tenants)
		return
	}
	// A stale system shard must neither accept a token nor refuse a host. The writes of a stream wait concurrently.
	go write.submitAfterReadBarrier()
}

// submitAfterReadBarrier submits write with the hosts and tokens of the current system shard.
func (p *Pipeline) submitAfterReadBarrier(
	ctx context.Context, write *pendingWrite, tenants *shards.TenantShard, request *fathomv1.WriteRequest,
) {
	err := p.shards.WaitForShard(ctx, model.SystemShard)
	if err == nil && request.GetDryRun() {
		err = p.shards.WaitForShard(ctx, tenants.Index)
		write.runDry = func() *commandv1.Result { return p.runDry(write, tenants, request, write.featureVersion) }
	}
	if err != nil {
		write.failAttempt(apierror.NewNotSaved(err))
		return
	}
	write.command.Header.Refusal = nil
	p.resolveHosts(write.command, request)
	if write.needsPreview() {
		if failure := p.reserveAddresses(ctx, write, tenants); failure != nil {
			write.failAttempt(failure)
			return
		}
	}
	write.preparationDuration = time.Since(write.receiptTime)
	p.submitWrite(ctx, write, tenants)
}

func (p *Pipeline) submitWrite(ctx context.Context, write *pendingWrite, tenants *shards.TenantShard) {
	_, systemIndex, err := access.FindCaller(p.shards, write.command.GetHeader().GetTokenId())
	if err != nil {
		write.failAttempt(apierror.NewNotSaved(err))
		return
	}
	// The write fails behind the host barrier of a revocation that follows systemIndex.
	write.command.AuthenticationIndex = &systemIndex
	movesPort := func(operation *fathomv1.Operation) bool { return operation.GetMovePort() != nil }
	if slices.ContainsFunc(write.request.GetOperations(), movesPort) {
		summary, _ := tenants.FindSummary(write.request.GetTenant())
		write.command.DiscardedGeneration = p.shards.System.GetDiscardedGeneration(summary.ID)
	}
	if write.sizeError != nil {
		// The shard applies this refusal unless the write is a retry.
		write.command.Header.Refusal = apierror.NewRefusal(write.sizeError)
	}
	apicall.GetConnection(ctx).SetEarliestSendTime(write.command.Header, tenants.GetClockMs())
	if err := p.proposers[tenants.Index].enqueueWrite(write); err != nil {
		write.failAttempt(apierror.NewNotSaved(err))
	}
}

func (p *Pipeline) runDry(
	write *pendingWrite, tenants *shards.TenantShard, request *fathomv1.WriteRequest, version feature.Version,
) *commandv1.Result {
	startTime := time.Now()
	var result *commandv1.Result
	work := admission.WriteWork{OperationCount: write.operationCount}
	work.CPUDuration = cputime.MeasureCall(func() { result = tenants.DryRun(write.command, request, version) })
	work.ApplyDuration = time.Since(startTime)
	write.dryRunCost += work.ComputeCost()
	summary, _ := tenants.FindSummary(request.GetTenant())
	p.usage.Charge(summary.ID, work.ApplyDuration, result.SizeVT())
	return result
}

// pendingWrite is one attempt on its way through the pipeline.
type pendingWrite struct {
	pipeline    *Pipeline
	receiptTime time.Time
	done        func(*commandv1.Result)

	// The remaining fields are set once the write is admitted.
	admitted       admission.Request
	ticket         admission.Ticket
	operationCount int
	featureVersion feature.Version
	command        *commandv1.Write
	sizeError      error
	// request has the normalized request ID.
	request *fathomv1.WriteRequest
	// runDry is set for a dry run, which takes its turn in the queue but does not enter the log.
	runDry func() *commandv1.Result
	// dryRunCost is the cost of that dry run, and of the previews.
	dryRunCost time.Duration
	// submitAfterReadBarrier blocks. It has been called resubmissionCount times for machine.ErrOutdatedAttempt.
	submitAfterReadBarrier func()
	resubmissionCount      int
	// preparationDuration is the time after receiptTime that does not count as a wait in the queue.
	preparationDuration time.Duration
}

func (w *pendingWrite) deliverResult(result *commandv1.Result) {
	w.pipeline.metrics.observeWrite(result.GetError(), w.operationCount, time.Since(w.receiptTime))
	w.done(result)
}

// finishAttempt answers an admitted write, and charges cost to its tenant.
func (w *pendingWrite) finishAttempt(result *commandv1.Result, cost time.Duration) {
	if result.GetError().EqualVT(outdatedAttemptFailure) && w.resubmissionCount < maxResubmissionCount {
		// The host barrier may be that of another host or token.
		w.resubmissionCount++
		go w.submitAfterReadBarrier()
		return
	}
	w.ticket.Finish(cost+w.dryRunCost, time.Now())
	if result.GetWrite() != nil && w.runDry == nil {
		w.pipeline.recordHops(result.GetWrite(), w.receiptTime)
	}
	w.deliverResult(result)
}

// failAttempt answers an admitted write that the state machine has not answered.
func (w *pendingWrite) failAttempt(failure *fathomv1.WriteError) {
	w.ticket.Abort(admission.ComputeMessageCost(len(w.command.GetRequest()))+w.dryRunCost, time.Now())
	w.deliverResult(&commandv1.Result{Error: failure})
}

// encodeWrite performs the checks that need no state, normalizes the tenant name and request ID, and encodes request.
func encodeWrite(request *fathomv1.WriteRequest) (encoded []byte, err error) {
	if request == nil {
		return nil, apierror.New(connect.CodeInvalidArgument, "request: required")
	}
	request.Tenant, err = input.NormalizeName("tenant", request.GetTenant())
	if err != nil {
		return nil, err
	}
	if !request.GetDryRun() {
		request.RequestId, err = normalizeRequestID(request.GetRequestId())
		if err != nil {
			return nil, err
		}
	}
	if err := catalog.CheckOperationList(request.GetOperations()); err != nil {
		return nil, err
	}
	return apicall.EncodeRequest(request)
}

// admitWrite decides whether this attempt may proceed, and if so completes write. encoded is the encoding of request.
func (p *Pipeline) admitWrite(
	write *pendingWrite, caller access.Caller, tenants *shards.TenantShard, request *fathomv1.WriteRequest, encoded []byte,
) (err error) {
	// An absent tenant may be new, or this replica may lag. The state machine decides.
	summary, _ := tenants.FindSummary(request.GetTenant())
	if err := caller.AuthorizeWrite(request, summary.ID); err != nil {
		return err
	}
	write.featureVersion, err = p.shards.GetFeatureVersion()
	if err == nil && write.featureVersion < feature.Latest {
		err = apicall.CheckFields(request, encoded, write.featureVersion)
	}
	if err != nil {
		return err
	}
	write.operationCount = len(request.GetOperations())
	write.admitted = newAdmissionRequest(request.GetTenant(), summary, estimateWork(request, len(encoded)))
	write.admitted.Priority = getWritePriority(caller.IsOperator(), request.GetOperations())
	write.ticket, err = p.Admission.Admit(write.admitted, write.receiptTime)
	if refusal, ok := errors.AsType[*admission.Refusal](err); ok {
		p.metrics.refusedWrites.WithLabelValues(refusal.Reason).Inc()
		return connect.NewError(connect.CodeResourceExhausted, err)
	}
	return err
}

// estimateWork predicts the work of request, whose encoding has encodedSize bytes.
func estimateWork(request *fathomv1.WriteRequest, encodedSize int) admission.WriteWork {
	work := admission.WriteWork{OperationCount: len(request.GetOperations()), ByteCount: 2 * encodedSize}
	for _, operation := range request.GetOperations() {
		if operation.GetUpdateRule() != nil || operation.GetDeleteRule() != nil {
			work.ByteCount += maxRuleResultBytes
		} else {
			work.ByteCount += resultOverheadBytes
		}
	}
	return work
}

// resolveHosts records in write the IDs of the hosts that request names. If that
// fails it records the refusal, which applies unless the write is a retry, and returns false.
func (p *Pipeline) resolveHosts(write *commandv1.Write, request *fathomv1.WriteRequest) bool {
	bindsPort := func(operation *fathomv1.Operation) bool { return catalog.GetBoundHostName(operation) != "" }
	if !slices.ContainsFunc(request.GetOperations(), bindsPort) {
		return true
	}
	var err error
	p.shards.System.Read(func(state machine.SystemState) {
		write.HostIds, err = state.Registry.ResolveHosts(request.GetOperations())
		write.RegistryIndex = state.Position.Index
	})
	write.Header.Refusal = nil
	if err != nil {
		write.Header.Refusal = apierror.NewRefusal(err)
	}
	return err == nil
}
