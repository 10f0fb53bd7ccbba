package machine

// The payloads of an epoch fence hosts, revoke tokens and replace keys without a command. The audit log shows the
// original commands as discarded, so one entry at the start of the epoch says which of their effects remain in force.

import (
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/token"
)

// maxKeptNameCount bounds each list in that entry. A payload can revoke a million tokens.
const maxKeptNameCount = 1000

// stateBeforePayloads is the part of the state that the payloads of the next epoch change.
type stateBeforePayloads struct {
	tokens           *token.Table
	keys             *statev1.PacketKeySet
	certificateCount int
	// trustedHostNames are the hosts that the payloads name, and that were not fenced.
	trustedHostNames []string
}

// captureStateBeforePayload precedes the application of each payload. The caller holds the mutex.
func (s *System) captureStateBeforePayload(payload *commandv1.Revocations) {
	if s.beforePayloads == nil {
		s.beforePayloads = &stateBeforePayloads{
			tokens: s.tokens, keys: s.registry.Replica().PacketKeys(), certificateCount: s.countRevokedCertificates(),
		}
	}
	for _, hostID := range payload.HostIds {
		if host, isRegistered := s.registry.Replica().Host(hostID); isRegistered && !host.Fenced {
			s.beforePayloads.trustedHostNames = append(s.beforePayloads.trustedHostNames, host.Name)
		}
	}
}

// countRevokedCertificates includes the revocations in the ledger, which a leader adds to the policy later.
func (s *System) countRevokedCertificates() int {
	policy := s.registry.Replica().PacketKeys().GetCertificatePolicy()
	merged, _ := MergeCertificateRevocations(policy.GetRevocations(), s.ledger.GetCertificates())
	return len(merged)
}

// auditKeptRevocations appends that entry if the payloads have changed anything. The caller holds the mutex.
func (s *System) auditKeptRevocations(epochStart raftnode.Position) {
	before := s.beforePayloads
	if s.beforePayloads = nil; before == nil {
		return
	}
	var revokedNames, addedNames []string
	_, tokens := s.tokens.Capture()
	for _, current := range tokens {
		switch previous := before.tokens.Find(current.GetId()); {
		case previous == nil && !current.GetRevoked():
			addedNames = append(addedNames, current.GetName())
		case previous != nil && !previous.GetRevoked() && current.GetRevoked():
			revokedNames = append(revokedNames, current.GetName())
		}
	}
	keys := s.registry.Replica().PacketKeys()
	kept := &commandv1.KeptRevocations{
		ReplacesPacketKeys: keys.GetSendingKeyId() != before.keys.GetSendingKeyId() ||
			!slices.EqualFunc(keys.GetKeys(), before.keys.GetKeys(), (*statev1.PacketKey).EqualVT),
		ChangesCertificatePolicy: !keys.GetCertificatePolicy().EqualVT(before.keys.GetCertificatePolicy()) ||
			s.countRevokedCertificates() != before.certificateCount,
	}
	kept.FencedHosts, kept.FencedHostCount = truncateNames(before.trustedHostNames)
	kept.RevokedTokens, kept.RevokedTokenCount = truncateNames(revokedNames)
	kept.AddedTokens, kept.AddedTokenCount = truncateNames(addedNames)
	if kept.SizeVT() > 0 {
		s.Audit.Append(&commandv1.AuditEntry{
			Version:  epochStart.Index,
			Epoch:    epochStart.Epoch,
			LogIndex: epochStart.Index,
			// An export of the time since the epoch starts with this millisecond.
			UnixMs:      int64(epochStart.Epoch/1000) + 1,
			EpochChange: &commandv1.EpochChange{KeepRevocations: kept},
		})
	}
}

func truncateNames(names []string) (truncated []string, count uint32) {
	return names[:min(len(names), maxKeptNameCount)], uint32(len(names))
}
