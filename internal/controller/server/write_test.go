package server

import (
	"errors"
	"testing"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

func TestRetryAfterFinalizationGetsTheFirstResult(t *testing.T) {
	shards := startControllers(t, 1)[0]
	pipeline := newTestPipeline(shards)
	go pipeline.runProposers(t.Context())
	network := &networkService{shards: shards, writes: pipeline}
	cluster := &clusterService{shards: shards, writes: pipeline}
	ctx := newCallContext(t.Context(), token.InitialID)
	for _, version := range []feature.Version{feature.Version3, feature.Version4} {
		command := &commandv1.SystemCommand{
			FeatureVersion: uint32(version),
			Kind:           &commandv1.SystemCommand_InitialPacketKey{InitialPacketKey: newPacketKeySecret()},
		}
		// A second execution would fail, because the names exist.
		retryCall(t, func() error {
			if _, err := shards.propose(ctx, model.SystemShard, mustMarshal(command)); err != nil {
				return err
			}
			write := newTenantCreation("acme")
			write.RequestId = "\uFEFFacme"
			_, writeErr := network.Write(ctx, write)
			_, tokenErr := cluster.CreateToken(ctx, &fathomv1.CreateTokenRequest{RequestId: "ci\n", Name: "ci", Operator: true})
			return errors.Join(writeErr, tokenErr)
		})
	}
}
