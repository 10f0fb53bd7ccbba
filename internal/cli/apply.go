package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/manifest"
	"fathom.example/fathom/internal/cli/output"
)

// maxConflictAttemptCount bounds the attempts of apply and export while others write to the tenant.
const maxConflictAttemptCount = 5

const (
	ignoreWritesFlag = "ignore-concurrent-writes"
	ignoreWritesHint = "repeat the command, or use --" + ignoreWritesFlag
)

// tenantReader reads whole tenants.
type tenantReader struct {
	writer
	ignoresConcurrentWrites bool
	isForced                bool
	// omitsPorts is set if the ports, which may be many, are not needed.
	omitsPorts bool
}

func (r *tenantReader) addIgnoreWritesFlag() {
	r.flags.BoolVar(
		&r.ignoresConcurrentWrites, ignoreWritesFlag, false,
		"proceed even if the tenant's version changes while it is read",
	)
}

// readTenant returns the tenant, read first, and then its resources.
func (r *tenantReader) readTenant(ctx context.Context) (*fathomv1.Tenant, *manifest.Manifest, error) {
	tenant, err := r.client.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: r.tenant})
	if err != nil {
		return nil, nil, err
	}
	lists := []pageResponse{nil, nil, nil, &fathomv1.ListPortsResponse{}}
	fetchers := []pageFunc{r.fetchSubnets, r.fetchRules, r.fetchRoutes}
	if !r.omitsPorts {
		fetchers = append(fetchers, r.fetchPorts)
	}
	for i, fetch := range fetchers {
		lists[i], err = fetchAllPages(ctx, fetch)
		if err != nil {
			return nil, nil, err
		}
	}
	return tenant, manifest.FromResources(tenant.Name,
		lists[0].(*fathomv1.ListSubnetsResponse).Subnets, lists[3].(*fathomv1.ListPortsResponse).Ports,
		lists[1].(*fathomv1.ListRulesResponse).Rules, lists[2].(*fathomv1.ListRoutesResponse).Routes), nil
}

// readConsistently is readTenant, repeated until the tenant's version is the same before and after.
func (r *tenantReader) readConsistently(ctx context.Context) (*fathomv1.Tenant, *manifest.Manifest, error) {
	for range maxConflictAttemptCount {
		before, content, err := r.readTenant(ctx)
		if err != nil || r.ignoresConcurrentWrites {
			return before, content, err
		}
		after, err := r.client.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: r.tenant})
		if err != nil || after.Id == before.Id && after.Version == before.Version {
			return before, content, err
		}
	}
	return nil, nil, fmt.Errorf(
		"tenant %q changed during each of %d reads; %s", r.tenant, maxConflictAttemptCount, ignoreWritesHint,
	)
}

func newTenantExportCommand() *cobra.Command {
	r := &tenantReader{}
	command := r.newCommand(
		"export NAME",
		"Print a tenant in the format of `fathom apply`",
		func(ctx context.Context, arguments []string) error {
			r.tenant = arguments[0]
			_, content, err := r.readConsistently(ctx)
			if err != nil {
				return err
			}
			if r.format != "json" {
				return content.WriteYAML(r.stdout)
			}
			values, err := content.ToMap()
			if err != nil {
				return err
			}
			return r.printObject(values)
		},
	)
	r.addIgnoreWritesFlag()
	command.ValidArgsFunction = r.completeNames("tenants", r.fetchTenants)
	return command
}

func newApplyCommand() *cobra.Command {
	r := &tenantReader{}
	var path string
	command := r.newCommand(
		"apply",
		"Make a tenant match a file, in one atomic write",
		func(ctx context.Context, _ []string) error {
			desired, err := r.readManifest(path)
			if err != nil {
				return newNotSavedError(fmt.Errorf("%s: %w", path, err))
			}
			r.tenant = desired.Tenant
			for attemptCount := 1; ; attemptCount++ {
				err := r.applyManifest(ctx, desired)
				// Another plan is another write, so it cannot reuse a request ID or an expected version.
				if !errors.Is(err, client.ErrNotSaved) || connect.CodeOf(err) != connect.CodeAborted ||
					r.requestID != "" || r.flags.Changed("expected-version") {
					return err
				}
				if attemptCount == maxConflictAttemptCount {
					return fmt.Errorf("%w; %s", err, ignoreWritesHint)
				}
			}
		},
	)
	command.Long = "Make a tenant match a YAML or JSON file, in one atomic write. Resources missing from\n" +
		"a section are deleted; a missing section is left alone. If nothing differs, nothing\n" +
		"is written. --dry-run shows the difference."
	r.flags.StringVarP(&path, "file", "f", "", "`path` of the file, or - for standard input")
	r.flags.BoolVar(&r.isForced, "force", false,
		"delete or move bound ports, and overwrite changes made since the export")
	requireFlags(command, "file")
	r.addWriteFlags()
	r.addIgnoreWritesFlag()
	return command
}

func newNotSavedError(err error) error {
	return exitError{fmt.Errorf("not saved: %w", err), ExitNotSaved}
}

func (s *session) readManifest(path string) (*manifest.Manifest, error) {
	if path == "-" {
		return manifest.Parse(s.stdin)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return manifest.Parse(file)
}

func (r *tenantReader) applyManifest(ctx context.Context, desired *manifest.Manifest) error {
	r.omitsPorts = desired.Ports == nil
	tenant, current, err := r.readConsistently(ctx)
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		if r.requestID != "" {
			return exitError{fmt.Errorf("outcome unknown: %w", err), ExitOutcomeUnknown}
		}
		return newNotSavedError(err)
	}
	if err != nil {
		tenant = &fathomv1.Tenant{}
		current = nil
	}
	plan, err := manifest.ComputePlan(current, desired)
	if err == nil && !r.isForced {
		err = plan.CheckConflicts(current, desired)
	}
	if err != nil {
		return newNotSavedError(err)
	}
	wait := &fathomv1.WaitForVersionRequest{TenantId: tenant.Id, Version: tenant.Version}
	object := output.Object{"tenant": desired.Tenant, "changes": describeDifferences(plan.Differences)}
	if len(plan.Operations) > 0 {
		request := r.makeRequest(plan.Operations)
		if request.ExpectedVersion == nil && !r.ignoresConcurrentWrites {
			request.ExpectedVersion = &tenant.Version
		}
		response, err := r.sendWrite(ctx, request)
		if err != nil {
			return explainOperationIndex(err, plan.Operations)
		}
		wait.TenantId = response.TenantId
		wait.Version = response.Version
		object["request_id"] = request.RequestId
	}
	return r.finishWrite(ctx, wait, object, output.Table{List: "changes", Columns: "action kind name details"})
}

var operationIndexPattern = regexp.MustCompile(`operations\[(\d+)\]`)

// explainOperationIndex names the operation that a refusal refers to, because its index is not in the file.
func explainOperationIndex(err error, operations []*fathomv1.Operation) error {
	match := operationIndexPattern.FindStringSubmatch(err.Error())
	if match == nil {
		return err
	}
	index, parseErr := strconv.Atoi(match[1])
	if parseErr != nil || index >= len(operations) {
		return err
	}
	kind, fields := getOneofField(operations[index])
	return fmt.Errorf("%w (%s is %s %v)", err, match[0], kind, cmp.Or(flattenField(fields, "rule")["name"], ""))
}

func describeDifferences(differences []manifest.Difference) []any {
	rows := make([]any, 0, len(differences))
	for _, difference := range differences {
		rows = append(rows, output.Object{
			"action":  difference.Action,
			"kind":    difference.Kind,
			"name":    difference.Name,
			"details": difference.Details,
		})
	}
	return rows
}
