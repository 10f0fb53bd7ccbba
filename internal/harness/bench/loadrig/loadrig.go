// Package loadrig measures the write path of real controllers, frontends and gateways with the state and the change
// rate of a large fleet. Only some hosts have a simulated agent, so a frontend gets its real share of the host updates.
// It sends no tenant packets and has no checker.
package loadrig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

const hostsPerSimhost = 2500

// Config describes one run.
type Config struct {
	// ClusterDirectory is that of an existing cluster. If it is empty, Run starts a local cluster of Size from FathomPath.
	ClusterDirectory string
	FathomPath       string
	// Size.Hosts is the number of hosts that have a simulated agent.
	Size devcluster.Size
	// ControllerCores is GOMAXPROCS of the local controllers; 0 selects all cores.
	ControllerCores int
	// OutputDirectory receives the profiles and the local cluster.
	OutputDirectory string

	// HostCount includes the hosts that have an agent.
	HostCount int
	// PortCount excludes LargePortCount, the size of one further tenant that gets LargeShare of the changes.
	PortCount, LargePortCount int
	LargeShare                float64
	// TenantCount is the number of tenants that share PortCount; 0 selects one for each 33 ports.
	TenantCount int

	// Rates are in changes per second. Each is offered for WarmUp and then for Duration, without a gap before the next.
	Rates            []int
	WarmUp, Duration time.Duration
	ClientCount      int
	// Timeout bounds one write with its retries.
	Timeout time.Duration

	SavesProfiles, MeasuresMemory, MeasuresRestarts bool
	// KeepsCluster leaves the local cluster running.
	KeepsCluster bool
	// Output receives the figures.
	Output io.Writer
}

func (c Config) validate() error {
	checkMinimum := func(field string, value, minimum int) error {
		if value < minimum {
			return fmt.Errorf("%s %d: expected at least %d", field, value, minimum)
		}
		return nil
	}
	errs := []error{
		checkMinimum("hosts", c.HostCount, max(1, c.Size.Hosts)), checkMinimum("ports", c.PortCount, minPortCount),
		checkMinimum("large-ports", c.LargePortCount, 0), checkMinimum("clients", c.ClientCount, 1),
	}
	if minCount := c.PortCount / portsPerTenant; c.TenantCount != 0 {
		errs = append(errs, checkMinimum("tenants", c.TenantCount, minCount))
	}
	for _, rate := range c.Rates {
		errs = append(errs, checkMinimum("rates", rate, 0))
	}
	if !(c.LargeShare >= 0 && c.LargeShare <= 1) {
		errs = append(errs, fmt.Errorf("large-share %v: expected 0 to 1", c.LargeShare))
	}
	if c.Duration < time.Second || c.WarmUp < 0 {
		errs = append(errs, fmt.Errorf("duration %s, warm-up %s: expected at least 1s and 0s", c.Duration, c.WarmUp))
	}
	return errors.Join(errs...)
}

// rig is the state of one run.
type rig struct {
	Config
	cluster *devcluster.Cluster
	// The first connectedHostCount hosts have an agent.
	connectedHostCount int
	// clients make the load. probeClient has its own connections.
	clients     []*client.Client
	probeClient *client.Client
	// namePrefix distinguishes the tenants of this run from those of others in the same cluster.
	namePrefix string
	// tenantNames is in descending order of size. cumulativeShares has the Zipf distribution of their changes.
	tenantNames      []string
	cumulativeShares []float64
	lastPortNumber   atomic.Int64
}

// Run loads the state, offers each rate, and prints the figures.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.validate(); err != nil {
		return err
	}
	r := &rig{Config: config}
	if r.ClusterDirectory != "" {
		r.namePrefix = strconv.FormatInt(time.Now().UnixMicro(), 36) + "-"
		r.cluster, err = devcluster.Open(r.ClusterDirectory)
	} else if r.cluster, err = devcluster.Create(filepath.Join(r.OutputDirectory, "cluster"), r.getLocalSize()); err == nil {
		defer func() { err = errors.Join(err, r.removeLocalCluster()) }()
		err = r.startLocalCluster(ctx)
	}
	if err != nil {
		return err
	}
	r.connectedHostCount = r.cluster.CountHosts()
	defer func() {
		for _, opened := range r.clients {
			opened.Close()
		}
	}()
	if r.probeClient, err = r.openClient(client.MaxTimeout); err != nil {
		return err
	}
	defer r.probeClient.Close()
	for range r.ClientCount {
		opened, err := r.openClient(r.Timeout)
		if err != nil {
			return err
		}
		r.clients = append(r.clients, opened)
	}
	return r.runSteps(ctx)
}

func (r *rig) runSteps(ctx context.Context) error {
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"start", func(context.Context) error { return nil }},
		{"hosts", r.enrollHosts}, {"ports", r.loadTenants}, {"changes", r.measureRates},
	} {
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		if r.MeasuresMemory {
			if err := r.printMemory(ctx, step.name); err != nil {
				return err
			}
		}
	}
	if r.MeasuresRestarts {
		return r.measureRestarts(ctx)
	}
	return nil
}

func (r *rig) getLocalSize() devcluster.Size {
	size := r.Size
	size.HostsPerSimhost = hostsPerSimhost
	return size
}

func (r *rig) startLocalCluster(ctx context.Context) error {
	r.cluster.Command, r.cluster.IsDetached = []string{r.FathomPath}, r.KeepsCluster
	if r.ControllerCores > 0 {
		r.cluster.ExtraEnvironment = map[inventory.Role][]string{
			inventory.Controller: {fmt.Sprint("GOMAXPROCS=", r.ControllerCores)},
		}
	}
	return r.cluster.Up(ctx)
}

func (r *rig) removeLocalCluster() error {
	if r.KeepsCluster {
		return nil
	}
	return errors.Join(
		r.cluster.Kill(r.cluster.ListNames(inventory.Roles...)...),
		os.RemoveAll(filepath.Join(r.cluster.Directory, "data")),
	)
}

func (r *rig) openClient(timeout time.Duration) (*client.Client, error) {
	config, err := client.LoadConfig(r.cluster.GetClientConfigPath())
	if err != nil {
		return nil, err
	}
	config.Timeout = timeout
	return client.New(config)
}

func (r *rig) printf(format string, arguments ...any) {
	fmt.Fprintf(r.Output, format+"\n", arguments...)
}
