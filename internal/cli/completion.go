package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/model/input"
)

// completionTimeout keeps the shell responsive when the cluster is unreachable.
const completionTimeout = time.Second

func completeChoices(command *cobra.Command, flag string, choices ...string) {
	cobra.CheckErr(
		command.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)),
	)
}

func (s *session) completeFlag(command *cobra.Command, flag, listField string, fetch pageFunc) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flag, s.completeNames(listField, fetch)))
}

// completeNames offers the names in listField of the first page. The shell filters them.
func (s *session) completeNames(listField string, fetch pageFunc) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
		if s.connect() != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer s.client.Close()
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		var names []cobra.Completion
		if page, err := fetch(ctx, input.MaxPageSize, ""); err == nil {
			for _, item := range output.FromMessage(page)[listField].([]any) {
				names = append(names, item.(output.Object)["name"].(string))
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}
