package shards

import (
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/replication/feed"
)

type publisherFunc func()

func (publisherFunc) Reset(int, int, uint64, uint64)        {}
func (f publisherFunc) Publish(int, uint64, []*feed.Record) { f() }

func TestRevocationIsEnforcedBeforeANewKeyIsPublished(t *testing.T) {
	authority := authtest.NewAuthority(t)
	peer, policy := authtest.PrepareRevocation(t, authority)
	keys := &statev1.PacketKeySet{Keys: []*statev1.PacketKey{{Id: 1}, {Id: 2}}, CertificatePolicy: policy}
	wasInvalid := false
	publisher := policyPublisher{publisherFunc(func() { wasInvalid = peer.IsInvalid() }), authority.Trust}
	publisher.Publish(model.SystemShard, 1, []*feed.Record{{Data: apicall.MustMarshal(&statev1.RegistryChange{PacketKeys: keys})}})
	require.True(t, wasInvalid)
}
