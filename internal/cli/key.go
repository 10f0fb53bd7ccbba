package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/cli/output"
)

const (
	keyPollInterval = 200 * time.Millisecond
	// firstKeyStep starts a rotation, and lastKeyStep ends it.
	firstKeyStep = "add"
	lastKeyStep  = "retire"
)

var keyStatusTable = output.Table{
	Columns: "version key_ids sending_key_id next_step blocking_host_count blocking_hosts blocking_gateways " +
		"pending_host_count pending_hosts pending_gateways",
}

func newKeyCommand() *cobra.Command {
	s := &session{}
	status := s.newCommand(
		"status",
		"Show the packet keys and what blocks a rotation",
		func(ctx context.Context, _ []string) error {
			request := &fathomv1.GetPacketKeyStatusRequest{}
			return s.printResponse(keyStatusTable)(s.client.GetPacketKeyStatus(ctx, request))
		},
	)
	return newGroupCommand(
		"key",
		"Rotate the key that authenticates packets (operators only)",
		status,
		newKeyRotateCommand(),
	)
}

func newKeyRotateCommand() *cobra.Command {
	s := &session{timeoutIsWait: true}
	command := s.newCommand(
		"rotate",
		"Replace the packet key, or continue an unfinished rotation",
		func(ctx context.Context, _ []string) error {
			return s.rotatePacketKey(ctx)
		},
	)
	command.Long = command.Short + ".\n\n" +
		"Each step waits until every host has acknowledged the one before. After --timeout the command\n" +
		"names the blocking hosts and exits with code 5. Repeat it when they are back or fenced.\n" +
		"It also waits for the last step, and names as pending the hosts that may still accept the old key.\n" +
		"If a process was fenced or revoked after the new key was added, a second rotation follows."
	return command
}

func (s *session) rotatePacketKey(ctx context.Context) error {
	commandStartTime := time.Now()
	deadline := commandStartTime.Add(s.timeout)
	printStatus := s.printResponse(keyStatusTable)
	var hasRetiredKey bool
	// additionVersion is the registry version at which this command has last added a key, or 0.
	var additionVersion uint64
	for {
		status, err := s.client.GetPacketKeyStatus(ctx, &fathomv1.GetPacketKeyStatusRequest{})
		if err != nil {
			return err
		}
		isRotated := hasRetiredKey && !isKeyExposed(status, additionVersion)
		switch {
		case isRotated && status.GetPendingHostCount() == 0 && len(status.GetPendingGateways()) == 0:
			return printStatus(status, nil)
		case isRotated && time.Now().Before(deadline):
			err = notify.Sleep(ctx, keyPollInterval)
		case isRotated:
			pending := fmt.Errorf("%d hosts and %d gateways have not acknowledged step %q, and may still accept the old key",
				status.GetPendingHostCount(), len(status.GetPendingGateways()), lastKeyStep)
			return cmp.Or[error](printStatus(status, nil), exitError{pending, ExitHostsPending})
		case additionVersion != 0 && hasRetiredKey && time.Since(commandStartTime) > s.timeout:
			exposed := errors.New("a process that was fenced, deleted or revoked meanwhile knows the new key; rotate again")
			return cmp.Or[error](printStatus(status, nil), exitError{exposed, ExitHostsPending})
		case status.GetBlockingHostCount() == 0 && len(status.GetBlockingGateways()) == 0:
			startTime := time.Now()
			var version uint64
			version, err = s.advanceKeyRotation(ctx, status.GetNextStep())
			failure, _ := errors.AsType[exitError](err)
			code := connect.CodeOf(failure.error)
			if (code == connect.CodeFailedPrecondition || code == connect.CodeAborted) && time.Now().Before(deadline) {
				// The controller that refused has not seen the acknowledgements that were in status, needs more time
				// than one call has, or has saved the step of a concurrent rotation.
				err = notify.Sleep(ctx, keyPollInterval)
				break
			}
			// The timeout limits only the waits for acknowledgements.
			deadline = deadline.Add(time.Since(startTime))
			if status.GetNextStep() == firstKeyStep {
				additionVersion = version
			}
			hasRetiredKey = status.GetNextStep() == lastKeyStep
		case time.Now().Before(deadline):
			err = notify.Sleep(ctx, keyPollInterval)
		default:
			blocked := fmt.Errorf("step %q is blocked by %d hosts and %d gateways",
				status.GetNextStep(), status.GetBlockingHostCount(), len(status.GetBlockingGateways()))
			return cmp.Or[error](printStatus(status, nil), exitError{blocked, ExitHostsPending})
		}
		if err != nil {
			return err
		}
	}
}

// isKeyExposed reports whether an excluded process may know the newest key after a rotation. A controller of an earlier
// release does not say so. The key is then known to be private only if nothing else has changed the registry.
func isKeyExposed(status *fathomv1.PacketKeyStatus, additionVersion uint64) bool {
	if status.NewestKeyExposed != nil {
		return status.GetNewestKeyExposed()
	}
	const laterStepCount = 2
	return additionVersion == 0 || status.GetVersion() != additionVersion+laterStepCount
}

// advanceKeyRotation returns the registry version of step.
func (s *session) advanceKeyRotation(ctx context.Context, step string) (uint64, error) {
	response, err := s.client.AdvancePacketKeyRotation(ctx, &fathomv1.AdvancePacketKeyRotationRequest{Step: step})
	if err != nil {
		// Earlier steps may have been saved, and the command has no request ID to repeat.
		return 0, exitError{fmt.Errorf("step %q failed; see 'fathom key status': %w", step, err), ExitFailure}
	}
	return response.GetVersion(), nil
}
