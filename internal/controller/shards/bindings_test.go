package shards_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

// The leader may run an earlier release.
func TestFollowerUnbindsPortsOfDeletedHosts(t *testing.T) {
	controllers := apitest.StartControllers(t, 3)
	apitest.CommitFirstEntry(t, controllers[0])
	request := apicall.MustMarshal(&fathomv1.WriteRequest{Tenant: "acme", Operations: []*fathomv1.Operation{
		{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/24"}}}},
		{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: "web", Host: "deleted"}}},
	}})
	command := apicall.MustMarshal(&commandv1.TenantCommand{FeatureVersion: uint32(feature.Latest), Writes: []*commandv1.Write{{
		Header:  machine.NewHeader("acme", "1", request, 0),
		Request: request,
		HostIds: map[string]uint64{"deleted": model.MakeID(1, model.SystemShard)},
	}}})
	require.Eventually(t, func() bool {
		_, err := controllers[0].Propose(t.Context(), 1, command)
		return err == nil
	}, apitest.Timeout, time.Millisecond)

	follower := controllers[slices.IndexFunc(controllers, func(s *shards.Set) bool { return !s.Node.ShardStatus(1).IsLeader })]
	tenants := follower.Tenants[1]
	require.Eventually(t, func() bool { return len(shards.ListDeletedHosts(follower, tenants)) == 1 }, apitest.Timeout, time.Millisecond)
	require.Eventually(t, func() bool {
		err := shards.RepairShardAsFollower(t.Context(), follower, tenants)
		return err == nil && len(shards.ListDeletedHosts(follower, tenants)) == 0
	}, apitest.Timeout, time.Millisecond)
}
