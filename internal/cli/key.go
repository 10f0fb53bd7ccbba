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
	Columns: "version key_ids sending_key_id next_step blocking_host_count blocking_hosts blocking_gateways",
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
		"If a process was fenced or revoked after the new key was added, a second rotation follows."
	return command
}

func (s *session) rotatePacketKey(ctx context.Context) error {
	commandStartTime := time.Now()
	deadline := commandStartTime.Add(s.timeout)
	printStatus := s.printResponse(keyStatusTable)
	var hasAddedKey, hasRetiredKey bool
	for {
		status, err := s.client.GetPacketKeyStatus(ctx, &fathomv1.GetPacketKeyStatusRequest{})
		if err != nil || hasRetiredKey && !isKeyExposed(status, hasAddedKey) {
			return printStatus(status, err)
		}
		switch {
		case hasAddedKey && hasRetiredKey && time.Since(commandStartTime) > s.timeout:
			exposed := errors.New("a process that was fenced, deleted or revoked meanwhile knows the new key; rotate again")
			return cmp.Or[error](printStatus(status, nil), exitError{exposed, ExitHostsPending})
		case status.GetBlockingHostCount() == 0 && len(status.GetBlockingGateways()) == 0:
			startTime := time.Now()
			err = s.advanceKeyRotation(ctx, status.GetNextStep())
			failure, _ := errors.AsType[exitError](err)
			if connect.CodeOf(failure.error) == connect.CodeFailedPrecondition && time.Now().Before(deadline) {
				// The controller that refused has not seen the acknowledgements that were in status.
				err = notify.Sleep(ctx, keyPollInterval)
				break
			}
			// The timeout limits only the waits for acknowledgements.
			deadline = deadline.Add(time.Since(startTime))
			hasAddedKey = hasAddedKey || status.GetNextStep() == firstKeyStep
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

// isKeyExposed reports whether an excluded process may know the newest key. A cluster whose upgrade is not finalized
// does not record that, so there only a key that this command has added is known to be newer than every exclusion.
func isKeyExposed(status *fathomv1.PacketKeyStatus, hasAddedKey bool) bool {
	return status.GetNewestKeyExposed() || status.NewestKeyExposed == nil && !hasAddedKey
}

func (s *session) advanceKeyRotation(ctx context.Context, step string) error {
	_, err := s.client.AdvancePacketKeyRotation(ctx, &fathomv1.AdvancePacketKeyRotationRequest{Step: step})
	if err != nil {
		// Earlier steps may have been saved, and the command has no request ID to repeat.
		return exitError{fmt.Errorf("step %q failed; see 'fathom key status': %w", step, err), ExitFailure}
	}
	return nil
}
