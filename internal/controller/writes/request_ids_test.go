package writes

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

// newCreationFunc returns a function that creates a tenant and a token. A second execution fails, because the name exists.
func newCreationFunc(t *testing.T, set *shards.Set) func(name, requestID string) {
	pipeline := newTestPipeline(set)
	go pipeline.runProposers(t.Context())
	ctx := apitest.NewCallContext(t.Context(), token.InitialID)
	return func(name, requestID string) {
		t.Helper()
		apitest.RetryCall(t, func() error {
			write := apitest.NewTenantCreation(name)
			write.RequestId = requestID
			_, writeErr := pipeline.Write(ctx, write)
			_, tokenErr := createOperatorToken(ctx, pipeline, name, requestID)
			return errors.Join(writeErr, tokenErr)
		})
	}
}

func TestByteOrderMarkMakesNoOtherRequestID(t *testing.T) {
	createResources := newCreationFunc(t, apitest.StartControllerAtVersion(t, feature.Latest))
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
	set := apitest.StartControllerAtVersion(t, feature.Version3)
	write := apitest.NewTenantCreation("acme")
	write.RequestId = requestID
	encoded := apicall.MustMarshal(write)
	tokenCreation := apicall.MustMarshal(&fathomv1.CreateTokenRequest{RequestId: requestID, Name: "acme", Operator: true})
	for shardIndex, command := range []apicall.GeneratedMessage{
		&commandv1.SystemCommand{
			FeatureVersion: uint32(feature.Version3),
			Header:         machine.NewHeader("", requestID, append(tokenCreation, "CreateTokenRequest"...), token.InitialID),
			Kind:           &commandv1.SystemCommand_CreateToken{CreateToken: &commandv1.CreateToken{Name: "acme"}},
		},
		&commandv1.TenantCommand{FeatureVersion: uint32(feature.Version3), Writes: []*commandv1.Write{
			{Header: machine.NewHeader("acme", requestID, encoded, token.InitialID), Request: encoded},
		}},
	} {
		apitest.RetryCall(t, func() error {
			_, err := set.Propose(t.Context(), shardIndex, apicall.MustMarshal(command))
			return err
		})
	}
	_, hasTenant := set.Tenants[1].FindSummary("acme")
	require.True(t, hasTenant)
	set.System.Read(func(state machine.SystemState) { assert.Len(t, state.Tokens.List(0, 3), 2) })
	apitest.RaiseFeatureVersion(t, set, feature.OldestSupported)
	newCreationFunc(t, set)("acme", requestID)
}
