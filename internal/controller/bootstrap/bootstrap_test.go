package bootstrap

import (
	"bytes"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/token"
)

const goldenPath = "testdata/format-1.json"

func TestGoldenFileSignsTheSameToken(t *testing.T) {
	file, err := LoadFile(goldenPath)
	require.NoError(t, err)
	require.Equal(
		t,
		raftnode.Bootstrap{
			ClusterID:  "golden",
			ShardCount: 9,
			Members:    []raftnode.Member{{Name: "controller-1", PeerAddress: "192.0.2.1:7401"}},
		},
		file.Bootstrap,
	)
	require.Equal(t, "fathom_1_CYQMk3SkMv8O_eLQWlqvL3kFS7S9ccg44peSCzGjc74", file.TokenKey.Sign(token.InitialID))
}

func TestLoadFileRefusesALaterFormat(t *testing.T) {
	content, err := os.ReadFile(goldenPath)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), FileName)
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(": 1,"), []byte(": 99,"), 1), 0o600))
	_, err = LoadFile(path)
	require.ErrorContains(t, err, "format_version 99")
}

func TestUsageMarkerBelongsToOneCluster(t *testing.T) {
	marker := NewUsageMarker(filepath.Join(t.TempDir(), FileName))
	isSet := func(clusterID string) bool {
		result, err := marker.IsSet(clusterID)
		require.NoError(t, err)
		return result
	}
	require.False(t, isSet("first"))
	require.NoError(t, marker.Set("first"))
	require.True(t, isSet("first"))
	require.False(t, isSet("second"))
}

func TestCreatedClusterLoadsAndIsNeverReplaced(t *testing.T) {
	directory := t.TempDir()
	options := Options{TenantShardCount: -1, Controllers: []Controller{{
		Name:        "controller-1",
		APIAddress:  netip.MustParseAddrPort("192.0.2.1:7400"),
		PeerAddress: netip.MustParseAddrPort("192.0.2.1:7401"),
	}}}
	_, err := CreateCluster(directory, options)
	require.ErrorContains(t, err, "tenant shard count -1")
	options.TenantShardCount = 3
	authority, err := CreateCluster(directory, options)
	require.NoError(t, err)
	_, err = CreateCluster(directory, options)
	require.ErrorContains(t, err, "already exists")

	path := filepath.Join(directory, "controller-1", FileName)
	file, err := LoadFile(path)
	require.NoError(t, err)
	require.Equal(t, authority.ClusterID(), file.ClusterID)
	require.Equal(t, 4, file.ShardCount)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
	config, err := os.ReadFile(filepath.Join(directory, ClientConfigFileName))
	require.NoError(t, err)
	require.Contains(t, string(config), file.TokenKey.Sign(token.InitialID))
}
