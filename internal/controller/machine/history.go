package machine

import (
	"errors"
	"io"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/replication/feed"
)

// discardingPublisher is the Publisher of a state machine that has no subscribers.
type discardingPublisher struct{}

func (discardingPublisher) Reset(_, _ int, _, _ uint64)         {}
func (discardingPublisher) Publish(int, uint64, []*feed.Record) {}

// History is the system shard of a backup or of a stopped controller.
type History struct {
	*System
	// snapshotPosition is committed. The log entries after it may not be.
	snapshotPosition raftnode.Position
	pendingEpoch     uint64
}

// NewOfflineSystem returns an empty system shard for a command that reads stored data.
func NewOfflineSystem() *History { return &History{System: NewSystem(1, discardingPublisher{})} }

// Restore implements raftnode.StateMachine.
func (h *History) Restore(position raftnode.Position, snapshot io.Reader) error {
	h.snapshotPosition = position
	return h.System.Restore(position, snapshot)
}

// LoadPendingEpoch implements raftnode.PendingEpochLoader.
func (h *History) LoadPendingEpoch(epoch uint64, payloads [][]byte) {
	// A node that has discarded its log for the epoch knows nothing of the state that it starts from.
	if h.position.Index == 0 {
		return
	}
	h.pendingEpoch = epoch
	for _, payload := range payloads {
		h.ApplyEpochPayload(payload)
	}
}

// GetEpoch returns the last epoch of the history, which may not have started.
func (h *History) GetEpoch() uint64 { return max(h.position.Epoch, h.pendingEpoch) }

func (h *History) getKeySet() *statev1.PacketKeySet { return h.registry.Replica().PacketKeys() }

// CheckIncludes returns an error if h is an earlier state than other.
func (h *History) CheckIncludes(other *History) error {
	isOlder := h.GetEpoch() < other.GetEpoch()
	if h.GetEpoch() == other.GetEpoch() {
		tokenVersion, _ := h.tokens.Capture()
		otherTokenVersion, _ := other.tokens.Capture()
		isOlder = tokenVersion < otherTokenVersion || h.registry.Replica().Version() < other.registry.Replica().Version()
	}
	if isOlder {
		return errors.New("its state is older than the backup")
	}
	return nil
}

// listRevocations returns every revocation of which h has a record.
func (h *History) listRevocations() *commandv1.RevocationLedger {
	ledger := h.ledger.CloneVT()
	ledger.Certificates = append(ledger.Certificates, h.getKeySet().GetCertificatePolicy().GetRevocations()...)
	registry := h.registry.Replica()
	for host := range registry.Hosts() {
		if host.Fenced {
			ledger.HostIds = append(ledger.HostIds, host.ID)
		}
	}
	// A snapshot of a release without the ledger still has the results of its latest deletions.
	for result := range h.requests.ListResults() {
		if id := result.GetHost().GetHost().GetId(); id != 0 && registry.IsDeleted(id) {
			ledger.HostIds = append(ledger.HostIds, id)
		}
	}
	_, tokens := h.tokens.Capture()
	for _, token := range tokens {
		if token.GetRevoked() {
			ledger.TokenIds = append(ledger.TokenIds, token.GetId())
		}
	}
	return ledger
}

// inferRevocations returns what other has and h has removed, perhaps in a release without the ledger.
// Absence proves a removal only if h has had the creation, which a restore in between may have discarded.
func (h *History) inferRevocations(other *History) *commandv1.RevocationLedger {
	ledger := new(commandv1.RevocationLedger)
	continuesOther := h.snapshotPosition.Epoch == other.GetEpoch() &&
		h.snapshotPosition.Index >= max(1, other.position.Index)
	if keys := h.getKeySet().GetKeys(); len(keys) > 0 {
		// Key IDs count the rotations.
		hasUnrecordedRotation := len(h.ledger.KeyFingerprints) < int(keys[0].GetId())-1
		for _, key := range other.getKeySet().GetKeys() {
			isAbsent := !key.EqualVT(keys[0]) && !key.EqualVT(keys[len(keys)-1])
			if isAbsent && (continuesOther || hasUnrecordedRotation && key.GetId() < keys[0].GetId()) {
				ledger.KeyFingerprints = append(ledger.KeyFingerprints, computeKeyFingerprint(key))
			}
		}
	}
	if !continuesOther {
		return ledger
	}
	for host := range other.registry.Replica().Hosts() {
		if _, exists := h.registry.Replica().Host(host.ID); !exists {
			ledger.HostIds = append(ledger.HostIds, host.ID)
		}
	}
	_, tokens := other.tokens.Capture()
	for _, token := range tokens {
		// An evicted token was revoked or has expired.
		if h.tokens.Find(token.GetId()) == nil {
			ledger.TokenIds = append(ledger.TokenIds, token.GetId())
		}
	}
	return ledger
}

// listDoubtfulHistories returns the later ones of discarded in which an absent host or token of h has two explanations:
// it was deleted or revoked, or an epoch from an older state has discarded its creation. From feature version 4 on the
// ledger has every deletion and revocation, so it is the latter.
func (h *History) listDoubtfulHistories(discarded []*History) []*History {
	return slices.DeleteFunc(slices.Clone(discarded), func(later *History) bool {
		return later.CheckIncludes(h) != nil || min(h.GetFeatureVersion(), later.GetFeatureVersion()) >= feature.Version4
	})
}

// ListUnexplainedHosts returns the sorted names of the hosts that an epoch from h would trust in spite of revocations,
// although they may have been deleted in one of discarded.
func (h *History) ListUnexplainedHosts(revocations *commandv1.Revocations, discarded ...*History) (names []string) {
	doubtful := h.listDoubtfulHistories(discarded)
	for host := range h.registry.Replica().Hosts() {
		lacksHost := func(later *History) bool {
			_, exists := later.registry.Replica().Host(host.ID)
			return !exists
		}
		if !host.Fenced && !containsSorted(revocations.HostIds, host.ID) && slices.ContainsFunc(doubtful, lacksHost) {
			names = append(names, host.Name)
		}
	}
	slices.Sort(names)
	return names
}

// ListUnexplainedTokens is ListUnexplainedHosts for the tokens that may have been revoked.
func (h *History) ListUnexplainedTokens(revocations *commandv1.Revocations, discarded ...*History) (names []string) {
	doubtful := h.listDoubtfulHistories(discarded)
	_, tokens := h.tokens.Capture()
	for _, token := range tokens {
		lacksToken := func(later *History) bool { return later.tokens.Find(token.GetId()) == nil }
		if !token.GetRevoked() && !containsSorted(revocations.TokenIds, token.GetId()) && slices.ContainsFunc(doubtful, lacksToken) {
			names = append(names, token.GetName())
		}
	}
	slices.Sort(names)
	return names
}
