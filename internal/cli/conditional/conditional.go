// Package conditional sends writes that are conditional on the IDs of resources, also to a cluster that is being
// upgraded.
package conditional

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/feature"
)

// IsUnsupportedField reports whether err refuses a field that the controller or the cluster's feature version lacks.
func IsUnsupportedField(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeFailedPrecondition:
		return strings.Contains(err.Error(), "requires feature version")
	case connect.CodeInvalidArgument:
		return strings.Contains(err.Error(), feature.ErrUnknownField.Error())
	default:
		return false
	}
}

// Write sends request. A cluster before feature version 3 cannot check expected_tenant_id and expected_id, so it gets
// the request without them.
func Write(ctx context.Context, fathom *client.Client, request *fathomv1.WriteRequest) (*fathomv1.WriteResponse, error) {
	response, err := fathom.Write(ctx, request)
	if !IsUnsupportedField(err) {
		return response, err
	}
	request = request.CloneVT()
	request.ExpectedTenantId = 0
	for _, operation := range request.Operations {
		operation.ExpectedId = 0
	}
	return fathom.Write(ctx, request)
}
