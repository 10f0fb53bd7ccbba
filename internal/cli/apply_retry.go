package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/manifest"
	"fathom.example/fathom/internal/model/input"
)

// maxRetryInterval bounds the search for an earlier attempt, which starts at the tenant's newest audit record.
const maxRetryInterval = time.Hour

func newOutcomeUnknownError(err error) error {
	return exitError{fmt.Errorf("outcome unknown: %w", err), ExitOutcomeUnknown}
}

// resolveRetry returns the outcome of a command with --request-id whose own attempt ended with failure. An earlier
// command may have saved the file. The controllers cannot recognize the retry, because it has another plan.
func (r *applier) resolveRetry(
	ctx context.Context, desired *manifest.Manifest, failure error,
) (*manifest.Plan, *fathomv1.WriteResponse, error) {
	if exit, _ := errors.AsType[exitError](failure); exit.code == ExitOutcomeUnknown ||
		errors.Is(failure, client.ErrOutcomeUnknown) && connect.CodeOf(failure) != connect.CodeInvalidArgument {
		return nil, nil, failure
	}
	tenant, current, err := r.readTenant(ctx, r.selectPortReader(desired))
	isRequestIDUsed := strings.Contains(failure.Error(), "request_id: already used")
	hasExisted := errors.Is(failure, errTenantDeleted) || r.expectedVersion != 0 || isRequestIDUsed
	if connect.CodeOf(err) == connect.CodeNotFound && !hasExisted {
		return nil, nil, failure
	}
	if err != nil {
		return nil, nil, newOutcomeUnknownError(err)
	}
	records, err := r.listRecordsSince(ctx, r.hasRequestID)
	_, wasSent := errors.AsType[*client.WriteError](failure)
	switch {
	case err != nil:
		return nil, nil, newOutcomeUnknownError(fmt.Errorf("%w; this attempt: %s", err, failure.Error()))
	case records == nil && r.ignoresConcurrentWrites && !wasSent:
		return nil, nil, newOutcomeUnknownError(errors.New("an earlier attempt may still arrive; this one: " + failure.Error()))
	case records == nil && (isRequestIDUsed || errors.Is(failure, errTenantDeleted)):
		return nil, nil, newOutcomeUnknownError(errors.New(
			"an earlier attempt may have changed a deleted tenant of this name; this one: " + failure.Error()))
	case records == nil:
		return nil, nil, failure
	case records[0].Version > tenant.Version:
		return r.resolveRetry(ctx, desired, failure) // The write arrived during the read.
	}
	plan, err := r.recoverPlan(current, desired, records)
	if err == nil && len(records) > 1 {
		r.printWarning("an earlier attempt saved the file as version %d; the tenant has changed since", records[0].Version)
	}
	return plan, &fathomv1.WriteResponse{TenantId: records[0].TenantId, Version: records[0].Version}, err
}

func (r *applier) hasRequestID(record *fathomv1.AuditRecord) bool {
	return record.RequestId == input.Trim(r.requestID)
}

// findEarlierVersion returns the version at which an earlier command with --request-id saved desired, or 0 if none is known.
// plan has no operations.
func (r *applier) findEarlierVersion(ctx context.Context, plan *manifest.Plan, desired *manifest.Manifest) uint64 {
	records, err := r.listRecordsSince(ctx, r.hasRequestID)
	if records == nil {
		if err != nil {
			r.printWarning("the version may be later than that of an earlier attempt: %v", err)
		}
		return 0
	}
	// The tenant matches the file, so the write counts as its apply unless it is known to differ.
	if _, err := r.recoverPlan(plan.GetCurrent(), desired, records); errors.Is(err, manifest.ErrOtherContent) {
		return 0
	}
	return records[0].Version
}

// confirmEarlierWrites returns nil once the tenant's writes are as safe as acknowledged ones. Reads also show a write that
// no controller has recorded beside its credentials, and whose loss in a rollback would go unnoticed. A refusal by the
// shard is recorded like any other result, and covers the log before it, so this sends a write that no version permits.
func (r *applier) confirmEarlierWrites(ctx context.Context) error {
	_, err := r.client.Write(ctx, &fathomv1.WriteRequest{
		Tenant:          r.tenant,
		RequestId:       client.NewRequestID(),
		ExpectedVersion: new(uint64(math.MaxUint64)),
		Operations:      []*fathomv1.Operation{{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: "none"}}}},
	})
	switch connect.CodeOf(err) {
	case connect.CodeAborted, connect.CodeNotFound:
		return nil
	case connect.CodePermissionDenied:
		return nil // A token that may only read can confirm nothing, and has made no earlier attempt.
	}
	// The failure would advise a retry with the request ID of this write, instead of the command's.
	if failure, ok := errors.AsType[*client.WriteError](err); ok {
		err = errors.New(failure.Cause.Message())
	}
	advice := "repeat the command"
	if r.requestID != "" {
		advice += fmt.Sprintf(" with --request-id %q", r.requestID)
	}
	return newOutcomeUnknownError(fmt.Errorf("the tenant has the file's changes, but they are not confirmed; %s: %s", advice, fmt.Sprint(err)))
}

func decodeOperations(records []*fathomv1.AuditRecord) (operations []*fathomv1.Operation, _ error) {
	for _, record := range records {
		for _, change := range record.Changes {
			operation := &fathomv1.Operation{}
			if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal([]byte(change), operation); err != nil {
				return nil, err
			}
			operations = append(operations, operation)
		}
	}
	return operations, nil
}

// readOmittedResults returns the ports that write saved for plan, and marks in plan those that later writes have changed.
func (r *applier) readOmittedResults(
	ctx context.Context, plan *manifest.Plan, write *fathomv1.WriteResponse,
) (results []*fathomv1.OperationResult, _ error) {
	ports, err := r.selectPorts(plan.ListChangedPorts())(ctx)
	if err != nil || len(plan.ListChangedPorts()) == 0 {
		return nil, err
	}
	records, err := r.listRecordsSince(ctx, func(record *fathomv1.AuditRecord) bool {
		return record.TenantId == write.TenantId && record.Version == write.Version
	})
	if err != nil || records == nil {
		return nil, cmp.Or(err, fmt.Errorf("version %d has no audit record", write.Version))
	}
	laterOperations, err := decodeOperations(records[1:])
	if err != nil {
		return nil, err
	}
	plan.MarkOutdatedPorts(laterOperations)
	for _, port := range ports {
		results = append(results, &fathomv1.OperationResult{Resource: &fathomv1.OperationResult_Port{Port: port}})
	}
	return results, nil
}

// recoverPlan returns an error unless the first of records is an apply of desired.
func (r *applier) recoverPlan(current, desired *manifest.Manifest, records []*fathomv1.AuditRecord) (*manifest.Plan, error) {
	operations, err := decodeOperations(records)
	if err != nil {
		return nil, newOutcomeUnknownError(err)
	}
	saved := records[0]
	plan, err := manifest.RecoverPlan(current, desired, manifest.SavedWrite{
		Operations:      operations[:len(saved.Changes)],
		LaterOperations: operations[len(saved.Changes):],
		HasFingerprint:  strings.HasSuffix(saved.RequestId, r.fingerprint),
	})
	if err == nil {
		return plan, nil
	}
	err = fmt.Errorf("--request-id %q: is that of version %d, but %w", r.requestID, saved.Version, err)
	if errors.Is(err, manifest.ErrOtherContent) {
		return nil, newNotSavedError(err)
	}
	return nil, newOutcomeUnknownError(err)
}

// listRecordsSince returns the newest audit record that satisfies isFirst and the later ones, oldest first, or nil.
func (r *applier) listRecordsSince(
	ctx context.Context, isFirst func(*fathomv1.AuditRecord) bool,
) (records []*fathomv1.AuditRecord, _ error) {
	var newestTime, oldestTime time.Time
	var gapErr error
	for request := r.makeListRequest(input.DefaultPageSize, ""); ; request.PageSize = input.MaxPageSize {
		page, err := r.client.ListAuditRecords(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, record := range page.Records {
			if record.Discarded {
				continue // The tenant does not have that write, so a retry must make it again.
			}
			if record.Unconfirmed {
				gapErr = fmt.Errorf("the audit record of version %d is unconfirmed", record.Version)
			}
			if records = append(records, record); isFirst(record) {
				slices.Reverse(records)
				return records, gapErr
			}
			if oldestTime, err = time.Parse(time.RFC3339, record.Time); err != nil {
				return nil, err
			} else if newestTime.IsZero() {
				newestTime = oldestTime
			}
		}
		if page.Incomplete {
			gapErr = errors.New("the tenant's audit records are incomplete")
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" || newestTime.Sub(oldestTime) > maxRetryInterval {
			return nil, gapErr
		}
	}
}
