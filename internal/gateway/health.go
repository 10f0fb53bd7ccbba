package gateway

import (
	"context"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/backendhealth"
)

const (
	// backendHealthTimeout is how long a query waits for the first answers of hosts. It exceeds one round of a watch.
	backendHealthTimeout      = 400 * time.Millisecond
	backendHealthPollInterval = 5 * time.Millisecond
)

// queryBackendHealth starts a watch of the load balancer if there is none, and waits until each requested backend has a status.
func (d *Datapath) queryBackendHealth(ctx context.Context, request *queryv1.BackendHealthRequest) *queryv1.BackendHealthResponse {
	ctx, cancel := context.WithTimeout(ctx, backendHealthTimeout)
	defer cancel()
	statuses := d.ListBackendHealth(request.TenantId, request.BalancerId)
	d.workers[0].poller.Wake()
	isPending := func(portID uint64) bool { return statuses[portID].Reason == backendhealth.NotQueried }
	for slices.ContainsFunc(request.PortIds, isPending) && notify.Sleep(ctx, backendHealthPollInterval) == nil {
		statuses = d.ListBackendHealth(request.TenantId, request.BalancerId)
	}
	response := new(queryv1.BackendHealthResponse)
	for _, portID := range request.PortIds {
		response.Statuses = append(response.Statuses, statuses[portID].AppendTo(nil))
	}
	return response
}
