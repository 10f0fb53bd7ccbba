package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
	"fathom.example/fathom/internal/replication/witness"
)

func TestProgressSurvivesARestart(t *testing.T) {
	controller := startEmptyController(t)
	directory := t.TempDir()
	require.NoError(t, controller.NewGatewayConfig(t, "gateway-1", linktest.NopSink{}).Credentials.Save(directory))
	newClient := func() *link.Client {
		config := controller.NewGatewayConfig(t, "gateway-1", linktest.NopSink{})
		var err error
		config.Credentials, err = auth.LoadCredentials(directory, auth.RoleGateway)
		require.NoError(t, err)
		return link.NewClient(config)
	}
	client := newClient()
	client.Acknowledge(model.Positions{Indexes: []uint64{0, 7}})
	linktest.StartTask(t, client.Run)()

	linktest.StartTask(t, newClient().Run)
	waitForProgress(t, controller.Hub, 7)
}

func TestProgressHasWhatTwoHostsHaveApplied(t *testing.T) {
	controller := startEmptyController(t)
	client := link.NewClient(controller.NewGatewayConfig(t, "gateway-1", linktest.NopSink{}))
	addIndex := func(hostID, index, fencedID uint64) {
		client.AddHostPositions(hostID, 0, []uint64{0, index}, func(id uint64) bool { return id != fencedID })
	}
	addIndex(3, 200, 0)
	addIndex(1, 100, 3)
	addIndex(1, 100, 3)
	addIndex(3, 200, 3)
	addIndex(2, 7, 3)
	linktest.StartTask(t, client.Run)
	waitForProgress(t, controller.Hub, 7)
}

func waitForProgress(t *testing.T, hub *link.Hub, expectedIndex uint64) {
	require.Eventually(t, func() bool {
		witnesses := hub.ListWitnesses()
		return len(witnesses) == 1 && witness.GetShardProgress(witnesses[0].Progress, 0, 1).GetMaxIndex() == expectedIndex
	}, testTimeout, time.Millisecond)
}
