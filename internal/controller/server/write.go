package server

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

const maxRequestIDLength = 128

var errOverloaded = newError(connect.CodeResourceExhausted, "the controller is overloaded; retry later")

// writePipeline takes every write from its validation through admission to its result.
type writePipeline struct {
	shards      *Shards
	members     *memberQuerier
	metrics     *metrics
	rateLimiter admission.RateLimiter
	loadShedder admission.LoadShedder
	// proposers is indexed by shard index; element 0 is nil.
	proposers       []*proposer
	hasQueuedWrites notify.Signal
}

func newWritePipeline(shards *Shards, members *memberQuerier, metrics *metrics) *writePipeline {
	p := &writePipeline{shards: shards, members: members, metrics: metrics, proposers: []*proposer{nil}}
	for _, tenants := range shards.tenantShards[1:] {
		tenants.OnRemoteWrite = func(tenant string, writesPerSecond, operationCount int) {
			// A replica that catches up applies old writes faster than they were made.
			if shards.getStaleness(tenants.index) <= maxStaleness {
				p.rateLimiter.CountRemoteWrite(tenant, writesPerSecond, operationCount, time.Now())
			}
		}
		p.proposers = append(p.proposers, newProposer(
			func(command []byte, done func(raftnode.Result, error)) {
				shards.node.ProposeAsync(tenants.index, command, done)
			},
			func() error { return shards.checkQuorumContact(tenants.index) },
			&p.hasQueuedWrites,
		))
	}
	metrics.addWriteGauges(p)
	return p
}

// Write implements NetworkService.
func (s *networkService) Write(ctx context.Context, request *fathomv1.WriteRequest) (*fathomv1.WriteResponse, error) {
	results := make(chan *commandv1.Result, 1)
	s.writes.startWrite(ctx, getCaller(ctx), request, func(result *commandv1.Result) { results <- result })
	select {
	case result := <-results:
		if result.GetError() != nil {
			return nil, convertWriteError(result.GetError())
		}
		s.shards.describeResultHosts(getCaller(ctx), result.GetWrite())
		return result.GetWrite(), nil
	case <-ctx.Done():
		return nil, convertWriteError(newProposalError(ctx.Err()))
	}
}

// startWrite validates and submits a write without blocking, and may modify
// request. It calls done exactly once; done must not block.
func (p *writePipeline) startWrite(ctx context.Context, caller caller, request *fathomv1.WriteRequest, done func(*commandv1.Result)) {
	startTime := time.Now()
	operationCount := len(request.GetOperations())
	isTenantDeletion := operationCount == 1 && request.GetOperations()[0].GetDeleteTenant() != nil && !request.GetDryRun()
	tenant := request.GetTenant()
	// pendingTenant is the normalized name, once the load shedder counts the write.
	var pendingTenant string
	finish := func(result *commandv1.Result) {
		now := time.Now()
		if pendingTenant != "" {
			p.loadShedder.Finish(pendingTenant, startTime, now)
		}
		p.metrics.observeWrite(result.GetError(), operationCount, now.Sub(startTime))
		if isTenantDeletion && result.GetError() == nil {
			// The tenant's audit records are deleted with it.
			slog.Info("audit", "action", "delete_tenant", "tenant", tenant, "version", result.GetWrite().GetVersion(), "token", caller.GetName())
		}
		done(result)
	}
	fail := func(failure *fathomv1.WriteError) { finish(&commandv1.Result{Error: failure}) }

	encoded, err := encodeWrite(request)
	if err != nil {
		fail(newRefusal(err))
		return
	}
	version, err := p.shards.getFeatureVersion()
	if err == nil && version < feature.Latest {
		err = checkFields(request, encoded, version)
	}
	if err != nil {
		fail(newNotSavedError(err))
		return
	}
	tenants := p.shards.getTenantShard(request.GetTenant())
	if err := p.admitWrite(caller, tenants, request, startTime); err != nil {
		fail(newNotSavedError(err))
		return
	}
	if !p.loadShedder.Start(request.GetTenant(), startTime) {
		fail(newNotSavedError(errOverloaded))
		return
	}
	pendingTenant = request.GetTenant()
	write := &commandv1.Write{
		Header:  machine.NewHeader(request.GetTenant(), request.GetRequestId(), encoded, caller.GetId()),
		Request: encoded, TokenTenantId: caller.GetTenantId(),
	}
	submit := func() {
		getConnection(ctx).setEarliestSendTime(write.Header, tenants.GetClockMs(), version)
		queued := queuedWrite{request.GetTenant(), startTime, write, max(operationCount, len(encoded)/bytesPerCost), finish, version}
		if err := p.proposers[tenants.index].submit(queued); err != nil {
			fail(newNotSavedError(err))
		}
	}
	if p.resolveHosts(write, request) && !request.GetDryRun() {
		submit()
		return
	}
	go func() {
		// A refusal for an unknown or cordoned host must not come from a stale registry.
		err := p.shards.waitForShard(ctx, model.SystemShard)
		if err == nil && request.GetDryRun() {
			err = p.shards.waitForShard(ctx, tenants.index)
		}
		if err != nil {
			fail(newNotSavedError(err))
			return
		}
		p.resolveHosts(write, request)
		if request.GetDryRun() {
			finish(tenants.DryRun(write, request, version))
		} else {
			submit()
		}
	}()
}

// encodeWrite performs the checks that need no state, normalizes the tenant name and request ID, and encodes request.
func encodeWrite(request *fathomv1.WriteRequest) (encoded []byte, err error) {
	if request == nil {
		return nil, newError(connect.CodeInvalidArgument, "request: required")
	}
	if request.Tenant, err = input.NormalizeName("tenant", request.GetTenant()); err != nil {
		return nil, err
	}
	if !request.GetDryRun() {
		if request.RequestId, err = normalizeRequestID(request.GetRequestId()); err != nil {
			return nil, err
		}
	}
	if err := catalog.CheckOperationList(request.GetOperations()); err != nil {
		return nil, err
	}
	return encodeRequest(request)
}

func normalizeRequestID(requestID string) (string, error) {
	requestID = strings.TrimSpace(requestID)
	if requestID == "" || len(requestID) > maxRequestIDLength {
		return "", newError(connect.CodeInvalidArgument, "request_id %.140q: must have 1 to %d bytes", requestID, maxRequestIDLength)
	}
	return requestID, nil
}

// admitWrite checks the caller's permission and the tenant's rate limit.
func (p *writePipeline) admitWrite(caller caller, tenants *tenantShard, request *fathomv1.WriteRequest, now time.Time) error {
	// An absent tenant may be new, or this replica may lag. The state machine decides.
	summary, found := tenants.FindSummary(request.GetTenant())
	if !found {
		summary.WritesPerSecond = catalog.DefaultWriteRate
	}
	if !caller.isOperator() {
		if caller.GetTenant() != request.GetTenant() || summary.ID > caller.GetTenantId() {
			return machine.NewTenantDeniedError(request.GetTenant())
		}
		if index := slices.IndexFunc(request.GetOperations(), catalog.RequiresOperator); index >= 0 {
			return newError(connect.CodePermissionDenied, "operations[%d]: only an operator token may change a tenant or bind a port to a host", index)
		}
	}
	if err := p.rateLimiter.Admit(request.GetTenant(), summary.WritesPerSecond, len(request.GetOperations()), now); err != nil {
		return newError(connect.CodeResourceExhausted, "tenant %q: %w", request.GetTenant(), err)
	}
	return nil
}

// resolveHosts records in write the IDs of the hosts that request names. If that
// fails it records the refusal, which applies unless the write is a retry, and returns false.
func (p *writePipeline) resolveHosts(write *commandv1.Write, request *fathomv1.WriteRequest) bool {
	if !slices.ContainsFunc(request.GetOperations(), func(operation *fathomv1.Operation) bool { return catalog.GetBoundHostName(operation) != "" }) {
		return true
	}
	var err error
	p.shards.system.Read(func(state machine.SystemState) {
		write.HostIds, err = state.Registry.ResolveHosts(request.GetOperations())
		write.RegistryIndex = state.Position.Index
	})
	write.Header.Refusal = nil
	if err != nil {
		write.Header.Refusal = newRefusal(err)
	}
	return err == nil
}
