package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

// A log of feature version 1 must replay with the results that it had, whether they were refusals or not.
func TestValidationFollowsTheFeatureVersion(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	mustWrite(t, shard, `{"create_port": {"name": "web", "host": "host-1"}}`, `{"create_port": {"name": "spare"}}`,
		`{"create_rule": {"name": "ssh", "direction": "ingress", "action": "allow", "protocol": "tcp",
			"ports": ["22"], "remote_prefixes": ["10.0.0.0/8"], "target_tags": ["web"]}}`)
	makeRule := func(fields string) string {
		return `{"create_rule": {"name": "new", "direction": "ingress", "action": "deny", ` + fields + `}}`
	}
	makeUpdate := func(ruleFields, updateFields string) string {
		return `{"update_rule": {"rule": {"name": "ssh"` + ruleFields + `}, "update_fields": ` + updateFields + `}}`
	}
	for _, test := range []struct{ operation, version1Error, version2Error string }{
		{makeRule(`"protocol": "icmp", "remote_prefixes": ["::/0"]`), "", "for IPv6 use icmpv6"},
		{makeRule(`"protocol": "1", "remote_prefixes": ["0.0.0.0/0", "::/0"]`), "", "for IPv6 use icmpv6"},
		{makeRule(`"protocol": "icmpv6", "remote_prefixes": ["10.0.0.0/8"]`), "", "for IPv4 use icmp"},
		{makeRule(`"protocol": "44"`), "", "IPv6 extension header"},
		{makeRule(`"remote_prefixes": ["0.0.0.0/32"]`), "", "is the unspecified address"},
		{makeRule(`"remote_prefixes": ["ff02::/16"]`), "", "multicast"},
		{makeRule(`"remote_prefixes": ["0.0.0.0/0", "224.0.0.0/3", "::/0"]`), "", ""},
		{makeRule(`"protocol": "ESP"`), "protocol", ""},
		{makeRule(`"protocol": "all"`), "protocol", ""},
		{makeRule(`"protocol": "tcp", "ports": ["80, 443"]`), "ports", ""},
		{makeRule(`"protocol": "tcp", "ports": [","]`), "ports", "ports"},
		{makeUpdate(``, `["remote_prefixes"]`), "", `remote_prefixes "[]"`},
		{makeUpdate(``, `["ports"]`), "", `ports "[]"`},
		{makeUpdate(``, `["target_tags"]`), "", `target_tags "[]"`},
		{makeUpdate(``, `["remote_tags"]`), "", ""},
		{makeUpdate(``, `["ports"], "allow_match_all": true`), "", ""},
		{makeUpdate(`, "protocol": "icmp"`, `["protocol", "ports"]`), "", ""},
		{makeUpdate(`, "protocol": "icmpv6"`, `["protocol", "ports"]`), "", "for IPv4 use icmp"},
		{makeUpdate(`, "remote_tags": ["db"]`, `["remote_prefixes", "remote_tags"]`), "", ""},
		{`{"delete_tenant": {}}`, "", "1 of its ports are bound to hosts (web)"},
		{`{"delete_tenant": {"force": true}}`, "", ""},
	} {
		expectedErrors := map[feature.Version]string{
			feature.Version1: test.version1Error,
			feature.Version2: test.version2Error,
		}
		for version, expectedError := range expectedErrors {
			operations := parseOperations(t, test.operation)
			_, err := shard.Write(Request{Tenant: "acme", Operations: operations, DryRun: true, FeatureVersion: version})
			if expectedError == "" {
				require.NoError(t, err, "version %d: %s", version, test.operation)
			} else {
				require.ErrorContains(t, input.SelectReason(err, version), expectedError, "version %d: %s", version, test.operation)
			}
		}
	}
}

func TestLargeTenantIsDeletedInSteps(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/16")
	for index := range 2 * maxScannedPortCount {
		createPort(t, shard, fmt.Sprint("port-", index))
	}
	mustWrite(t, shard, `{"create_port": {"name": "a", "host": "host-1"}}`,
		`{"create_port": {"name": "b", "host": "host-3"}}`)
	mustWrite(t, shard, `{"move_port": {"name": "a", "host": "host-2"}}`, `{"delete_port": {"name": "b"}}`)
	_, err := tryWrite(t, shard, `{"move_port": {"name": "a", "host": "host-3"}}`, `{}`)
	require.Error(t, err)

	result := mustWrite(t, shard, `{"delete_tenant": {"force": true}}`)
	require.Equal(t, []uint64{testHostIDs["host-2"]}, result.LeftHostIDs)
	require.Zero(t, loadChunks(t, shard.Capture().Chunks(), NewLoader(1)).names.entries.Len())
	require.Greater(t, shard.names.countNames(), 2*maxScannedPortCount)
	for shard.HasDeferredWork() {
		nameCount := shard.names.countNames()
		shard.RunDeferredWork()
		require.LessOrEqual(t, nameCount-shard.names.countNames(), nameRemovalsPerStep)
	}
	require.Zero(t, shard.names.entries.Len())
}
