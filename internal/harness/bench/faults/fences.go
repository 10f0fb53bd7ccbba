package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/model/feature"
)

const (
	// confirmationPollInterval bounds how much later than the controllers the history learns of a confirmation.
	confirmationPollInterval = 20 * time.Millisecond
	// confirmationTimeout is how long after the fault's duration a running host may take to confirm its fence.
	confirmationTimeout = 30 * time.Second
)

// fenceHosts applies a fault of one of the fence kinds, and returns when every fence is confirmed.
func (i *Injector) fenceHosts(ctx context.Context, fault plan.Fault) error {
	status, err := i.Target.Client.GetStatus(ctx, &fathomv1.GetStatusRequest{})
	if err != nil {
		return err
	}
	if status.FeatureVersion < uint32(feature.Version5) {
		return fmt.Errorf("feature version %d: hosts confirm fences from version %d", status.FeatureVersion, feature.Version5)
	}
	var group errgroup.Group
	switch fault.Kind {
	case workload.FaultFenceStopped:
		if err := i.setHostFault(ctx, fault.Targets, &simv1.HostFault{Crashed: true}); err != nil {
			return err
		}
	case workload.FaultFenceCutOff:
		if err := i.setHostFault(ctx, fault.Targets, &simv1.HostFault{CutControlIn: true, CutControlOut: true}); err != nil {
			return err
		}
		group.Go(func() error {
			return errors.Join(notify.Sleep(ctx, fault.Duration), i.setHostFault(ctx, fault.Targets, nil))
		})
	}
	i.History.AddFault(&simv1.Fault{
		Kind: simv1.FaultKind_FAULT_KIND_FENCE, Role: simv1.Role_ROLE_HOST, Hosts: fault.Targets, StartTime: history.Now(),
	})
	confirmationContext, cancel := context.WithTimeout(ctx, fault.Duration+confirmationTimeout)
	defer cancel()
	for _, host := range fault.Targets {
		group.Go(func() error { return i.fenceHost(confirmationContext, host, fault.Kind == workload.FaultFenceStopped) })
	}
	return group.Wait()
}

// fenceHost fences one host, and records the first answer in which that is confirmed. It repeats calls that fail.
func (i *Injector) fenceHost(ctx context.Context, number uint32, isStopped bool) (err error) {
	name := formatTargetName(workload.RoleHost, number)
	var host *fathomv1.Host
	for isFenced := false; ; {
		if isFenced {
			var response *fathomv1.GetHostResponse
			response, err = i.Target.Client.GetHost(ctx, &fathomv1.GetHostRequest{Name: name})
			host = response.GetHost()
		} else {
			var response *fathomv1.HostWriteResponse
			response, err = i.Target.Client.UpdateHost(ctx, &fathomv1.UpdateHostRequest{Name: name, Fence: true, Stopped: isStopped})
			host = response.GetHost()
			isFenced = err == nil
		}
		if host.GetFenced() && !host.GetFenceUnconfirmed() {
			confirmation := &simv1.FenceConfirmation{Host: number, ReturnTime: history.Now()}
			i.History.AddEvent(&simv1.Event{Event: &simv1.Event_FenceConfirmation{FenceConfirmation: confirmation}})
			return nil
		}
		if errors.Is(err, client.ErrRefused) || notify.Sleep(ctx, confirmationPollInterval) != nil {
			return fmt.Errorf("the fence of %s was not confirmed: %w", name, errors.Join(err, ctx.Err()))
		}
	}
}
