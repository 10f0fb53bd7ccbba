package cli

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/client"
)

// refusingController lists no process that blocks "activate", but refuses the first refusalCount steps.
type refusingController struct {
	fathomv1connect.ClusterServiceClient
	refusalCount, callCount int
}

func (*refusingController) GetCertificateStatus(
	context.Context, *fathomv1.GetCertificateStatusRequest,
) (*fathomv1.CertificateStatus, error) {
	return &fathomv1.CertificateStatus{NextStep: "activate"}, nil
}

func (c *refusingController) UpdateCertificatePolicy(
	context.Context, *fathomv1.UpdateCertificatePolicyRequest,
) (*fathomv1.UpdateCertificatePolicyResponse, error) {
	if c.callCount++; c.callCount > c.refusalCount {
		return &fathomv1.UpdateCertificatePolicyResponse{}, nil
	}
	cause := connect.NewError(connect.CodeFailedPrecondition, errors.New("a process has not completed the step before it"))
	return nil, &client.WriteError{Outcome: fathomv1.Outcome_OUTCOME_REFUSED, Cause: cause}
}

func TestAuthorityStepIsRepeatedUntilItsTimeout(t *testing.T) {
	const attemptCount = 6
	for name, testCase := range map[string]struct {
		step, requestID                 string
		refusalCount, expectedCallCount int
	}{
		"one refusal":       {"activate", "", 1, 2},
		"permanent refusal": {"activate", "", 100, attemptCount},
		"explicit ID":       {"activate", "1", 1, 1},
		"wrong step":        {"retire", "", 1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			controller := &refusingController{refusalCount: testCase.refusalCount}
			s := &session{
				client: &client.Client{ClusterServiceClient: controller}, stdout: io.Discard,
				timeout: time.Duration(attemptCount-1) * keyPollInterval, requestID: testCase.requestID,
			}
			err := s.advanceAuthority(t.Context(), testCase.step)
			require.Equal(t, testCase.expectedCallCount, controller.callCount, name)
			require.Equal(t, controller.callCount <= controller.refusalCount, errors.Is(err, client.ErrRefused), name)
		})
	}
}
