package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/test/knownissues"
)

func TestWorkerDropsOnlyTheDatagramsThatExpiredDuringItsPause(t *testing.T) {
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
	require.Equal(t, map[packet.DropKey]uint64{{Reason: packet.DropOverload}: 3}, dropCounts)
}

func TestWorkerThatIsPausedWithinAPassForwardsNoExpiredDatagram(t *testing.T) {
	f := newFixture(t)
	datapath := f.newDatapath()
	paused := datapath.workers[0]
	current := &pass{startedAt: time.Now(), now: time.Now()}
	paused.dropExpiredDatagrams(current.startedAt)
	f.send(datapath.Address(), newHeader(tenantID, 1))
	time.Sleep(maxDatagramAge + 50*time.Millisecond)
	require.NoError(t, paused.runPass(current))
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, datapath.GetStatistics().Forwarded) })
}
