package pki

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/replication/feed"
)

// runAfterRecovery calls use with a controller that a recovery with payload has started.
func runAfterRecovery(t *testing.T, authority *auth.Authority, payload *commandv1.Revocations, use func(*shards.Set)) {
	const name = "controller"
	config := raftnode.Config{
		Credentials:   authtest.IssueCredentials(t, authority, auth.RoleController, name),
		DataDirectory: "/data",
		FS:            vfs.NewMem(),
		Bootstrap: raftnode.Bootstrap{
			ClusterID: authority.ClusterID(), ShardCount: 2, Members: []raftnode.Member{{Name: name, PeerAddress: "127.0.0.1:1"}},
		},
	}
	runController := func(use func(*shards.Set)) {
		var err error
		config.Listener, err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		set := &shards.Set{}
		node, err := set.Open(config, feed.NewSource(feed.SourceConfig{}))
		require.NoError(t, err)
		store, err := audit.Open(vfs.NewMem(), "/audit")
		require.NoError(t, err)
		defer store.Close()
		set.Audit.SetLocalStore(store)
		var running errgroup.Group
		defer func() { assert.NoError(t, running.Wait()) }()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		running.Go(func() error { return node.Run(ctx) })
		apitest.CommitFirstEntry(t, set)
		go func() { _ = shards.RepairBindings(ctx, set) }()
		apitest.RetryCall(t, func() error { return set.CheckQuorumContact(1) })
		use(set)
	}
	runController(func(*shards.Set) {})
	_, err := raftnode.Recover(raftnode.RecoverConfig{
		DataDirectory: config.DataDirectory, FS: config.FS, MemberNames: []string{name},
		BuildEpochPayload: func(string, func(raftnode.StateMachine) error) ([]byte, error) {
			return payload.MarshalVT()
		},
	})
	require.NoError(t, err)
	runController(use)
}

func TestPacketKeysAreNotServedBeforeCertificatePoliciesAreMerged(t *testing.T) {
	authority := authtest.NewAuthority(t)
	revocation := &certificatev1.Revocation{Identity: "gateway/revoked", Version: 2, Time: time.Now().Unix()}
	payload := &commandv1.Revocations{Certificates: []*certificatev1.Revocation{revocation}}
	runAfterRecovery(t, authority, payload, func(set *shards.Set) {
		checkServing := shards.NewSourceConfig(set).CheckServing
		require.ErrorContains(t, checkServing(model.SystemShard), "certificate policy")
		issuer := &Issuer{Shards: set, Authority: authority}
		go issuer.importRevocations(t.Context())
		apitest.RetryCall(t, func() error { return checkServing(model.SystemShard) })
		require.Len(t, set.System.GetCertificatePolicy().GetRevocations(), 1)
		require.Len(t, authority.GetPolicy().GetRevocations(), 1)
	})
}
