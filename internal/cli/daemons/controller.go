package daemons

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/processors"
	"fathom.example/fathom/internal/cli/cliflag"
	"fathom.example/fathom/internal/controller"
	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/controller/writes"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/renewal"
)

const minCertificateLifetime = 10 * renewal.CheckInterval

const maxReplicaMiB = 1 << 20

// controllerHeapBytes covers the state of 15,000,000 ports, which each write reads at random.
const controllerHeapBytes = 4 << 30

// controllerGCPercent is low because most of a controller's heap has no pointers to scan.
const controllerGCPercent = 50

// minControllerProcessorCount leaves a processor for the network while another waits in fdatasync.
const minControllerProcessorCount = 2

func newControllerCommand() *cobra.Command {
	var config controller.Config
	var bootstrapPath string
	var certificateLifetime time.Duration
	command := newDaemonCommand(
		"controller",
		"Run one controller node",
		auth.RoleController,
		func(ctx context.Context, shared process) (err error) {
			err = cmp.Or(
				checkAdvertisedAddress("api-address", config.APIAddress),
				checkAdvertisedAddress("peer-address", config.PeerAddress),
				checkAdvertisedAddress("feed-address", config.FeedAddress),
			)
			if err != nil {
				return err
			}
			if config.MaxReplicaMiB < 1 || config.MaxReplicaMiB > maxReplicaMiB {
				return fmt.Errorf("max-replica-mib %d: expected 1 to %d", config.MaxReplicaMiB, maxReplicaMiB)
			}
			daemon.RequestHugePages(controllerHeapBytes)
			go daemon.AdaptGCPercent(ctx, controllerGCPercent)
			go processors.AdaptCount(ctx, minControllerProcessorCount)
			config.Credentials = shared.Credentials
			config.Monitor = shared.Monitor
			config.Zone = shared.Zone
			config.Authority, err = shared.Credentials.LoadAuthority()
			if err != nil {
				return err
			}
			if certificateLifetime < minCertificateLifetime || certificateLifetime > auth.CertificateLifetime {
				return fmt.Errorf(
					"certificate-lifetime %s: expected %s to %s", certificateLifetime, minCertificateLifetime,
					auth.CertificateLifetime,
				)
			}
			config.Authority.Lifetime = certificateLifetime
			bootstrapPath = cmp.Or(bootstrapPath, filepath.Join(shared.CredentialsDirectory, bootstrap.FileName))
			config.UsageMarker = bootstrap.NewUsageMarker(bootstrapPath)
			config.Bootstrap, err = bootstrap.LoadFile(bootstrapPath)
			if err != nil {
				return err
			}
			return controller.Run(ctx, config)
		},
	)
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory of the Raft logs and snapshots")
	flags.StringVar(&config.APIAddress, "api-address", "", "IP:PORT of the public API")
	flags.StringVar(&config.PeerAddress, "peer-address", "", "IP:PORT for other controllers")
	flags.StringVar(&config.FeedAddress, "feed-address", "", "IP:PORT for frontends and gateways")
	flags.StringVar(
		&bootstrapPath, "bootstrap", "",
		"bootstrap file written by 'fathom cluster init' (default: "+bootstrap.FileName+" in the credentials directory)",
	)
	flags.DurationVar(
		&certificateLifetime, "certificate-lifetime", auth.CertificateLifetime,
		"validity period of the certificates that this controller issues",
	)
	flags.IntVar(
		&config.MaxReplicaMiB, "max-replica-mib", writes.DefaultMaxReplicaMiB,
		"memory in MiB that all tenants together may take in each frontend and gateway",
	)
	cliflag.MarkRequired(command, "data-dir", "api-address", "peer-address", "feed-address")
	return command
}

func checkAdvertisedAddress(flagName, address string) error {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil || parsed.Port() == 0 || parsed.Addr().IsUnspecified() {
		return fmt.Errorf("%s %q: expected the IP:PORT at which other machines reach this one", flagName, address)
	}
	return nil
}
