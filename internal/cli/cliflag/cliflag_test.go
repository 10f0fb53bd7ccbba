package cliflag

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestRequiredOutputFlagIsValidatedAndNormalized(t *testing.T) {
	var format OutputFormat
	command := &cobra.Command{}
	command.Flags().Var(&format, "output", "")
	MarkRequired(command, "output")
	require.ErrorContains(t, command.ValidateRequiredFlags(), `"output" not set`)
	require.ErrorContains(t, command.ParseFlags([]string{"--output", "yaml"}), "must be table or json")
	require.NoError(t, command.ParseFlags([]string{"--output", " JSON "}))
	require.Equal(t, "json", format.String())
	require.NoError(t, command.ValidateRequiredFlags())
}
