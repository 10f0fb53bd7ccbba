package cli

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

// Changes of membership have no request ID, and their commands no such flag.
func TestUnknownOutcomeWithoutRequestIDSuggestsNoFlag(t *testing.T) {
	cause := connect.NewError(connect.CodeUnavailable, nil)
	root := &cobra.Command{RunE: func(*cobra.Command, []string) error {
		return &client.WriteError{Outcome: fathomv1.Outcome_OUTCOME_UNKNOWN, Cause: cause}
	}}
	var output strings.Builder
	root.SetArgs([]string{})
	root.SetOut(&output)
	root.SetErr(&output)

	require.Equal(t, ExitOutcomeUnknown, Execute(t.Context(), root))
	require.NotContains(t, output.String(), "--request-id")
}
