// Package demo shows the main job on a temporary local cluster, with real packets and measured times.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/simhost/simclient"
	"fathom.example/fathom/internal/network/auth"
)

const (
	demoTimeout   = 2 * time.Minute
	waitTimeoutMs = 20_000
)

var clusterSize = devcluster.Size{Controllers: 3, Frontends: 2, Gateways: 2, Hosts: 100}

type demo struct {
	output    io.Writer
	cluster   *devcluster.Cluster
	api       *client.Client
	simulator *simclient.Client
	// virtualMachines is keyed by TENANT/PORT.
	virtualMachines map[string]virtualMachine
}

type virtualMachine struct {
	hostNumber uint32
	portID     uint64
	address    string
}

// Run starts a cluster, prints each step to output and stops the cluster. It fails if a step shows a wrong result.
func Run(ctx context.Context, output io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "fathom-demo-")
	if err != nil {
		return err
	}
	d := &demo{output: output, virtualMachines: map[string]virtualMachine{}}
	if d.cluster, err = devcluster.Create(directory, clusterSize); err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, d.cluster.Kill(d.cluster.ListNames(inventory.Roles...)...)); err != nil {
			err = fmt.Errorf("%w (logs are in %s)", err, directory)
			return
		}
		err = os.RemoveAll(directory)
	}()
	if err := d.startCluster(ctx); err != nil {
		return err
	}
	defer d.api.Close()
	for number, step := range steps {
		fmt.Fprintf(output, "\n%d. %s\n", number+1, step.title)
		if err := step.run(d, ctx); err != nil {
			return fmt.Errorf("step %d: %w", number+1, err)
		}
	}
	return nil
}

func (d *demo) startCluster(ctx context.Context) error {
	startedAt := time.Now()
	if err := d.cluster.Up(ctx); err != nil {
		return err
	}
	fmt.Fprintf(d.output, "Started %d controllers, %d frontends, %d gateways and %d simulated hosts in %s.\n",
		clusterSize.Controllers, clusterSize.Frontends, clusterSize.Gateways, clusterSize.Hosts, formatElapsed(startedAt))
	config, configErr := client.LoadConfig(d.cluster.GetClientConfigPath())
	trust, trustErr := auth.LoadTrust(d.cluster.Directory)
	err := errors.Join(configErr, trustErr)
	if err != nil {
		return err
	}
	d.simulator = simclient.New(d.cluster.ListByRole(inventory.Simhost)[0].Address.String(), trust, config.Token)
	d.api, err = client.New(config)
	return err
}

func (d *demo) printLine(format string, arguments ...any) {
	fmt.Fprintf(d.output, "   "+format+"\n", arguments...)
}

func formatElapsed(startedAt time.Time) string {
	return fmt.Sprintf("%.1f ms", time.Since(startedAt).Seconds()*1000)
}

// writeAndWait applies operation and returns when it is in force on the hosts of portNames, or on all hosts.
func (d *demo) writeAndWait(
	ctx context.Context, tenant string, operation *fathomv1.Operation, portNames ...string,
) (*fathomv1.OperationResult, error) {
	written, err := d.api.Write(ctx, &fathomv1.WriteRequest{Tenant: tenant, Operations: []*fathomv1.Operation{operation}})
	if err != nil {
		return nil, err
	}
	waited, err := d.api.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{
		Tenant:    tenant,
		Version:   written.Version,
		Ports:     portNames,
		TimeoutMs: waitTimeoutMs,
	})
	if err == nil && !waited.InForce {
		err = fmt.Errorf("version %d of tenant %s is pending on hosts %v", written.Version, tenant, waited.PendingHosts)
	}
	return written.Results[0], err
}

func (d *demo) bootVM(ctx context.Context, tenant, name string, hostNumber uint32, address string) error {
	port := &fathomv1.CreatePort{Name: name, Host: fmt.Sprint("host-", hostNumber), Addresses: []string{address}}
	result, err := d.writeAndWait(ctx, tenant,
		&fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: port}}, name)
	d.virtualMachines[tenant+"/"+name] = virtualMachine{hostNumber, result.GetPort().GetId(), address}
	return err
}

// ping sends UDP echo requests between two VMs, and fails unless the destination answers expectedCount of them and no other VM answers.
func (d *demo) ping(
	ctx context.Context, source, destination string, flow *simv1.Flow, expectedCount uint32,
) (*simv1.PingResponse, error) {
	from := d.virtualMachines[source]
	to := d.virtualMachines[destination]
	flow.Host = from.hostNumber
	flow.PortId = from.portID
	flow.DestinationAddress = to.address
	result, err := d.simulator.Ping(ctx, &simv1.PingRequest{Flow: flow})
	if err != nil {
		return nil, err
	}
	d.printLine("%s -> %s (%s): %d sent, %d answered; %d via a gateway, %d direct", source, to.address, destination,
		result.Sent, result.Received, result.ViaGateway, result.ViaDirect)
	if result.Received != expectedCount || result.RepliesByPortId[to.portID] != expectedCount {
		return nil, fmt.Errorf("replies by port ID %v: expected %d, all from port %d", result.RepliesByPortId,
			expectedCount, to.portID)
	}
	return result, nil
}
