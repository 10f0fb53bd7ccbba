package cli

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/geneve"
)

// A controller's peer and feed ports follow its API port.
const (
	defaultAPIPort = 7440
	peerPortOffset = 1
	feedPortOffset = 2

	controllerSyntax  = "NAME=IP[:PORT], where the API uses PORT (default 7440), peers PORT+1 and the feed PORT+2"
	controllerColumns = "name credentials api_address peer_address feed_address"
)

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Create, resize, upgrade, back up and repair the controller cluster",
		newClusterInitCommand(), newClusterAddCommand(), newClusterRemoveCommand(), newClusterReplaceCommand(),
		newClusterFinalizeCommand(), newClusterConfirmCommand(),
		newClusterBackupCommand(), newClusterRestoreCommand(), newClusterRecoverCommand())
}

func parseControllers(specifications []string) ([]bootstrap.Controller, error) {
	controllers := make([]bootstrap.Controller, len(specifications))
	for index, specification := range specifications {
		name, address, _ := strings.Cut(specification, "=")
		name, nameErr := input.NormalizeName("name", name)
		address = strings.TrimSpace(address)
		apiAddress, err := netip.ParseAddrPort(address)
		if ip, ipErr := netip.ParseAddr(address); ipErr == nil {
			apiAddress = netip.AddrPortFrom(ip, defaultAPIPort)
			err = nil
		}
		if nameErr != nil || err != nil || apiAddress.Addr().IsUnspecified() || apiAddress.Port() == 0 ||
			apiAddress.Port() > math.MaxUint16-feedPortOffset {
			return nil, newUsageError("controller %q: expected %s", specification, controllerSyntax)
		}
		controllers[index] = bootstrap.Controller{
			Name:        name,
			APIAddress:  apiAddress,
			PeerAddress: offsetPort(apiAddress, peerPortOffset),
		}
	}
	return controllers, nil
}

func offsetPort(address netip.AddrPort, offset uint16) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr(), address.Port()+offset)
}

// describeController returns the values of the flags of `fathom controller`.
func describeController(controller bootstrap.Controller, credentialsDirectory string) output.Object {
	return output.Object{
		"name":         controller.Name,
		"credentials":  credentialsDirectory,
		"api_address":  controller.APIAddress.String(),
		"peer_address": controller.PeerAddress.String(),
		"feed_address": offsetPort(controller.APIAddress, feedPortOffset).String(),
	}
}

func newClusterInitCommand() *cobra.Command {
	s := &session{}
	var directory string
	var specifications []string
	var underlayMTU int
	var tenantShardCount uint32 = bootstrap.DefaultTenantShardCount
	command := s.newOfflineCommand(
		"init",
		"Write the CA, the controllers' credentials and client.yaml of a new cluster",
		func(context.Context, []string) error {
			controllers, err := parseControllers(specifications)
			if err != nil {
				return err
			}
			if tenantShardCount == 0 {
				return newUsageError("--tenant-shards 0: must be positive")
			}
			authority, err := bootstrap.CreateCluster(directory, bootstrap.Options{
				Controllers: controllers, TenantShardCount: int(tenantShardCount), UnderlayMTU: underlayMTU,
			})
			if err != nil {
				return err
			}
			var described []any
			for _, controller := range controllers {
				described = append(described, describeController(controller, filepath.Join(directory, controller.Name)))
			}
			object := output.Object{
				"cluster_id":    authority.ClusterID(),
				"client_config": filepath.Join(directory, bootstrap.ClientConfigFileName),
				"controllers":   described,
			}
			return s.printObject(
				object,
				output.Table{Columns: "cluster_id client_config"},
				output.Table{List: "controllers", Columns: controllerColumns},
			)
		},
	)
	s.flags.StringVar(&directory, "dir", "", "`directory` to write to; it will hold the cluster's secrets")
	s.flags.StringSliceVar(&specifications, "controller", nil, "an initial controller, repeatable: "+controllerSyntax)
	addUnderlayMTUFlag(s.flags, &underlayMTU)
	addDecimalFlag(s.flags, &tenantShardCount, "tenant-shards", "number of tenant shards; it cannot change later")
	requireFlags(command, "dir", "controller")
	return command
}

func newClusterFinalizeCommand() *cobra.Command {
	s := &session{}
	return s.newCommand("finalize", "End an upgrade: enable the new release's features, and rule out a rollback",
		s.finalizeUpgrade)
}

// finalizeUpgrade checks the answer's version, because a controller of an earlier release succeeds at its own latest one.
func (s *session) finalizeUpgrade(ctx context.Context, _ []string) error {
	response, err := s.client.FinalizeUpgrade(ctx, &fathomv1.FinalizeUpgradeRequest{})
	if err == nil && feature.Version(response.FeatureVersion) < feature.Latest {
		err = newNotSavedError(fmt.Errorf("the upgrade is incomplete: a controller runs an earlier release, and the "+
			"feature version is %d instead of %d; see 'fathom status'", response.FeatureVersion, feature.Latest))
	}
	return s.printResponse(output.Table{Columns: "feature_version"})(response, err)
}

func addUnderlayMTUFlag(flags *pflag.FlagSet, mtu *int) {
	flags.IntVar(mtu, "underlay-mtu", geneve.DefaultUnderlayMTU,
		"MTU of every link between hosts and gateways, 1500 to 9000; it cannot change later")
}
