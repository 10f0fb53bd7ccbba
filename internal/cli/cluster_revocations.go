package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/pflag"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/raftnode/storage"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/witness"
)

// revocationImport carries revocations from the data directories of a discarded history into a new epoch.
type revocationImport struct {
	directories []string
	// requiresLaterState refuses directories that are all outdated.
	requiresLaterState bool
	// credentials are those of the controller that is restored, and nil in a recovery.
	credentials *auth.Credentials

	// buildPayload sets the remaining fields.
	fencedHostCount, revokedTokenCount int
	replacesKeys                       bool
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
	discarded, err := r.loadDirectories(clusterID, initial)
	if err != nil {
		return nil, err
	}
	revocations, err := initial.CollectRevocations(discarded...)
	if err != nil {
		return nil, fmt.Errorf("--revocations-from %q: %w; start the cluster from that state, "+
			"create another operator token, and repeat the command", r.directories, err)
	}
	r.fencedHostCount, r.revokedTokenCount = initial.CountRevoked(revocations)
	r.replacesKeys = revocations.PacketKeys != nil
	return revocations.MarshalVT()
}

func (r *revocationImport) loadDirectories(clusterID string, initial *machine.History) ([]*machine.History, error) {
	var histories []*machine.History
	var outdated []error
	for _, directory := range addNestedDataDirectories(r.directories) {
		history := machine.NewOfflineSystem()
		if err := raftnode.LoadSystemShard(directory, clusterID, history); err != nil {
			return nil, fmt.Errorf("--revocations-from %q: %w", directory, err)
		}
		if err := r.checkCurrent(history, initial); err != nil {
			outdated = append(outdated, fmt.Errorf("--revocations-from %q: %w", directory, err))
		}
		histories = append(histories, history)
	}
	if r.requiresLaterState && len(outdated) == len(histories) {
		return nil, fmt.Errorf(
			"%w; name a current data directory too, or add --accept-lost-revocations", errors.Join(outdated...))
	}
	return histories, nil
}

// checkCurrent returns an error if a later state than history is known to have existed.
func (r *revocationImport) checkCurrent(history, initial *machine.History) error {
	if r.credentials != nil {
		if epoch := witness.OpenStore(r.credentials).GetState().GetRecord().GetEpoch(); history.GetEpoch() < epoch {
			return fmt.Errorf("its epoch is %d, but the cluster has since served epoch %d", history.GetEpoch(), epoch)
		}
	}
	return history.CheckIncludes(initial)
}

// addNestedDataDirectories returns directories and the data directories inside them. A repeated `mv DIRECTORY OLD`
// leaves the current one inside that of the previous restore.
func addNestedDataDirectories(directories []string) (all []string) {
	for _, directory := range directories {
		all = append(all, directory)
		// Loading the directory reports an error.
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			if path := filepath.Join(directory, entry.Name()); storage.HasManifest(path) {
				all = append(all, path)
			}
		}
	}
	return all
}

// maxGenerationWait bounds the delay of a restore for ports that have moved more than once per second.
const maxGenerationWait = time.Minute

// waitForGenerations returns once a new epoch would repeat no port generation of the discarded history.
func (r *revocationImport) waitForGenerations(ctx context.Context, s *session, cluster raftnode.Bootstrap) error {
	for _, directory := range addNestedDataDirectories(r.directories) {
		if !storage.HasManifest(directory) {
			continue // buildPayload refuses it.
		}
		lastTime, err := machine.FindLastGenerationTime(directory, cluster.ClusterID, cluster.ShardCount)
		switch delay := time.Until(lastTime); {
		case err != nil:
			s.printWarning("cannot read the port generations in %q: %v", directory, err)
		case delay > maxGenerationWait:
			s.printWarning("a restore before %s can repeat a port generation", lastTime.UTC().Format(time.RFC3339))
		case delay > 0:
			s.printWarning("waiting %s, so that no port generation repeats", delay.Round(time.Millisecond))
			if err := notify.Sleep(ctx, delay); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *revocationImport) printEpoch(s *session, epoch uint64) error {
	object := output.Object{
		"epoch":               epoch,
		"fenced_host_count":   r.fencedHostCount,
		"revoked_token_count": r.revokedTokenCount,
		"replaced_keys":       r.replacesKeys,
	}
	return s.printObject(object, output.Table{Columns: "epoch fenced_host_count revoked_token_count replaced_keys"})
}
