package machine

import (
	"testing"

	"github.com/stretchr/testify/assert"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/feature"
)

func TestRecentBarrierFailsOnlyTheWritesOfItsHostOrToken(t *testing.T) {
	// listOutdated checks a write of a token, one of a host's token, and one that binds a port to that host.
	var barriers barrierList
	listOutdated := func(index, tokenID, hostID uint64) [3]bool {
		return [3]bool{
			barriers.isOutdated(&commandv1.Write{AuthenticationIndex: &index, Header: &commandv1.Header{TokenId: tokenID}}),
			barriers.isOutdated(&commandv1.Write{AuthenticationIndex: &index, TokenHostId: hostID}),
			barriers.isOutdated(&commandv1.Write{RegistryIndex: index, HostIds: map[string]uint64{"host": hostID}}),
		}
	}
	barriers.addBarrier(&commandv1.HostBarrier{RegistryIndex: 20, TokenId: 7}, feature.Version4)
	barriers.addBarrier(&commandv1.HostBarrier{RegistryIndex: 10, HostId: 256}, feature.Version4)
	assert.Equal(t, [3]bool{true, true, true}, listOutdated(9, 7, 256))
	assert.Equal(t, [3]bool{true, false, false}, listOutdated(10, 7, 256))
	assert.Equal(t, [3]bool{}, listOutdated(9, 8, 512))

	for range maxRecentBarriers {
		barriers.addBarrier(&commandv1.HostBarrier{RegistryIndex: 30, TokenId: 9}, feature.Version4)
	}
	assert.Len(t, barriers.recent, maxRecentBarriers)
	assert.Equal(t, [3]bool{true, true, true}, listOutdated(19, 7, 256))
	assert.Equal(t, [3]bool{}, listOutdated(20, 7, 256))
}
