package feed

import (
	"context"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
)

const barrierRetryDelay = 50 * time.Millisecond

// barrierState coalesces linearizable reads: at most one request is outstanding,
// and a call is satisfied only by a request that was sent after it began.
type barrierState struct {
	requiredID  uint64
	sentID      uint64
	completedID uint64
	positions   model.Positions
}

// ReadBarrier returns once the sink holds everything that was committed before the
// call. Without a quorum it blocks until ctx ends.
func (s *Subscriber) ReadBarrier(ctx context.Context) (model.Positions, error) {
	s.mutex.Lock()
	barrierID := s.barriers.sentID + 1
	s.barriers.requiredID = barrierID
	s.mutex.Unlock()
	s.changed.Broadcast()
	var positions model.Positions
	err := s.changed.WaitUntil(ctx, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if positions.Indexes == nil && s.barriers.completedID >= barrierID {
			positions = s.barriers.positions
		}
		return positions.Indexes != nil && s.positions.Covers(positions)
	})
	return positions, err
}

// sendBarriers sends the barrier requests of one subscription until ctx ends.
func (s *Subscriber) sendBarriers(ctx context.Context, current *subscription) error {
	for {
		var barrierID uint64
		err := s.changed.WaitUntil(ctx, func() bool {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.barriers.requiredID <= s.barriers.completedID {
				return false
			}
			s.barriers.sentID++
			barrierID = s.barriers.sentID
			return true
		})
		if err != nil {
			return err
		}
		if err := current.conn.WriteMessage(&feedv1.Request{Kind: &feedv1.Request_BarrierId{BarrierId: barrierID}}); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case result := <-current.barrierResults:
			if result.Positions == nil {
				time.Sleep(barrierRetryDelay)
				continue
			}
			s.mutex.Lock()
			s.barriers.completedID, s.barriers.positions = result.BarrierId, model.DecodePositions(result.Positions)
			s.mutex.Unlock()
			s.changed.Broadcast()
		}
	}
}
