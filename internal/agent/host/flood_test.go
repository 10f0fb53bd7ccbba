package host_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/host"
)

func TestFloodOfTheMainSocketDoesNotStallUpdates(t *testing.T) {
	cluster := newCluster(t, 1)
	flooded := cluster.newHost(host.Observer{})
	sendPackets := func(count int) {
		for range count {
			cluster.sendFromGateway(flooded, client.BuildDecidedHeader(server, 11), request)
		}
	}
	var batchCount atomic.Int32
	_, err := flooded.Attach(server.ID, attachmentFunc(func(packets []core.Delivery) {
		if t.Context().Err() == nil {
			batchCount.Add(1)
			sendPackets(len(packets))
			time.Sleep(20 * time.Millisecond)
		}
	}))
	require.NoError(t, err)
	session := cluster.startHost(flooded, server)
	sendPackets(200)
	batchCount.Store(0)
	session.applyUpdate(&sessionv1.Update{Versions: []uint64{tenantID, 11, 0}})
	require.Less(t, batchCount.Load(), int32(250))
}
