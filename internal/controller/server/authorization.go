package server

import (
	"cmp"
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
	"fathom.example/fathom/internal/model/input"
)

// caller is the token of an authenticated call.
type caller struct{ *fathomv1.Token }

// isOperator reports whether the token reaches every tenant and the hosts. Its access may still be limited.
func (c caller) isOperator() bool { return c.GetTenantId() == 0 && c.GetHostId() == 0 }

// getAccountID identifies the tenant, host or limited operator token whose limits the token's calls count against.
// It is 0 for an operator with full access.
func (c caller) getAccountID() uint64 {
	// No tenant or host has an ID with this bit.
	const tokenAccountBit = 1 << 63
	if c.isOperator() && c.GetAccess() != token.AccessFull {
		return tokenAccountBit | c.GetId()
	}
	return cmp.Or(c.GetTenantId(), c.GetHostId())
}

// findTenantID returns the ID of the token's tenant with this name, or 0 if it has none, as an operator token does.
func (c caller) findTenantID(name string) uint64 {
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

// reachesTenant reports whether the token is an operator's, or names the tenant with tenantID.
func (c caller) reachesTenant(tenantID uint64) bool {
	return c.isOperator() || tenantID != 0 && c.GetTenantId() == tenantID ||
		slices.ContainsFunc(c.GetTenants(), func(tenant *fathomv1.TokenTenant) bool { return tenant.GetId() == tenantID })
}

// reachesHost is false if the token is that of another host than the one with hostID.
func (c caller) reachesHost(hostID uint64) bool { return c.GetHostId() == 0 || c.GetHostId() == hostID }

type callerKey struct{}

func getCaller(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

var (
	// commonMethods are open to every access. authorizeWrite judges each write.
	commonMethods    = []string{"Write", "StreamWrites", "WaitForVersion"}
	schedulerMethods = []string{
		"GetTenant", "GetSubnet", "ListSubnets", "GetPort", "ListPorts", "GetHost", "ListHosts", "ListHostPorts",
	}
	hostMethods = []string{"GetTenant", "GetPort", "ListHostPorts"}
)

// authorizeCall returns an error unless the token may call procedure.
func (c caller) authorizeCall(procedure string) error {
	method := path.Base(procedure)
	isTenantProcedure := hasService(procedure, fathomv1connect.NetworkServiceName) ||
		hasService(procedure, fathomv1connect.DiagnosticServiceName) && method != "GetStatus"
	if c.GetTenantId() != 0 && !isTenantProcedure {
		return newError(connect.CodePermissionDenied, "%s needs an operator token", procedure)
	}
	isRead := strings.HasPrefix(method, "Get") || strings.HasPrefix(method, "List") || method == "Trace"
	switch {
	case c.GetAccess() == token.AccessFull, slices.Contains(commonMethods, method):
	case c.GetAccess() == token.AccessReadOnly && isRead:
	case c.GetAccess() == token.AccessScheduler && slices.Contains(schedulerMethods, method):
	case c.GetAccess() == token.AccessHost && slices.Contains(hostMethods, method):
	default:
		return newError(connect.CodePermissionDenied, "a %s token may not call %s", c.GetAccess(), procedure)
	}
	return nil
}

// authorizeWrite returns an error unless the token may make request. tenantID is 0 if the tenant is unknown.
func (c caller) authorizeWrite(request *fathomv1.WriteRequest, tenantID uint64) error {
	if ownID := c.findTenantID(request.GetTenant()); !c.isOperator() && (ownID == 0 || tenantID > ownID) {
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
			reason = "a host token may only delete ports, and create them on " + c.GetHost() + " without ip_forwarding"
		case c.GetTenantId() != 0 && catalog.RequiresOperator(operation):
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

// isHostOperation reports whether a token of host may submit operation. The state machine checks the host of a
// deleted port, because a move may precede the deletion in the log.
func isHostOperation(operation *fathomv1.Operation, host string) bool {
	if port := operation.GetCreatePort(); port != nil {
		return input.Trim(port.Host) == host && !port.IpForwarding
	}
	return operation.GetDeletePort() != nil
}
