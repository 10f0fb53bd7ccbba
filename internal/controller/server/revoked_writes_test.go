package server

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

// The command is that of a controller of a2b6ac0, or of a resubmission beside one.
func TestLeaderRefusesARevokedWriteThatNoBarrierCovers(t *testing.T) {
	shards := startControllerAtVersion(t, feature.Version3)
	service := &clusterService{shards: shards, writes: newTestPipeline(shards)}
	ctx := newCallContext(t.Context(), token.InitialID)
	var tokenID uint64
	retryCall(t, func() error {
		created, err := service.CreateToken(ctx, &fathomv1.CreateTokenRequest{RequestId: "1", Name: "leaked", Operator: true})
		if tokenID = created.GetToken().GetId(); err == nil {
			_, err = service.RevokeToken(ctx, &fathomv1.RevokeTokenRequest{RequestId: "2", Name: "leaked"})
		}
		return err
	})
	command := &commandv1.TenantCommand{FeatureVersion: uint32(feature.Version3)}
	addWrite := func(name string, tokenID uint64) {
		encoded := mustMarshal(newTenantCreation(name))
		command.Writes = append(command.Writes, &commandv1.Write{Header: machine.NewHeader(name, name, encoded, tokenID), Request: encoded})
	}
	addWrite("late", tokenID)
	addWrite("valid", token.InitialID)
	var applied *machine.TenantCommandResult
	retryCall(t, func() error {
		result, err := shards.propose(ctx, 1, mustMarshal(command))
		applied, _ = result.Value.(*machine.TenantCommandResult)
		return err
	})
	require.EqualValues(t, connect.CodeUnauthenticated, applied.Writes[0].GetError().GetCode())
	require.Nil(t, applied.Writes[1].GetError())
}

func TestLeaderWithoutATokenLeaseExposesAWriteToBarriers(t *testing.T) {
	var shards *Shards
	t.Run("the controller stops with this subtest", func(t *testing.T) { shards = startControllerAtVersion(t, feature.Version3) })
	require.Eventually(t, func() bool { return !shards.hasTokenLease() }, clusterTimeout, time.Millisecond)
	command := &commandv1.TenantCommand{Writes: []*commandv1.Write{{Header: &commandv1.Header{TokenId: token.InitialID}}}}
	rewritten := new(commandv1.TenantCommand)
	require.NoError(t, rewritten.UnmarshalVT(revokedWriteRefuser{shards: shards}.RewriteCommand(mustMarshal(command))))
	require.Len(t, rewritten.Writes, 1)
	require.Equal(t, placeholderHostIDs, rewritten.Writes[0].HostIds)
	require.NotZero(t, rewritten.Writes[0].RegistryIndex)
}
