package bench

import (
	"context"
	"errors"
	"fmt"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/load"
	"fathom.example/fathom/internal/harness/bench/outsiderouter"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/harness/simhost"
)

// outsideRun is the part of a run whose workload has an outside. The methods of runner in this file do nothing without one.
type outsideRun struct {
	router   *outsiderouter.Router
	driver   *load.OutsideDriver
	endpoint *simhost.Outside
	// stop ends the router and the recording. It is nil until they have started.
	stop func() error
}

func (r *runner) listUplinkNames() []string {
	return r.cluster.ListNames(inventory.Gateway)[:r.Workload.Outside.Uplinks]
}

func (r *runner) getOutsideEndpoint() *simhost.Outside {
	if r.outside == nil {
		return nil
	}
	return r.outside.endpoint
}

// createUplinkNamespaces precedes the start of the local cluster.
func (r *runner) createUplinkNamespaces() error {
	if r.Workload.Outside == nil {
		return nil
	}
	router, err := outsiderouter.Create(r.Workload.Outside.Uplinks)
	if err != nil {
		return err
	}
	r.outside = &outsideRun{router: router}
	for index, name := range r.listUplinkNames() {
		err = errors.Join(err, r.cluster.SetUplinkNamespace(name, outsiderouter.FormatNamespaceName(index+1)))
	}
	return err
}

// loadOutside starts the outside, and creates the pools and their tenants.
func (r *runner) loadOutside(ctx context.Context) error {
	if r.outside == nil {
		return nil
	}
	writer, err := history.Create(r.getHistoryDirectory(), &simv1.Header{
		Source: "outside", FirstHost: history.OutsideHost, HostCount: uint32(r.Workload.Outside.Uplinks + 1),
	})
	if err != nil {
		return err
	}
	endpoint := simhost.NewOutside(r.outside.router, writer)
	r.outside.endpoint = endpoint
	routerContext, stopRouter := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		r.outside.router.Run(routerContext, endpoint.Receive)
	}()
	r.outside.stop = func() error {
		stopRouter()
		<-stopped
		return writer.Close()
	}
	if err := r.createPools(ctx); err != nil {
		return err
	}
	for _, class := range r.Workload.Outside.Traffic {
		r.record.Classes = append(r.record.Classes, record.Class{Name: class.Name})
	}
	r.outside.driver = load.NewOutsideDriver(r.driver, r.Workload, endpoint)
	return r.outside.driver.LoadTenants(ctx)
}

// createPools returns when every pool is ready, and announced by every uplink.
func (r *runner) createPools(ctx context.Context) error {
	settings := r.Workload.Outside
	for _, name := range r.listUplinkNames() {
		if err := r.cluster.EnrollUplink(ctx, name); err != nil {
			return fmt.Errorf("enroll uplink %s: %w", name, err)
		}
	}
	for index, prefix := range settings.ListPools() {
		name := load.PoolNames[index]
		_, err := r.target.Client.CreateAddressPool(ctx, &fathomv1.CreateAddressPoolRequest{Pool: &fathomv1.AddressPool{
			Name: name, Prefix: prefix.String(), QuarantineSeconds: new(uint32(settings.Quarantine.Seconds())),
		}})
		if err != nil {
			return fmt.Errorf("create address pool %s: %w", prefix, err)
		}
		err = r.waitUntil(ctx, readinessTimeout, "address pool "+name, func(ctx context.Context) error {
			pool, err := r.target.Client.GetAddressPool(ctx, &fathomv1.GetByNameRequest{Name: name})
			if pathCount := r.outside.router.CountPaths(prefix.Addr()); err == nil && (pool.State != "ready" || pathCount < settings.Uplinks) {
				return fmt.Errorf("is %s, and %d of %d uplinks announce it", pool.State, pathCount, settings.Uplinks)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// runOutside returns when the changes and flows of the outside have ended.
func (r *runner) runOutside(ctx context.Context) error {
	if r.outside == nil {
		return nil
	}
	return r.outside.driver.Run(ctx, r.record.StartTime)
}

func (r *runner) closeOutside() (err error) {
	if r.outside == nil {
		return nil
	}
	if r.outside.stop != nil {
		err = r.outside.stop()
	}
	r.outside.router.Close()
	return err
}
