package token

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

var createTime = time.Unix(1_800_000_000, 0)

func createToken(t *testing.T, table *Table, command *commandv1.CreateToken) *fathomv1.Token {
	response, err := table.Create(command, createTime)
	require.NoError(t, err)
	return response.GetToken()
}

func TestOnlySignedSecretsAreAccepted(t *testing.T) {
	key := Key("first")
	secret := key.Sign(7)
	id, ok := key.Verify(secret)
	require.True(t, ok)
	require.EqualValues(t, 7, id)
	for _, invalid := range []string{"", secret + "x", strings.Replace(secret, "_7_", "_1_", 1), Key("second").Sign(7)} {
		_, ok := key.Verify(invalid)
		require.False(t, ok, invalid)
	}
}

func TestTokenIsValidUntilItExpiresOrIsRevoked(t *testing.T) {
	table := NewTable()
	created := createToken(t, table, &commandv1.CreateToken{Name: "ci", LifetimeSeconds: 60})
	require.True(t, IsValid(created, createTime.Add(59*time.Second)))
	require.False(t, IsValid(created, createTime.Add(time.Minute)))
	_, err := table.Create(&commandv1.CreateToken{Name: "ci"}, createTime)
	require.ErrorContains(t, err, "exists")
	_, err = table.Revoke("ci")
	require.NoError(t, err)
	table = LoadTable(table.Capture())
	require.Greater(t, createToken(t, table, &commandv1.CreateToken{Name: "ci"}).GetId(), created.GetId())
	require.False(t, IsValid(table.Find(created.GetId()), createTime))
	require.False(t, IsValid(table.Find(99), createTime))
}

func TestLimitedTokensDoNotReplaceTheLastOperator(t *testing.T) {
	table := NewTable()
	createToken(t, table, &commandv1.CreateToken{Name: "temporary", LifetimeSeconds: 60})
	createToken(t, table, &commandv1.CreateToken{Name: "monitor", Access: AccessReadOnly})
	createToken(t, table, &commandv1.CreateToken{Name: "acme", TenantId: 257})
	_, err := table.Revoke(InitialName)
	require.ErrorContains(t, err, "last operator token")
	createToken(t, table, &commandv1.CreateToken{Name: "second"})
	_, err = table.Revoke(InitialName)
	require.NoError(t, err)
}

func TestTenantTokenCannotBeAScheduler(t *testing.T) {
	access, err := ParseAccess(&fathomv1.CreateTokenRequest{Operator: true, Access: " Scheduler"})
	require.NoError(t, err)
	require.Equal(t, AccessScheduler, access)
	_, err = ParseAccess(&fathomv1.CreateTokenRequest{Tenant: "acme", Access: AccessScheduler})
	require.ErrorContains(t, err, `access "scheduler"`)
}
