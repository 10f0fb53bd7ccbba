package server

import (
	"context"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/token"
)

// caller is the token of an authenticated call.
type caller struct{ *fathomv1.Token }

// isOperator reports whether the token reaches every tenant and the hosts. Its access may still be limited.
func (c caller) isOperator() bool { return c.GetTenantId() == 0 }

type callerKey struct{}

func getCaller(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

var (
	// commonMethods are open to every access. authorizeWrite judges each write.
	commonMethods    = []string{"Write", "StreamWrites", "WaitForVersion"}
	schedulerMethods = []string{
		"GetTenant", "GetSubnet", "ListSubnets", "GetPort", "ListPorts", "GetHost", "ListHosts", "ListHostPorts",
	}
)

// authorizeCall returns an error unless the token may call procedure.
func (c caller) authorizeCall(procedure string) error {
	method := path.Base(procedure)
	isTenantProcedure := hasService(procedure, fathomv1connect.NetworkServiceName) ||
		hasService(procedure, fathomv1connect.DiagnosticServiceName) && method != "GetStatus"
	if !c.isOperator() && !isTenantProcedure {
		return newError(connect.CodePermissionDenied, "%s needs an operator token", procedure)
	}
	isRead := strings.HasPrefix(method, "Get") || strings.HasPrefix(method, "List") || method == "Trace"
	switch {
	case c.GetAccess() == token.AccessFull, slices.Contains(commonMethods, method):
	case c.GetAccess() == token.AccessReadOnly && isRead:
	case c.GetAccess() == token.AccessScheduler && slices.Contains(schedulerMethods, method):
	default:
		return newError(connect.CodePermissionDenied, "a %s token may not call %s", c.GetAccess(), procedure)
	}
	return nil
}

// authorizeWrite returns an error unless the token may make request. tenantID is 0 if the tenant is unknown.
func (c caller) authorizeWrite(request *fathomv1.WriteRequest, tenantID uint64) error {
	if !c.isOperator() && (c.GetTenant() != request.GetTenant() || tenantID > c.GetTenantId()) {
		return machine.NewTenantDeniedError(request.GetTenant())
	}
	for index, operation := range request.GetOperations() {
		var reason string
		switch {
		case c.GetAccess() == token.AccessReadOnly:
			reason = "a read-only token may not write"
		case c.GetAccess() == token.AccessScheduler && !isPortOperation(operation):
			reason = "a scheduler token may change only ports"
		case !c.isOperator() && catalog.RequiresOperator(operation):
			reason = "only an operator token may change a tenant, bind a port to a host or limit its rate"
		default:
			continue
		}
		return newError(connect.CodePermissionDenied, "operations[%d]: %s", index, reason)
	}
	return nil
}

func isPortOperation(operation *fathomv1.Operation) bool {
	return operation.GetCreatePort() != nil || operation.GetUpdatePort() != nil ||
		operation.GetMovePort() != nil || operation.GetDeletePort() != nil
}
