package gatewaybench

import (
	"context"
	"fmt"
	"sync"
	"time"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

const lagSampleInterval = 5 * time.Millisecond

// changeLoad is rate changes per second, of operationCount operations each.
type changeLoad struct{ rate, operationCount int }

var changeLoads = []changeLoad{{0, 1}, {5000, 1}, {50_000, 1}, {10, 1000}}

func (c changeLoad) String() string { return fmt.Sprintf("%d x %d", c.rate, c.operationCount) }

// commitChanges creates and deletes ports that no flow uses until ctx ends. Each change is a feed
// batch of its own, which is the worst case for a subscriber.
func (f *fleet) commitChanges(ctx context.Context, changes changeLoad) {
	start := time.Now()
	count := 0
	for notify.Sleep(ctx, time.Millisecond) == nil {
		for ; float64(count) < time.Since(start).Seconds()*float64(changes.rate) && ctx.Err() == nil; count += 2 {
			tenant := &f.tenants[f.portTenants[f.random.IntN(len(f.portTenants))]]
			var creations, deletions []*statev1.Mutation
			for index := range changes.operationCount {
				id := f.allocateID(model.ShardOfID(tenant.id))
				creations = append(creations, f.makePort(id, tenant.portCount+index))
				deletions = append(deletions, gatewaytest.DeletePort(id))
			}
			f.Commit(tenant.id, creations...)
			f.Commit(tenant.id, deletions...)
		}
	}
}

// changeSamples are the results under one changeLoad.
type changeSamples struct {
	latencySamples
	throughputSamples
	// lags has the longest time of each run, in milliseconds, that the saturated gateway left a change unacknowledged.
	lags samples
}

// reportChanges measures the only gateway while it applies changes: first otherwise idle, then saturated by light flows.
func (s *session) reportChanges(ctx context.Context) error {
	results := make([]changeSamples, len(changeLoads))
	for range s.RunCount {
		for index, changes := range changeLoads {
			if err := s.measureWithChanges(ctx, changes, &results[index]); err != nil {
				return fmt.Errorf("with %s changes: %w", changes, err)
			}
		}
	}
	printHeader(
		s.Output, "Changes/s x operations", "Added latency p50, µs", "p99, µs", "Maximum, µs",
		"Saturated: kpackets/s", "Longest feed lag, ms",
	)
	for index, result := range results {
		printRow(
			s.Output, changeLoads[index].String(), result.medians.String(), result.tails.String(),
			result.maximums.String(), result.rates.String(), result.lags.String(),
		)
	}
	return nil
}

func (s *session) measureWithChanges(ctx context.Context, changes changeLoad, result *changeSamples) error {
	gateway := s.forwarders[1]
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { s.fleet.commitChanges(ctx, changes) })
	if err := s.measureLatency(gateway, s.lightFlows, &result.latencySamples); err != nil {
		return err
	}
	background.Go(func() {
		var longestLag time.Duration
		for notify.Sleep(ctx, lagSampleInterval) == nil {
			for _, listed := range s.controller.ListMembers(auth.RoleGateway) {
				longestLag = max(longestLag, listed.Lag)
			}
		}
		result.lags = append(result.lags, longestLag.Seconds()*1e3)
	})
	return s.measureThroughput(
		ctx, &load{forwarderProcess: gateway, traffic: Cases[0], flows: s.lightFlows}, &result.throughputSamples,
	)
}
