package diagnostics

// A flow's hash and the backends' health select its backend, and a trace knows neither. It therefore describes the backend
// that says most among those that are up: one whose rules deny the packet, or else one that may not reply, or else any.

import (
	"cmp"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/model/ruleset"
)

const (
	// maxSkippedBackendCount bounds the hosts that one trace queries in search of a backend that is up.
	maxSkippedBackendCount = 8
	defaultBalancerPort    = 80
)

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
	if protocol, _ := input.ParseProtocol("protocol", replaced.Protocol); protocol == record.Protocol && protocol != 0 {
		replaced.Port = cmp.Or(replaced.Port, uint32(getFirstPort(record)))
	}
	return replaced
}

// getFirstPort returns the lowest port of selector, or defaultBalancerPort if it has all.
func getFirstPort(selector *model.Balancer) uint16 {
	if len(selector.PortRanges) == 0 {
		return defaultBalancerPort
	}
	firstPort, _ := ruleset.UnpackPortRange(selector.PortRanges[0])
	return firstPort
}

// backendClass is the verdict of the policy on one backend. A search visits the classes in ascending order.
type backendClass uint8

const (
	backendDenied backendClass = iota + 1
	backendOneWay
	backendPermitted
)

// selectBackend returns the path of the backend to describe, or that of the ID 0 if selector has none that is bound.
func (p *tracedPacket) selectBackend(
	tenant *model.Tenant, selector *model.Balancer, resolve func(backendID uint64) (path policy.Path, isPermitted bool),
) policy.Path {
	p.balancer = selector
	var activeIDs, drainingIDs, downIDs []uint64
	for _, id := range tenant.ListBackendIDs(selector) {
		switch port, _ := tenant.Port(id); {
		case !policy.CanReceive(tenant, selector, port):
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
	var selectedID uint64
	for _, id := range activeIDs {
		class := backendPermitted
		if path, isPermitted := resolve(id); !isPermitted {
			class = backendDenied
		} else if lacksIPForwarding(&path) {
			class = backendOneWay
		}
		isCandidate := class > p.search.refusalClass && !slices.Contains(p.search.detachedPortIDs, id)
		if isCandidate && (selectedID == 0 || class < p.backendClass) {
			selectedID, p.backendClass = id, class
		}
	}
	path, _ := resolve(selectedID)
	return path
}

// backendSearch holds what the earlier passes of one trace have learned about the backends.
type backendSearch struct {
	// Gateways would pass over these.
	detachedPortIDs, downHostIDs []uint64
	// refusal describes a backend that is up, and whose class is refusalClass. It is nil while that is 0.
	refusal      *fathomv1.TraceResponse
	refusalClass backendClass
	// uncertain is the first response with the verdict "unknown", and skipped the last for a backend that is not up.
	uncertain, skipped *fathomv1.TraceResponse
}

// searchBackends calls tracePacket until its responses decide the trace.
func searchBackends(tracePacket func(*tracedPacket) (*fathomv1.TraceResponse, error)) (*fathomv1.TraceResponse, error) {
	var search backendSearch
	for {
		packet := tracedPacket{search: &search}
		response, err := tracePacket(&packet)
		if err != nil {
			return nil, err
		}
		if final := search.recordResponse(&packet, response); final != nil {
			return final, nil
		}
	}
}

// recordResponse returns the response of the trace, or nil if it needs a pass for another backend.
func (b *backendSearch) recordResponse(p *tracedPacket, response *fathomv1.TraceResponse) *fathomv1.TraceResponse {
	switch {
	case p.backendClass == 0: // There is no load balancer, or no further backend.
		return cmp.Or(b.refusal, b.uncertain, b.skipped, response)
	case p.destinationState.GetReason() != "":
		return b.skipBackend(p, response)
	case b.refusal == nil && p.backendClass != backendPermitted:
		b.refusal, b.refusalClass = response, p.backendClass
		return nil
	case b.refusal == nil || response.Verdict == "drop": // Such a drop does not depend on the backend.
		return response
	}
	b.refusal.Verdict = "partial"
	return b.refusal
}

// skipBackend is recordResponse for a backend that is not up.
func (b *backendSearch) skipBackend(p *tracedPacket, response *fathomv1.TraceResponse) *fathomv1.TraceResponse {
	skippedIDs, id := &b.downHostIDs, p.destinationHostID
	if p.destinationState.Reason == "destination_detached" {
		skippedIDs, id = &b.detachedPortIDs, p.destinationPortID
	}
	if b.skipped = response; response.Verdict == "unknown" {
		b.uncertain = cmp.Or(b.uncertain, response)
	}
	switch {
	case slices.Contains(*skippedIDs, id): // Only backends on failed hosts are left.
		return cmp.Or(b.refusal, b.uncertain, response)
	case len(b.detachedPortIDs)+len(b.downHostIDs) == maxSkippedBackendCount:
		response = cmp.Or(b.refusal, b.uncertain, response)
		response.Verdict = "unknown"
		return response
	}
	*skippedIDs = append(*skippedIDs, id)
	return nil
}

func (p *tracedPacket) getBalancerName(state *catalog.Shard) string {
	if p.balancer == nil {
		return ""
	}
	return state.GetResourceName(p.tenantID, balancer.Kind, p.balancer.ID)
}
