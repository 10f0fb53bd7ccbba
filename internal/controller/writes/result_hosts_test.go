package writes

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
)

func TestResultNamesAHostThatTheLocalRegistryStillLacks(t *testing.T) {
	var delay atomic.Int64
	controllers := apitest.StartDelayedControllers(t, 3, &delay)
	apitest.CommitFirstEntry(t, controllers[0])
	isLeader := func(set *shards.Set) bool { return set.Node.ShardStatus(model.SystemShard).IsLeader }
	leaderIndex := max(0, slices.IndexFunc(controllers, isLeader))
	leader, follower := controllers[leaderIndex], controllers[(leaderIndex+1)%len(controllers)]
	ctx := apitest.NewCallContext(t.Context(), token.InitialID)
	delay.Store(int64(20 * time.Millisecond))
	describeNewHost := func(index int) string {
		name := fmt.Sprint("host-", index)
		apitest.RetryCall(t, func() error {
			host := &fathomv1.HostEnrollment{Name: name, UnderlayAddress: fmt.Sprintf("192.0.2.%d:6081", index+1)}
			enrollment := &fathomv1.EnrollHostsRequest{RequestId: name, Hosts: []*fathomv1.HostEnrollment{host}}
			command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_EnrollHosts{EnrollHosts: enrollment}}
			_, err := newTestPipeline(leader).WriteSystem(ctx, enrollment, "", command, nil)
			return err
		})
		port := &fathomv1.Port{Name: "web"}
		leader.System.Read(func(state machine.SystemState) {
			hostIDs, err := state.Registry.ResolveHosts([]*fathomv1.Operation{{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Host: name}}}})
			require.NoError(t, err)
			port.HostId = hostIDs[name]
		})
		response := &fathomv1.WriteResponse{Results: []*fathomv1.OperationResult{{Resource: &fathomv1.OperationResult_Port{Port: port}}}}
		access.DescribeResultHosts(ctx, follower, response)
		return port.Host
	}
	// On a loaded machine, the follower's read of shard 0 can fail, which leaves the name empty too.
	const attemptCount = 5
	for index := range attemptCount {
		if describeNewHost(index) != "" {
			return
		}
		apitest.RetryCall(t, func() error { return follower.WaitForShard(ctx, model.SystemShard) })
	}
	require.Fail(t, "no result named its host")
}
