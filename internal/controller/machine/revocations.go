package machine

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

// To make a new kind of revocation outlast a restore, add it to commandv1.RevocationLedger, commandv1.Revocations,
// CollectRevocations and ApplyEpochPayload.

// ErrNoOperator refuses revocations after which nobody could manage the cluster.
var ErrNoOperator = errors.New("the states revoke each other's operator tokens, so none would remain")

// CollectRevocations returns the payload of an epoch that starts from h, and keeps every revocation of h and of the
// discarded histories.
func (h *History) CollectRevocations(discarded ...*History) (*commandv1.Revocations, error) {
	// The newest history comes first.
	histories := append(slices.Clone(discarded), h)
	slices.SortStableFunc(histories, func(a, b *History) int {
		return cmp.Or(cmp.Compare(b.GetEpoch(), a.GetEpoch()), cmp.Compare(b.getKeySet().Version, a.getKeySet().Version))
	})
	var ledgers []*commandv1.RevocationLedger
	for _, history := range histories {
		ledgers = append(ledgers, history.listRevocations())
		for _, other := range histories {
			ledgers = append(ledgers, history.inferRevocations(other))
		}
	}
	ledger := mergeLedgers(ledgers...)
	revocations := &commandv1.Revocations{
		HostIds:         ledger.HostIds,
		TokenIds:        ledger.TokenIds,
		KeyFingerprints: ledger.KeyFingerprints,
		Certificates:    ledger.Certificates,
		PortGenerations: ledger.PortGenerations,
		RecoveryUnixMs:  ledger.RecoveryUnixMs,
		OperatorTokens:  h.listReplacementTokens(histories, ledger.TokenIds),

		UnconfirmedHostIds: listUnconfirmedFences(ledger.HostIds, histories),
		LatestEpoch:        histories[0].GetEpoch(),
	}
	for _, history := range histories {
		KeepFeatureVersion(revocations, history.GetFeatureVersion())
	}
	if h.tokens.Merge(revocations.OperatorTokens, revocations.TokenIds).GetOldestPermanentOperator() == nil {
		return nil, ErrNoOperator
	}
	// If this epoch never starts, the next one applies the payload to a state that may lack the operators of h.
	_, tokens := h.tokens.Capture()
	for _, own := range tokens {
		if token.IsPermanentOperator(own) && !containsSorted(ledger.TokenIds, own.GetId()) {
			revocations.OperatorTokens = append(revocations.OperatorTokens, own)
		}
	}
	h.addPacketKeys(revocations, histories)
	return revocations, nil
}

// KeepFeatureVersion makes the epoch of revocations start with at least reachedVersion, which the cluster has had.
// An earlier version cannot store all revocations, and its waits assume that every fenced host has stopped.
// Versions below feature.Version5 are left to shards.Set.RaiseUnsupportedVersion, because the previous release may take
// part in such an epoch, and would ignore the field.
func KeepFeatureVersion(revocations *commandv1.Revocations, reachedVersion feature.Version) {
	if reachedVersion >= feature.Version5 {
		revocations.FeatureVersion = max(revocations.FeatureVersion, uint32(reachedVersion))
	}
}

// EncodeEpochPayload encodes a result of CollectRevocations, or nil. recoveryTime is zero for a restore.
func EncodeEpochPayload(revocations *commandv1.Revocations, recoveryTime time.Time) ([]byte, error) {
	revocations = cmp.Or(revocations, &commandv1.Revocations{})
	revocations.RecoveryUnixMs = max(revocations.RecoveryUnixMs, recoveryTime.UnixMilli())
	return revocations.MarshalVT()
}

// listReplacementTokens returns the operator tokens that h lacks, if revokedIDs has one of h's.
func (h *History) listReplacementTokens(histories []*History, revokedIDs []uint64) []*fathomv1.Token {
	lostIDs := slices.DeleteFunc(slices.Clone(revokedIDs), func(id uint64) bool {
		found := h.tokens.Find(id)
		return found == nil || !token.IsOperator(found) || found.GetRevoked()
	})
	isUsable := func(candidate *fathomv1.Token) bool {
		return token.IsPermanentOperator(candidate) && !containsSorted(revokedIDs, candidate.GetId())
	}
	_, candidates := h.tokens.Capture()
	for index, history := range histories {
		// An earlier epoch counts only if it is needed, because nobody could revoke the tokens that a restore discarded.
		startsEpoch := index == 0 || history.GetEpoch() < histories[index-1].GetEpoch()
		if startsEpoch && len(lostIDs) == 0 && slices.ContainsFunc(candidates, isUsable) {
			break
		}
		_, tokens := history.tokens.Capture()
		candidates = append(candidates, tokens...)
		known := mergeLedgers(history.listRevocations(), history.inferRevocations(h))
		lostIDs = slices.DeleteFunc(lostIDs, func(id uint64) bool { return containsSorted(known.TokenIds, id) })
	}
	candidates = slices.DeleteFunc(candidates, func(candidate *fathomv1.Token) bool {
		// A release that can open h would ignore a limit that it does not know.
		hasUnknownLimit := h.GetFeatureVersion() < feature.Version2 && !token.IsPermanentOperator(candidate)
		return !token.IsOperator(candidate) || hasUnknownLimit || containsSorted(revokedIDs, candidate.GetId())
	})
	return h.tokens.Merge(nil, revokedIDs).PrepareMerge(candidates)
}

// addPacketKeys sets revocations.PacketKeys unless h keeps its key set.
func (h *History) addPacketKeys(revocations *commandv1.Revocations, histories []*History) {
	var sets []*statev1.PacketKeySet
	for _, history := range histories {
		if set := history.getKeySet(); len(set.Keys) > 0 {
			sets = append(sets, set)
		}
	}
	if len(sets) == 0 {
		return
	}
	chosen := findUsableKeySet(sets, revocations.KeyFingerprints).CloneVT()
	if chosen == nil {
		chosen = generateKeySet(sets)
		for _, set := range sets {
			for _, key := range set.Keys {
				revocations.KeyFingerprints = append(revocations.KeyFingerprints, computeKeyFingerprint(key))
			}
		}
	}
	policies := []*certificatev1.Policy{chosen.CertificatePolicy}
	for _, set := range sets {
		policies = append(policies, set.CertificatePolicy)
	}
	chosen.CertificatePolicy, _ = choosePolicy(policies)
	// ApplyEpochPayload compares the versions, because a recovery can start from a later state than h.
	version := max(chosen.Version, h.getKeySet().Version+1)
	chosen.Version = h.getKeySet().Version
	if !chosen.EqualVT(h.getKeySet()) {
		chosen.Version = version
		revocations.PacketKeys = chosen
		revocations.AuthorityKey = findAuthorityKey(histories, chosen.CertificatePolicy)
	}
}

// findUsableKeySet returns the first of sets that has no retired key. It returns nil if there is none, or if two come
// from independent rotations: each rotation may have excluded a host that has seen the other's key.
func findUsableKeySet(sets []*statev1.PacketKeySet, retiredFingerprints []uint64) (usable *statev1.PacketKeySet) {
	for _, set := range sets {
		switch {
		case hasRetiredKey(set, retiredFingerprints):
		case usable == nil:
			usable = set
		case !usable.Keys[0].EqualVT(set.Keys[0]):
			return nil
		}
	}
	return usable
}

// generateKeySet returns a copy of the first of sets that has only a new key, with an ID that none of them uses.
func generateKeySet(sets []*statev1.PacketKeySet) *statev1.PacketKeySet {
	isUsed := map[uint32]bool{}
	for _, set := range sets {
		for _, key := range set.Keys {
			isUsed[key.Id] = true
		}
	}
	generated := sets[0].CloneVT()
	for isUsed[generated.SendingKeyId] {
		delete(isUsed, generated.SendingKeyId)
		generated.SendingKeyId = catalog.GetNextKeyID(generated.SendingKeyId)
	}
	generated.Keys = []*statev1.PacketKey{{Id: generated.SendingKeyId, Secret: make([]byte, catalog.PacketKeyLength)}}
	rand.Read(generated.Keys[0].Secret)
	return generated
}

// CountRevoked returns the number of hosts and tokens that h trusts and revocations names.
func (h *History) CountRevoked(revocations *commandv1.Revocations) (hostCount, tokenCount int) {
	for _, id := range revocations.GetHostIds() {
		if host, exists := h.registry.Replica().Host(id); exists && !host.Fenced {
			hostCount++
		}
	}
	for _, id := range revocations.GetTokenIds() {
		if found := h.tokens.Find(id); found != nil && !found.GetRevoked() {
			tokenCount++
		}
	}
	return hostCount, tokenCount
}

// ApplyEpochPayload implements raftnode.EpochPayloadApplier. The payload is a commandv1.Revocations.
func (s *System) ApplyEpochPayload(payload []byte) {
	revocations := decodeRevocations(payload)
	s.mutex.Lock()
	defer s.unlockOrRollBack()
	s.featureVersion.Store(max(s.featureVersion.Load(), revocations.FeatureVersion))
	s.captureStateBeforePayload(revocations)
	s.importFences(revocations)
	ledger := &commandv1.RevocationLedger{
		HostIds:         revocations.HostIds,
		TokenIds:        revocations.TokenIds,
		KeyFingerprints: revocations.KeyFingerprints,
		Certificates:    revocations.Certificates,
		PortGenerations: revocations.PortGenerations,
		RecoveryUnixMs:  revocations.RecoveryUnixMs,
	}
	s.ledger = mergeLedgers(s.ledger, ledger)
	if s.GetFeatureVersion() >= feature.Version4 {
		// Survivors that were prepared separately contribute their payloads in any order.
		s.payloadLedger = mergeLedgers(s.payloadLedger, ledger)
		revocations.TokenIds = s.payloadLedger.TokenIds
	}
	s.tokens = revokeTokens(s.tokens, revocations)
	if s.GetFeatureVersion() >= feature.Version4 {
		for _, added := range revocations.OperatorTokens {
			// The ID is above the epoch if the counter was ahead of the clock.
			s.tokens.JumpEpoch(added.GetId())
		}
	}
	if keys := revocations.PacketKeys; keys.GetVersion() > s.registry.Replica().PacketKeys().GetVersion() &&
		!hasRetiredKey(keys, s.payloadLedger.GetKeyFingerprints()) {
		s.registry.ReplacePacketKeys(keys)
		if len(revocations.AuthorityKey) > 0 {
			s.authorityKey = revocations.AuthorityKey
		}
	}
}

func decodeRevocations(payload []byte) *commandv1.Revocations {
	revocations := new(commandv1.Revocations)
	mustSucceed(revocations.UnmarshalVT(payload))
	if version := revocations.FeatureVersion; version != 0 {
		if err := checkFeatureVersion(version); err != nil {
			panic(newUnknownContentError(err))
		}
	}
	return revocations
}

// revokeTokens returns a copy of tokens to which revocations are applied.
func revokeTokens(tokens *token.Table, revocations *commandv1.Revocations) *token.Table {
	revokesOperator := slices.ContainsFunc(revocations.TokenIds, func(id uint64) bool {
		found := tokens.Find(id)
		return found != nil && found.GetTenantId() == 0
	})
	if !revokesOperator {
		return tokens.Merge(nil, revocations.TokenIds)
	}
	return tokens.Merge(revocations.OperatorTokens, revocations.TokenIds)
}
