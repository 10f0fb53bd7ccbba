package server

import (
	"errors"
	"fmt"
	"testing"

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

func TestByteOrderMarkMakesNoOtherRequestIDBeforeFinalization(t *testing.T) {
	shards := startControllerAtVersion(t, feature.Version3)
	createResources := newCreationFunc(t, shards)
	formats := []string{"%s", "\uFEFF%s", "%s\uFEFF\n"}
	for _, version := range []feature.Version{feature.Version3, feature.Version4} {
		raiseFeatureVersion(t, shards, version)
		for firstIndex := range formats {
			name := fmt.Sprint("tenant-", firstIndex)
			for offset := range formats {
				createResources(name, fmt.Sprintf(formats[(firstIndex+offset)%len(formats)], name))
			}
		}
		createResources("only-mark", "\uFEFF")
	}
}

func TestPreviousReleaseFindsTheResultOfARequestIDWithAByteOrderMark(t *testing.T) {
	shards := startControllerAtVersion(t, feature.Version3)
	retry := newTenantCreation("acme")
	retry.RequestId = "\uFEFFacme"
	newCreationFunc(t, shards)(retry.Tenant, retry.RequestId)
	encoded := mustMarshal(retry)
	command := &commandv1.TenantCommand{FeatureVersion: uint32(feature.Version3), Writes: []*commandv1.Write{
		{Header: machine.NewHeader(retry.Tenant, retry.RequestId, encoded, token.InitialID), Request: encoded},
	}}
	var result *machine.TenantCommandResult
	retryCall(t, func() error {
		applied, err := shards.propose(t.Context(), 1, mustMarshal(command))
		result, _ = applied.Value.(*machine.TenantCommandResult)
		return err
	})
	require.Nil(t, result.Writes[0].Error)
}
