package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// maxSuggestionDistance is the edit distance within which a subcommand is suggested for an unknown one.
const maxSuggestionDistance = 2

// checkArguments requires one argument for each word of the command's Use after the first. A last
// word that ends in "..." takes any further ones.
func checkArguments(command *cobra.Command, arguments []string) error {
	names := strings.Fields(command.Use)[1:]
	switch {
	case len(arguments) < len(names):
		return fmt.Errorf("missing argument %s", strings.TrimSuffix(names[len(arguments)], "..."))
	case len(arguments) > len(names) && !strings.HasSuffix(command.Use, "..."):
		return fmt.Errorf("unexpected argument %q: the usage is '%s'", arguments[len(names)], command.UseLine())
	}
	return nil
}

// refuseUnknownSubcommand is the argument check of a group of commands.
func refuseUnknownSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	err := fmt.Errorf("unknown command %q for %q", arguments[0], command.CommandPath())
	command.SuggestionsMinimumDistance = maxSuggestionDistance
	if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return fmt.Errorf("%w; did you mean %s?", err, strings.Join(suggestions, " or "))
	}
	return err
}
