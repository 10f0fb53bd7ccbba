// Package kinds describes each kind of tenant resource to the CLI: its columns, its commands and their flags, and its
// section in the files of apply and export. Each kind has one file, and an element in All.
package kinds

import (
	"context"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

// All has every kind. One that has a Section follows the others with a Section that it refers to.
var All = []*Kind{Subnet, Port, Rule, PublicAddress, NAT, LoadBalancer, Route}

// Kind is a kind of named resource that belongs to a tenant.
type Kind struct {
	// Name and Plural are in snake_case, as in the API. Commands and flags have hyphens instead.
	Name, Plural string
	// Description is a plural noun phrase for help texts.
	Description string
	// Columns lists the fields that a table shows, separated by spaces.
	Columns string
	// DetailList names a list field that get shows as a second table, with DetailColumns. It may be empty.
	DetailList, DetailColumns string
	Get                       GetFunc
	List                      ListFunc
	// SelectQuotaField returns the field that the flag --max-PLURAL sets.
	SelectQuotaField func(*fathomv1.Quota) *uint32
	// Writes has the commands other than get and list. It is empty for ports, whose commands package cli defines.
	Writes []Write
	// Section is nil for subnets, ports and rules, whose interdependent plans package manifest computes.
	Section *Section
}

// FormatForCommandLine converts a name in snake_case to that of a command or flag.
func FormatForCommandLine(name string) string { return strings.ReplaceAll(name, "_", "-") }

// Page is the response of a list call.
type Page interface {
	proto.Message
	GetNextPageToken() string
}

// GetFunc reads one resource.
type GetFunc func(*client.Client, context.Context, *fathomv1.GetRequest) (proto.Message, error)

// ListFunc reads one page, whose field Kind.Plural has the resources.
type ListFunc func(*client.Client, context.Context, *fathomv1.ListRequest) (Page, error)

func adaptGet[M proto.Message](get func(*client.Client, context.Context, *fathomv1.GetRequest) (M, error)) GetFunc {
	return func(fathom *client.Client, ctx context.Context, request *fathomv1.GetRequest) (proto.Message, error) {
		return get(fathom, ctx, request)
	}
}

func adaptList[P Page](list func(*client.Client, context.Context, *fathomv1.ListRequest) (P, error)) ListFunc {
	return func(fathom *client.Client, ctx context.Context, request *fathomv1.ListRequest) (Page, error) {
		return list(fathom, ctx, request)
	}
}

// Write is the command "KIND VERB NAME --tenant TENANT", which writes one operation.
type Write struct {
	Verb, Summary string
	// Define adds the command's own flags.
	Define func(Command) BuildFunc
}

// BuildFunc returns the operation for the argument NAME, after the flags have been parsed.
type BuildFunc func(name string) (*fathomv1.Operation, error)

// Command is a write command that is being defined. It already has the flags of every write.
type Command interface {
	// GetCobraCommand gives access to the flags and their constraints.
	GetCobraCommand() *cobra.Command
	// AddDecimalFlag adds a number that, unlike pflag's, is never octal.
	AddDecimalFlag(value *uint32, name, usage string)
	// RequireFlags makes flags mandatory.
	RequireFlags(names ...string)
	// CompleteChoices makes the shell offer fixed values for flag.
	CompleteChoices(flag string, choices ...string)
	// CompleteNames makes the shell offer the names of the tenant's resources of kind for flag.
	CompleteNames(flag string, kind *Kind)
	// AddUpdateFields adds --clear, and returns a function that lists the API fields whose flags are set or cleared.
	AddUpdateFields(fields ...FlagField) func() ([]string, error)
	// IsCleared reports whether --clear names flag.
	IsCleared(flag string) bool
}

// FlagField pairs a flag of an update command with the API field that it replaces.
type FlagField struct {
	Flag, Field string
	IsClearable bool
}

// newDeletionWrite returns the command "delete", which has no flags of its own.
func newDeletionWrite(summary string, buildDeletion func(name string) *fathomv1.Operation) Write {
	return Write{"delete", summary, func(Command) BuildFunc {
		return func(name string) (*fathomv1.Operation, error) { return buildDeletion(name), nil }
	}}
}
