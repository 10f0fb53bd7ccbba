package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/test/knownissues"
)

func TestKnownIssueProvisionalGatewayDropsAReplyWithAFormerEpochsStamp(t *testing.T) {
	// The stamps of this epoch overlap those of epoch 0.
	const epoch = 16
	f := newFixture(t, 0)
	for range epoch {
		f.Commit(tenantID)
	}
	f.State.Provisional = &model.ProvisionalStart{Epoch: epoch}
	header := geneve.Header{TenantID: tenantID, Version: 1, GatewayToken: (&model.ServerList{ConfirmedRemovalCount: 3}).GetRemovalStamp(0)}
	require.True(t, checkRemovalStamp(f.State, &header))

	header.Version, header.Flags = epoch, geneve.FlagReply
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.True(t, checkRemovalStamp(f.State, &header)) })
}

func TestKnownIssueProvisionalGatewayIgnoresAStampFarAhead(t *testing.T) {
	f := newFixture(t, 0)
	f.State.Provisional = &model.ProvisionalStart{}
	sendRequest := func(removalCount uint64) []message {
		request := newRequestAtVersion(1)
		request.header.HopCount = 1 // A packet from a peer does not refute the start.
		request.header.GatewayToken = (&model.ServerList{ConfirmedRemovalCount: removalCount}).GetRemovalStamp(0)
		return f.receive(request)
	}
	require.Empty(t, sendRequest(2048))
	sent := sendRequest(2049)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, sent) })
}
