package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

func runDryAtVersion(t *testing.T, shard *Shard, version feature.Version, operation string) (Result, error) {
	return shard.Write(Request{
		Tenant: "acme", Operations: parseOperations(t, operation), DryRun: true, FeatureVersion: version,
	})
}

func requireAcceptedSinceVersion4(t *testing.T, shard *Shard, operation string) {
	_, err := runDryAtVersion(t, shard, feature.Version3, operation)
	require.Error(t, err, operation)
	_, err = runDryAtVersion(t, shard, feature.Version4, operation)
	require.NoError(t, err, operation)
}

func TestByteOrderMarkIsIgnored(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	for _, operation := range []string{
		`{"update_subnet": {"name": "subnet-1", "search_domain": "\ufeffcorp.example"}}`,
		`{"update_rule": {"rule": {"name": "allow-internal", "remote_prefixes": ["\ufeffinternal"]}}}`,
	} {
		requireAcceptedSinceVersion4(t, shard, operation)
	}
}

func TestBlankProtocolDoesNotWidenARule(t *testing.T) {
	shard := newTestShard(t)
	mustWrite(t, shard, `{"update_rule": {"rule": {"name": "allow-internal", "protocol": "tcp"}}}`)
	for version, expected := range map[feature.Version]string{feature.Version3: "any", feature.Version4: "tcp"} {
		result, err := runDryAtVersion(t, shard, version,
			`{"update_rule": {"rule": {"name": "allow-internal", "priority": 1, "protocol": "\n"}}}`)
		require.NoError(t, err)
		require.Equal(t, expected, result.Results[0].GetRule().Protocol)
	}
}

func TestTagsAreReplacedAtTheirLimit(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/16")
	mustWrite(t, shard, `{"update_rule": {"rule": {"name": "allow-internal", "target_tags": ["rule"]}}}`)
	for first := 1; first < MaxTagsPerTenant; first += input.MaxTagsPerPort {
		tags := formatOperations(`"tag-INDEX"`, first, min(input.MaxTagsPerPort, MaxTagsPerTenant-first))
		mustWrite(t, shard, fmt.Sprintf(`{"create_port": {"name": "port-%d", "tags": [%s]}}`, first, strings.Join(tags, ",")))
	}
	requireAcceptedSinceVersion4(t, shard, `{"update_port": {"name": "port-1", "tags": ["new", "tag-2"]}}`)
	requireAcceptedSinceVersion4(t, shard, `{"update_rule": {"rule": {"name": "allow-internal", "target_tags": ["new"]}}}`)
	_, err := tryWrite(t, shard, `{"update_rule": {"rule": {"name": "allow-internal", "target_tags": ["new", "rule"]}}}`)
	requireRefusal(t, err, input.QuotaExceeded, "distinct tags")
}

func TestExpectedIDDisclosesNoForeignPort(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	id := createPort(t, shard, "foreign").Id
	for _, expectedID := range []uint64{id, id + 1} {
		_, err := shard.Write(Request{
			Tenant: "acme", TokenHostID: testHostIDs["host-1"],
			Operations: parseOperations(t, fmt.Sprintf(`{"delete_port": {"name": "foreign"}, "expected_id": %d}`, expectedID)),
		})
		require.Equal(t, NewForeignPortError("foreign"), err)
	}
}
