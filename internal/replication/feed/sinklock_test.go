package feed

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth/authtest"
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
			time.Sleep(maxSinkLockDuration / 2)
		}
		require.Equal(t, 2, counted.acquisitionCount)
		lock.release()
		lock.release()
		require.True(t, counted.TryLock())
	})
}

const recordsPerIndex = 5

// lockCheckingSink checks the contract of SubscriberConfig.SinkLock and that an index arrives whole.
type lockCheckingSink struct {
	*testSink
	t    *testing.T
	lock sync.Mutex
}

func (s *lockCheckingSink) ApplyBatch(shard int, index uint64, records []*Record) error {
	assert.False(s.t, s.lock.TryLock(), "the lock is not held")
	assert.Equal(s.t, recordsPerIndex, len(records), "record count")
	assert.Equal(s.t, records[len(records)-1].Index, index)
	return s.testSink.ApplyBatch(shard, index, records)
}

func TestRecordsOfOneIndexAreAppliedUnderOneLockHold(t *testing.T) {
	authority := authtest.NewAuthority(t)
	source := startSource(t, authority, 0, 0)
	template, values := newTestSubscriber(t, authority, source)
	sink, config := &lockCheckingSink{testSink: values, t: t}, template.config
	config.Sink, config.SinkLock = sink, &sink.lock
	subscriber := NewSubscriber(config)
	startInBackground(t, subscriber.Run)
	require.NoError(t, subscriber.WaitUntilReady(t.Context()))

	index := subscriber.GetPositions().Indexes[1] + 1
	source.Publish(1, index, slices.Repeat([]*Record{{Index: index, Data: make([]byte, 64<<10)}}, recordsPerIndex))
	require.Eventually(t, func() bool { return subscriber.GetPositions().Indexes[1] == index }, testTimeout, time.Millisecond)
	require.Eventually(t, sink.lock.TryLock, testTimeout, time.Millisecond)
	sink.lock.Unlock()
}
