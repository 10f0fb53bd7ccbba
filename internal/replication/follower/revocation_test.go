package follower

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/replication/feed"
)

func TestRevocationIsEnforcedBeforeItsKeySetCanBeRead(t *testing.T) {
	c := startController(t)
	f := c.startFollower("gateway-1", Config{})
	peer, policy := authtest.PrepareRevocation(t, c.authority)
	c.mutex.Lock()
	data, err := c.registry.SetCertificatePolicy(policy).MarshalVT()
	c.indexes[model.SystemShard]++
	c.mutex.Unlock()
	require.NoError(t, err)

	c.publishRecord(model.SystemShard, &feed.Record{Index: 1, Data: data})
	waitForState(t, f, func(state *model.State) bool { return state.Registry.PacketKeys().GetCertificatePolicy() != nil })
	require.True(t, peer.IsInvalid())
}
