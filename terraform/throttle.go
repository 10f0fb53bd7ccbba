package main

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

// throttleTimeout is long enough for Terraform's ten workers to share a quota of one write per second.
const throttleTimeout = 2 * time.Minute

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

func isThrottled(err error) bool {
	return connect.CodeOf(err) == connect.CodeResourceExhausted && errors.Is(err, client.ErrNotSaved) && !errors.Is(err, client.ErrRefused)
}
