package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/manifest"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/model/input"
)

// maxRetryInterval bounds the search for an earlier attempt, which starts at the tenant's newest audit record.
const maxRetryInterval = time.Hour

func newOutcomeUnknownError(err error) error {
	return exitError{fmt.Errorf("outcome unknown: %w", err), ExitOutcomeUnknown}
}

// resolveRetry returns the outcome of a command with --request-id whose own attempt ended with failure. An earlier
// command may have saved the file. The controllers cannot recognize the retry, because it has another plan.
func (r *applier) resolveRetry(ctx context.Context, desired *manifest.Manifest, failure error) error {
	if exit, _ := errors.AsType[exitError](failure); exit.code == ExitOutcomeUnknown ||
		errors.Is(failure, client.ErrOutcomeUnknown) && connect.CodeOf(failure) != connect.CodeInvalidArgument {
		return failure
	}
	_, current, err := r.readTenant(ctx, r.selectPortReader(desired))
	hasExisted := errors.Is(failure, errTenantDeleted) || r.expectedVersion != 0 ||
		strings.Contains(failure.Error(), "request_id: already used")
	if connect.CodeOf(err) == connect.CodeNotFound && !hasExisted {
		return failure
	}
	if err != nil {
		return newOutcomeUnknownError(err)
	}
	saved, laterOperations, err := r.findSavedWrite(ctx)
	_, wasSent := errors.AsType[*client.WriteError](failure)
	switch {
	case err != nil:
		return newOutcomeUnknownError(fmt.Errorf("%w; this attempt: %v", err, failure.Error()))
	case saved == nil && r.ignoresConcurrentWrites && !wasSent:
		return newOutcomeUnknownError(fmt.Errorf("an earlier attempt may still arrive; this one: %v", failure.Error()))
	case saved == nil:
		return failure
	case !manifest.IsAppliedExceptFor(current, desired, laterOperations):
		return newNotSavedError(fmt.Errorf("--request-id %q: already used by version %d, which has other content",
			r.requestID, saved.Version))
	}
	if len(laterOperations) > 0 {
		r.printWarning("an earlier attempt saved the file as version %d; the tenant has changed since", saved.Version)
	}
	object := output.Object{"tenant": desired.Tenant, "changes": []any{}, "request_id": r.requestID}
	wait := &fathomv1.WaitForVersionRequest{TenantId: saved.TenantId, Version: saved.Version}
	return r.finishWrite(ctx, wait, object, changesTable)
}

// findSavedWrite returns the audit record of --request-id, or nil, and the operations of the later writes.
func (r *applier) findSavedWrite(
	ctx context.Context,
) (_ *fathomv1.AuditRecord, laterOperations []*fathomv1.Operation, _ error) {
	var newestTime, oldestTime time.Time
	var gapErr error
	for request := r.makeListRequest(input.DefaultPageSize, ""); ; request.PageSize = input.MaxPageSize {
		page, err := r.client.ListAuditRecords(ctx, request)
		if err != nil {
			return nil, nil, err
		}
		for _, record := range page.Records {
			if record.RequestId == input.Trim(r.requestID) {
				return record, laterOperations, gapErr
			}
			for _, change := range record.Changes {
				operation := &fathomv1.Operation{}
				if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal([]byte(change), operation); err != nil {
					return nil, nil, err
				}
				laterOperations = append(laterOperations, operation)
			}
			if oldestTime, err = time.Parse(time.RFC3339, record.Time); err != nil {
				return nil, nil, err
			} else if newestTime.IsZero() {
				newestTime = oldestTime
			}
		}
		if page.Incomplete {
			gapErr = errors.New("the tenant's audit records are incomplete")
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" || newestTime.Sub(oldestTime) > maxRetryInterval {
			return nil, nil, gapErr
		}
	}
}
