package follower

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// countingLock counts its acquisitions.
type countingLock struct {
	sync.Mutex
	acquisitionCount int
}

func (l *countingLock) Lock() {
	l.Mutex.Lock()
	l.acquisitionCount++
}

func TestSinkLockIsSharedForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var counted countingLock
		lock := sinkLock{locker: &counted}
		for range 6 {
			lock.acquire()
			time.Sleep(minSinkLockDuration / 2)
		}
		require.Equal(t, 2, counted.acquisitionCount)
		lock.release()
		lock.release()
		require.True(t, counted.TryLock())
	})
}
