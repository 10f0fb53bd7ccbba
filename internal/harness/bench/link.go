package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/bench/faults"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/slowlink"
)

// Values of LinkOptions.ProcessName that select a controller at the start of the measured period.
const (
	leaderName   = "leader"
	followerName = "follower"
)

// LinkOptions describes an emulated link between one process and the rest of its cluster.
type LinkOptions struct {
	// ProcessName is the name of a process, "leader" or "follower".
	ProcessName string
	// Steps start with the measured period.
	Steps []slowlink.Step
	// HandleCurve receives the result when the last step has ended.
	HandleCurve func([]slowlink.Point) error
}

func (r *runner) measureLink(ctx context.Context, origin time.Time) error {
	if err := notify.Sleep(ctx, time.Until(origin)); err != nil {
		return err
	}
	process, err := r.findLinkProcess(ctx)
	if err != nil {
		return err
	}
	r.logf("%s is behind the link", process.Name)
	link, err := r.network.AddLink(ctx, process.IP, slowlink.NewClassifier(r.target.ListServices()))
	if err != nil {
		return err
	}
	points, err := link.MeasureCurve(ctx, r.Link.Steps)
	if err != nil {
		return err
	}
	return r.Link.HandleCurve(points)
}

func (r *runner) findLinkProcess(ctx context.Context) (inventory.Process, error) {
	name := r.Link.ProcessName
	if name != leaderName && name != followerName {
		return r.target.GetProcess(name)
	}
	status, err := r.target.Client.GetStatus(ctx, &fathomv1.GetStatusRequest{})
	if err != nil {
		return inventory.Process{}, fmt.Errorf("find the leader: %w", err)
	}
	controllers := r.target.ListByRole(inventory.Controller)
	leader := faults.FindLeader(status, controllers)
	if name == leaderName {
		return leader, nil
	}
	index := slices.IndexFunc(controllers, func(controller inventory.Process) bool { return controller.Name != leader.Name })
	if index < 0 {
		return inventory.Process{}, fmt.Errorf("process %q: the cluster has only one controller", name)
	}
	return controllers[index], nil
}
