package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/cli/output"
)

// newResourceCommands returns the group of commands of each kind that defines its own.
func newResourceCommands() (groups []*cobra.Command) {
	for _, kind := range kinds.All {
		if len(kind.Writes) == 0 {
			continue
		}
		group := newGroupCommand(kinds.FormatForCommandLine(kind.Name), "Manage "+kind.Description,
			newResourceGetCommand(kind), newResourceListCommand(kind))
		for _, write := range kind.Writes {
			var build kinds.BuildFunc
			w := &writer{}
			command := w.newResourceWriteCommand(kind, write.Verb, write.Summary, func(name string) (*fathomv1.Operation, error) {
				return build(name)
			})
			build = write.Define(definedCommand{w, command})
			group.AddCommand(command)
		}
		groups = append(groups, group)
	}
	return groups
}

// formatWords converts a name in snake_case to words.
func formatWords(name string) string { return strings.ReplaceAll(name, "_", " ") }

// makeResourceFetcher returns a function that reads a page of the resources of the session's tenant.
func (s *session) makeResourceFetcher(kind *kinds.Kind) pageFunc {
	return func(ctx context.Context, size uint32, token string) (pageResponse, error) {
		return kind.List(s.client, ctx, s.makeListRequest(size, token))
	}
}

func newResourceGetCommand(kind *kinds.Kind) *cobra.Command {
	s := &session{}
	summary := "Show a " + formatWords(kind.Name)
	if strings.ContainsAny(kind.Name[:1], "aeio") {
		summary = "Show an " + formatWords(kind.Name)
	}
	command := s.newCommand("get NAME", summary, func(ctx context.Context, arguments []string) error {
		request := &fathomv1.GetRequest{Tenant: s.tenant, Name: arguments[0]}
		tables := []output.Table{{Columns: kind.Columns}}
		if kind.DetailList != "" {
			tables = append(tables, output.Table{List: kind.DetailList, Columns: kind.DetailColumns})
		}
		return s.printResponse(tables...)(kind.Get(s.client, ctx, request))
	})
	s.addRequiredTenantFlag(command)
	command.ValidArgsFunction = s.completeNames(kind.Plural, s.makeResourceFetcher(kind))
	return command
}

func getListTable(kind *kinds.Kind) output.Table {
	return output.Table{List: kind.Plural, Columns: kind.Columns}
}

func newResourceListCommand(kind *kinds.Kind) *cobra.Command {
	s := &session{}
	command := s.newListCommand("List a tenant's "+formatWords(kind.Plural), getListTable(kind), s.makeResourceFetcher(kind))
	s.addRequiredTenantFlag(command)
	return command
}

// newResourceWriteCommand returns the command "verb NAME --tenant TENANT".
func (w *writer) newResourceWriteCommand(kind *kinds.Kind, verb, short string, build kinds.BuildFunc) *cobra.Command {
	command := w.newWriteCommand(verb+" NAME", short, kind.Columns, build)
	w.addRequiredTenantFlag(command)
	if verb != "create" {
		command.ValidArgsFunction = w.completeNames(kind.Plural, w.makeResourceFetcher(kind))
	}
	return command
}

// definedCommand implements kinds.Command.
type definedCommand struct {
	writer  *writer
	command *cobra.Command
}

func (d definedCommand) GetCobraCommand() *cobra.Command { return d.command }

func (d definedCommand) AddDecimalFlag(value *uint32, name, usage string) {
	addDecimalFlag(d.writer.flags, value, name, usage)
}

func (d definedCommand) RequireFlags(names ...string) { requireFlags(d.command, names...) }

func (d definedCommand) CompleteChoices(flag string, choices ...string) {
	completeChoices(d.command, flag, choices...)
}

func (d definedCommand) CompleteNames(flag string, kind *kinds.Kind) {
	d.writer.completeFlag(d.command, flag, kind.Plural, d.writer.makeResourceFetcher(kind))
}

func (d definedCommand) AddUpdateFields(fields ...kinds.FlagField) func() ([]string, error) {
	d.writer.addClearFlag(d.command, fields)
	return func() ([]string, error) { return d.writer.listUpdateFields(fields) }
}

func (d definedCommand) IsCleared(flag string) bool {
	return slices.Contains(d.writer.clearedFlags, flag)
}
