package server

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

// newCreationFunc returns a function that creates a tenant and a token. A second execution fails, because the name exists.
func newCreationFunc(t *testing.T, shards *Shards) func(name, requestID string) {
	pipeline := newTestPipeline(shards)
	go pipeline.runProposers(t.Context())
	ctx := newCallContext(t.Context(), token.InitialID)
	return func(name, requestID string) {
		t.Helper()
		retryCall(t, func() error {
			write := newTenantCreation(name)
			write.RequestId = requestID
			_, writeErr := (&networkService{shards: shards, writes: pipeline}).Write(ctx, write)
			creation := &fathomv1.CreateTokenRequest{RequestId: requestID, Name: name, Operator: true}
			_, tokenErr := (&clusterService{shards: shards, writes: pipeline}).CreateToken(ctx, creation)
			return errors.Join(writeErr, tokenErr)
		})
	}
}

func TestByteOrderMarkMakesNoOtherRequestID(t *testing.T) {
	createResources := newCreationFunc(t, startControllerAtVersion(t, feature.Latest))
	formats := []string{"%s", "\uFEFF%s", "%s\uFEFF\n"}
	for firstIndex := range formats {
		name := fmt.Sprint("tenant-", firstIndex)
		for offset := range formats {
			createResources(name, fmt.Sprintf(formats[(firstIndex+offset)%len(formats)], name))
		}
	}
	createResources("only-mark", "\uFEFF")
}

func TestRetryGetsAResultThatWasStoredUnderItsFormerKey(t *testing.T) {
	const requestID = "\uFEFFacme"
	shards := startControllerAtVersion(t, feature.Version3)
	write := newTenantCreation("acme")
	write.RequestId = requestID
	encoded := mustMarshal(write)
	tokenCreation := mustMarshal(&fathomv1.CreateTokenRequest{RequestId: requestID, Name: "acme", Operator: true})
	for shardIndex, command := range []generatedMessage{
		&commandv1.SystemCommand{
			FeatureVersion: uint32(feature.Version3),
			Header:         machine.NewHeader("", requestID, append(tokenCreation, "CreateTokenRequest"...), token.InitialID),
			Kind:           &commandv1.SystemCommand_CreateToken{CreateToken: &commandv1.CreateToken{Name: "acme"}},
		},
		&commandv1.TenantCommand{FeatureVersion: uint32(feature.Version3), Writes: []*commandv1.Write{
			{Header: machine.NewHeader("acme", requestID, encoded, token.InitialID), Request: encoded},
		}},
	} {
		retryCall(t, func() error {
			_, err := shards.propose(t.Context(), shardIndex, mustMarshal(command))
			return err
		})
	}
	_, hasTenant := shards.tenantShards[1].FindSummary("acme")
	require.True(t, hasTenant)
	shards.system.Read(func(state machine.SystemState) { assert.Len(t, state.Tokens.List(0, 3), 2) })
	raiseFeatureVersion(t, shards, feature.Version4)
	newCreationFunc(t, shards)("acme", requestID)
}
