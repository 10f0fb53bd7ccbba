package shards_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

// applySystemCommand returns the result of command, which must succeed. It repeats the proposal under requestID.
func applySystemCommand(t *testing.T, set *shards.Set, requestID string, command *commandv1.SystemCommand) (result *commandv1.Result) {
	command.FeatureVersion = uint32(feature.Latest)
	command.Header = machine.NewHeader("", requestID, nil, token.InitialID)
	apitest.RetryCall(t, func() error {
		applied, err := set.Propose(t.Context(), model.SystemShard, apicall.MustMarshal(command))
		result, _ = applied.Value.(*commandv1.Result)
		return err
	})
	assert.Nil(t, result.GetError())
	return result
}

// enrollCordonedHost returns the ID of a new host, and a function that deletes it whatever ports it has.
func enrollCordonedHost(t *testing.T, set *shards.Set, index int) (hostID uint64, deleteHost func()) {
	name := fmt.Sprint("host-", index)
	hosts := []*fathomv1.HostEnrollment{{Name: name, UnderlayAddress: fmt.Sprint("192.0.2.1:", 1024+index)}}
	hostID = applySystemCommand(t, set, "enroll "+name, &commandv1.SystemCommand{
		Kind: &commandv1.SystemCommand_EnrollHosts{EnrollHosts: &fathomv1.EnrollHostsRequest{Hosts: hosts}},
	}).GetEnrollment().GetHosts()[0].GetId()
	applySystemCommand(t, set, "cordon "+name, &commandv1.SystemCommand{
		Kind: &commandv1.SystemCommand_UpdateHost{UpdateHost: &fathomv1.UpdateHostRequest{Name: name, Cordoned: new(true)}},
	})
	deletion := &commandv1.DeleteHost{Name: name, HostId: hostID, RegistryIndex: set.System.GetIndex()}
	return hostID, func() {
		applySystemCommand(t, set, "delete "+name, &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_DeleteHost{DeleteHost: deletion}})
	}
}

// commitPort creates the tenant "acme" with a port on the host with hostID.
func commitPort(t *testing.T, set *shards.Set, hostID uint64) {
	request := apicall.MustMarshal(&fathomv1.WriteRequest{Tenant: "acme", Operations: []*fathomv1.Operation{
		{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/24"}}}},
		{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: "web", Host: "host"}}},
	}})
	command := apicall.MustMarshal(&commandv1.TenantCommand{FeatureVersion: uint32(feature.Latest), Writes: []*commandv1.Write{{
		Header: machine.NewHeader("acme", "1", request, 0), Request: request, HostIds: map[string]uint64{"host": hostID},
	}}})
	apitest.RetryCall(t, func() error {
		_, err := set.Propose(t.Context(), 1, command)
		return err
	})
}

func TestBackupSucceedsWhileEmptyHostsAreEnrolledAndDeleted(t *testing.T) {
	t.Parallel()
	var delay atomic.Int64
	set := apitest.StartDelayedControllers(t, 3, &delay)[0]
	apitest.CommitFirstEntry(t, set)
	usedHostID, _ := enrollCordonedHost(t, set, 0)
	commitPort(t, set, usedHostID)
	delay.Store(int64(20 * time.Millisecond))

	const workerCount = 16
	var hostCount, deletionCount atomic.Int64
	var isDone atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isDone.Store(true)
	for range workerCount {
		workers.Go(func() {
			for !isDone.Load() {
				// Without this the workers would delete in the same round trip, and leave gaps for a capture.
				time.Sleep(rand.N(100 * time.Millisecond))
				_, deleteHost := enrollCordonedHost(t, set, int(hostCount.Add(1)))
				deleteHost()
				deletionCount.Add(1)
			}
		})
	}
	require.Eventually(t, func() bool { return deletionCount.Load() > 2*workerCount }, apitest.Timeout, time.Millisecond)
	for range 3 {
		require.NoError(t, set.Node.Backup(t.Context(), io.Discard))
	}
}

func TestOnlyAPortOnADeletedHostIsADanglingReference(t *testing.T) {
	t.Parallel()
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	usedHostID, deleteUsedHost := enrollCordonedHost(t, set, 0)
	_, deleteEmptyHost := enrollCordonedHost(t, set, 1)
	commitPort(t, set, usedHostID)
	hasDanglingReference := func() bool {
		isDangling, err := shards.NewReferenceChecker(set).HasDanglingReference(func(shardIndex int, into raftnode.StateMachine) error {
			var snapshot bytes.Buffer
			require.NoError(t, []raftnode.StateMachine{set.System, set.Tenants[1]}[shardIndex].Snapshot()(&snapshot))
			return into.Restore(raftnode.Position{}, &snapshot)
		})
		require.NoError(t, err)
		return isDangling
	}
	deleteEmptyHost()
	require.False(t, hasDanglingReference())
	deleteUsedHost()
	require.True(t, hasDanglingReference())
}
