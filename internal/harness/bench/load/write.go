package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// resolutionTimeout bounds the retries of a write whose outcome is unknown, on the availabilityClock.
	// It is below the retention of request IDs, so that a retry cannot take effect a second time.
	resolutionTimeout = 55 * time.Second
	// maxOutage bounds those retries in real time.
	maxOutage               = 15 * time.Minute
	resolutionRetryInterval = 10 * time.Millisecond
)

// availabilityClock counts the seconds in which the cluster saved a write. A shard ages its request
// IDs only while it commits, so their retention outlasts an outage of any length.
type availabilityClock struct {
	lastSecond, secondCount atomic.Int64
}

// noteSavedWrite takes the value of history.Now at which a write returned its version.
func (c *availabilityClock) noteSavedWrite(now int64) {
	second := now / int64(time.Second)
	lastSecond := c.lastSecond.Load()
	if second > lastSecond && c.lastSecond.CompareAndSwap(lastSecond, second) {
		c.secondCount.Add(1)
	}
}

func (c *availabilityClock) getElapsed() time.Duration {
	return time.Duration(c.secondCount.Load()) * time.Second
}

// writeCall is one write of a tenant.
type writeCall struct {
	tenant    int32
	requestID string
	// dueTime is 0 if the latency is not measured.
	dueTime    int64
	operations []*fathomv1.Operation
	// supersededCount is the number of leading operations whose effect later ones overwrite. They are not recorded.
	supersededCount int
	// api is nil for the operator's client.
	api *client.Client
}

// write makes one write, repeats it while its outcome is unknown, and records it.
func (d *Driver) write(ctx context.Context, call writeCall) (*fathomv1.WriteResponse, error) {
	tenant := &d.plan.Tenants[call.tenant]
	api := d.target.Client
	if tenant.HasExtraChanges {
		api = d.target.FloodClient
	}
	response, err := d.recordWrite(ctx, cmp.Or(call.api, api), tenant.Name, d.tenantIDs[call.tenant].Load(), call)
	if err == nil {
		d.lastChangedTenant.Store(call.tenant)
	}
	return response, err
}

// recordWrite is write for any tenant. tenantID is 0 for its creation.
func (d *Driver) recordWrite(
	ctx context.Context, api *client.Client, tenantName string, tenantID uint64, call writeCall,
) (*fathomv1.WriteResponse, error) {
	entry := &simv1.Write{
		RequestId:  call.requestID,
		DueTime:    call.dueTime,
		InvokeTime: history.Now(),
		TenantId:   tenantID,
		Operations: call.operations[call.supersededCount:],
	}
	request := &fathomv1.WriteRequest{Tenant: tenantName, RequestId: call.requestID, Operations: call.operations}
	response, err := d.resolveOutcome(ctx, api, request)
	entry.ReturnTime = history.Now()
	switch {
	case err == nil:
		entry.Outcome = simv1.Outcome_OUTCOME_SAVED
		entry.TenantId = response.TenantId
		entry.Version = response.Version
		entry.Results = reduceResults(entry.Operations, response.Results[call.supersededCount:])
		d.lastSavedWrite.Store(entry)
		d.availability.noteSavedWrite(entry.ReturnTime)
	case errors.Is(err, client.ErrNotSaved):
		entry.Outcome = simv1.Outcome_OUTCOME_NOT_SAVED
	default:
		entry.Outcome = simv1.Outcome_OUTCOME_UNKNOWN
	}
	d.history.AddWrite(entry)
	if err != nil {
		return nil, fmt.Errorf("tenant %s: %w", request.Tenant, err)
	}
	return response, nil
}

// resolveOutcome sends request until its outcome is known.
func (d *Driver) resolveOutcome(
	ctx context.Context, api *client.Client, request *fathomv1.WriteRequest,
) (*fathomv1.WriteResponse, error) {
	deadline := d.availability.getElapsed() + resolutionTimeout
	response, err := api.Write(ctx, request)
	if !errors.Is(err, client.ErrOutcomeUnknown) {
		return response, err
	}
	ctx, cancel := context.WithTimeout(client.WithEarlierAttempt(ctx), maxOutage)
	defer cancel()
	for errors.Is(err, client.ErrOutcomeUnknown) && notify.Sleep(ctx, resolutionRetryInterval) == nil {
		remaining := deadline - d.availability.getElapsed()
		if remaining <= 0 {
			break
		}
		attemptContext, cancelAttempt := context.WithTimeout(ctx, remaining)
		response, err = api.Write(attemptContext, request)
		cancelAttempt()
	}
	return response, err
}

// reduceResults keeps what the system chose: the IDs and addresses of new ports, and the results of
// updates. The rest repeats operations, and would double the history.
func reduceResults(operations []*fathomv1.Operation, results []*fathomv1.OperationResult) []*fathomv1.OperationResult {
	for index, result := range results {
		switch operations[index].Kind.(type) {
		case *fathomv1.Operation_CreatePort:
			if port := result.GetPort(); port != nil {
				*port = fathomv1.Port{
					Id: port.Id, Addresses: port.Addresses,
					PublicAddresses: port.PublicAddresses, PublicIpAddresses: port.PublicIpAddresses, NatBlock: port.NatBlock,
				}
			}
		case *fathomv1.Operation_UpdatePort, *fathomv1.Operation_UpdateRule, *fathomv1.Operation_CreateTenant,
			*fathomv1.Operation_CreatePublicAddress, *fathomv1.Operation_CreateLoadBalancer, *fathomv1.Operation_UpdateLoadBalancer:
		default:
			result.Resource = nil
		}
	}
	return results
}
