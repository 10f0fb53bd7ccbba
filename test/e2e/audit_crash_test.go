package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestRestoreKeepsTheAuditRecordsThatOnlyTheLogsHold(t *testing.T) {
	c := startCluster(t, devcluster.Size{})
	controllers := c.ListNames(inventory.Controller)
	c.runCommand(0, "cluster", "backup", backupFileName)
	getAuditDirectory := func(name string) string { return filepath.Join(c.getDataDirectory(name), "audit") }
	require.NoError(t, c.Stop(controllers...))
	for _, name := range controllers {
		require.NoError(t, os.CopyFS(getAuditDirectory(name)+".synced", os.DirFS(getAuditDirectory(name))))
	}
	c.startProcesses(controllers...)
	c.runCommand(0, "tenant", "create", "discarded")
	c.runCommand(0, "token", "create", "discarded", "--operator")
	expectedCount, _ := c.exportAudit("")

	// A crash leaves each store as it was at its last sync.
	c.kill(controllers...)
	for _, name := range controllers {
		require.NoError(t, os.RemoveAll(getAuditDirectory(name)))
		require.NoError(t, os.Rename(getAuditDirectory(name)+".synced", getAuditDirectory(name)))
	}
	c.restoreBackup()
	recordCount, _ := c.exportAudit("")
	require.Equal(t, expectedCount, recordCount)
}
