package machine

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

// computeKeyFingerprint identifies a packet key. Its ID does not, because each history numbers its keys by itself.
func computeKeyFingerprint(key *statev1.PacketKey) uint64 {
	digest := sha256.Sum256(key.GetSecret())
	return binary.BigEndian.Uint64(digest[:])
}

func hasRetiredKey(set *statev1.PacketKeySet, sortedFingerprints []uint64) bool {
	return slices.ContainsFunc(set.GetKeys(), func(key *statev1.PacketKey) bool {
		return containsSorted(sortedFingerprints, computeKeyFingerprint(key))
	})
}

// mergeLedgers returns the union of ledgers, with sorted lists.
func mergeLedgers(ledgers ...*commandv1.RevocationLedger) *commandv1.RevocationLedger {
	mergeLists := func(getList func(*commandv1.RevocationLedger) []uint64) (merged []uint64) {
		for _, ledger := range ledgers {
			merged = append(merged, getList(ledger)...)
		}
		slices.Sort(merged)
		return slices.Compact(merged)
	}
	merged := &commandv1.RevocationLedger{
		HostIds:         mergeLists((*commandv1.RevocationLedger).GetHostIds),
		TokenIds:        mergeLists((*commandv1.RevocationLedger).GetTokenIds),
		KeyFingerprints: mergeLists((*commandv1.RevocationLedger).GetKeyFingerprints),
		PortGenerations: map[uint64]uint32{},

		UnconfirmedHostIds: mergeLists((*commandv1.RevocationLedger).GetUnconfirmedHostIds),
	}
	for _, ledger := range ledgers {
		merged.Certificates, _ = MergeCertificateRevocations(merged.Certificates, ledger.GetCertificates())
		merged.RecoveryUnixMs = max(merged.RecoveryUnixMs, ledger.GetRecoveryUnixMs())
		for tenantID, generation := range ledger.GetPortGenerations() {
			merged.PortGenerations[tenantID] = max(merged.PortGenerations[tenantID], generation)
		}
	}
	return merged
}

func containsSorted(sorted []uint64, value uint64) bool {
	_, found := slices.BinarySearch(sorted, value)
	return found
}

// encodeLedger returns the snapshot chunks of a copy of ledger.
func encodeLedger(ledger *commandv1.RevocationLedger) []*commandv1.SnapshotChunk {
	if ledger.SizeVT() == 0 {
		return nil
	}
	return []*commandv1.SnapshotChunk{{AuditLogs: []*commandv1.AuditLog{{RevocationLedger: ledger.CloneVT()}}}}
}

func decodeLedger(snapshot *commandv1.SnapshotChunk) *commandv1.RevocationLedger {
	var ledgers []*commandv1.RevocationLedger
	for _, log := range snapshot.GetAuditLogs() {
		ledgers = append(ledgers, log.GetRevocationLedger())
	}
	return mergeLedgers(ledgers...)
}
