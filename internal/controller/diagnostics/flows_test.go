package diagnostics

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/network/auth"
)

func TestMergeRulesKeepsTheHeavierEndOfEachFlow(t *testing.T) {
	encodePrefix := func(address string) []byte {
		encoded, err := netip.MustParsePrefix(address + "/32").MarshalBinary()
		require.NoError(t, err)
		return encoded
	}
	newRule := func(portID uint64, local string, peerPortID uint64, remote string, rate uint64) *queryv1.Flow {
		return &queryv1.Flow{
			PortId:         portID,
			LocalPrefix:    encodePrefix(local),
			PeerPortId:     peerPortID,
			RemotePrefix:   encodePrefix(remote),
			BytesPerSecond: rate,
		}
	}
	request := newRule(1, "10.0.0.1", 2, "10.0.0.2", 30)
	reply := newRule(2, "10.0.0.2", 1, "10.0.0.1", 40)
	otherAddress := newRule(1, "10.0.0.3", 2, "10.0.0.2", 20)
	otherTenant := newRule(3, "10.0.0.1", 4, "10.0.0.2", 10)
	require.Equal(
		t, []*queryv1.Flow{reply, otherAddress, otherTenant},
		mergeRules([]*queryv1.Flow{otherTenant, request, otherAddress, reply}),
	)
}

func TestOnlyOperatorsSeeTheNamesOfUnresponsiveMembers(t *testing.T) {
	answers := []fleet.Answer{
		{Member: auth.Identity{Name: "frontend-1"}, Response: &queryv1.Response{}},
		{Member: auth.Identity{Name: "gateway-1"}},
	}
	for tenantID, expectedNames := range map[uint64][]string{0: {"gateway-1"}, 257: nil} {
		token := access.Caller{Token: &fathomv1.Token{TenantId: tenantID}}
		names, isIncomplete := listUnresponsive(token, answers)
		require.Equal(t, expectedNames, names)
		require.True(t, isIncomplete)
		_, isIncomplete = listUnresponsive(token, answers[:1])
		require.False(t, isIncomplete)
	}
}
