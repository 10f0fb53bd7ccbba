package machine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

func TestFullTokenTableEvictsInvalidTokens(t *testing.T) {
	const permanentID, revokedID = 1, 2
	tokens := []*fathomv1.Token{{Id: permanentID, Name: "operator"}, {Id: revokedID, Name: "leaked"}}
	backup := NewOfflineSystem()
	backup.tokens = token.LoadTable(revokedID, tokens)
	for len(tokens) < token.MaxCount {
		tokens = append(tokens, &fathomv1.Token{Id: uint64(len(tokens) + 1), ExpireTime: "2020-01-01T00:00:00Z"})
	}
	system := NewOfflineSystem()
	system.tokens = token.LoadTable(token.MaxCount, tokens)
	_, err := system.tokens.Revoke("leaked")
	require.NoError(t, err)

	createToken := func(version feature.Version) error {
		system.featureVersion.Store(uint32(version))
		creation := &commandv1.SystemCommand_CreateToken{CreateToken: &commandv1.CreateToken{Name: "new"}}
		_, _, err := system.execute(&raftnode.Entry{Time: time.Now()}, &commandv1.SystemCommand{Kind: creation})
		return err
	}
	require.ErrorContains(t, createToken(feature.Version2), "maximum", "a controller of version 2 refuses it")
	require.NoError(t, createToken(feature.Version3))
	require.NotNil(t, system.tokens.Find(permanentID))
	require.NotNil(t, system.tokens.Find(token.MaxCount), "audit records keep the names of recent tokens")

	revocations, err := backup.CollectRevocations(system)
	require.NoError(t, err)
	require.Equal(t, []uint64{revokedID}, revocations.TokenIds)
}
