package access

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/input"
)

// Caller is the token of an authenticated call.
type Caller struct{ *fathomv1.Token }

// IsOperator reports whether the token reaches every tenant and the hosts. Its access may still be limited.
func (c Caller) IsOperator() bool { return c.GetTenantId() == 0 && c.GetHostId() == 0 }

// GetAccountID identifies the tenant, host or limited operator token whose limits the token's calls count against.
// It is 0 for an operator with full access.
func (c Caller) GetAccountID() uint64 {
	// No tenant or host has an ID with this bit.
	const tokenAccountBit = 1 << 63
	if c.IsOperator() && c.GetAccess() != token.AccessFull {
		return tokenAccountBit | c.GetId()
	}
	return cmp.Or(c.GetTenantId(), c.GetHostId())
}

// FindTenantID returns the ID of the token's tenant with this name, or 0 if it has none, as an operator token does.
func (c Caller) FindTenantID(name string) uint64 {
	if c.GetTenant() == name {
		return c.GetTenantId()
	}
	for _, tenant := range c.GetTenants() {
		if tenant.GetName() == name {
			return tenant.GetId()
		}
	}
	return 0
}

// ReachesTenant reports whether the token is an operator's, or names the tenant with tenantID.
func (c Caller) ReachesTenant(tenantID uint64) bool {
	return c.IsOperator() || tenantID != 0 && c.GetTenantId() == tenantID ||
		slices.ContainsFunc(c.GetTenants(), func(tenant *fathomv1.TokenTenant) bool { return tenant.GetId() == tenantID })
}

// ReachesHost is false if the token is that of another host than the one with hostID.
func (c Caller) ReachesHost(hostID uint64) bool { return c.GetHostId() == 0 || c.GetHostId() == hostID }

type callerKey struct{}

// WithCaller returns the context of a call that c makes.
func WithCaller(ctx context.Context, c Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// GetCaller returns the caller of an authenticated call.
func GetCaller(ctx context.Context) Caller { return ctx.Value(callerKey{}).(Caller) }

var (
	// commonMethods are open to every access. AuthorizeWrite judges each write.
	commonMethods    = []string{"Write", "StreamWrites", "WaitForVersion"}
	schedulerMethods = []string{
		"GetTenant", "GetSubnet", "ListSubnets", "GetPort", "ListPorts", "GetHost", "ListHosts", "ListHostPorts",
	}
	hostMethods = []string{"GetTenant", "GetPort", "ListHostPorts"}
)

// AuthorizeCall returns an error unless the token may call procedure.
func (c Caller) AuthorizeCall(procedure string) error {
	method := path.Base(procedure)
	isTenantProcedure := hasService(procedure, fathomv1connect.NetworkServiceName) ||
		hasService(procedure, fathomv1connect.DiagnosticServiceName) && method != "GetStatus"
	if c.GetTenantId() != 0 && !isTenantProcedure {
		return apierror.New(connect.CodePermissionDenied, "%s needs an operator token", procedure)
	}
	isRead := strings.HasPrefix(method, "Get") || strings.HasPrefix(method, "List") || method == "Trace"
	switch {
	case c.GetAccess() == token.AccessFull, slices.Contains(commonMethods, method):
	case c.GetAccess() == token.AccessReadOnly && isRead:
	case c.GetAccess() == token.AccessScheduler && slices.Contains(schedulerMethods, method):
	case c.GetAccess() == token.AccessHost && slices.Contains(hostMethods, method):
	default:
		return apierror.New(connect.CodePermissionDenied, "a %s token may not call %s", c.GetAccess(), procedure)
	}
	return nil
}

// AuthorizeWrite returns an error unless the token may make request. tenantID is 0 if the tenant is unknown.
func (c Caller) AuthorizeWrite(request *fathomv1.WriteRequest, tenantID uint64) error {
	if ownID := c.FindTenantID(request.GetTenant()); !c.IsOperator() && (ownID == 0 || tenantID > ownID) {
		return machine.NewTenantDeniedError(request.GetTenant())
	}
	for index, operation := range request.GetOperations() {
		var reason string
		switch {
		case c.GetAccess() == token.AccessReadOnly:
			reason = "a read-only token may not write"
		case c.GetAccess() == token.AccessScheduler && !isPortOperation(operation):
			reason = "a scheduler token may change only ports"
		case c.GetAccess() == token.AccessHost && !isHostOperation(operation, c.GetHost()):
			reason = "a host token may only delete ports, and create them on " + c.GetHost() + " without ip_forwarding, public_addresses or nat"
		case c.GetTenantId() != 0 && catalog.RequiresOperator(operation):
			reason = "only an operator token may change a tenant, bind a port to a host or limit its rate"
		default:
			continue
		}
		return apierror.New(connect.CodePermissionDenied, "operations[%d]: %s", index, reason)
	}
	return nil
}

func isPortOperation(operation *fathomv1.Operation) bool {
	return operation.GetCreatePort() != nil || operation.GetUpdatePort() != nil ||
		operation.GetMovePort() != nil || operation.GetDeletePort() != nil
}

// isHostOperation reports whether a token of host may submit operation. The state machine checks the host of a
// deleted port, because a move may precede the deletion in the log.
func isHostOperation(operation *fathomv1.Operation, host string) bool {
	if port := operation.GetCreatePort(); port != nil {
		return input.Trim(port.Host) == host && !port.IpForwarding && len(port.PublicAddresses) == 0 && port.Nat == ""
	}
	return operation.GetDeletePort() != nil
}
