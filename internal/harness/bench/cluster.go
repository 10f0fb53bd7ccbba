package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"fathom.example/fathom/internal/harness/bench/faults"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/target"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func (r *runner) generatePlan(targetCounts map[workload.Keyword]int) (err error) {
	if err := r.readEarlierRun(); err != nil {
		return err
	}
	r.inputs = append(r.inputs, plan.Input{Workload: r.Workload, TargetCounts: targetCounts, IsLoadOnly: r.LoadOnly})
	r.plan, err = plan.GenerateContinuation(r.inputs)
	if err == nil && (r.ExternalFaults || r.LoadOnly) {
		r.plan.Faults = slices.DeleteFunc(r.plan.Faults, faults.NeedsCluster)
	}
	return err
}

func (r *runner) startLocalCluster(ctx context.Context) (err error) {
	counts := r.Workload.CountTargets()
	if err = r.generatePlan(counts); err != nil {
		return err
	}
	if slices.ContainsFunc(r.plan.Faults, faults.NeedsNetwork) || slices.ContainsFunc(r.plan.Faults, faults.NeedsDisk) ||
		r.Workload.Outside != nil || r.Link != nil {
		r.network, err = faults.NewNetwork()
		if err != nil {
			return err
		}
	}
	r.logf("seed %d: starting %d controllers, %d frontends, %d gateways and %d hosts in %d simulators", r.Workload.Seed,
		counts[workload.RoleController],
		counts[workload.RoleFrontend], counts[workload.RoleGateway], counts[workload.RoleHost],
		counts[workload.RoleSimhost])
	arguments := convertArguments(r.Workload.Cluster.Arguments)
	if capacity := r.Workload.Cluster.GatewayCapacity; capacity > 0 {
		arguments[inventory.Gateway] = append(arguments[inventory.Gateway],
			fmt.Sprintf("--capacity=%.0f", capacity/float64(counts[workload.RoleGateway])))
	}
	r.cluster, err = devcluster.Create(filepath.Join(r.OutputDirectory, "cluster"), devcluster.Size{
		Controllers: counts[workload.RoleController],
		Frontends:   counts[workload.RoleFrontend],
		Gateways:    counts[workload.RoleGateway],
		Hosts:       r.Workload.Fleet.Hosts, HostsPerSimhost: r.Workload.GetHostsPerSimhost(), ExtraArguments: arguments,
	})
	if err != nil {
		return err
	}
	if err := faults.ResolveZones(r.plan.Faults, r.cluster.Inventory); err != nil {
		return err
	}
	r.disks, err = faults.AttachDisks(r.cluster, r.plan.Faults)
	if err != nil {
		return err
	}
	if err := r.createUplinkNamespaces(); err != nil {
		return err
	}
	r.cluster.Command = []string{r.FathomPath}
	if coreCount := r.Workload.Cluster.ControllerCores; coreCount > 0 {
		r.cluster.ExtraEnvironment = map[inventory.Role][]string{inventory.Controller: {fmt.Sprintf("GOMAXPROCS=%d",
			coreCount)}}
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	if err := r.cluster.Up(ctx); err != nil {
		return err
	}
	r.target, err = target.Open(r.cluster.Directory, r.Workload.Changes.Timeout)
	if err == nil && r.Link != nil {
		_, err = r.findLinkProcess(ctx) // An unknown name must not cost a whole run.
	}
	return err
}

func convertArguments(arguments map[workload.Keyword][]string) map[inventory.Role][]string {
	converted := map[inventory.Role][]string{}
	for role, list := range arguments {
		converted[inventory.Role(role)] = list
	}
	return converted
}

func (r *runner) openExistingCluster(ctx context.Context) (err error) {
	if r.Workload.Outside != nil {
		return fmt.Errorf("outside: needs a local cluster, not the one in %s", r.ClusterDirectory)
	}
	r.target, err = target.Open(r.ClusterDirectory, r.Workload.Changes.Timeout)
	if err != nil {
		return err
	}
	if hostCount := r.target.CountHosts(); hostCount < r.Workload.Fleet.Hosts {
		return fmt.Errorf("fleet.hosts: %d is more than the %d hosts of the cluster in %s; use a smaller --scale",
			r.Workload.Fleet.Hosts, hostCount, r.ClusterDirectory)
	}
	if err = r.generatePlan(r.target.CountTargets()); err != nil {
		return err
	}
	if index := slices.IndexFunc(r.plan.Faults, faults.NeedsCluster); index >= 0 {
		return fmt.Errorf("faults: %s of a %s needs a local cluster; "+
			"pass --external-faults, apply it yourself, and declare it with check --faults",
			r.plan.Faults[index].Kind, r.plan.Faults[index].Role)
	}
	if err := faults.ResolveZones(r.plan.Faults, r.target.Inventory); err != nil {
		return err
	}
	if len(r.Workload.ControllerChanges) > 0 && !r.ExternalFaults {
		return errors.New("controller_changes needs a local cluster; pass --external-faults, and make them yourself")
	}
	processes := r.target.Processes
	if r.LoadOnly {
		processes = r.target.ListByRole(inventory.Controller)
	}
	r.logf("seed %d: waiting for %d processes", r.Workload.Seed, len(processes))
	for _, process := range processes {
		if err := r.waitUntil(ctx, readinessTimeout, process.Name+" is not ready", process.CheckReadiness); err != nil {
			return err
		}
	}
	return nil
}
