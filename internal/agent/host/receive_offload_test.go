package host_test

import (
	"bytes"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/agent/worker"
	"fathom.example/fathom/internal/network/auth"
)

// newHostWithPortQueues returns a host whose gateway sends messages with datagrams of segmentLength. The loopback device
// delivers such a message whole, as receive offload would have combined it.
func newHostWithPortQueues(t *testing.T, segmentLength int) (*testCluster, *host.Host) {
	if os.Geteuid() != 0 {
		t.Skip("the agent's receive buffers need root")
	}
	cluster := newCluster(t, 1)
	shared, err := cluster.runtime.NewHost(host.Config{
		Credentials: cluster.issueCredentials(auth.RoleHost, "256"), UnderlayAddress: anyLoopbackPort,
		Frontends: []string{cluster.frontends[0].address}, Scheduler: worker.NewScheduler(2),
	})
	require.NoError(t, err)
	gateway, err := cluster.gateway.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, gateway.Control(func(descriptor uintptr) {
		assert.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_SEGMENT, segmentLength))
	}))
	return cluster, shared
}

func TestCombinedMessagesOfAFloodedPortLoseNoPacketOfAnotherTenant(t *testing.T) {
	const messageCount, floodedPerMessage = 2000, 40
	neighborClient, neighbor := client, server
	neighborClient.TenantID, neighbor.TenantID, neighbor.ID = tenantID+0x100, tenantID+0x100, server.ID+1
	floodedPacket, neighborPacket := client.BuildUDP(1, server, 53, 1200), client.BuildUDP(2, neighbor, 53, 1200)
	floodedDatagram := agenttest.Seal(1, client.BuildDecidedHeader(server, 10), floodedPacket)
	neighborDatagram := agenttest.Seal(1, neighborClient.BuildDecidedHeader(neighbor, 10), neighborPacket)
	flood := slices.Repeat(floodedDatagram, floodedPerMessage)
	messages := [][]byte{slices.Concat(flood, neighborDatagram), slices.Concat(neighborDatagram, flood)}
	cluster, shared := newHostWithPortQueues(t, len(floodedDatagram))

	var sentCount, floodedCount, neighborCount atomic.Int32
	sendMessage := func() {
		if index := sentCount.Add(1); index <= messageCount {
			_, err := cluster.gateway.WriteToUDPAddrPort(messages[index%10/9], shared.UnderlayAddress())
			assert.NoError(t, err)
		}
	}
	attachCounter := func(portID uint64, expected []byte, count *atomic.Int32, replyCount int) {
		_, err := shared.Attach(portID, attachmentFunc(func(deliveries []core.Delivery) {
			for _, delivery := range deliveries {
				assert.True(t, bytes.Equal(expected, delivery.Packet))
			}
			for range max(replyCount, replyCount*len(deliveries)/floodedPerMessage) {
				sendMessage()
			}
			count.Add(int32(len(deliveries)))
		}))
		require.NoError(t, err)
	}
	// Each message that the flooded port gets causes several more, so its queue fills at any speed of the machine.
	attachCounter(server.ID, floodedPacket, &floodedCount, 4)
	attachCounter(neighbor.ID, neighborPacket, &neighborCount, 0)
	cluster.startHost(shared, server, neighbor)
	sendMessage()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.EqualValues(t, messageCount, neighborCount.Load())
	}, eventTimeout, time.Millisecond)
	require.Less(t, floodedCount.Load(), int32(messageCount*floodedPerMessage*9/10), "the queue was not flooded")
}

func TestBurstThatFitsAPortsQueueIsDeliveredWhole(t *testing.T) {
	const messageCount, datagramsPerMessage = 540, 40 // About 90% of the queue.
	datagram := agenttest.Seal(1, client.BuildDecidedHeader(server, 10), client.BuildUDP(1, server, 53, 1200))
	cluster, receiver := newHostWithPortQueues(t, len(datagram))
	sendMessage := func(datagramCount int) {
		_, err := cluster.gateway.WriteToUDPAddrPort(slices.Repeat(datagram, datagramCount), receiver.UnderlayAddress())
		assert.NoError(t, err)
	}
	var deliveredCount atomic.Int32
	_, err := receiver.Attach(server.ID, attachmentFunc(func(deliveries []core.Delivery) {
		if deliveredCount.Add(int32(len(deliveries))) == 1 {
			for range messageCount {
				sendMessage(datagramsPerMessage)
			}
		}
	}))
	require.NoError(t, err)
	cluster.startHost(receiver, server)
	sendMessage(1)
	require.Eventually(t, func() bool { return deliveredCount.Load() == 1+messageCount*datagramsPerMessage }, eventTimeout, time.Millisecond)
}

func TestBlockedGuestDelaysNoPacketThatIsCombinedWithItsOwn(t *testing.T) {
	const messageCount, blockedPerMessage = 1000, 40 // That exceeds the queues of the kernel and of the agent.
	neighborClient, neighbor := client, server
	neighborClient.TenantID, neighbor.TenantID, neighbor.ID = tenantID+0x100, tenantID+0x100, server.ID+1
	payload := client.BuildUDP(1, server, 53, 1200)
	flood := slices.Repeat(agenttest.Seal(1, client.BuildDecidedHeader(server, 10), payload), blockedPerMessage)
	neighborDatagram := agenttest.Seal(1, neighborClient.BuildDecidedHeader(neighbor, 10), payload)
	cluster, shared := newHostWithPortQueues(t, len(neighborDatagram))
	var neighborCount atomic.Int32
	_, err := shared.Attach(server.ID, attachmentFunc(func([]core.Delivery) { <-t.Context().Done() }))
	require.NoError(t, err)
	_, err = shared.Attach(neighbor.ID, attachmentFunc(func(deliveries []core.Delivery) { neighborCount.Add(int32(len(deliveries))) }))
	require.NoError(t, err)
	cluster.startHost(shared, server, neighbor)
	for sentCount := int32(1); sentCount <= messageCount; sentCount++ {
		for _, message := range [][]byte{slices.Concat(neighborDatagram, flood), slices.Concat(flood, neighborDatagram)} {
			_, err := cluster.gateway.WriteToUDPAddrPort(message, shared.UnderlayAddress())
			require.NoError(t, err)
		}
		if sentCount%100 == 0 {
			require.Eventually(t, func() bool { return neighborCount.Load() == 2*sentCount }, eventTimeout, time.Millisecond)
		}
	}
}
