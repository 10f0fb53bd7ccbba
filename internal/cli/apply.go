package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"regexp"
	"strconv"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/manifest"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/model/identifier"
	"fathom.example/fathom/internal/model/input"
)

// applier is a session of fathom apply.
type applier struct {
	tenantReader
	isForced bool
	// fingerprint is that of the file. It ends each generated request ID, so that a retry can recognize its write.
	fingerprint string
}

func newApplyCommand() *cobra.Command {
	r := &applier{}
	var path string
	command := r.newCommand(
		"apply",
		"Make a tenant match a file, in one atomic write",
		func(ctx context.Context, _ []string) error {
			desired, err := r.readManifest(path)
			if err != nil {
				return newNotSavedError(fmt.Errorf("%s: %w", path, err))
			}
			r.tenant, r.fingerprint = desired.Tenant, desired.Fingerprint()
			return r.applyManifest(ctx, desired, openApplyRecord(r.client.Config(), path, desired))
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

func (r *applier) selectPortReader(desired *manifest.Manifest) portReader {
	if desired.Ports == nil {
		return r.selectPorts(nil)
	}
	return r.listPorts
}

// planChange reads the tenant, and returns it with the plan. The tenant has ID 0 if it does not exist.
func (r *applier) planChange(ctx context.Context, desired *manifest.Manifest) (*fathomv1.Tenant, *manifest.Plan, error) {
	tenant, current, err := r.readTenant(ctx, r.selectPortReader(desired))
	if connect.CodeOf(err) == connect.CodeNotFound {
		tenant, current = &fathomv1.Tenant{}, nil
	} else if err != nil {
		return nil, nil, r.convertReadError(err)
	}
	if r.flags.Changed("expected-version") && r.expectedVersion != tenant.Version {
		return nil, nil, newNotSavedError(input.NewError(input.Conflict, "expected_version", r.expectedVersion,
			"the tenant is at version %d", tenant.Version))
	}
	if exportedID := desired.GetExportedTenantID(); exportedID != 0 && exportedID != tenant.Id && !r.isForced {
		if err := r.refuseDeletedTenant(ctx, exportedID, tenant.Id); err != nil {
			return nil, nil, err
		}
	}
	computePlan := manifest.ComputeSafePlan
	if r.isForced {
		computePlan = manifest.ComputePlan
	}
	plan, err := computePlan(current, desired)
	if err != nil {
		return nil, nil, newNotSavedError(err)
	}
	return tenant, plan, nil
}

var errTenantDeleted = newNotSavedError(errors.New(
	"exported.tenant_id: the exported tenant has been deleted; use --force to apply the file regardless"))

// refuseDeletedTenant accepts the ID of a tenant that exists under another name, or that this cluster never had, so
// that an export can be copied.
func (r *applier) refuseDeletedTenant(ctx context.Context, tenantID, currentID uint64) error {
	// Only a wait selects a tenant by ID. It accepts any version of a deleted one.
	_, err := r.client.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{TenantId: tenantID, Version: math.MaxUint64})
	switch code := connect.CodeOf(err); {
	case err == nil, code == connect.CodeFailedPrecondition:
		return errTenantDeleted
	case code == connect.CodePermissionDenied && identifier.IsIssuedBefore(tenantID, currentID):
		// Tenants of one name are in one shard.
		return fmt.Errorf("%w (or it is another tenant, which the token cannot see)", errTenantDeleted)
	case code == connect.CodeOutOfRange, code == connect.CodeNotFound, code == connect.CodePermissionDenied:
		return nil
	default:
		return r.convertReadError(err)
	}
}

// convertReadError allows for an earlier command with the same --request-id, which may have saved the write.
func (r *applier) convertReadError(err error) error {
	if r.requestID != "" {
		return newOutcomeUnknownError(err)
	}
	return newNotSavedError(err)
}

// errPlanOutdated means that another writer has changed a resource that the plan changes.
var errPlanOutdated = newNotSavedError(errors.New("the tenant changed during each attempt; " + ignoreWritesHint))

// savePlan makes request conditional on a version at which the resources that plan changes are as it found them.
// Reading only those takes far less time than reading a large tenant, so other writes rarely intervene.
func (r *applier) savePlan(
	ctx context.Context, tenant *fathomv1.Tenant, plan *manifest.Plan, request *fathomv1.WriteRequest,
) (*fathomv1.WriteResponse, error) {
	request.ExpectedTenantId = tenant.Id
	if request.ExpectedVersion != nil || r.ignoresConcurrentWrites {
		return r.sendWrite(ctx, request)
	}
	for range maxConflictAttemptCount {
		if tenant.Id != 0 {
			latestTenant, latest, err := r.readTenant(ctx, r.selectPorts(plan.ListChangedPorts()))
			if err != nil {
				return nil, r.convertReadError(err)
			}
			if !plan.IsValidFor(latest) {
				break
			}
			tenant = latestTenant
		}
		request.ExpectedVersion = &tenant.Version
		response, err := r.sendWrite(ctx, request)
		// Another expected version is another write, so it cannot reuse --request-id.
		if !errors.Is(err, client.ErrNotSaved) || connect.CodeOf(err) != connect.CodeAborted || r.requestID != "" {
			return response, err
		}
		request.RequestId = client.NewRequestID() + r.fingerprint
	}
	return nil, errPlanOutdated
}

// saveManifest returns the plan and the result of its write. If nothing differs, the result has a version that includes
// every change that the comparison saw, and requestID is that of the command line.
func (r *applier) saveManifest(
	ctx context.Context, desired *manifest.Manifest,
) (_ *manifest.Plan, _ *fathomv1.WriteResponse, requestID string, _ error) {
	for range maxConflictAttemptCount {
		tenant, plan, err := r.planChange(ctx, desired)
		if err != nil {
			return nil, nil, "", err
		}
		if len(plan.Operations) == 0 {
			return plan, &fathomv1.WriteResponse{TenantId: tenant.Id, Version: r.latestVersion}, r.requestID, nil
		}
		request := r.makeRequest(plan.Operations)
		request.RequestId = cmp.Or(r.requestID, request.RequestId+r.fingerprint)
		response, err := r.savePlan(ctx, tenant, plan, request)
		if err == nil {
			return plan, response, request.RequestId, nil
		}
		if !errors.Is(err, errPlanOutdated) {
			return nil, nil, "", explainOperationIndex(err, plan.Operations)
		}
	}
	return nil, nil, "", errPlanOutdated
}

var changesTable = output.Table{List: "changes", Columns: "action kind name details"}

func (r *applier) applyManifest(ctx context.Context, desired *manifest.Manifest, record applyRecord) error {
	desired.Exported = record.loadBaseline()
	plan, response, requestID, err := r.saveManifest(ctx, desired)
	isRetry := r.requestID != ""
	if !r.isDryRun && (err != nil && isRetry || err == nil && len(plan.Operations) == 0) {
		// This command has saved nothing, so only reads show the outcome of an earlier one.
		requestID = r.requestID
		if err != nil {
			plan, response, err = r.resolveRetry(ctx, desired, err)
		} else if isRetry {
			response.Version = cmp.Or(r.findEarlierVersion(ctx, plan, desired), response.Version)
		}
		if err == nil {
			err = r.confirmEarlierWrites(ctx)
		}
	}
	if err != nil {
		return err
	}
	if count := plan.CountKeptPorts(); count > 0 {
		r.printWarning("%d ports that other writers changed differ from the file; --force overwrites them", count)
	}
	if !r.isDryRun {
		if err := r.updateRecord(ctx, record, desired, plan, response); err != nil {
			r.printWarning("the next edit of this file needs a new export: %v", err)
		}
	}
	object := output.Object{
		"tenant": desired.Tenant, "changes": describeDifferences(plan.Differences), "request_id": requestID,
	}
	wait := &fathomv1.WaitForVersionRequest{TenantId: response.TenantId, Version: response.Version}
	err = r.finishWrite(ctx, wait, object, changesTable)
	r.warnAboutUnusedTags(ctx, plan.Operations)
	return err
}

// updateRecord saves the baseline that follows the write of plan.
func (r *applier) updateRecord(
	ctx context.Context, record applyRecord, desired *manifest.Manifest, plan *manifest.Plan, write *fathomv1.WriteResponse,
) (readErr error) {
	results := write.Results
	if write.ResultsOmitted && record.paths != nil && desired.Exported != nil {
		results, readErr = r.readOmittedResults(ctx, plan, write)
	}
	return cmp.Or(record.saveBaseline(plan.Advance(desired, write.TenantId, results)), readErr)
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
