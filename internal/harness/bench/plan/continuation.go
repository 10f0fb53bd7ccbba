package plan

// A run can continue on the tenants that earlier runs left in a cluster. Its plan is generated from the state that their
// plans reach. The driver adapts it to the changes that were refused then, as it does within one run.

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/workload"
)

// Input determines the plan of one run, together with the inputs of the runs that it continues.
type Input struct {
	Workload *workload.Workload
	// TargetCounts gives the number of processes or hosts of each role, for faults.
	TargetCounts map[workload.Keyword]int
	// IsLoadOnly is set if the run made none of its changes.
	IsLoadOnly bool
}

// GenerateContinuation returns the plan of the last of inputs, which continues the others in order.
func GenerateContinuation(inputs []Input) (*Plan, error) {
	for _, input := range inputs[1:] {
		if err := checkContinuation(inputs[0].Workload, input.Workload); err != nil {
			return nil, err
		}
	}
	g := &generator{Plan: &Plan{}, offloadedPairs: map[[2]int32]bool{}}
	for index, input := range inputs {
		g.startRun(index, input.Workload)
		if index == 0 {
			if err := g.generatePopulation(); err != nil {
				return nil, err
			}
		}
		// The changes of a last plan divide the tenants among the generators, also if they are not made.
		if input.IsLoadOnly && index < len(inputs)-1 {
			continue
		}
		if err := g.generateRun(input.TargetCounts); err != nil {
			return nil, err
		}
	}
	return g.Plan, nil
}

// checkContinuation returns an error unless w can run on the tenants that first created.
func checkContinuation(first, w *workload.Workload) error {
	for _, field := range []struct {
		name             string
		actual, expected any
	}{
		{"fleet", w.Fleet, first.Fleet},
		{"tenants", w.Tenants, first.Tenants},
		{"placement", w.Placement, first.Placement},
		{"addresses", w.Addresses, first.Addresses},
		{"policy", w.Policy, first.Policy},
		{"changes.mix.tag", w.Changes.Mix.Tag, first.Changes.Mix.Tag},
	} {
		if !reflect.DeepEqual(field.actual, field.expected) {
			return fmt.Errorf("%s: %+v differs from that of workload %q, which created the tenants", field.name, field.actual,
				first.Name)
		}
	}
	if len(first.TransientTenants)+len(w.TransientTenants) > 0 {
		return errors.New("transient_tenants: must be empty in a run that continues another, and in that one")
	}
	for index, class := range w.Traffic {
		needsPolicy := class.Pattern == workload.PatternDenied || class.Pattern == workload.PatternRouted
		if needsPolicy && !slices.ContainsFunc(first.Traffic, func(earlier workload.TrafficClass) bool {
			return earlier.Pattern == class.Pattern && (earlier.Tenant == "" || earlier.Tenant == class.Tenant)
		}) {
			return fmt.Errorf("traffic[%d].pattern: %q needs rules or routes that workload %q did not create", index,
				class.Pattern, first.Name)
		}
	}
	return nil
}

// startRun keeps the tenants and their resources, and discards the previous run's schedule.
func (g *generator) startRun(index int, w *workload.Workload) {
	for _, port := range g.probedPorts {
		g.markMutable(port)
	}
	var leftoverPorts []Range
	for _, batch := range g.bootedBatches {
		if batch.isDeleted {
			continue
		}
		g.freeAddresses(batch.ports)
		leftoverPorts = append(leftoverPorts, batch.ports)
	}
	for port := range g.ports {
		g.ports[port].changedAt = longAgo
		g.ports[port].lastChange = None
	}
	for tenant := range g.tenants {
		g.tenants[tenant].rules.forgetChanges()
		g.tenants[tenant].routes.forgetChanges()
	}
	*g = generator{
		Plan: &Plan{
			Tenants: g.Tenants, Ports: g.Ports, Rules: g.Rules, Routes: g.Routes,
			RunIndex: index, EarlierPortCount: len(g.Ports), LeftoverPorts: leftoverPorts,
		},
		workload:         w,
		random:           rand.New(rand.NewPCG(w.Seed, uint64(index))),
		tenants:          g.tenants,
		ports:            g.ports,
		nextHost:         g.nextHost,
		earlierFlowCount: g.earlierFlowCount + len(g.Flows),
		offloadedPairs:   g.offloadedPairs,
		sentFlows:        map[int32][]int32{},
		cordonEnds:       map[uint32]time.Duration{},
		revokedPairFlows: map[uint64]bool{},
	}
}

// forgetChanges removes the references to the changes of an earlier run.
func (p *resourcePool) forgetChanges() {
	for _, resources := range [][]pooledResource{p.random, p.aimed, p.deleted} {
		for index := range resources {
			resources[index].change = None
		}
	}
}
