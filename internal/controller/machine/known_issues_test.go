package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/controller/requestlog"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/test/knownissues"
)

// See journal/restore-invents-revocations.md.
func TestKnownIssueRestoreRevivesAHostWhoseDeletionLeftNoRecord(t *testing.T) {
	backup := newTestSystem(t, feature.Version3)
	hostID := backup.enrollHost(1)
	current := backup.prepareRestore().startPendingEpoch()
	current.deleteHost(hostID)
	stored := current.cloneWithoutLedger()
	stored.requests = requestlog.New(nil, 1)
	host, _ := backup.prepareRestore(stored.History).registry.Replica().Host(hostID)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.True(t, host.Fenced) })
}

// See journal/recovery-ignores-revoked-certificate.md.
func TestKnownIssueEpochStartsBeforeCertificatePoliciesAreMerged(t *testing.T) {
	lost := newTestSystem(t, feature.Latest)
	survivor := lost.clone()
	lost.runCommand(`set_certificate_policy {policy {version: 2 revocations {identity: "gateway/first" version: 2}}}`)
	survivor.runCommand(`set_certificate_policy {policy {version: 3 revocations {identity: "gateway/second" version: 3}}}`)
	survivor.prepareRecovery(lost.History)
	var inForce []*certificatev1.Revocation
	survivor.startPendingEpoch().Read(func(state SystemState) {
		inForce = state.Registry.Replica().PacketKeys().GetCertificatePolicy().GetRevocations()
	})
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Len(t, inForce, 2) })
}
