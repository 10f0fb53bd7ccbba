package feed

import (
	"sync"
	"time"
)

const (
	// maxSinkLockDuration is how long the readers of a sink wait, plus one part of a batch.
	maxSinkLockDuration = 500 * time.Microsecond
	// maxBatchPartBytes bounds the records of one Sink.ApplyBatch, unless a single record is longer.
	maxBatchPartBytes = 16 << 10
)

// sinkLock lets frames that arrived together share one acquisition of a lock. Each acquisition puts
// busy readers to sleep, which costs more than applying a change (journal/gateway-packet-path.md).
type sinkLock struct {
	// locker may be nil.
	locker sync.Locker
	// acquiredAt is zero while locker is not held.
	acquiredAt time.Time
}

// acquire returns with the lock held. If it has been held for long, waiting readers go first.
func (l *sinkLock) acquire() {
	if l.locker != nil && time.Since(l.acquiredAt) > maxSinkLockDuration {
		l.release()
		l.locker.Lock()
		l.acquiredAt = time.Now()
	}
}

func (l *sinkLock) release() {
	if !l.acquiredAt.IsZero() {
		l.acquiredAt = time.Time{}
		l.locker.Unlock()
	}
}

// applyInParts passes a batch to the sink as consecutive batches of bounded size.
func (s *Subscriber) applyInParts(shard int, index uint64, records []*Record) error {
	for {
		count, byteCount := 0, 0
		for ; count < len(records) && (count == 0 || byteCount+len(records[count].Data) <= maxBatchPartBytes); count++ {
			byteCount += len(records[count].Data)
		}
		s.sinkLock.acquire()
		if count == len(records) {
			return s.config.Sink.ApplyBatch(shard, index, records)
		}
		if err := s.config.Sink.ApplyBatch(shard, records[count-1].Index, records[:count]); err != nil {
			return err
		}
		records = records[count:]
	}
}
