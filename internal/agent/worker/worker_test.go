package worker

import (
	"encoding/binary"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTenantsGetEqualCPUTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(2)
		end := time.Now().Add(time.Second)
		var usages [3]time.Duration
		var queues sync.WaitGroup
		startQueue := func(tenantID uint64, batchTime time.Duration) {
			queues.Go(func() {
				granted := make(chan struct{}, 1)
				scheduler.acquireCore(tenantID, granted)
				for time.Now().Before(end) {
					time.Sleep(batchTime)
					usages[tenantID] += batchTime
					scheduler.releaseCore(tenantID, batchTime, granted)
				}
				scheduler.releaseCore(tenantID, 0, nil)
			})
		}
		startQueue(0, 10*time.Microsecond)
		startQueue(1, time.Millisecond)
		for range 20 {
			startQueue(2, 500*time.Microsecond)
		}
		queues.Wait()
		for tenantID, usage := range usages {
			require.InEpsilon(t, time.Second/3, usage, 0.02, "tenant %d", tenantID)
		}
	})
}

// numberSource reads one number in each batch, and passes it on in the batch's turn.
type numberSource struct {
	descriptor int
	numbers    chan uint64
}

func (s numberSource) ReadBatch(buffer *[8]byte) (byteCount int, isDrained bool) {
	if _, _, err := unix.Recvfrom(s.descriptor, buffer[:], unix.MSG_DONTWAIT); err != nil {
		return 0, true
	}
	// The reported sizes take the queue through polling, coalescing and backlogs.
	phase := binary.BigEndian.Uint64(buffer[:]) / 100 % 3
	return []int{8, minBulkBytes, minBulkBytes}[phase], phase < 2
}

func (s numberSource) ProcessBatch(buffer *[8]byte, turn Turn) {
	runtime.Gosched()
	turn.Wait()
	s.numbers <- binary.BigEndian.Uint64(buffer[:])
}

func TestQueueKeepsOrderAndMissesNoWakeUp(t *testing.T) {
	const numberCount = 3000
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	require.NoError(t, err)
	defer unix.Close(descriptors[0])
	defer unix.Close(descriptors[1])
	source := numberSource{descriptors[0], make(chan uint64, numberCount)}
	queue, err := NewQueue(NewScheduler(16), descriptors[0], source, &sync.Pool{New: func() any { return new([8]byte) }})
	require.NoError(t, err)
	go queue.Run()
	var receivedCount uint64
	for number := range uint64(numberCount) {
		_, err := unix.Write(descriptors[1], binary.BigEndian.AppendUint64(nil, number))
		require.NoError(t, err)
		if number%170 == 0 {
			queue.Drain(time.Now().Add(time.Minute))
		}
		for ; number%50 >= 47 && receivedCount <= number; receivedCount++ {
			require.Equal(t, receivedCount, <-source.numbers)
		}
	}
	require.NoError(t, queue.Close())
}

func TestDrainEndsAtItsDeadlineDuringASlowBatch(t *testing.T) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	require.NoError(t, err)
	defer unix.Close(descriptors[0])
	defer unix.Close(descriptors[1])
	blocked := numberSource{descriptors[0], make(chan uint64)}
	queue, err := NewQueue(NewScheduler(1), descriptors[0], blocked, &sync.Pool{New: func() any { return new([8]byte) }})
	require.NoError(t, err)
	_, err = unix.Write(descriptors[1], make([]byte, 8))
	require.NoError(t, err)
	release := time.AfterFunc(10*time.Second, func() { <-blocked.numbers })
	queue.Drain(time.Now().Add(50 * time.Millisecond))
	queue.Drain(time.Now().Add(50 * time.Millisecond))
	require.True(t, release.Reset(0), "Drain waited for the batch")
	require.NoError(t, queue.Close())
}
