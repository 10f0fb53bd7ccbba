package cli

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/model/feature"
)

// finalizedController has reached its own latest feature version.
type finalizedController struct {
	fathomv1connect.ClusterServiceClient
	version feature.Version
}

func (c finalizedController) FinalizeUpgrade(
	context.Context, *fathomv1.FinalizeUpgradeRequest,
) (*fathomv1.FinalizeUpgradeResponse, error) {
	return &fathomv1.FinalizeUpgradeResponse{FeatureVersion: uint32(c.version)}, nil
}

func TestFinalizeFailsOnAControllerOfAnEarlierRelease(t *testing.T) {
	s := &session{client: &client.Client{ClusterServiceClient: finalizedController{version: feature.Latest}}, stdout: io.Discard}
	require.NoError(t, s.finalizeUpgrade(t.Context(), nil))
	s.client.ClusterServiceClient = finalizedController{version: feature.Latest - 1}
	require.ErrorContains(t, s.finalizeUpgrade(t.Context(), nil), "earlier release")
}

func TestIncompleteListHasAWarning(t *testing.T) {
	for _, isIncomplete := range []bool{false, true} {
		var stderr strings.Builder
		s := &session{stdout: io.Discard, stderr: &stderr}
		page := &fathomv1.ListAuditRecordsResponse{Incomplete: isIncomplete}
		require.NoError(t, s.printPage(output.Table{List: "records", Columns: "version"})(page, nil))
		require.Equal(t, isIncomplete, strings.Contains(stderr.String(), "incomplete"))
	}
}
