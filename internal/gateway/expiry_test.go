package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/base/expirylog"
	"fathom.example/fathom/internal/network/packet"
)

// newPausedWorker returns a worker that has run one pass, and whose datagrams have arrival times.
func newPausedWorker(t *testing.T) (*fixture, *Datapath, *worker) {
	f := newFixture(t)
	datapath := f.newDatapath()
	paused := datapath.workers[0]
	require.NoError(t, paused.runPass(&pass{startedAt: time.Now(), now: time.Now()}))
	// The kernel starts to record arrival times in the background. Until then it uses the time of the read.
	require.Eventually(t, func() bool {
		f.send(datapath.Address(), newHeader(tenantID, 1))
		sentAt := time.Now()
		datagrams, _, _ := paused.udp.Read()
		arrivedAt, _ := readArrivalTime(paused.udp.Descriptor())
		return len(datagrams) > 0 && arrivedAt.Before(sentAt)
	}, testTimeout, time.Millisecond)
	return f, datapath, paused
}

func TestWorkerDropsOnlyTheDatagramsThatExpiredDuringItsPause(t *testing.T) {
	f, datapath, paused := newPausedWorker(t)
	var log expirylog.Log
	datapath.RecordExpiredPackets(&log)
	for range 3 {
		f.send(datapath.Address(), newHeader(tenantID, 1))
	}
	time.Sleep(maxDatagramAge + 50*time.Millisecond)
	resumedAt := time.Now()
	f.send(datapath.Address(), newHeader(otherTenantID, 1))
	require.NoError(t, paused.runPass(&pass{startedAt: resumedAt, now: resumedAt}))
	require.EqualValues(t, otherTenantID, f.receive().TenantID)
	dropCounts, err := datapath.ReadDropCounts()
	require.NoError(t, err)
	require.Equal(t, map[packet.DropKey]uint64{{Reason: packet.DropExpired}: 3}, dropCounts)
	expired := log.ListPackets()
	require.Len(t, expired, 3)
	require.EqualValues(t, tenantID, expired[0].TenantID)
	require.Equal(t, newHeader(tenantID, 1).Source.PortID, expired[0].SourcePortID)
	require.True(t, expired[0].Sender.Addr().IsLoopback())
	require.Greater(t, expired[0].Age, maxDatagramAge)
}

// addStalls records stallCount stalls, of which the last ends at endedAt.
func addStalls(meter *starvationMeter, stallCount int, endedAt time.Time) {
	for index := range stallCount + 1 {
		meter.addSample(endedAt.Add(-time.Duration(stallCount-index) * (statusInterval + minStallDuration)))
	}
}

func TestOnlyRepeatedRecentStallsRaiseTheMaximumAge(t *testing.T) {
	now := time.Now()
	var paused, starved starvationMeter
	addStalls(&paused, starvedStallCount-1, now)
	paused.addSample(now.Add(statusInterval))
	require.Equal(t, maxDatagramAge, paused.getMaxDatagramAge(now))
	addStalls(&starved, starvedStallCount, now)
	require.Equal(t, maxStarvedDatagramAge, starved.getMaxDatagramAge(now))
	require.Equal(t, maxDatagramAge, starved.getMaxDatagramAge(now.Add(starvationWindow)))
}

func TestStarvedWorkerForwardsDatagramsAfterALongStall(t *testing.T) {
	for stallDuration, expectedDropCount := range map[time.Duration]int{maxDatagramAge + time.Millisecond: 0, 2 * maxStarvedDatagramAge: 1} {
		f, datapath, paused := newPausedWorker(t)
		addStalls(&datapath.starvation, starvedStallCount, time.Now())
		paused.startBatch(time.Now())
		f.send(datapath.Address(), newHeader(tenantID, 1))
		paused.startBatch(time.Now().Add(stallDuration))
		dropCounts, err := datapath.ReadDropCounts()
		require.NoError(t, err)
		require.EqualValues(t, expectedDropCount, dropCounts[packet.DropKey{Reason: packet.DropExpired}], "stall of %v", stallDuration)
		require.Equal(t, maxStarvedDatagramAge, paused.output.writer.Deadline.Sub(paused.output.now))
	}
}

func TestWorkerThatIsPausedWithinAPassForwardsNoExpiredDatagram(t *testing.T) {
	f, datapath, paused := newPausedWorker(t)
	current := &pass{startedAt: time.Now(), now: time.Now()}
	paused.startBatch(current.startedAt)
	f.send(datapath.Address(), newHeader(tenantID, 1))
	time.Sleep(maxDatagramAge + 50*time.Millisecond)
	require.NoError(t, paused.runPass(current))
	require.Zero(t, datapath.GetStatistics().Forwarded)
}

// pausingQueue stalls its worker after each read that returned a datagram.
type pausingQueue struct{ receiveQueue }

func (q pausingQueue) Read() ([]packet.Datagram, bool, error) {
	datagrams, isDrained, err := q.receiveQueue.Read()
	if len(datagrams) > 0 {
		time.Sleep(maxDatagramAge + 50*time.Millisecond)
	}
	return datagrams, isDrained, err
}

func TestWorkerThatIsPausedAfterAReadDoesNotSendItsBatch(t *testing.T) {
	f, datapath, paused := newPausedWorker(t)
	paused.queues[0] = pausingQueue{&paused.udp}
	f.send(datapath.Address(), newHeader(tenantID, 1))
	require.NoError(t, paused.runPass(&pass{startedAt: time.Now(), now: time.Now()}))
	paused.queues[0] = &paused.udp
	f.send(datapath.Address(), newHeader(otherTenantID, 1))
	require.NoError(t, paused.runPass(&pass{startedAt: time.Now(), now: time.Now()}))
	require.EqualValues(t, otherTenantID, f.receive().TenantID)
}

// The socket of a second datapath stands for an AF_XDP queue.
func TestPausedWorkerEmptiesItsQueuesWithoutArrivalTimes(t *testing.T) {
	f, datapath, paused := newPausedWorker(t)
	second := f.newDatapath()
	require.NoError(t, paused.addQueue(&second.workers[0].udp))
	idle := &pass{startedAt: time.Now(), now: time.Now()}
	require.NoError(t, paused.runPass(idle))
	require.WithinDuration(t, idle.now, idle.dueAt, maxXDPIdleTime)
	f.send(second.Address(), newHeader(tenantID, 1))
	time.Sleep(maxDatagramAge + maxXDPIdleTime + 50*time.Millisecond)
	require.NoError(t, paused.runPass(&pass{startedAt: time.Now(), now: time.Now()}))
	require.Zero(t, datapath.GetStatistics().Forwarded)
}
