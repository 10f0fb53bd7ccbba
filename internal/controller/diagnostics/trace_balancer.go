package diagnostics

// A flow's hash and the backends' health select its backend, and a trace knows neither. It therefore describes the backend
// that says most: one whose rules deny the packet or that may not reply if there is one, and otherwise one that is up.

import (
	"cmp"
	"slices"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/model/ruleset"
)

// maxSkippedBackendCount bounds the hosts that one trace queries in search of a backend that is up.
const maxSkippedBackendCount = 8

// replaceBalancerName returns request with the address of the load balancer that its field "to" names. A port or an address
// with that name takes precedence.
func replaceBalancerName(state *catalog.Shard, tenant *model.Tenant, request *fathomv1.TraceRequest) *fathomv1.TraceRequest {
	_, portErr := state.GetPort(request.GetTenant(), request.GetTo())
	_, addressErr := input.ParseAddress("to", request.GetTo())
	described, err := catalog.GetResource[fathomv1.LoadBalancer](state, request.GetTenant(), request.GetTo())
	if portErr == nil || addressErr == nil || err != nil {
		return request
	}
	record, replaced := tenant.GetBalancer(described.Id), request.CloneVT()
	replaced.To = described.Address
	if input.Trim(request.Protocol) == "" && record.Protocol != 0 {
		replaced.Protocol = described.Protocol
	}
	if protocol, _ := input.ParseProtocol("protocol", replaced.Protocol); protocol == record.Protocol && len(record.PortRanges) > 0 {
		firstPort, _ := ruleset.UnpackPortRange(record.PortRanges[0])
		replaced.Port = cmp.Or(replaced.Port, uint32(firstPort))
	}
	return replaced
}

// selectBackend returns the result of resolve for the backend to describe, or for the ID 0 if selector has none that is bound.
func (p *tracedPacket) selectBackend(tenant *model.Tenant, selector *model.Balancer, resolve func(backendID uint64) policy.Path) policy.Path {
	p.balancer = selector
	var activeIDs, drainingIDs, downIDs []uint64
	for _, id := range tenant.ListBackendIDs(selector) {
		switch port, _ := tenant.Port(id); {
		case port.HostID() == 0 || !port.CanServe(selector):
		case slices.Contains(p.search.downHostIDs, port.HostID()):
			downIDs = append(downIDs, id)
		case port.IsDraining():
			drainingIDs = append(drainingIDs, id)
		default:
			activeIDs = append(activeIDs, id)
		}
	}
	// This is the order in which gateways use them.
	if len(activeIDs) == 0 {
		activeIDs = drainingIDs
	}
	if len(activeIDs) == 0 {
		activeIDs = downIDs
	}
	var deniedID, oneWayID, unskippedID, permittedID uint64
	for _, id := range slices.Backward(activeIDs) {
		if path := resolve(id); !path.Explain(policy.Traffic{Service: p.service}).Permitted {
			deniedID = id
		} else if lacksIPForwarding(&path) {
			oneWayID = id
		} else if permittedID = id; !slices.Contains(p.search.detachedPortIDs, id) {
			unskippedID = id
		}
	}
	p.isPartlyPermitted = deniedID != 0 && oneWayID != 0 || cmp.Or(deniedID, oneWayID) != 0 && permittedID != 0
	return resolve(cmp.Or(deniedID, oneWayID, unskippedID, permittedID))
}

// backendSearch holds what the earlier passes of one trace have learned about backends that gateways would pass over.
type backendSearch struct {
	detachedPortIDs, downHostIDs []uint64
	// uncertain is the first response with the verdict "unknown", or nil.
	uncertain *fathomv1.TraceResponse
}

// recordResponse returns the response of the trace, or nil if it needs a pass for another backend.
func (b *backendSearch) recordResponse(p *tracedPacket, response *fathomv1.TraceResponse) *fathomv1.TraceResponse {
	skippedIDs, id := &b.downHostIDs, p.destinationHostID
	switch {
	case p.balancer == nil:
		return response
	case response.Reason == "destination_detached":
		skippedIDs, id = &b.detachedPortIDs, p.destinationPortID
	case !strings.HasPrefix(response.Reason, "destination_host_"):
		return response
	}
	if response.Verdict == "unknown" {
		b.uncertain = cmp.Or(b.uncertain, response)
	}
	switch {
	case slices.Contains(*skippedIDs, id): // No other backend is left.
	case len(b.detachedPortIDs)+len(b.downHostIDs) == maxSkippedBackendCount:
		response.Verdict = "unknown"
	default:
		*skippedIDs = append(*skippedIDs, id)
		return nil
	}
	return cmp.Or(b.uncertain, response)
}

func (p *tracedPacket) getBalancerName(state *catalog.Shard) string {
	if p.balancer == nil {
		return ""
	}
	return state.GetResourceName(p.tenantID, balancer.Kind, p.balancer.ID)
}
