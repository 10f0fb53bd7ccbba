package server

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

// The leader may run an earlier release.
func TestFollowerUnbindsPortsOfDeletedHosts(t *testing.T) {
	controllers := startControllers(t, 3)
	commitFirstEntry(t, controllers[0])
	request := mustMarshal(&fathomv1.WriteRequest{Tenant: "acme", Operations: []*fathomv1.Operation{
		{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/24"}}}},
		{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: "web", Host: "deleted"}}},
	}})
	command := mustMarshal(&commandv1.TenantCommand{FeatureVersion: uint32(feature.Latest), Writes: []*commandv1.Write{{
		Header:  machine.NewHeader("acme", "1", request, 0),
		Request: request,
		HostIds: map[string]uint64{"deleted": model.MakeID(1, model.SystemShard)},
	}}})
	require.Eventually(t, func() bool {
		_, err := controllers[0].propose(t.Context(), 1, command)
		return err == nil
	}, clusterTimeout, time.Millisecond)

	follower := controllers[slices.IndexFunc(controllers, func(s *Shards) bool { return !s.node.ShardStatus(1).IsLeader })]
	tenants := follower.tenantShards[1]
	require.Eventually(t, func() bool { return len(follower.listDeletedHosts(tenants)) == 1 }, clusterTimeout, time.Millisecond)
	require.Eventually(t, func() bool {
		err := follower.repairShard(t.Context(), tenants, raftnode.ReplicaStatus{IsLeader: false})
		return err == nil && len(follower.listDeletedHosts(tenants)) == 0
	}, clusterTimeout, time.Millisecond)
}
