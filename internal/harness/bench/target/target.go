// Package target connects the harness to a cluster under test, local or on other machines,
// through its API and its simulators' control API.
package target

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/simhost/simclient"
	"fathom.example/fathom/internal/network/auth"
)

// statusTimeout bounds one GetStatus call, so that a paused simulator delays nobody for long.
const statusTimeout = 2 * time.Second

// Target is a cluster under test. It is safe for concurrent use.
type Target struct {
	*inventory.Inventory
	// Directory holds the inventory and the client configuration.
	Directory string
	Client    *client.Client
	// FloodClient has connections of its own, so that a flood does not queue ahead of other tenants'
	// writes in the harness.
	FloodClient *client.Client
	Simulators  []*Simulator
}

// Simulator is one simhost process.
type Simulator struct {
	inventory.Process
	*simclient.Client
	// ClockOffset is the simulator's clock minus the driver's, in nanoseconds, as last measured.
	ClockOffset atomic.Int64
}

// Open returns the cluster described in directory. writeTimeout bounds the retries of one API call.
func Open(directory string, writeTimeout time.Duration) (*Target, error) {
	processes, err := inventory.Load(directory)
	if err != nil {
		return nil, err
	}
	config, err := client.LoadConfig(filepath.Join(directory, bootstrap.ClientConfigFileName))
	if err != nil {
		return nil, err
	}
	trust, err := auth.ParseTrust([]byte(config.CACertificate))
	if err != nil {
		return nil, err
	}
	config.Timeout = writeTimeout
	target := &Target{Inventory: processes, Directory: directory}
	target.Client, err = client.New(config)
	if err != nil {
		return nil, err
	}
	target.FloodClient, err = client.New(config)
	if err != nil {
		return nil, err
	}
	for _, process := range processes.ListByRole(inventory.Simhost) {
		target.Simulators = append(target.Simulators, &Simulator{
			Process: process,
			Client:  simclient.New(process.Address.String(), trust, config.Token),
		})
	}
	return target, nil
}

// OpenTenantClient creates a token for the named tenant, and returns a client that uses it.
func (t *Target) OpenTenantClient(ctx context.Context, tenant string) (*client.Client, error) {
	request := &fathomv1.CreateTokenRequest{Name: "bench-" + rand.Text(), Tenant: tenant}
	token, err := t.Client.CreateToken(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("create a token for tenant %s: %w", tenant, err)
	}
	config := t.Client.Config()
	config.Token = token.Secret
	return client.New(config)
}

// Close ends all connections.
func (t *Target) Close() {
	t.Client.Close()
	t.FloodClient.Close()
	for _, simulator := range t.Simulators {
		simulator.Close()
	}
}

// CountTargets returns the number of processes or hosts of each role.
func (t *Target) CountTargets() map[workload.Keyword]int {
	counts := map[workload.Keyword]int{workload.RoleHost: t.CountHosts()}
	for _, process := range t.Processes {
		counts[workload.Keyword(process.Role)]++
	}
	return counts
}

// HasHost reports whether the simulator runs the host with the given number.
func (s *Simulator) HasHost(host uint32) bool {
	return int(host) >= s.FirstHost && int(host) < s.FirstHost+s.HostCount
}

// ForEachSimulator calls action concurrently for all simulators, and returns the first error.
func (t *Target) ForEachSimulator(action func(index int, simulator *Simulator) error) error {
	var group errgroup.Group
	for index, simulator := range t.Simulators {
		group.Go(func() error {
			if err := action(index, simulator); err != nil {
				return fmt.Errorf("%s: %w", simulator.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// GetStatuses returns the status of each simulator; an element is nil if its simulator did not answer.
func (t *Target) GetStatuses(ctx context.Context) []*simv1.GetStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := make([]*simv1.GetStatusResponse, len(t.Simulators))
	_ = t.ForEachSimulator(func(index int, simulator *Simulator) error {
		if response, err := simulator.GetStatus(ctx, &simv1.GetStatusRequest{}); err == nil {
			statuses[index] = response
		}
		return nil
	})
	return statuses
}

// CountAttachments returns the numbers of connected hosts and of VMs in the simulators that answer.
func (t *Target) CountAttachments(ctx context.Context) (connectedHostCount, vmCount int) {
	for _, status := range t.GetStatuses(ctx) {
		connectedHostCount += int(status.GetConnectedHostCount())
		vmCount += int(status.GetVmCount())
	}
	return connectedHostCount, vmCount
}
