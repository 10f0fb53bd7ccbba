package raftnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// recordServerOffline copies the manifest of the stopped node to the directory at path, with one more server.
func (n *testNode) recordServerOffline(path, serverName string) {
	t := n.cluster.t
	source, manifest, err := openStoppedDirectory(n.disk, dataDirectory)
	require.NoError(t, err)
	require.NoError(t, source.Close())
	directory, err := storage.OpenDirectory(n.disk, path)
	require.NoError(t, err)
	defer directory.Close()
	manifest.Cluster.Membership.Servers = []*shardv1.Server{{Name: serverName}}
	require.NoError(t, directory.WriteManifest(manifest))
}

func TestServersOfOtherSurvivorsAndOfNamedDirectoriesStayKnown(t *testing.T) {
	for _, procedure := range []string{"recover", "restore"} {
		t.Run(procedure, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, clusterOptions{memberCount: 2, configure: func(_ *testNode, config *Config) {
				config.Servers = &ServerConfig{
					ListObserved: func() []*shardv1.Server { return nil },
					IsRetired:    func(*shardv1.Server) bool { return false },
				}
			}})
			prepared, paths := c.nodes[0], []string{"/lost"}
			backup := c.takeBackup(prepared)
			c.stop(c.nodes...)
			prepared.recordServerOffline(paths[0], "of the directory")
			c.nodes[1].recordServerOffline(dataDirectory, "of the survivor")
			var err error
			if procedure == "recover" {
				_, err = Recover(RecoverConfig{
					DataDirectory: dataDirectory, FS: prepared.disk, MemberNames: listNames(c.nodes), ReplacedDirectories: paths,
				})
			} else {
				require.NoError(t, prepared.disk.RemoveAll(dataDirectory))
				config := prepared.newRestoreConfig()
				config.ReplacedDirectories = paths
				_, err = Restore(config, backup)
			}
			require.NoError(t, err)
			c.start(c.nodes...)
			require.Eventually(t, func() bool { return len(prepared.getProcess().ListServers()) == 2 }, testTimeout, testPollInterval)
		})
	}
}
