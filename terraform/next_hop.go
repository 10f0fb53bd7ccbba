package main

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/conditional"
)

// maxConflictAttemptCount bounds the attempts of a write that is conditional on the tenant's version.
const maxConflictAttemptCount = 100

// sendWrite sends request, whose last operation may have expected_next_hop_id. A cluster before feature version 4 cannot
// check that field, so there the write is conditional on a tenant version at which the next hop has the ID.
func (p *fathomProvider) sendWrite(ctx context.Context, request *fathomv1.WriteRequest) (*fathomv1.WriteResponse, error) {
	operation := request.Operations[len(request.Operations)-1]
	expectedID := operation.ExpectedNextHopId
	response, writeErr := retryThrottledWrite(ctx, p.client, request)
	if expectedID == 0 || !conditional.IsUnsupportedField(writeErr) {
		return response, writeErr
	}
	operation.ExpectedNextHopId = 0
	name := operation.GetCreateRoute().GetNextHop() + operation.GetUpdateRoute().GetNextHop()
	for range maxConflictAttemptCount {
		tenant, err := p.client.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: request.Tenant})
		if err != nil {
			return nil, err
		}
		port, err := p.client.GetPort(ctx, &fathomv1.GetRequest{Tenant: request.Tenant, Name: name})
		if err != nil {
			return nil, err
		}
		if port.Id != expectedID {
			return nil, fmt.Errorf("next_hop %q: the name belongs to a port with another ID than %d", name, expectedID)
		}
		request.ExpectedVersion = &tenant.Version
		response, writeErr = retryThrottledWrite(ctx, p.client, request)
		if !errors.Is(writeErr, client.ErrNotSaved) || connect.CodeOf(writeErr) != connect.CodeAborted {
			break
		}
	}
	return response, writeErr
}
