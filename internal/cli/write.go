package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/cli/output"
)

// writer is a session of a command that writes to a tenant.
type writer struct {
	session
	shouldWait, isDryRun, returnsIfUnreachable bool
	expectedVersion                            uint64
	// waitsForPort restricts --wait to the gateways and the host of the written port.
	waitsForPort bool
	// clearedFlags holds the value of --clear.
	clearedFlags []string
}

func (w *writer) addWriteFlags() {
	w.addRequestIDFlag()
	w.flags.BoolVar(&w.shouldWait, "wait", false, "block until the version is in force")
	w.flags.BoolVar(&w.isDryRun, "dry-run", false, "validate and print the result without saving it")
	addDecimalFlag(w.flags, &w.expectedVersion, "expected-version",
		"refuse the write unless the tenant is at this version")
}

// newWriteCommand returns a command that writes the operation that build returns
// for its argument, and prints columns of the resulting resource.
func (w *writer) newWriteCommand(
	use, short, columns string, build func(name string) (*fathomv1.Operation, error),
) *cobra.Command {
	command := w.newCommand(use, short, func(ctx context.Context, arguments []string) error {
		operation, err := build(cmp.Or(arguments...))
		if err != nil {
			return err
		}
		request := w.makeRequest([]*fathomv1.Operation{operation})
		response, err := w.sendWrite(ctx, request)
		if err != nil {
			return err
		}
		object := output.Object{}
		for _, result := range response.Results {
			_, object = getOneofField(result)
		}
		object["request_id"] = request.RequestId
		wait := &fathomv1.WaitForVersionRequest{TenantId: response.TenantId, Version: response.Version}
		if w.waitsForPort {
			wait.Ports = arguments
		}
		err = w.finishWrite(ctx, wait, object, output.Table{Columns: columns})
		w.warnAboutUnusedTags(ctx, request.Operations)
		return err
	})
	w.addWriteFlags()
	return command
}

// getOneofField returns the name and value of the one message field that is set in message.
func getOneofField(message proto.Message) (string, output.Object) {
	for name, value := range output.FromMessage(message) {
		if fields, isMessage := value.(output.Object); isMessage {
			return name, fields
		}
	}
	return "", output.Object{}
}

func (w *writer) makeRequest(operations []*fathomv1.Operation) *fathomv1.WriteRequest {
	return &fathomv1.WriteRequest{
		Tenant:          w.tenant,
		RequestId:       cmp.Or(w.requestID, client.NewRequestID()),
		Operations:      operations,
		ExpectedVersion: getOptional(&w.session, "expected-version", w.expectedVersion),
		DryRun:          w.isDryRun,
	}
}

func (w *writer) sendWrite(ctx context.Context, request *fathomv1.WriteRequest) (*fathomv1.WriteResponse, error) {
	response, err := w.client.Write(ctx, request)
	if err == nil && !request.DryRun {
		openPortCache(w.getConfigDirectory(), request.Tenant).record(response.Results)
	}
	return response, err
}

// finishWrite waits if --wait is set, and prints object with the version even if the wait fails.
func (w *writer) finishWrite(
	ctx context.Context, wait *fathomv1.WaitForVersionRequest, object output.Object, table output.Table,
) error {
	object["version"] = wait.Version
	object["dry_run"] = w.isDryRun
	summary := output.Table{Columns: "version"}
	var waitErr error
	if w.isDryRun {
		summary.Columns += " dry_run"
	} else if w.shouldWait {
		summary.Columns = waitColumns
		maps.Copy(object, output.FromMessage(&fathomv1.WaitForVersionResponse{}))
		waitErr = w.waitForVersion(ctx, wait, object)
		if waitErr != nil {
			waitErr = exitError{fmt.Errorf("saved as version %d, but %w", wait.Version, waitErr), ExitHostsPending}
		}
	}
	if table.List == "" && summary.Columns == "version" {
		table.Columns = strings.Replace(table.Columns, " version", "", 1) + " version"
		return w.printObject(object, table)
	}
	return cmp.Or(w.printObject(object, table, summary), waitErr)
}

const waitColumns = "version in_force pending_hosts pending_gateways"

// waitForVersion adds the response's fields to object, and returns an error unless the version is in force.
func (w *writer) waitForVersion(
	ctx context.Context, request *fathomv1.WaitForVersionRequest, object output.Object,
) error {
	request.Tenant = w.tenant
	request.TimeoutMs = uint32(w.timeout.Milliseconds())
	request.WaitForUnreachableHosts = !w.returnsIfUnreachable
	response, err := w.client.WaitForVersion(ctx, request)
	if err != nil {
		return fmt.Errorf("the wait failed: %w", err)
	}
	maps.Copy(object, output.FromMessage(response))
	if response.InForce {
		return nil
	}
	message := fmt.Sprintf("%d hosts and %d gateways are pending", response.PendingHostCount,
		response.PendingGatewayCount)
	const maxListedNameCount = 10
	if names := slices.Concat(response.PendingHosts, response.PendingGateways); len(names) > maxListedNameCount {
		message += ": " + strings.Join(names[:maxListedNameCount], ", ") + ", ..."
	} else if len(names) > 0 {
		message += ": " + strings.Join(names, ", ")
	}
	if len(response.UnconfirmedFenceHosts) > 0 {
		message += "; " + client.DescribeUnconfirmedFences(response.UnconfirmedFenceHosts)
	}
	return exitError{errors.New(message), ExitHostsPending}
}

func newWaitCommand() *cobra.Command {
	w := &writer{session: session{timeoutIsWait: true}}
	request := &fathomv1.WaitForVersionRequest{}
	command := w.newCommand(
		"wait",
		"Block until a tenant version is in force",
		func(ctx context.Context, _ []string) error {
			if !w.flags.Changed("version") {
				tenant, err := w.client.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: w.tenant})
				if err != nil {
					return err
				}
				request.TenantId, request.Version = tenant.Id, tenant.Version
			}
			object := output.Object{"version": request.Version}
			waitErr := w.waitForVersion(ctx, request, object)
			if _, isAnswered := object["in_force"]; !isAnswered {
				return waitErr
			}
			return cmp.Or(w.printObject(object, output.Table{Columns: waitColumns}), waitErr)
		},
	)
	w.addRequiredTenantFlag(command)
	w.flags.Lookup("timeout").Usage = "limit on the wait; 0s reports the current state"
	addDecimalFlag(w.flags, &request.Version, "version", "tenant version (default the current one)")
	w.flags.StringSliceVar(&request.Ports, "port", nil, "wait only for the gateways and the hosts of these ports")
	w.flags.BoolVar(
		&w.returnsIfUnreachable, "return-if-unreachable", false,
		"return before the timeout if every pending host is disconnected",
	)
	return command
}

func listClearableFlags(fields []kinds.FlagField) (flags []string) {
	for _, field := range fields {
		if field.IsClearable {
			flags = append(flags, field.Flag)
		}
	}
	return flags
}

func (w *writer) addClearFlag(command *cobra.Command, fields []kinds.FlagField) {
	flags := listClearableFlags(fields)
	usage := "`flags` to reset to their defaults: " + strings.Join(flags, ", ")
	w.flags.StringSliceVar(&w.clearedFlags, "clear", nil, usage)
	completeChoices(command, "clear", flags...)
}

// listUpdateFields returns the API fields whose flags are set or cleared.
func (w *writer) listUpdateFields(fields []kinds.FlagField) ([]string, error) {
	clearable := listClearableFlags(fields)
	for _, flag := range w.clearedFlags {
		if !slices.Contains(clearable, flag) || w.flags.Changed(flag) {
			return nil, newUsageError(
				"--clear %q: must be one of %s, and not also be set", flag, strings.Join(clearable, ", "),
			)
		}
	}
	var selected []string
	for _, field := range fields {
		if w.flags.Changed(field.Flag) || slices.Contains(w.clearedFlags, field.Flag) {
			selected = append(selected, field.Field)
		}
	}
	if len(selected) == 0 {
		return nil, newUsageError("no flag selects a field to update")
	}
	return selected, nil
}
