package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// exportAudit returns the number of records from startTime on, and the last page.
func (c *cluster) exportAudit(startTime string) (recordCount int, page *fathomv1.ListAuditRecordsResponse) {
	for request := (&fathomv1.ListAllAuditRecordsRequest{StartTime: startTime}); ; {
		page, err := c.api.ListAllAuditRecords(c.t.Context(), request)
		require.NoError(c.t, err)
		recordCount += len(page.Records)
		request.PageToken = page.NextPageToken
		if request.PageToken == "" {
			return recordCount, page
		}
	}
}

func TestAuditRecordsSurviveErasingEachDiskInTurn(t *testing.T) {
	// So many shards compact their logs early.
	c := startCluster(t, devcluster.Size{TenantShardCount: 140})
	controllers := c.ListNames(inventory.Controller)
	write := func(operations ...*fathomv1.Operation) {
		require.NoError(t, getError(c.api.Write(t.Context(), &fathomv1.WriteRequest{Tenant: "acme", Operations: operations})))
	}
	write(newTenantCreation("10.0.0.0/16"))
	for range 20 {
		creations := newPortCreations(strings.Repeat("p", 50), 1000, 1)
		for _, creation := range creations {
			creation.GetCreatePort().Host = ""
		}
		write(creations...)
		write(newPortDeletions(creations)...)
	}
	expectedCount, _ := c.exportAudit("")
	eraseDisks := func(names ...string) (restart func()) {
		restart = c.kill(names...)
		for _, name := range names {
			require.NoError(t, os.RemoveAll(c.getDataDirectory(name)))
		}
		return restart
	}
	for _, name := range controllers {
		eraseDisks(name)()
	}
	recordCount, page := c.exportAudit("")
	require.Equal(t, expectedCount, recordCount)
	require.False(t, page.Incomplete)

	// A backup has no records.
	c.runCommand(0, "cluster", "backup", backupFileName)
	eraseDisks(controllers...)
	c.restoreBackup()
	write(newPortCreation("web", 1))
	_, page = c.exportAudit("")
	require.True(t, page.Incomplete)
	recordCount, page = c.exportAudit(page.MissingBeforeTime)
	require.Equal(t, 1, recordCount)
	require.False(t, page.Incomplete)
}
