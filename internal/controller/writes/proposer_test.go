package writes

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
)

// testProposer is a proposer whose log commits an entry when the test says so.
type testProposer struct {
	*shardProposer
	t         *testing.T
	quorumErr error
	// commits and writeCounts have an element for each proposed entry.
	commits     []func()
	writeCounts []int
}

func newTestProposer(t *testing.T) *testProposer {
	p := &testProposer{t: t}
	p.shardProposer = newShardProposer(func(encoded []byte, done func(raftnode.Result, error)) {
		var command commandv1.TenantCommand
		require.NoError(t, command.UnmarshalVT(encoded))
		result := &machine.TenantCommandResult{}
		for range command.Writes {
			result.Writes = append(result.Writes, &commandv1.Result{})
			result.Costs = append(result.Costs, 0)
		}
		p.commits = append(p.commits, func() { done(raftnode.Result{Value: result}, nil) })
		p.writeCounts = append(p.writeCounts, len(command.Writes))
	}, func() error { return p.quorumErr }, &notify.Signal{})
	return p
}

// submitWrite returns the results that the write has received so far.
func (p *testProposer) submitWrite(tenant string, cost time.Duration, receiptTime time.Time) *[]*commandv1.Result {
	return p.submitRequest(admission.Request{Tenant: tenant, Cost: cost, WritesPerSecond: 1}, receiptTime)
}

func (p *testProposer) submitRequest(request admission.Request, receiptTime time.Time) *[]*commandv1.Result {
	results := new([]*commandv1.Result)
	done := func(result *commandv1.Result) { *results = append(*results, result) }
	pipeline := &Pipeline{metrics: newWriteMetrics(promauto.With(nil))}
	write := &pendingWrite{pipeline: pipeline, receiptTime: receiptTime, done: done, command: &commandv1.Write{}}
	write.admitted = request
	var err error
	write.ticket, err = pipeline.Admission.Admit(write.admitted, receiptTime)
	require.NoError(p.t, err)
	require.NoError(p.t, p.enqueueWrite(write))
	return results
}

func (p *testProposer) sendProposals() {
	for _, send := range p.prepareProposals(nil) {
		send()
	}
}

// futureTime is the receipt time of writes that must not expire.
var futureTime = time.Now().Add(time.Hour)

func TestLargeWriteSharesNoEntryAndDelaysOnlyItsTenant(t *testing.T) {
	p := newTestProposer(t)
	first := p.submitWrite("large", time.Second, futureTime)
	p.submitWrite("large", time.Second, futureTime)
	p.submitWrite("small-1", 1, futureTime)
	p.submitWrite("small-2", 1, futureTime)
	p.sendProposals()
	require.Equal(t, []int{2, 1}, p.writeCounts)
	p.commits[1]()
	require.Len(t, *first, 1)
	p.separateWrites.lastBatchTime = time.Time{}
	p.sendProposals()
	require.Equal(t, []int{2, 1, 1}, p.writeCounts)
}

func TestWritesAreScheduledByTheirTenantsMeasuredCost(t *testing.T) {
	p, pipeline := newTestProposer(t), &Pipeline{}
	request := admission.Request{Tenant: "acme", Cost: 20 * time.Microsecond, WritesPerSecond: 100}
	ticket, err := pipeline.Admission.Admit(request, futureTime)
	require.NoError(t, err)
	ticket.Finish(maxScheduledCost, futureTime)
	for range 10 {
		write := &pendingWrite{pipeline: pipeline, receiptTime: futureTime, admitted: request, command: &commandv1.Write{}}
		write.ticket, err = pipeline.Admission.Admit(request, futureTime)
		require.NoError(t, err)
		require.NoError(t, p.enqueueWrite(write))
	}
	p.sendProposals()
	require.Equal(t, []int{1}, p.writeCounts)
}

func TestOperatorsWriteOvertakesItsTenantsBacklog(t *testing.T) {
	p := newTestProposer(t)
	for range 3 {
		p.submitWrite("acme", time.Second, futureTime)
	}
	request := admission.Request{Tenant: "acme", Cost: time.Second, WritesPerSecond: 1, Priority: admission.OperatorPriority}
	results := p.submitRequest(request, futureTime)
	for index := range 2 {
		p.separateWrites.lastBatchTime = time.Time{}
		p.sendProposals()
		p.commits[index]()
	}
	require.Len(t, *results, 1)
}

func TestDelayedWriteIsRefusedInsteadOfProposed(t *testing.T) {
	p := newTestProposer(t)
	results := p.submitWrite("acme", 1, time.Now().Add(-2*MaxQueueDelay))
	p.sendProposals()
	require.Empty(t, p.commits)
	require.Len(t, *results, 1)
	require.Equal(t, fathomv1.Outcome_OUTCOME_NOT_SAVED, (*results)[0].Error.Outcome)
	require.EqualValues(t, connect.CodeResourceExhausted, (*results)[0].Error.Code)
}

func TestQueueExpiresEarlyOnlyIfItStandsWithoutAStall(t *testing.T) {
	const commitInterval = 50 * time.Millisecond
	// countRefusals queues writes that each fill the window, and commits the first after stallDuration.
	countRefusals := func(writeCount int, stallDuration time.Duration) (refusalCount int) {
		p, now := newTestProposer(t), time.Now()
		var writes []*[]*commandv1.Result
		for index := range writeCount {
			writes = append(writes, p.submitWrite(strconv.Itoa(index), time.Second, now))
		}
		proposed := p.startProposals(now)
		for now = now.Add(stallDuration); len(proposed) > 0; now = now.Add(commitInterval) {
			require.True(t, p.finishProposal(proposed[0], now))
			proposed = append(proposed[1:], p.startProposals(now)...)
		}
		for _, results := range writes {
			refusalCount += len(*results)
		}
		return refusalCount
	}
	require.Zero(t, countRefusals(10, 2*time.Second))
	require.Greater(t, countRefusals(200, commitInterval), 150)
}

func TestReplicaThatCatchesUpSendsTheClientToAnother(t *testing.T) {
	failure := apierror.NewNotSaved(connect.NewError(connect.CodeResourceExhausted, apierror.ErrApplyBacklog))
	require.EqualValues(t, connect.CodeUnavailable, failure.GetCode())
	require.Equal(t, fathomv1.Outcome_OUTCOME_NOT_SAVED, failure.GetOutcome())
}

func TestQuorumLossAnswersEachWriteOnce(t *testing.T) {
	p := newTestProposer(t)
	proposed := p.submitWrite("acme", 1, futureTime)
	p.sendProposals()
	queued := p.submitWrite("acme", 1, futureTime)
	p.quorumErr = errors.New("no quorum")
	p.sendProposals()
	p.commits[0]()
	require.Len(t, *proposed, 1)
	require.Equal(t, fathomv1.Outcome_OUTCOME_UNKNOWN, (*proposed)[0].Error.Outcome)
	require.Len(t, *queued, 1)
	require.Equal(t, fathomv1.Outcome_OUTCOME_NOT_SAVED, (*queued)[0].Error.Outcome)
	require.ErrorIs(t, p.enqueueWrite(&pendingWrite{}), p.quorumErr)
}

func TestQuorumLossAnswersWritesBeyondOneBatch(t *testing.T) {
	p := newTestProposer(t)
	var writes []*[]*commandv1.Result
	for range 3 {
		writes = append(writes, p.submitWrite("acme", time.Second, futureTime))
	}
	p.quorumErr = errors.New("no quorum")
	p.sendProposals()
	for index, results := range writes {
		require.Len(t, *results, 1, "write %d", index)
		require.Equal(t, fathomv1.Outcome_OUTCOME_NOT_SAVED, (*results)[0].Error.Outcome)
	}
}

func TestDryRunWaitsForItsTurnAndStaysOutOfTheLog(t *testing.T) {
	p := newTestProposer(t)
	p.submitWrite("acme", minSeparateCost, futureTime)
	write, _ := p.separateWrites.PeekOldest("acme")
	results := make(chan *commandv1.Result)
	write.done = func(result *commandv1.Result) { results <- result }
	write.runDry = func() *commandv1.Result { return &commandv1.Result{} }
	p.separateWrites.window.StartWork(int64(maxProposedCost))
	require.Empty(t, p.prepareProposals(nil))
	p.separateWrites.window.AbandonWork(int64(maxProposedCost))
	p.sendProposals()
	require.Nil(t, (<-results).GetError())
	require.Empty(t, p.commits)
}

func TestApplyBacklogRefusesOnlyNewWrites(t *testing.T) {
	p := newTestProposer(t)
	proposed := p.submitWrite("acme", 1, futureTime)
	p.sendProposals()
	p.quorumErr = apierror.ErrApplyBacklog
	p.sendProposals()
	require.Empty(t, *proposed)
	require.ErrorIs(t, p.enqueueWrite(&pendingWrite{}), p.quorumErr)
	p.commits[0]()
	require.Nil(t, (*proposed)[0].GetError())
}

// The estimate of a write's cost is too low on a controller that lacks CPU time.
func TestUnappliedBacklogFollowsTheRealApplyRate(t *testing.T) {
	const cost = 20 * time.Millisecond
	for slowdownFactor, expectedMaxCount := range map[time.Duration]int{1: 5, 20: 2} {
		p := newTestProposer(t)
		for range 40 {
			p.submitWrite("flood", cost, futureTime)
		}
		var unapplied []*pendingProposal
		maxCount := 0
		startTime := time.Now()
		applyStartTime := startTime
		for now := startTime; p.getQueueLength() > 0; now = now.Add(maxBatchInterval) {
			if now.Sub(applyStartTime) >= slowdownFactor*cost {
				require.True(t, p.finishProposal(unapplied[0], now))
				unapplied = unapplied[1:]
				applyStartTime = now
			}
			unapplied = append(unapplied, p.startProposals(now)...)
			maxCount = max(maxCount, len(unapplied))
		}
		require.Equal(t, expectedMaxCount, maxCount, "slowdown factor %d", slowdownFactor)
		p.submitWrite("small", 1, futureTime)
		require.Len(t, p.startProposals(futureTime), 1)
	}
}

func TestRefusedWriteIsChargedItsMeasuredCost(t *testing.T) {
	p := newTestProposer(t)
	p.submitWrite("acme", time.Millisecond, futureTime)
	started := p.startProposals(time.Now())[0]
	p.answerWrites(started, raftnode.Result{Value: &machine.TenantCommandResult{
		Writes: []*commandv1.Result{{Error: apierror.NewRefusal(errors.New("no such port"))}},
		Costs:  []time.Duration{2 * time.Second},
	}}, nil)
	write := started.writes[0]
	_, err := write.pipeline.Admission.Admit(write.admitted, futureTime)
	require.ErrorIs(t, err, admission.ErrShareExceeded)
}

func TestDryRunIsChargedItsMeasuredCost(t *testing.T) {
	p := newTestProposer(t)
	p.submitWrite("acme", time.Millisecond, futureTime)
	started := p.startProposals(time.Now())[0]
	write := started.writes[0]
	write.runDry = func() *commandv1.Result {
		write.dryRunCost = 2 * time.Second
		return &commandv1.Result{}
	}
	p.answerDryRun(started)
	_, err := write.pipeline.Admission.Admit(write.admitted, futureTime)
	require.ErrorIs(t, err, admission.ErrShareExceeded)
}
