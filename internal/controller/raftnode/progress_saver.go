package raftnode

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/replication/witness"
)

// peerSaveDelay is how long a local save may run before the other members are asked too. It is below saveTimeoutMargin.
const peerSaveDelay = 50 * time.Millisecond

// progressSaver makes acknowledged entries durable beside the credentials of this node, or else of another member.
// A start reads them from the report of whichever member has them. It is safe for concurrent use.
type progressSaver struct {
	// saveProgress is witness.AcknowledgedStore.SaveProgress.
	saveProgress func(*witnessv1.Progress) bool
	// engine is the latest one, which may have stopped.
	engine  atomic.Pointer[engine]
	writers sync.WaitGroup

	mutex sync.Mutex
	// running is the save in progress, and next the one that follows it. Each may be nil.
	running, next *localSave
	lastDuration  time.Duration
}

// localSave is one write, which all that arrives during the previous one shares.
type localSave struct {
	progress  *witnessv1.Progress
	startTime time.Time
	// isSaved is valid once done is closed.
	isSaved bool
	done    chan struct{}
}

// requestLocalSave does not block. It also returns the duration of the last save, or of the running one if that is longer.
func (s *progressSaver) requestLocalSave(progress *witnessv1.Progress) (save *localSave, recentDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next == nil {
		s.next = &localSave{done: make(chan struct{})}
	}
	save = s.next
	save.progress = witness.MergeProgress(save.progress, progress)
	if s.running == nil {
		s.startNextSave()
	}
	return save, max(s.lastDuration, time.Since(s.running.startTime))
}

// startNextSave requires the mutex.
func (s *progressSaver) startNextSave() {
	save := s.next
	if s.running, s.next = save, nil; save == nil {
		return
	}
	save.startTime = time.Now()
	s.writers.Go(func() {
		save.isSaved = s.saveProgress(save.progress)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.lastDuration = time.Since(save.startTime)
		s.startNextSave()
		close(save.done)
	})
}

// saveEntries returns once entries, which are by shard index, are durable on some member, or all attempts have failed.
func (s *progressSaver) saveEntries(entries map[int]witness.AcknowledgedEntry) {
	var progress *witnessv1.Progress
	for shardIndex, entry := range entries {
		progress = witness.MergeProgress(progress, entry.NewProgress(shardIndex))
	}
	save, recentDuration := s.requestLocalSave(progress)
	for delay := peerSaveDelay - recentDuration; ; delay = peerSaveDelay {
		select {
		case <-save.done:
			if !save.isSaved {
				s.engine.Load().saveOnPeers(progress, save)
			}
			return
		case <-time.After(delay):
			if s.engine.Load().saveOnPeers(progress, save) {
				return
			}
		}
	}
}

// saveOnPeers reports whether local succeeds, or each shard in progress has another voter that saves it.
func (e *engine) saveOnPeers(progress *witnessv1.Progress, local *localSave) bool {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(e.ctx)
	defer cancel()
	membership := e.getMembership()
	var unsaved []*shardv1.Placement
	for shardIndex, shard := range progress.Shards {
		if shard.Index > 0 {
			unsaved = append(unsaved, getPlacement(membership, shardIndex))
		}
	}
	hasVoter := func(memberID uint64) func(*shardv1.Placement) bool {
		return func(placement *shardv1.Placement) bool { return findReplicaID(placement.ReplicaIds, memberID) != 0 }
	}
	type callResult struct {
		memberID uint64
		err      error
	}
	results, pendingCount := make(chan callResult, len(membership.Members)), 0
	for _, member := range membership.Members {
		if member.Id != e.selfID && slices.ContainsFunc(unsaved, hasVoter(member.Id)) {
			pendingCount++
			call := &shardv1.Call{Id: e.nextSequence.Add(1), Payload: mustEncode(progress.MarshalVT())}
			message := peerMessage{envelope: &shardv1.Envelope{Payload: &shardv1.Envelope_SaveProgress{SaveProgress: call}}}
			calls.Go(func() {
				_, err := e.sendCall(ctx, convertMember(member), call.Id, message)
				results <- callResult{member.Id, err}
			})
		}
	}
	for localDone := local.done; pendingCount > 0 && len(unsaved) > 0; {
		select {
		case result := <-results:
			if pendingCount--; result.err == nil {
				unsaved = slices.DeleteFunc(unsaved, hasVoter(result.memberID))
			}
		case <-localDone:
			if localDone = nil; local.isSaved {
				return true
			}
		}
	}
	return len(unsaved) == 0
}

// savePeerProgress is the CallHandler for saveOnPeers.
func (e *engine) savePeerProgress(ctx context.Context, _ int, request []byte) ([]byte, error) {
	progress := new(witnessv1.Progress)
	if saver := e.node.acknowledger.saver; saver != nil && progress.UnmarshalVT(request) == nil {
		save, _ := saver.requestLocalSave(progress)
		select {
		case <-save.done:
			if save.isSaved {
				return nil, nil
			}
		case <-ctx.Done():
		}
	}
	return nil, errors.New("the progress was not saved in the credentials directory")
}
