package main

import (
	"context"
	"errors"
	"regexp"
	"time"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

const (
	retryInterval = 200 * time.Millisecond
	// throttleTimeout is long enough for Terraform's ten workers to share a quota of one write per second.
	throttleTimeout = 2 * time.Minute
)

var refusedFieldPattern = regexp.MustCompile(`^(?:operations\[\d+\]\.)?(\w+) "`)

// getRefusedField returns "" unless err is the cluster's refusal of a field of a write.
func getRefusedField(err error) string {
	if refusal, isConnectError := errors.AsType[*connect.Error](err); isConnectError && errors.Is(err, client.ErrNotSaved) {
		if match := refusedFieldPattern.FindStringSubmatch(refusal.Message()); match != nil {
			return match[1]
		}
	}
	return ""
}

// isConflict reports whether err is a refusal that the update or deletion of another resource may resolve.
func isConflict(err error) bool {
	field, code := getRefusedField(err), connect.CodeOf(err)
	return field != "" && (code == connect.CodeAlreadyExists || code == connect.CodeResourceExhausted) ||
		field == "prefix" && code == connect.CodeFailedPrecondition
}

// retryConflict repeats attempt for up to wait_timeout while its error satisfies isTransient. Terraform does not order
// the changes of independent resources, so the one that frees a name, address or subnet may still be pending.
//
// After one timeout the apply has failed, and later conflicts are reported at once. Otherwise each ten conflicting
// resources would occupy Terraform's workers for another wait_timeout.
func (p *fathomProvider) retryConflict(ctx context.Context, isTransient func(error) bool, attempt func() error) error {
	if p.hasConflictTimedOut.Load() {
		return attempt()
	}
	err := retryWhile(ctx, isTransient, p.waitTimeout, attempt)
	if isTransient(err) {
		p.hasConflictTimedOut.Store(true)
	}
	return err
}

// retryWhile repeats attempt for up to timeout while its error satisfies isTransient.
func retryWhile(ctx context.Context, isTransient func(error) bool, timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(retryInterval) {
		if err := attempt(); !isTransient(err) || ctx.Err() != nil || !time.Now().Before(deadline) {
			return err
		}
	}
}

// retryThrottledWrite sends request, and repeats it while a rate limit or an overload refuses it. Dry runs count against
// the tenant's limit too.
func retryThrottledWrite(
	ctx context.Context, fathom *client.Client, request *fathomv1.WriteRequest,
) (response *fathomv1.WriteResponse, err error) {
	err = retryWhile(ctx, isThrottled, throttleTimeout, func() (err error) {
		response, err = fathom.Write(ctx, request)
		return err
	})
	return response, err
}

func sendDryRun(
	ctx context.Context, fathom *client.Client, tenant string, operations ...*fathomv1.Operation,
) (*fathomv1.WriteResponse, error) {
	return retryThrottledWrite(ctx, fathom, &fathomv1.WriteRequest{Tenant: tenant, DryRun: true, Operations: operations})
}

func isThrottled(err error) bool {
	return connect.CodeOf(err) == connect.CodeResourceExhausted && errors.Is(err, client.ErrNotSaved) && !errors.Is(err, client.ErrRefused)
}
