package server

import (
	"context"
	"strconv"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// CreateToken implements ClusterService.
func (s *clusterService) CreateToken(
	ctx context.Context, request *fathomv1.CreateTokenRequest,
) (*fathomv1.TokenWriteResponse, error) {
	name, err := input.NormalizeName("name", request.GetName())
	if err == nil && request.GetOperator() == (request.GetTenant() != "") {
		err = newError(
			connect.CodeInvalidArgument, "tenant %.100q, operator %t: exactly one must be set", request.GetTenant(),
			request.GetOperator(),
		)
	}
	if err != nil {
		return nil, convertWriteError(newRefusal(err))
	}
	access, err := token.ParseAccess(request)
	if err != nil {
		return nil, convertWriteError(newRefusal(err))
	}
	creation := &commandv1.CreateToken{Name: name, Access: access, LifetimeSeconds: request.GetLifetimeSeconds()}
	var refusal error
	if !request.GetOperator() {
		tenant, err := s.shards.getTenant(ctx, request.GetTenant())
		if err != nil && isTransient(machine.ConvertError(err)) {
			return nil, err
		}
		creation.Tenant = tenant.GetName()
		creation.TenantId = tenant.GetId()
		refusal = err
	}
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_CreateToken{CreateToken: creation}}
	result, err := s.writes.writeSystem(ctx, request, name, command, refusal)
	if err != nil {
		return nil, err
	}
	response := result.GetToken()
	response.Secret = s.tokenKey.Sign(response.GetToken().GetId())
	return response, nil
}

// RevokeToken implements ClusterService.
func (s *clusterService) RevokeToken(
	ctx context.Context, request *fathomv1.RevokeTokenRequest,
) (*fathomv1.TokenWriteResponse, error) {
	name, err := input.NormalizeName("name", request.GetName())
	if err != nil {
		return nil, convertWriteError(newRefusal(err))
	}
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_RevokeTokenName{RevokeTokenName: name}}
	result, err := s.writes.writeSystem(ctx, request, name, command, nil)
	if err != nil {
		return nil, err
	}
	// Each lease that began before the commit has ended after this delay.
	if err := notify.Sleep(ctx, tokenLease); err != nil {
		return nil, newIncompleteError(err)
	}
	return result.GetToken(), nil
}

// ListTokens implements ClusterService. The page token is the last listed ID.
func (s *clusterService) ListTokens(
	ctx context.Context, request *fathomv1.ListTokensRequest,
) (*fathomv1.ListTokensResponse, error) {
	lastID, limit, err := parseNumericPage(request)
	if err != nil {
		return nil, err
	}
	if err := s.shards.waitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	var tokens []*fathomv1.Token
	s.shards.system.Read(func(state machine.SystemState) { tokens = state.Tokens.List(lastID, limit+1) })
	if len(tokens) > limit {
		return &fathomv1.ListTokensResponse{
			Tokens:        tokens[:limit],
			NextPageToken: strconv.FormatUint(tokens[limit-1].GetId(), 10),
		}, nil
	}
	return &fathomv1.ListTokensResponse{Tokens: tokens}, nil
}
