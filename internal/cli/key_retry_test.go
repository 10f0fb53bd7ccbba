package cli

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/client"
)

// disagreeingControllers report no blocker, and answer the steps of a rotation with codes.
type disagreeingControllers struct {
	fathomv1connect.ClusterServiceClient
	codes []connect.Code
}

func (*disagreeingControllers) GetPacketKeyStatus(
	context.Context, *fathomv1.GetPacketKeyStatusRequest,
) (*fathomv1.PacketKeyStatus, error) {
	return &fathomv1.PacketKeyStatus{NextStep: "activate"}, nil
}

func (c *disagreeingControllers) AdvancePacketKeyRotation(
	context.Context, *fathomv1.AdvancePacketKeyRotationRequest,
) (*fathomv1.AdvancePacketKeyRotationResponse, error) {
	code := c.codes[0]
	c.codes = c.codes[1:]
	return nil, &client.WriteError{Cause: connect.NewError(code, errors.New("refused"))}
}

func TestRotationRepeatsAStepThatAnotherControllerFindsBlocked(t *testing.T) {
	controllers := &disagreeingControllers{codes: []connect.Code{
		connect.CodeFailedPrecondition, connect.CodeAborted, connect.CodePermissionDenied,
	}}
	s := &session{client: &client.Client{ClusterServiceClient: controllers}, timeout: time.Minute}
	failure, _ := errors.AsType[exitError](s.rotatePacketKey(t.Context()))
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(failure.error))
}
