package waits

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/replication/feed"
)

// unreadPublisher is a machine.Publisher without subscribers.
type unreadPublisher struct{}

func (unreadPublisher) Reset(int, int, uint64, uint64) {}

func (unreadPublisher) Publish(int, uint64, []*feed.Record) {}

func TestWaitFindsNoDiscardedTenantAfterARestoreWithASlowClock(t *testing.T) {
	creation := &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/24"}}},
	}
	deletion := &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{}}}
	for _, version := range []feature.Version{feature.Version3, feature.Version4} {
		tenants := machine.NewTenants(1, 2, unreadPublisher{})
		var position raftnode.Position
		applyWrite := func(clockOffset time.Duration, name string, operation *fathomv1.Operation) versionTarget {
			position.Index++
			requestID := fmt.Sprint(position)
			request := apicall.MustMarshal(&fathomv1.WriteRequest{Tenant: name, RequestId: requestID, Operations: []*fathomv1.Operation{operation}})
			command := apicall.MustMarshal(&commandv1.TenantCommand{
				FeatureVersion: uint32(version),
				Writes:         []*commandv1.Write{{Header: machine.NewHeader(name, requestID, request, 1), Request: request}},
			})
			entries := []raftnode.Entry{{Index: position.Index, Time: time.Now().Add(clockOffset), Command: command}}
			tenants.Apply(entries)
			written := entries[0].Result.(*machine.TenantCommandResult).Writes[0].Write
			return versionTarget{tenantID: written.TenantId, version: written.Version}
		}
		var snapshot bytes.Buffer
		require.NoError(t, tenants.Snapshot()(&snapshot))
		discarded := applyWrite(0, "discarded", creation)

		require.NoError(t, tenants.Restore(raftnode.Position{}, &snapshot))
		position = raftnode.Position{Epoch: uint64(time.Now().Add(-24 * time.Hour).UnixMicro()), Index: 1}
		tenants.StartEpoch(position)
		applyWrite(-time.Hour, "deleted", creation)
		deleted := applyWrite(time.Second, "deleted", deletion)
		for range 2 {
			tenants.Read(func(state machine.TenantState) {
				require.NoError(t, (&versionWait{versionTarget: deleted}).resolveTarget(state, nil))
				err := (&versionWait{versionTarget: discarded}).resolveTarget(state, nil)
				require.Equal(t, connect.CodeNotFound, connect.CodeOf(err), "feature version %d", version)
			})
			require.NoError(t, tenants.Snapshot()(&snapshot))
			require.NoError(t, tenants.Restore(position, &snapshot))
		}
	}
}
