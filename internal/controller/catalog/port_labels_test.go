package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

func listLabels(replica *model.Shard, shard *Shard) map[string]string {
	labelByName := map[string]string{}
	for tenant := range replica.Tenants() {
		for port := range tenant.Ports() {
			labelByName[shard.PortName(port.ID())] = string(tenant.AppendPortLabel(nil, port))
		}
	}
	return labelByName
}

func TestSnapshotsAndChangesHaveTheSameLabels(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	loadReplica := func() *model.Shard {
		return loadChunks(t, shard.CaptureReplicaWithLabels().Chunks(), model.NewLoader(1, model.Options{IndexLabels: true}))
	}
	creation := parseOperations(t, `{"create_port":{"name":"old"}}`)
	old, err := shard.Write(Request{Tenant: "acme", FeatureVersion: feature.Version4, Operations: creation})
	require.NoError(t, err)
	require.Nil(t, old.Change.Mutations[0].GetPutPort().DnsLabel, "the previous release must compute the same change")

	replica := loadReplica()
	for _, operation := range []string{
		`{"create_port":{"name":"db-1"}}`, `{"create_port":{"name":"Web"}}`, `{"create_port":{"name":"a.b"}}`,
		`{"create_port":{"name":"a_b"}}`,
		`{"create_port":{"name":"a-"}}`, `{"create_port":{"name":"gone"}}`, `{"create_port":{"name":"lower"}}`,
		`{"delete_port":{"name":"gone"}}`,
		`{"update_port":{"name":"db-1","tags":["db"]}}`, `{"update_port":{"name":"Web","new_name":"web"}}`,
		`{"update_port":{"name":"lower","new_name":"UPPER"}}`,
	} {
		encoded, err := mustWrite(t, shard, operation).Change.MarshalVT()
		require.NoError(t, err)
		var change statev1.Change
		require.NoError(t, change.UnmarshalVT(encoded))
		require.NoError(t, replica.Apply(&change, nil))
	}
	expected := map[string]string{"old": "old", "db-1": "db-1", "web": "web", "a.b": "", "a_b": "", "a-": "", "UPPER": ""}
	require.Equal(t, expected, listLabels(replica, shard))
	require.Equal(t, expected, listLabels(loadReplica(), shard))

	mustWrite(t, shard, `{"delete_tenant":{}}`)
	require.Empty(t, listLabels(loadReplica(), shard))
}
