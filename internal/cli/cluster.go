package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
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
	return newGroupCommand("cluster", "Create, resize, back up and repair the controller cluster",
		newClusterInitCommand(), newClusterAddCommand(), newClusterRemoveCommand(), newClusterReplaceCommand(),
		newClusterBackupCommand(), newClusterRestoreCommand(), newClusterRecoverCommand())
}

// newOfflineCommand is newCommand for a command that uses only local files.
func (s *session) newOfflineCommand(use, short string, run runFunc) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: short, Args: checkArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			s.stdout = command.OutOrStdout()
			return run(command.Context(), arguments)
		},
	}
	s.flags = command.Flags()
	s.addOutputFlag(command)
	return command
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

// controllerAddition holds the flags of a command that adds a controller.
type controllerAddition struct {
	*session
	sourceDirectory, credentialsDirectory string
}

func (a *controllerAddition) addFlags(command *cobra.Command) {
	command.Long = command.Short + ".\n\nThe new controller is given as " + controllerSyntax + ".\n" +
		"Start it with the written credentials and an empty data directory. Shards then move to it."
	a.flags.StringVar(&a.sourceDirectory, "from", "", "credentials `directory` of any existing controller")
	a.flags.StringVar(
		&a.credentialsDirectory,
		"credentials",
		"",
		"`directory` to write the new controller's credentials to",
	)
	requireFlags(command, "from", "credentials")
}

// addController writes the new controller's credentials, removes replacedName unless it is empty, and adds the controller.
func (a *controllerAddition) addController(ctx context.Context, specification, replacedName string) error {
	controllers, err := parseControllers([]string{specification})
	if err != nil {
		return err
	}
	controller := controllers[0]
	if err := a.writeCredentials(ctx, controller); err != nil {
		return err
	}
	if replacedName != "" {
		if err := a.removeController(ctx, replacedName); err != nil {
			return err
		}
	}
	if _, err := a.client.AddController(
		ctx,
		&fathomv1.AddControllerRequest{Name: controller.Name, PeerAddress: controller.PeerAddress.String()},
	); err != nil {
		if replacedName != "" {
			// The command as a whole had an effect, whatever the outcome of this call.
			return exitError{
				fmt.Errorf("%s is removed; finish with 'fathom cluster add': %w", replacedName, err),
				ExitFailure,
			}
		}
		return err
	}
	return a.printObject(describeController(controller, a.credentialsDirectory), output.Table{Columns: controllerColumns})
}

// checkAuthority returns an error if the cluster could refuse the certificate that authority issues to a controller.
func (a *controllerAddition) checkAuthority(ctx context.Context, authority *auth.Authority, name string) error {
	status, err := a.client.GetCertificateStatus(ctx, &fathomv1.GetCertificateStatusRequest{})
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		// A cluster with a controller of the first release has no certificate policy.
		return nil
	}
	if err != nil || status.Version <= authority.GetPolicy().Version {
		return err
	}
	isRevoked := slices.Contains(status.Revoked, auth.Identity{Role: auth.RoleController, Name: name}.String())
	if isRevoked || status.CaCertificate != string(authority.EncodePEM()) {
		return fmt.Errorf("--from %q: the directory predates a change of the CA or a revocation of %s; "+
			"copy the credentials directory of a running controller", a.sourceDirectory, name)
	}
	return nil
}

func (a *controllerAddition) writeCredentials(ctx context.Context, controller bootstrap.Controller) error {
	authority, err := auth.LoadAuthority(a.sourceDirectory)
	if err != nil {
		return err
	}
	file, err := bootstrap.LoadFile(filepath.Join(a.sourceDirectory, bootstrap.FileName))
	if err != nil {
		return err
	}
	// A repeated command may replace its own output, but no other process's.
	if _, err := os.Stat(filepath.Join(a.credentialsDirectory, auth.CertificateFile)); err == nil {
		existing, err := auth.LoadCredentials(a.credentialsDirectory, auth.RoleController)
		if err != nil ||
			existing.Identity() != (auth.Identity{ClusterID: file.ClusterID, Role: auth.RoleController, Name: controller.Name}) {
			return newUsageError(
				"--credentials %q: the directory holds another process's certificate",
				a.credentialsDirectory,
			)
		}
	}
	if err := a.checkAuthority(ctx, authority, controller.Name); err != nil {
		return newNotSavedError(err)
	}
	return file.WriteControllerDirectory(a.credentialsDirectory, authority, controller)
}

func newClusterAddCommand() *cobra.Command {
	addition := &controllerAddition{session: &session{}}
	command := addition.newCommand(
		"add NAME=IP[:PORT]",
		"Add a controller while the cluster serves",
		func(ctx context.Context, arguments []string) error {
			return addition.addController(ctx, arguments[0], "")
		},
	)
	addition.addFlags(command)
	return command
}

func newClusterReplaceCommand() *cobra.Command {
	addition := &controllerAddition{session: &session{}}
	command := addition.newCommand(
		"replace OLD_NAME NAME=IP[:PORT]",
		"Remove a controller and add another",
		func(ctx context.Context, arguments []string) error {
			return addition.addController(ctx, arguments[1], arguments[0])
		},
	)
	addition.addFlags(command)
	return command
}

func newClusterRemoveCommand() *cobra.Command {
	s := &session{}
	command := s.newCommand(
		"remove NAME",
		"Remove a controller while the cluster serves",
		func(ctx context.Context, arguments []string) error {
			if err := s.removeController(ctx, arguments[0]); err != nil {
				return err
			}
			return s.printObject(output.Object{"removed": arguments[0]}, output.Table{Columns: "removed"})
		},
	)
	command.Long = command.Short + ".\n\nThe command returns when the controller's shards have moved to the others. Stop the controller afterwards."
	return command
}

// removeController outlasts the default timeout of one call while the controller's shards are moving.
func (s *session) removeController(ctx context.Context, name string) error {
	findController := func() (*fathomv1.Controller, error) {
		status, err := s.client.GetStatus(ctx, &fathomv1.GetStatusRequest{})
		for _, controller := range status.GetControllers() {
			if controller.Name == name {
				return controller, nil
			}
		}
		return nil, err
	}
	// If the cluster is unavailable, the removal says so.
	initial, _ := findController()
	for {
		_, err := s.client.RemoveController(ctx, &fathomv1.RemoveControllerRequest{Name: name})
		if err == nil || initial == nil {
			return err
		}
		current, statusErr := findController()
		if current == nil && statusErr == nil {
			return nil
		}
		if !current.GetLeaving() || errors.Is(err, client.ErrNotSaved) || s.flags.Changed("timeout") {
			return err
		}
	}
}

func addUnderlayMTUFlag(flags *pflag.FlagSet, mtu *int) {
	flags.IntVar(mtu, "underlay-mtu", geneve.DefaultUnderlayMTU,
		"MTU of every link between hosts and gateways, 1500 to 9000; it cannot change later")
}
