package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/network/auth"
)

// revocationImport carries revocations from the data directories of a discarded history into a new epoch.
type revocationImport struct {
	directories []string
	// requiresLaterState refuses directories that are all older than the epoch's initial state.
	requiresLaterState bool
	// credentials are those of the controller that is restored, and nil in a recovery.
	credentials *auth.Credentials
	revocations commandv1.Revocations
}

func (r *revocationImport) addFlag(flags *pflag.FlagSet) {
	flags.StringArrayVar(
		&r.directories, "revocations-from", nil,
		"a stopped controller's data `directory` whose fenced hosts, revoked credentials and retired "+
			"keys stay revoked; repeatable",
	)
}

// buildPayload is a raftnode.EpochPayloadFunc.
func (r *revocationImport) buildPayload(
	clusterID string, loadInitial func(raftnode.StateMachine) error,
) ([]byte, error) {
	if len(r.directories) == 0 {
		return nil, nil
	}
	initial := machine.NewOfflineSystem()
	if err := loadInitial(initial); err != nil {
		return nil, err
	}
	var outdated []error
	for _, directory := range r.directories {
		later := machine.NewOfflineSystem()
		if err := raftnode.LoadSystemShard(directory, clusterID, later); err != nil {
			return nil, fmt.Errorf("--revocations-from %q: %w", directory, err)
		}
		if err := later.CheckIncludes(initial); err != nil {
			outdated = append(outdated, fmt.Errorf("--revocations-from %q: %w", directory, err))
		}
		initial.CollectRevocations(later, &r.revocations)
	}
	if r.requiresLaterState && len(outdated) == len(r.directories) {
		return nil, errors.Join(outdated...)
	}
	return r.revocations.MarshalVT()
}

func (r *revocationImport) printEpoch(s *session, epoch uint64) error {
	object := output.Object{
		"epoch":               epoch,
		"fenced_host_count":   len(r.revocations.HostIds),
		"revoked_token_count": len(r.revocations.TokenIds),
		"replaced_keys":       r.revocations.PacketKeys != nil,
	}
	return s.printObject(object, output.Table{Columns: "epoch fenced_host_count revoked_token_count replaced_keys"})
}
