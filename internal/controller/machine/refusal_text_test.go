package machine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

// A refusal is retained in the replicated state, so the previous release must produce the same text.
func TestRefusalSuggestsAllAddressesOnlyBeforeVersion5(t *testing.T) {
	for prefix, expectedVersion4Reason := range map[string]string{
		"::/128":             "can never match: it is the unspecified address; for all addresses use ::/0",
		"0.0.0.0/32":         "can never match: it is the unspecified address; for all addresses use 0.0.0.0/0",
		"::ffff:0:0/96":      "is an IPv4-mapped prefix; use 0.0.0.0/0",
		"::ffff:10.0.0.5/96": "is an IPv4-mapped prefix; use 0.0.0.0/0",
		"::ffff:10.0.0.5/32": "has host bits set; use ::/32",
		"10.0.0.5/0":         "has host bits set; use 0.0.0.0/0",
		"fd00::5/0":          "has host bits set; use ::/0",
	} {
		getRefusal := func(version feature.Version) string {
			m := &testTenants{t: t}
			m.Tenants = NewTenants(1, 2, &m.published)
			rule := &fathomv1.FirewallRule{Name: "deny", Direction: "ingress", Action: "deny", RemotePrefixes: []string{prefix}}
			write := m.newWrite("deny",
				&fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{}}},
				&fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}})
			encoded, err := (&commandv1.TenantCommand{FeatureVersion: uint32(version), Writes: []*commandv1.Write{write}}).MarshalVT()
			require.NoError(t, err)
			entries := []raftnode.Entry{{Index: 1, Time: time.Now(), Command: encoded}}
			m.Apply(entries)
			return entries[0].Result.(*TenantCommandResult).Writes[0].GetError().GetMessage()
		}
		require.Equal(t, `operations[1].remote_prefixes "`+prefix+`": `+expectedVersion4Reason, getRefusal(feature.Version4))
		refusal := getRefusal(feature.Version5)
		require.Contains(t, refusal, prefix)
		require.NotRegexp(t, `use (::/|0\.0\.0\.0/)`, refusal)
	}
}
