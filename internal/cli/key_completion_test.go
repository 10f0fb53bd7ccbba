package cli

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/client"
)

// rotatingController accepts every step of a rotation, and then calls afterStep.
type rotatingController struct {
	fathomv1connect.ClusterServiceClient
	status    *fathomv1.PacketKeyStatus
	stepCount int
	afterStep func(*rotatingController)
}

func (c *rotatingController) GetPacketKeyStatus(
	context.Context, *fathomv1.GetPacketKeyStatusRequest,
) (*fathomv1.PacketKeyStatus, error) {
	c.status.NextStep = []string{"add", "activate", "retire"}[c.stepCount%3]
	return c.status.CloneVT(), nil
}

func (c *rotatingController) AdvancePacketKeyRotation(
	context.Context, *fathomv1.AdvancePacketKeyRotationRequest,
) (*fathomv1.AdvancePacketKeyRotationResponse, error) {
	c.stepCount++
	c.status.Version++
	defer c.afterStep(c)
	return &fathomv1.AdvancePacketKeyRotationResponse{Version: c.status.Version}, nil
}

func runRotation(t *testing.T, timeout time.Duration, afterStep func(*rotatingController)) (exitCode, stepCount int, output string) {
	controller := &rotatingController{status: &fathomv1.PacketKeyStatus{}, afterStep: afterStep}
	var stdout strings.Builder
	s := &session{client: &client.Client{ClusterServiceClient: controller}, timeout: timeout, stdout: &stdout}
	err := s.rotatePacketKey(t.Context())
	failure, hasExitCode := errors.AsType[exitError](err)
	require.Equal(t, err != nil, hasExitCode, err)
	return failure.code, controller.stepCount, stdout.String()
}

func TestRotationNamesAHostThatMissesTheRetirement(t *testing.T) {
	exitCode, _, output := runRotation(t, 0, func(c *rotatingController) {
		c.status.PendingHosts, c.status.PendingHostCount = []string{"host-1"}, 1
	})
	require.Equal(t, ExitHostsPending, exitCode)
	require.Contains(t, output, "host-1")
}

func TestRotationWhoseKeyIsExposedFailsAfterItsTimeout(t *testing.T) {
	exitCode, stepCount, _ := runRotation(t, 0, func(c *rotatingController) { c.status.NewestKeyExposed = new(c.stepCount <= 3) })
	require.Equal(t, ExitHostsPending, exitCode)
	require.Equal(t, 3, stepCount)
}

func TestRotationNoticesAFenceOnAControllerOfAnEarlierRelease(t *testing.T) {
	exitCode, stepCount, _ := runRotation(t, time.Minute, func(c *rotatingController) {
		if c.stepCount == 1 {
			c.status.Version++
		}
	})
	require.Zero(t, exitCode)
	require.Equal(t, 6, stepCount)
}
