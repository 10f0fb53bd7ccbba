package bench

import (
	"context"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/simhost"
)

// enrollmentConcurrency is the number of simulators whose hosts are enrolled at a time.
const enrollmentConcurrency = 16

// EnrollHosts enrolls the hosts of the cluster in directory before their simulators start. It writes each simulator's
// credentials into its data directory there, and needs only the controllers.
func EnrollHosts(ctx context.Context, directory string) error {
	cluster, err := inventory.Load(directory)
	if err != nil {
		return err
	}
	config, err := client.LoadConfig(filepath.Join(directory, bootstrap.ClientConfigFileName))
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(enrollmentConcurrency)
	for _, process := range cluster.ListByRole(inventory.Simhost) {
		group.Go(func() error {
			return simhost.Enroll(ctx, simhost.Config{
				Client: config, DataDirectory: filepath.Join(directory, process.DataDirectory),
				FirstHost: uint32(process.FirstHost), HostCount: uint32(process.HostCount), UnderlayAddress: process.FirstHostAddress,
			})
		})
	}
	return group.Wait()
}
