package follower

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
)

// statusFixture records the index of each stable position that a statusWriter applies.
type statusFixture struct {
	*statusWriter
	locker     countingLock
	membership *feedv1.Membership

	indexesMutex sync.Mutex
	indexes      []uint64
}

func newStatusFixture() *statusFixture {
	f := &statusFixture{membership: &feedv1.Membership{}}
	f.statusWriter = &statusWriter{lock: &sinkLock{locker: &f.locker}, handleStatus: func(status model.FeedStatus) {
		f.indexesMutex.Lock()
		defer f.indexesMutex.Unlock()
		f.indexes = append(f.indexes, status.Stable.Indexes[0])
	}}
	return f
}

// submitIndex submits a status after an acquisition of the lock that took lastWait.
func (f *statusFixture) submitIndex(index uint64, lastWait time.Duration) {
	f.lock.lastWait = lastWait
	f.submitStatus(model.FeedStatus{Stable: model.Positions{Indexes: []uint64{index}}, Membership: f.membership})
}

func (f *statusFixture) listIndexes() []uint64 {
	synctest.Wait()
	f.indexesMutex.Lock()
	defer f.indexesMutex.Unlock()
	return f.indexes
}

func TestStablePositionsShareTheLockOfTheNextBatchesUnderContention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStatusFixture()
		f.submitIndex(1, 0)
		f.submitIndex(2, 0)
		f.submitIndex(3, minContendedWait)
		f.submitIndex(4, minContendedWait)
		require.Equal(t, []uint64{1, 2}, f.listIndexes())

		f.lock.acquire()
		f.applyPending()
		f.lock.release()
		time.Sleep(2 * maxStatusDelay)
		require.Equal(t, []uint64{1, 2, 4}, f.listIndexes())
		require.Equal(t, 3, f.locker.acquisitionCount)
	})
}

func TestStablePositionsAreAppliedWithoutLaterBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStatusFixture()
		f.submitIndex(1, 0)
		for _, index := range []uint64{2, 3} {
			f.submitIndex(index, minContendedWait)
			time.Sleep(maxStatusDelay)
			require.Contains(t, f.listIndexes(), index)
		}
	})
}

func TestMembershipIsAppliedAtOnceUnderContention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStatusFixture()
		for index, membership := range []*feedv1.Membership{nil, nil, {}, {}} {
			f.membership = membership
			f.submitIndex(uint64(index), minContendedWait)
			require.Len(t, f.listIndexes(), index+1)
		}
	})
}
