package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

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
		&a.credentialsDirectory, "credentials", "", "`directory` to write the new controller's credentials to",
	)
	requireFlags(command, "from", "credentials")
}

// addController removes replacedName unless it is empty, writes the new controller's credentials, and adds it.
func (a *controllerAddition) addController(ctx context.Context, specification, replacedName string) error {
	controllers, err := parseControllers([]string{specification})
	if err != nil {
		return err
	}
	controller := controllers[0]
	if replacedName != "" {
		if err := a.checkConflicts(ctx, controller, replacedName); err != nil {
			return newNotSavedError(err)
		}
		// This finds a wrong directory before the removal, which revokes the result if the names are equal.
		if err := a.writeCredentials(ctx, controller); err != nil {
			return err
		}
		if err := a.removeController(ctx, replacedName); err != nil {
			return err
		}
	}
	err = a.writeCredentials(ctx, controller)
	if err == nil {
		request := &fathomv1.AddControllerRequest{Name: controller.Name, PeerAddress: controller.PeerAddress.String()}
		_, err = a.client.AddController(ctx, request)
	}
	if err != nil && replacedName != "" {
		// The command as a whole had an effect, whatever the outcome of this call.
		return exitError{fmt.Errorf("%s is removed; finish with 'fathom cluster add': %w", replacedName, err), ExitFailure}
	}
	if err != nil {
		return err
	}
	return a.printObject(describeController(controller, a.credentialsDirectory),
		output.Table{Columns: controllerColumns})
}

// checkConflicts refuses a controller that has the name or address of a member other than replacedName.
func (a *controllerAddition) checkConflicts(ctx context.Context, controller bootstrap.Controller, replacedName string) error {
	status, err := a.client.GetStatus(ctx, &fathomv1.GetStatusRequest{})
	for _, member := range status.GetControllers() {
		if member.Name != input.Trim(replacedName) &&
			(member.Name == controller.Name || member.PeerAddress == controller.PeerAddress.String() ||
				member.ApiAddress == controller.APIAddress.String()) {
			return fmt.Errorf("controller %q with peer address %s: conflicts with controller %q at %s",
				controller.Name, controller.PeerAddress, member.Name, member.PeerAddress)
		}
	}
	return err
}

// updateAuthority makes authority issue certificates that the cluster accepts, also for a name that it has revoked.
func (a *controllerAddition) updateAuthority(ctx context.Context, authority *auth.Authority) error {
	status, err := a.client.GetCertificateStatus(ctx, &fathomv1.GetCertificateStatusRequest{})
	if err != nil || status.Version <= authority.GetPolicy().Version {
		return err
	}
	if status.CaCertificate != string(authority.EncodePEM()) {
		return fmt.Errorf("--from %q: the directory predates a change of the CA; "+
			"copy the credentials directory of a running controller", a.sourceDirectory)
	}
	authority.MinPolicyVersion = status.Version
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
		expected := auth.Identity{ClusterID: file.ClusterID, Role: auth.RoleController, Name: controller.Name}
		if err != nil || existing.Identity() != expected {
			return newUsageError(
				"--credentials %q: the directory holds another process's certificate", a.credentialsDirectory,
			)
		}
	}
	if err := a.updateAuthority(ctx, authority); err != nil {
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

func newClusterConfirmCommand() *cobra.Command {
	s := &session{}
	request := &fathomv1.ConfirmControllersRequest{}
	command := s.newCommand(
		"confirm",
		"Confirm the current controllers when most witnesses will not return",
		func(ctx context.Context, _ []string) error {
			if _, err := s.client.ConfirmControllers(ctx, request); err != nil {
				return err
			}
			confirmed := strings.Join(request.Names, ",")
			return s.printObject(output.Object{"confirmed": confirmed}, output.Table{Columns: "confirmed"})
		},
	)
	command.Long = command.Short + ".\n\n" +
		"Use it when 'fathom status' asks for it, and only if no controller runs from an old disk image.\n" +
		"The controllers then start without the processes that it names, and choose new witnesses."
	s.flags.StringSliceVar(&request.Names, "controllers", nil, "`names` of all current controllers")
	requireFlags(command, "controllers")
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
	command.Long = command.Short + ".\n\n" +
		"The command returns when the controller's shards have moved to the others, and its certificate is\n" +
		"revoked. Stop the controller afterwards."
	return command
}

// removeController outlasts the timeout of one call while the controller's shards are moving.
func (s *session) removeController(ctx context.Context, name string) error {
	findController := func() (*fathomv1.Controller, error) {
		status, err := s.client.GetStatus(ctx, &fathomv1.GetStatusRequest{})
		for _, controller := range status.GetControllers() {
			if controller.Name == input.Trim(name) {
				return controller, nil
			}
		}
		return nil, err
	}
	startTime := time.Now()
	// If the cluster is unavailable, the removal says so.
	initial, _ := findController()
	for {
		timeout := client.MaxTimeout
		if s.flags.Changed("timeout") && s.timeout > timeout {
			timeout = s.timeout - time.Since(startTime)
		}
		callContext, cancel := context.WithTimeout(ctx, timeout)
		_, err := s.client.RemoveController(callContext, &fathomv1.RemoveControllerRequest{Name: name})
		cancel()
		if err == nil || initial == nil {
			return err
		}
		current, statusErr := findController()
		if current == nil && statusErr == nil {
			return nil
		}
		if !current.GetLeaving() || errors.Is(err, client.ErrNotSaved) || s.flags.Changed("timeout") && time.Since(startTime) >= s.timeout {
			return err
		}
	}
}
