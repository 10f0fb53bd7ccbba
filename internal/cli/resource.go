package cli

import (
	"context"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/output"
)

// resourceKind describes subnets, ports, rules or routes to the commands that they share.
type resourceKind struct {
	noun, columns string
	get           func(*session, context.Context, *fathomv1.GetRequest) (proto.Message, error)
	fetchPage     func(*session, context.Context, uint32, string) (pageResponse, error)
}

func (k resourceKind) getListField() string { return k.noun + "s" }

func (k resourceKind) bindFetch(s *session) pageFunc {
	return func(ctx context.Context, size uint32, token string) (pageResponse, error) {
		return k.fetchPage(s, ctx, size, token)
	}
}

func (k resourceKind) newGetCommand() *cobra.Command {
	s := &session{}
	command := s.newCommand("get NAME", "Show a "+k.noun, func(ctx context.Context, arguments []string) error {
		request := &fathomv1.GetRequest{Tenant: s.tenant, Name: arguments[0]}
		return s.printResponse(output.Table{Columns: k.columns})(k.get(s, ctx, request))
	})
	s.addRequiredTenantFlag(command)
	command.ValidArgsFunction = s.completeNames(k.getListField(), k.bindFetch(s))
	return command
}

func (k resourceKind) getListTable() output.Table {
	return output.Table{List: k.getListField(), Columns: k.columns}
}

func (k resourceKind) newListCommand() *cobra.Command {
	s := &session{}
	command := s.newListCommand("List a tenant's "+k.getListField(), k.getListTable(), k.bindFetch(s))
	s.addRequiredTenantFlag(command)
	return command
}

// newWriteCommand returns the command "verb NAME --tenant TENANT".
func (k resourceKind) newWriteCommand(
	w *writer, verb, short string, build func(name string) (*fathomv1.Operation, error),
) *cobra.Command {
	command := w.newWriteCommand(verb+" NAME", short, k.columns, build)
	w.addRequiredTenantFlag(command)
	if verb != "create" {
		command.ValidArgsFunction = w.completeNames(k.getListField(), k.bindFetch(&w.session))
	}
	return command
}
