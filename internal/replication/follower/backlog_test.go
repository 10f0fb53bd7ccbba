package follower

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/replication/link/linktest"
)

type batchCounter struct {
	model.NopObserver
	count atomic.Int64
}

func (c *batchCounter) HandleBatchEnd(int) { c.count.Add(1) }

func TestChangesThatArriveDuringALongReadAreAppliedTogether(t *testing.T) {
	c := startController(t)
	f := c.newFollower("gateway-1", Config{})
	batches := &batchCounter{}
	f.config.Observer = batches
	linktest.StartTask(t, func(ctx context.Context) { assert.NoError(t, f.Run(ctx)) })
	require.Eventually(t, func() bool { return f.CheckReadiness() == nil }, testTimeout, time.Millisecond)

	const changeCount = 20
	f.RLock()
	for index := range changeCount {
		c.publishRecord(1, c.commitTenant(1, fmt.Sprint("tenant-", index)))
		time.Sleep(5 * time.Millisecond) // Each change travels in a frame of its own.
	}
	f.RUnlock()
	waitForState(t, f, hasTenantCounts(changeCount, 0))
	require.Less(t, batches.count.Load(), int64(changeCount/2))
}

// contendedLock takes 5 ms to acquire.
type contendedLock struct{}

func (contendedLock) Lock()   { time.Sleep(5 * time.Millisecond) }
func (contendedLock) Unlock() {}

func TestSinkGetsMostOfTheTimeBesideLongReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lock := sinkLock{locker: contendedLock{}}
		start := time.Now()
		for range 100 {
			lock.acquire()
			time.Sleep(time.Millisecond)
		}
		require.Less(t, time.Since(start), 200*time.Millisecond)
	})
}

func TestEveryBatchOfABacklogIsDecoded(t *testing.T) {
	var batches []*feedv1.Batch
	for offset := range 5 {
		records := slices.Repeat([]*feedv1.Record{{}}, minParallelRecordCount/2+offset)
		batches = append(batches, &feedv1.Batch{Shard: 1, Records: records})
	}
	decoded, err := decodeBatches(batches)
	require.NoError(t, err)
	for offset, batch := range batches {
		require.Len(t, decoded[offset], len(batch.Records))
		batch.Records[0] = &feedv1.Record{Data: []byte{0xff}}
		_, err := decodeBatches(batches)
		require.Error(t, err, "batch %d has a truncated record", offset)
		batch.Records[0] = &feedv1.Record{}
	}
}
