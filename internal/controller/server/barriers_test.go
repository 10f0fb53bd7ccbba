package server

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/test/knownissues"
)

func TestBarriersStarveNoQueuedWriteBeforeFinalization(t *testing.T) {
	require.Equal(t, 1, countAttemptsBehindBarriers(t, false))
}

// The test's controller declares no feature version, so it counts as one of an earlier release.
func TestUndelayedBarriersOfAnEarlierReleaseStarveNoWriteWithoutAHost(t *testing.T) {
	require.Equal(t, 2, countAttemptsBehindBarriers(t, true))
}

// countAttemptsBehindBarriers saves a write whose attempts are each overtaken by a barrier, in the queue or after it.
func countAttemptsBehindBarriers(t *testing.T, isOvertakenAfterQueue bool) (attemptCount int) {
	shards := startControllerAtVersion(t, feature.Version3)
	pipeline := newTestPipeline(shards)
	ctx := newCallContext(t.Context(), token.InitialID)
	retryCall(t, func() error {
		attemptCount = 0
		results := make(chan *commandv1.Result, 1)
		pipeline.startWrite(ctx, getCaller(ctx), newTenantCreation("acme"), func(result *commandv1.Result) { results <- result })
		for ; len(results) == 0; time.Sleep(time.Millisecond) {
			if pipeline.proposers[1].getQueueLength() == 0 {
				continue
			}
			var sends []func()
			for isOvertakenAfterQueue && len(sends)+len(results) == 0 {
				sends = pipeline.proposers[1].prepareProposals(nil)
			}
			raiseFeatureVersion(t, shards, feature.Version3)
			_, _ = shards.queryAllShards(ctx, shards.newBarrierQuery(&commandv1.HostBarrier{RegistryIndex: shards.getSystemIndex()}))
			for _, send := range pipeline.proposers[1].prepareProposals(sends) {
				attemptCount++
				send()
			}
		}
		if failure := (<-results).GetError(); failure != nil {
			return convertWriteError(failure)
		}
		return nil
	})
	return attemptCount
}

func TestBarrierWaitsForWritesInFlightBeforeFinalization(t *testing.T) {
	const commitDuration = 50 * time.Millisecond
	shards := startControllerAtVersion(t, feature.Version3)
	commitTime := time.Now()
	shards.delayBarrier(t.Context(), commitTime.Add(-commitDuration))
	require.GreaterOrEqual(t, time.Since(commitTime), 2*commitDuration)
}

func TestSystemCommandThatARevocationOvertakesIsNotSavedBeforeFinalization(t *testing.T) {
	shards := startControllerAtVersion(t, feature.Version3)
	service := &clusterService{shards: shards, writes: newTestPipeline(shards)}
	ctx := newCallContext(t.Context(), token.InitialID)
	var lateErr error
	retryCall(t, func() error {
		created, err := service.CreateToken(ctx, &fathomv1.CreateTokenRequest{RequestId: "1", Name: "leaked", Operator: true})
		if err == nil {
			_, err = service.RevokeToken(ctx, &fathomv1.RevokeTokenRequest{RequestId: "2", Name: "leaked"})
		}
		if err == nil {
			// This call has passed its authentication before the revocation.
			late := &fathomv1.CreateTokenRequest{RequestId: "3", Name: "late", Operator: true}
			if _, lateErr = service.CreateToken(newCallContext(t.Context(), created.Token.Id), late); isTransient(lateErr) {
				return lateErr
			}
		}
		return err
	})
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(lateErr))
}

// See journal/leader-refuses-revoked-writes.md. No barrier applies to a write without a host, and a leader of a2b6ac0 does not check it.
func TestKnownIssueResubmittedWriteIgnoresRevocationsBesideAnEarlierRelease(t *testing.T) {
	write := &pendingWrite{
		pipeline: newTestPipeline(startControllerAtVersion(t, feature.Version3)),
		command:  &commandv1.Write{}, featureVersion: feature.Version3, resubmissionCount: 1,
	}
	write.setAuthenticationIndex(1)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, write.command.HostIds) })
}
