package admin

import (
	"cmp"
	"context"
	"strconv"
	"sync"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

const maxTenantsPerToken = 64

// CreateToken implements ClusterService.
func (s *Cluster) CreateToken(
	ctx context.Context, request *fathomv1.CreateTokenRequest,
) (*fathomv1.TokenWriteResponse, error) {
	name, err := input.NormalizeName("name", request.GetName())
	if err == nil {
		err = checkTokenScope(request)
	}
	if err != nil {
		return nil, apierror.ConvertWriteError(apierror.NewRefusal(err))
	}
	tokenAccess, err := token.ParseAccess(request)
	if err != nil {
		return nil, apierror.ConvertWriteError(apierror.NewRefusal(err))
	}
	creation := &commandv1.CreateToken{Name: name, Access: tokenAccess, LifetimeSeconds: request.GetLifetimeSeconds()}
	refusal := s.resolveTokenScope(ctx, request, creation)
	if refusal != nil {
		if code := machine.ConvertError(refusal).Code(); code != connect.CodeNotFound && code != connect.CodeInvalidArgument {
			return nil, refusal
		}
	}
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_CreateToken{CreateToken: creation}}
	result, err := s.writes.WriteSystem(ctx, request, name, command, refusal)
	if err != nil {
		return nil, err
	}
	response := result.GetToken()
	response.Secret = s.tokenKey.Sign(response.GetToken().GetId())
	return response, nil
}

func checkTokenScope(request *fathomv1.CreateTokenRequest) error {
	hasTenant := request.GetTenant() != ""
	hasHost := request.GetHost() != ""
	tenantCount := len(request.GetTenants())
	switch {
	case hasHost && (hasTenant || request.GetOperator()), !hasHost && hasTenant == request.GetOperator():
		return apierror.New(connect.CodeInvalidArgument, "tenant %.100q, operator %t, host %.100q: exactly one must be set",
			request.GetTenant(), request.GetOperator(), request.GetHost())
	case hasHost != (tenantCount > 0) || tenantCount > maxTenantsPerToken:
		return apierror.New(connect.CodeInvalidArgument, "tenants: has %d elements; expected 1 to %d with host, else none",
			tenantCount, maxTenantsPerToken)
	}
	return nil
}

// resolveTokenScope stores in creation the names and IDs of the tenants and the host that request names.
func (s *Cluster) resolveTokenScope(
	ctx context.Context, request *fathomv1.CreateTokenRequest, creation *commandv1.CreateToken,
) error {
	if request.GetOperator() {
		return nil
	}
	if request.GetHost() == "" {
		tenant, err := s.getTenant(ctx, request.GetTenant())
		creation.Tenant = tenant.GetName()
		creation.TenantId = tenant.GetId()
		return err
	}
	creation.Tenants = make([]*fathomv1.TokenTenant, len(request.GetTenants()))
	errs := make([]error, len(creation.Tenants))
	var lookups sync.WaitGroup
	for index, name := range request.GetTenants() {
		lookups.Go(func() {
			tenant, err := s.getTenant(ctx, name)
			creation.Tenants[index] = &fathomv1.TokenTenant{Name: tenant.GetName(), Id: tenant.GetId()}
			errs[index] = err
		})
	}
	lookups.Wait()
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	if err := s.shards.WaitForShard(ctx, model.SystemShard); err != nil {
		return err
	}
	host, err := s.shards.System.FindHost(request.GetHost())
	creation.Host = host.Name
	creation.HostId = host.ID
	return err
}

// RevokeToken implements ClusterService.
func (s *Cluster) RevokeToken(
	ctx context.Context, request *fathomv1.RevokeTokenRequest,
) (*fathomv1.TokenWriteResponse, error) {
	name, err := input.NormalizeName("name", request.GetName())
	if err != nil {
		return nil, apierror.ConvertWriteError(apierror.NewRefusal(err))
	}
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_RevokeTokenName{RevokeTokenName: name}}
	result, err := s.writes.WriteSystem(ctx, request, name, command, nil)
	if err != nil {
		return nil, err
	}
	revoked := result.GetToken().GetToken()
	if err := cmp.Or(access.EnforceRevocation(ctx, s.shards, revoked), s.issuer.PublishEmergencyRevocation(ctx, revoked)); err != nil {
		return nil, apierror.NewIncomplete(err)
	}
	return result.GetToken(), nil
}

// ListTokens implements ClusterService. The page token is the last listed ID.
func (s *Cluster) ListTokens(
	ctx context.Context, request *fathomv1.ListTokensRequest,
) (*fathomv1.ListTokensResponse, error) {
	lastID, limit, err := apicall.ParseNumericPage(request)
	if err != nil {
		return nil, err
	}
	if err := s.shards.WaitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	var tokens []*fathomv1.Token
	s.shards.System.Read(func(state machine.SystemState) { tokens = state.Tokens.List(lastID, limit+1) })
	if len(tokens) > limit {
		return &fathomv1.ListTokensResponse{
			Tokens:        tokens[:limit],
			NextPageToken: strconv.FormatUint(tokens[limit-1].GetId(), 10),
		}, nil
	}
	return &fathomv1.ListTokensResponse{Tokens: tokens}, nil
}
