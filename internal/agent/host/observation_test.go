package host_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/network/geneve"
)

// unobservedAttachment is that of a guest that has sent no frame.
type unobservedAttachment struct{ deliveryCount, queryCount atomic.Int32 }

func (a *unobservedAttachment) Deliver([]core.Delivery) { a.deliveryCount.Add(1) }

func (a *unobservedAttachment) GetObservation() conntrack.Observation {
	a.queryCount.Add(1)
	return conntrack.Observation{}
}

func TestHostAsksTheAttachmentBeforeItReplacesAnOpener(t *testing.T) {
	cluster := newCluster(t, 1)
	agent := cluster.newHost(host.Observer{})
	var attachment unobservedAttachment
	endpoint, err := agent.Attach(client.ID, &attachment)
	require.NoError(t, err)
	cluster.startHost(agent, client)
	require.True(t, endpoint.Send([][]byte{request}))
	header := server.BuildDecidedHeader(client, 10)
	header.Flags, header.OpenerPortID = header.Flags|geneve.FlagReply, client.ID
	cluster.sendFromGateway(agent, header, reply)
	require.Eventually(t, func() bool { return attachment.deliveryCount.Load() > 0 }, eventTimeout, time.Millisecond)

	header.Flags |= geneve.FlagOpeningDenied
	for deadline := time.Now().Add(eventTimeout); attachment.queryCount.Load() == 0; time.Sleep(50 * time.Millisecond) {
		require.Less(t, time.Now(), deadline, "the host has not called GetObservation")
		cluster.sendFromGateway(agent, header, reply)
	}
}
