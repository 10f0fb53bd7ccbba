package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/pflag"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/controller/bootstrap"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/raftnode/storage"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/witness"
)

// revocationImport carries revocations from the data directories of a discarded history into a new epoch.
type revocationImport struct {
	directories []string
	// refusesLostRevocations refuses directories that are all outdated, or may lack the deletion of a host, the
	// revocation of a token or the retirement of a CA.
	refusesLostRevocations bool
	// credentials are those of the controller that is restored, and nil in a recovery.
	credentials *auth.Credentials

	// generations is the result of machine.CollectGenerations, and nil until loadGenerations has run.
	generations map[uint64]uint32

	// buildPayload sets the remaining fields.
	warnings                           []error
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

// comparedHistory loads a history without the entries that another one shows to be discarded.
type comparedHistory struct {
	*machine.History
	*raftnode.ReplacedHistory
}

// buildPayload is a raftnode.EpochPayloadFunc.
func (r *revocationImport) buildPayload(
	clusterID string, loadInitial func(raftnode.StateMachine) error,
) ([]byte, error) {
	var recoveryTime time.Time
	if r.credentials == nil {
		recoveryTime = time.Now()
	}
	if len(r.directories) == 0 && r.credentials == nil {
		return machine.EncodeEpochPayload(nil, recoveryTime)
	}
	initial := machine.NewOfflineSystem()
	replaced := raftnode.ReadReplacedHistory(nil, addNestedDataDirectories(r.directories))
	// The epoch starts from the whole log, so only the second load, which adds its terms to replaced, may omit entries.
	if err := cmp.Or(loadInitial(initial), loadInitial(comparedHistory{machine.NewOfflineSystem(), replaced})); err != nil {
		return nil, err
	}
	servedVersion, err := r.readServedFeatureVersion()
	if err != nil {
		return nil, err
	}
	if len(r.directories) == 0 {
		revocations := new(commandv1.Revocations)
		machine.KeepFeatureVersion(revocations, servedVersion)
		if err := r.checkCredentials(initial, nil); err != nil || revocations.SizeVT() == 0 {
			return nil, err
		}
		return machine.EncodeEpochPayload(revocations, recoveryTime)
	}
	discarded, err := r.loadDirectories(clusterID, initial, replaced)
	if err != nil {
		return nil, err
	}
	if lastTime := r.loadGenerations(clusterID); time.Now().Before(lastTime) && initial.GetFeatureVersion() < feature.Version4 {
		r.warnings = append(r.warnings, fmt.Errorf("in an epoch from before %s, a move can repeat a port generation "+
			"until 'fathom cluster finalize'", lastTime.UTC().Format(time.RFC3339)))
	}
	initial.AddDiscardedGenerations(r.generations)
	revocations, err := initial.CollectRevocations(discarded...)
	if err != nil {
		return nil, fmt.Errorf("--revocations-from %q: %w; start the cluster from that state, "+
			"create another operator token, and repeat the command", r.directories, err)
	}
	machine.KeepFeatureVersion(revocations, servedVersion)
	if err := r.checkCredentials(initial, revocations.PacketKeys); err != nil {
		return nil, err
	}
	// One flag accepts all of these, so the refusal has to name each.
	if err := errors.Join(
		r.checkUnexplainedHosts(initial.ListUnexplainedHosts(revocations, discarded...)),
		r.checkUnexplainedTokens(initial.ListUnexplainedTokens(revocations, discarded...)),
		r.checkAuthorityOrder(initial, discarded),
	); err != nil {
		return nil, err
	}
	r.fencedHostCount, r.revokedTokenCount = initial.CountRevoked(revocations)
	r.replacesKeys = revocations.PacketKeys != nil
	return machine.EncodeEpochPayload(revocations, recoveryTime)
}

// readServedFeatureVersion returns the version that the credentials directory records, or 0.
func (r *revocationImport) readServedFeatureVersion() (feature.Version, error) {
	if r.credentials == nil {
		return 0, nil
	}
	version, err := bootstrap.ReadFeatureVersion(r.credentials)
	if err == nil && version > feature.Latest {
		err = fmt.Errorf("--credentials %q: the cluster has feature version %d: expected at most %d; use a later release",
			r.credentials.Directory(), version, feature.Latest)
	}
	return version, err
}

// checkUnexplainedHosts refuses to trust the hosts with these names again, or warns if the operator accepts that.
func (r *revocationImport) checkUnexplainedHosts(names []string) error {
	if len(names) == 0 {
		return nil
	}
	err := fmt.Errorf("--revocations-from %q lacks these hosts, and data from before feature version 4 does not show "+
		"whether they were deleted, so they would return unfenced: %s", r.directories, strings.Join(names, ", "))
	return r.refuseOrWarn(err, "run 'fathom host fence' for each deleted one once the cluster serves")
}

// checkUnexplainedTokens is checkUnexplainedHosts for tokens.
func (r *revocationImport) checkUnexplainedTokens(names []string) error {
	if len(names) == 0 {
		return nil
	}
	err := fmt.Errorf("--revocations-from %q lacks these tokens, and data from before feature version 4 does not show "+
		"whether they were revoked, so they would be valid again: %s", r.directories, strings.Join(names, ", "))
	return r.refuseOrWarn(err, "run 'fathom token revoke' for each revoked one once the cluster serves")
}

// checkAuthorityOrder refuses to guess which CA is retired, or warns if the operator accepts that.
func (r *revocationImport) checkAuthorityOrder(initial *machine.History, discarded []*machine.History) error {
	if !initial.IsAuthorityOrderAmbiguous(discarded...) {
		return nil
	}
	err := fmt.Errorf("--revocations-from %q: the certificate policy with the highest version has a CA with an earlier "+
		"creation time than another policy's, and the data does not show which CA has replaced the other", r.directories)
	return r.refuseOrWarn(err, "start the controllers only with credentials directories from after the last 'fathom certificate ca retire'")
}

// refuseOrWarn returns err with its remedy if r refuses lost revocations, and otherwise adds both to the warnings.
func (r *revocationImport) refuseOrWarn(err error, remedy string) error {
	if r.refusesLostRevocations {
		return fmt.Errorf("%w; add --accept-lost-revocations, and %s", err, remedy)
	}
	r.warnings = append(r.warnings, fmt.Errorf("%w; %s", err, remedy))
	return nil
}

// checkCredentials refuses a restore whose controller could not adopt the epoch's certificate policy. That is the one in
// importedKeys, or in initial if importedKeys is nil.
func (r *revocationImport) checkCredentials(initial *machine.History, importedKeys *statev1.PacketKeySet) (err error) {
	initial.Read(func(state machine.SystemState) {
		policy := cmp.Or(importedKeys, state.Registry.Replica().PacketKeys()).GetCertificatePolicy()
		if r.credentials != nil && policy.GetVersion() > r.credentials.Trust().GetPolicy().Version &&
			r.credentials.Trust().VerifyPolicy(policy) != nil {
			err = fmt.Errorf("--credentials %q: the cluster has since replaced its CA; "+
				"use a controller's credentials directory from after that", r.credentials.Directory())
		}
	})
	return err
}

func (r *revocationImport) loadDirectories(
	clusterID string, initial *machine.History, replaced *raftnode.ReplacedHistory,
) ([]*machine.History, error) {
	var histories []*machine.History
	var outdated []error
	for _, directory := range addNestedDataDirectories(r.directories) {
		history := machine.NewOfflineSystem()
		if err := raftnode.LoadSystemShard(directory, clusterID, comparedHistory{history, replaced}); err != nil {
			return nil, fmt.Errorf("--revocations-from %q: %w", directory, err)
		}
		if err := r.checkCurrent(history, initial); err != nil {
			outdated = append(outdated, fmt.Errorf("--revocations-from %q: %w", directory, err))
		}
		histories = append(histories, history)
	}
	if r.refusesLostRevocations && len(outdated) == len(histories) {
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

// loadGenerations reads the directories once, and returns the time from which an epoch is above their port generations.
func (r *revocationImport) loadGenerations(clusterID string) time.Time {
	if r.generations == nil {
		r.generations = map[uint64]uint32{}
		for _, directory := range addNestedDataDirectories(r.directories) {
			if !storage.HasManifest(directory) {
				continue // buildPayload refuses it.
			}
			shardCount, err := readShardCount(directory)
			if err := cmp.Or(err, machine.CollectGenerations(directory, clusterID, shardCount, r.generations)); err != nil {
				r.warnings = append(r.warnings, fmt.Errorf("cannot read the port generations in %q: %w", directory, err))
			}
		}
	}
	var highest uint32
	for _, generation := range r.generations {
		highest = max(highest, generation)
	}
	return time.Unix(int64(highest)+1, 0)
}

func readShardCount(dataDirectory string) (int, error) {
	directory, err := storage.OpenDirectory(vfs.Default, dataDirectory)
	if err != nil {
		return 0, err
	}
	manifest, err := directory.ReadManifest()
	return int(manifest.GetCluster().GetShardCount()), errors.Join(err, directory.Close())
}

// waitForGenerations returns once a new epoch is above the port generations of the discarded history, unless that takes
// over maxGenerationWait. Before feature version 4, nothing else keeps them from repeating.
func (r *revocationImport) waitForGenerations(ctx context.Context, s *session, cluster raftnode.Bootstrap) error {
	delay := time.Until(r.loadGenerations(cluster.ClusterID))
	if delay <= 0 || delay > maxGenerationWait {
		return nil
	}
	s.printWarning("waiting %s, so that no port generation repeats", delay.Round(time.Millisecond))
	return notify.Sleep(ctx, delay)
}

func (r *revocationImport) printEpoch(s *session, epoch uint64) error {
	for _, warning := range r.warnings {
		s.printWarning("%v", warning)
	}
	object := output.Object{
		"epoch":               epoch,
		"fenced_host_count":   r.fencedHostCount,
		"revoked_token_count": r.revokedTokenCount,
		"replaced_keys":       r.replacesKeys,
	}
	return s.printObject(object, output.Table{Columns: "epoch fenced_host_count revoked_token_count replaced_keys"})
}
