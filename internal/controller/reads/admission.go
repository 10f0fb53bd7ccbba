package reads

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

// Costs in the sense of package admission.
const (
	// readCost covers a unary call and its read barrier.
	readCost = 100 * time.Microsecond
	// listedItemCost is held for each item of a page until the size of the response is known.
	listedItemCost = 4 * time.Microsecond
	// memberQueryCost covers both ends of a query to one frontend or gateway.
	memberQueryCost = 20 * time.Microsecond
	// awaitedPortCost is that of matching one port's host with the frontends' confirmations.
	awaitedPortCost = 25 * time.Nanosecond
	// hostVisitCost is that of examining one host's session.
	hostVisitCost = 100 * time.Nanosecond
	// auditChangeCost is that of describing one operation in JSON.
	auditChangeCost = 10 * time.Microsecond
)

// readAdmitter charges every call but a write to its tenant, or else to its token, and refuses it beyond that share.
type readAdmitter struct {
	shards    *shards.Set
	hub       *link.Hub
	admission *admission.Controller
	usage     *usage.Meter
}

// NewAdmissionInterceptor returns the interceptor that admits every unary call but a write, and charges it to meter.
func NewAdmissionInterceptor(
	set *shards.Set, hub *link.Hub, shares *admission.Controller, meter *usage.Meter,
) connect.UnaryInterceptorFunc {
	return (&readAdmitter{shards: set, hub: hub, admission: shares, usage: meter}).interceptUnary
}

func (r *readAdmitter) interceptUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if _, isWrite := request.Any().(*fathomv1.WriteRequest); isWrite {
			return next(ctx, request)
		}
		tenantID := access.GetCaller(ctx).GetTenantId()
		class := admission.Administration
		if request.Spec().IdempotencyLevel == connect.IdempotencyNoSideEffects {
			tenantID = cmp.Or(tenantID, r.findTenantID(request.Any()))
			class = admission.Read
		}
		if !access.GetCaller(ctx).ReachesTenant(tenantID) {
			tenantID = 0
		}
		cost := readCost + r.estimateQueryCost(tenantID, request.Any())
		admitted := admission.Request{Tenant: apicall.FormatName("", tenantID), Class: class, Cost: cost}
		if tenantID == 0 {
			// Each procedure has its own share, so that an operator's exports do not refuse its status calls.
			admitted.Tenant = apicall.FormatName("", access.GetCaller(ctx).GetId()) + request.Spec().Procedure
		}
		page, isList := request.Any().(apicall.PageRequest)
		if isList {
			itemCount := min(cmp.Or(page.GetPageSize(), input.DefaultPageSize), input.MaxPageSize)
			admitted.Cost += time.Duration(itemCount) * listedItemCost
		}
		_, isWait := request.Any().(*fathomv1.WaitForVersionRequest)
		if isWait {
			admitted.Class = admission.Wait
		}
		ticket, err := r.admission.Admit(admitted, time.Now())
		if err != nil {
			return nil, connect.NewError(connect.CodeResourceExhausted, err)
		}
		shareFactor := 1.0
		finish := func(byteCount int) {
			cost += admission.ComputeMessageCost(byteCount)
			ticket.Finish(time.Duration(float64(cost)/shareFactor), time.Now())
			if tenantID != 0 {
				r.usage.Charge(tenantID, cost, byteCount)
			}
		}
		if isWait {
			// A wait is idle for most of its time, so it does not count as work in progress.
			finish(0)
			return next(ctx, request)
		}
		if isList {
			if err := ticket.AcquireListSlot(ctx); err != nil {
				finish(0)
				return nil, connect.NewError(connect.CodeResourceExhausted, err)
			}
			defer ticket.ReleaseListSlot()
		}
		response, err := next(ctx, request)
		if err != nil {
			finish(0)
			return nil, err
		}
		if audit, isAudit := response.Any().(*fathomv1.ListAuditRecordsResponse); isAudit {
			for _, record := range audit.GetRecords() {
				cost += time.Duration(len(record.GetChanges())) * auditChangeCost
			}
		}
		shareFactor = r.computeShareFactor(tenantID, request.Any(), response.Any())
		finish(proto.Size(response.Any().(proto.Message)))
		return response, nil
	}
}

// maxShareFactor lets the long lists of one tenant or token take about one core.
const maxShareFactor = 4

// computeShareFactor returns by how much the share of reads grows for a list whose length follows the number of ports.
// It is proportional to a tenant's size above the default quota, which only an operator can grant.
func (r *readAdmitter) computeShareFactor(tenantID uint64, request, response any) float64 {
	// With the usual share, an export could not keep up with 30,000 changes per second.
	if _, isExport := request.(*fathomv1.ListAllAuditRecordsRequest); isExport {
		return maxShareFactor
	}
	switch response.(type) {
	case *fathomv1.ListPortsResponse, *fathomv1.ListAuditRecordsResponse:
	default:
		return 1
	}
	portCount := 0
	r.shards.ReadShardOfID(tenantID, func(state machine.TenantState) {
		if tenant := state.Catalog.Replica().Tenant(tenantID); tenant != nil {
			portCount = tenant.PortCount()
		}
	})
	return min(max(1, float64(portCount)/catalog.DefaultPortQuota), maxShareFactor)
}

// findTenantID returns the tenant that an operator's request names, or 0.
func (r *readAdmitter) findTenantID(request any) uint64 {
	if wait, isWait := request.(*fathomv1.WaitForVersionRequest); isWait && wait.GetTenantId() != 0 {
		return wait.GetTenantId()
	}
	named, hasTenant := request.(interface{ GetTenant() string })
	if !hasTenant {
		return 0
	}
	name := input.Trim(named.GetTenant())
	summary, _ := r.shards.GetTenantShard(name).FindSummary(name)
	return summary.ID
}

// estimateWaitCost takes a namedPortCount of 0 for a wait for the whole tenant.
func estimateWaitCost(namedPortCount, tenantPortCount, frontendCount int) time.Duration {
	switch {
	case namedPortCount > 0:
		return time.Duration(namedPortCount)*awaitedPortCost + time.Duration(min(namedPortCount, frontendCount))*memberQueryCost
	case tenantPortCount >= admission.MinSharedWaitPortCount:
		return admission.MinSharedWaitPortCount * awaitedPortCost
	default:
		return time.Duration(tenantPortCount)*awaitedPortCost + time.Duration(frontendCount)*memberQueryCost
	}
}

// estimateQueryCost returns the work that request causes by asking frontends and gateways.
func (r *readAdmitter) estimateQueryCost(tenantID uint64, request any) time.Duration {
	var scanCost time.Duration
	switch request := request.(type) {
	case *fathomv1.WaitForVersionRequest:
		var tenantPortCount int
		r.shards.ReadShardOfID(tenantID, func(state machine.TenantState) {
			if tenant := state.Catalog.Replica().Tenant(tenantID); tenant != nil {
				tenantPortCount = tenant.PortCount()
			}
		})
		return estimateWaitCost(len(request.GetPorts()), tenantPortCount, len(r.hub.ListMembers(auth.RoleFrontend)))
	case *fathomv1.ListFlowsRequest, *fathomv1.ListDropCountersRequest, *fathomv1.GetStatusRequest,
		*fathomv1.GetPacketKeyStatusRequest, *fathomv1.GetCertificateStatusRequest:
		scanCost = time.Duration(r.shards.System.CountHosts()) * hostVisitCost
	case *fathomv1.TraceRequest, *fathomv1.GetHostRequest, *fathomv1.ListTenantUsageRequest,
		*fathomv1.ListHopLatenciesRequest:
	default:
		return 0
	}
	frontendCount := len(r.hub.ListMembers(auth.RoleFrontend))
	return time.Duration(frontendCount)*memberQueryCost + scanCost
}
