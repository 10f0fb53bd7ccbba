// Package devcluster runs a whole cluster on one machine, each role as its own
// process on its own loopback address.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// Limits of a local cluster.
const (
	MaxControllers = 30
	// MaxReplicas limits frontends and gateways, each.
	MaxReplicas = 50
	MaxHosts    = 200_000
	// maxProcesses is the number of addresses in the cluster's /24.
	maxProcesses           = 254
	defaultHostsPerSimhost = 2000
)

// Size is the number of processes and hosts of a new cluster.
type Size struct {
	Controllers, Frontends, Gateways, Hosts int
	// HostsPerSimhost, TenantShardCount and UnderlayMTU are zero for their defaults.
	HostsPerSimhost  int
	TenantShardCount int
	UnderlayMTU      int
	// ExtraArguments are appended to the command lines of a role.
	ExtraArguments map[inventory.Role][]string
}

// Cluster controls the processes of a cluster directory. Its state is in that
// directory, so separate commands can control one cluster.
type Cluster struct {
	*inventory.Inventory
	// Directory is absolute.
	Directory string
	// Command starts the fathom binary, possibly through a wrapper that executes it. The default is the running binary.
	Command []string
	// ExtraEnvironment holds NAME=VALUE entries for the processes of a role.
	ExtraEnvironment map[inventory.Role][]string
	// IsDetached lets the processes outlive the caller. Otherwise they are killed when it exits.
	IsDetached bool
}

// Create writes a new cluster in directory, without starting it.
func Create(directory string, size Size) (*Cluster, error) {
	hostsPerSimhost := cmp.Or(size.HostsPerSimhost, defaultHostsPerSimhost)
	err := errors.Join(
		checkCount("controllers", size.Controllers, 1, MaxControllers),
		checkCount("frontends", size.Frontends, 1, MaxReplicas),
		checkCount("gateways", size.Gateways, 1, MaxReplicas),
		checkCount("hosts", size.Hosts, 0, MaxHosts),
		checkCount("hosts-per-simhost", hostsPerSimhost, 1, MaxHosts),
	)
	if err != nil {
		return nil, err
	}
	simhostCount := (size.Hosts + hostsPerSimhost - 1) / hostsPerSimhost
	processCount := size.Controllers + size.Frontends + size.Gateways + simhostCount
	if err := checkCount("processes", processCount, 1, maxProcesses); err != nil {
		return nil, err
	}
	address, err := reserveNetwork()
	if err != nil {
		return nil, err
	}
	layout := inventory.Layout{
		Addresses: map[inventory.Role][]netip.Addr{}, HostCount: size.Hosts, TenantShardCount: size.TenantShardCount,
		UnderlayMTU: size.UnderlayMTU, ExtraArguments: size.ExtraArguments,
	}
	for roleIndex, count := range []int{size.Controllers, size.Frontends, size.Gateways, simhostCount} {
		for range count {
			role := inventory.Roles[roleIndex]
			layout.Addresses[role] = append(layout.Addresses[role], address)
			address = address.Next()
		}
	}
	if _, err := inventory.Create(directory, layout); err != nil {
		return nil, err
	}
	return Open(directory)
}

func checkCount(field string, count, minimum, maximum int) error {
	if count < minimum || count > maximum {
		return fmt.Errorf("%s %d: expected %d to %d", field, count, minimum, maximum)
	}
	return nil
}

// Open returns the cluster in directory. The error wraps fs.ErrNotExist if there is none.
func Open(directory string) (*Cluster, error) {
	loaded, loadErr := inventory.Load(directory)
	absolute, pathErr := filepath.Abs(directory)
	executable, executableErr := os.Executable()
	if err := errors.Join(loadErr, pathErr, executableErr); err != nil {
		return nil, err
	}
	return &Cluster{Inventory: loaded, Directory: absolute, Command: []string{executable}}, nil
}

// GetClientConfigPath returns the value for FATHOM_CONFIG.
func (c *Cluster) GetClientConfigPath() string {
	return filepath.Join(c.Directory, bootstrap.ClientConfigFileName)
}

// ListNames returns the names of the processes with any of roles.
func (c *Cluster) ListNames(roles ...inventory.Role) (names []string) {
	for _, role := range roles {
		for _, process := range c.ListByRole(role) {
			names = append(names, process.Name)
		}
	}
	return names
}

// Up starts every process that is not running, and returns when all are ready.
func (c *Cluster) Up(ctx context.Context) error {
	// Controllers that restart together wait for their witnesses, which are frontends and gateways.
	for _, roles := range [][]inventory.Role{
		{inventory.Controller, inventory.Frontend, inventory.Gateway}, {inventory.Simhost},
	} {
		names := c.ListNames(roles...)
		if err := errors.Join(c.Start(names...), c.Resume(names...)); err != nil {
			return err
		}
		if err := c.WaitUntilReady(ctx, names...); err != nil {
			return err
		}
	}
	return nil
}

// Down stops every process. The data stays.
func (c *Cluster) Down() error { return c.Stop(c.ListNames(inventory.Roles...)...) }
