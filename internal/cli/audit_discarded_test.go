package cli

import (
	"context"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/harness/devcluster"
)

// restoreBackup restores the file on the only controller, and keeps the revocations and the audit records of its
// directory, which becomes oldDirectory. In a larger cluster, the other controllers keep the records.
func restoreBackup(t *testing.T, cluster *devcluster.Cluster, file, oldDirectory string) {
	restartController(t, cluster, func() {
		require.NoError(t, os.Rename(restoredDirectory, oldDirectory))
		requireSuccess(t, strings.Replace(restoreCommand, "backup", file, 1)+oldDirectory, `{}`)
		require.NoError(t, os.Rename(oldDirectory+"/audit", restoredDirectory+"/audit"))
	})
}

type exportedRecord struct {
	RequestID string `json:"request_id"`
	Operation string
	Discarded bool
	Changes   json.RawMessage
}

// exportRecords ignores the exit code, which is 1 after a recovery.
func exportRecords(t *testing.T) (records []exportedRecord) {
	for line := range strings.Lines(runCommand(t, "audit export", "").stdout) {
		var record exportedRecord
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		records = append(records, record)
	}
	return records
}

func requireDiscardedRequests(t *testing.T, expectedIDs ...string) {
	t.Helper()
	var requestIDs []string
	for _, record := range exportRecords(t) {
		if record.Discarded {
			requestIDs = append(requestIDs, record.RequestID)
		}
	}
	require.ElementsMatch(t, expectedIDs, requestIDs)
}

func TestAuditLogFollowsRepeatedRestores(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", `{}`)
	requireSuccess(t, "tenant create brief", `{}`)
	requireSuccess(t, "cluster backup monday", `{}`)
	requireSuccess(t, "port create web -t acme --request-id tuesday-port", `{}`)
	requireSuccess(t, "tenant create later --request-id tuesday-tenant", `{}`)
	requireSuccess(t, "tenant delete brief --request-id tuesday-deletion", `{}`)
	requireSuccess(t, "host cordon host-1 --request-id tuesday-cordon", `{}`)
	requireSuccess(t, "cluster backup tuesday", `{}`)
	requireSuccess(t, "port create db -t acme --request-id wednesday-port", `{}`)
	requireDiscardedRequests(t)

	restoreBackup(t, cluster, "monday", "first")
	requireSuccess(t, "port create cache -t acme --request-id thursday-port", `{}`)
	requireSuccess(t, "tenant delete brief --request-id thursday-deletion", `{}`)
	requireSuccess(t, "host cordon host-2 --request-id thursday-cordon", `{}`)
	requireDiscardedRequests(t, "tuesday-port", "tuesday-tenant", "tuesday-deletion", "tuesday-cordon", "wednesday-port")
	require.Regexp(t, `STATUS.*\n.* saved .*cache.*\n.* discarded .*db.*\n.* discarded .*web.*\n.* saved .*\n$`,
		runCommand(t, "audit list -t acme -o table", "").stdout)

	restoreBackup(t, cluster, "tuesday", "second")
	requireDiscardedRequests(t, "wednesday-port", "thursday-port", "thursday-deletion", "thursday-cordon")
	// The lineage of the first restore is in no log now.
	requireSuccess(t, "cluster backup friday", `{}`)
	restoreBackup(t, cluster, "friday", "third")
	requireDiscardedRequests(t, "wednesday-port", "thursday-port", "thursday-deletion", "thursday-cordon")
	require.Regexp(t, `STATUS.*\n.* discarded .*cache.*\n.* discarded .*db.*\n.* saved .*web.*\n.* saved .*\n$`,
		runCommand(t, "audit list -t acme -o table", "").stdout)
}

func TestAuditLogShowsWhatARecoveryDiscardsAndKeeps(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", `{}`)
	requireSuccess(t, "token create leaked --scheduler", `{}`)
	recoverWithoutWrites(t, cluster, " --revocations-from lost", func() {
		requireSuccess(t, "port create web -t acme --request-id port", `{}`)
		requireSuccess(t, "token revoke leaked --request-id revocation", `{}`)
		requireSuccess(t, "host fence host-3 --request-id fence", `{}`)
	}, func() {
		require.NoError(t, os.RemoveAll(restoredDirectory+"/audit"))
		require.NoError(t, os.Rename("lost/audit", restoredDirectory+"/audit"))
	})
	requireDiscardedRequests(t, "port", "revocation", "fence")
	var keptChanges []string
	for _, record := range exportRecords(t) {
		if record.Operation == "keep_revocations" {
			keptChanges = append(keptChanges, string(record.Changes))
		}
	}
	require.Len(t, keptChanges, 1)
	require.JSONEq(t, `[{"keep_revocations": {"fenced_hosts": ["host-3"], "fenced_host_count": 1,
		"revoked_tokens": ["leaked"], "revoked_token_count": 1}}]`, keptChanges[0])
}

func TestRetriedApplyDoesNotReportADiscardedWriteAsSaved(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", `{}`)
	requireSuccess(t, "cluster backup backup", `{}`)
	require.NoError(t, os.WriteFile("acme.yaml", []byte("tenant: acme\nports: [{name: web}]\n"), 0o600))
	const command = "apply -f acme.yaml --request-id retried --expected-version 1"
	requireSuccess(t, command, `{"version": 2}`)
	restoreBackup(t, cluster, "backup", "old")
	// Another write gives the tenant the content that the discarded one had saved.
	requireSuccess(t, "port create web -t acme", `{}`)
	retried := runCommand(t, command, "")
	require.Equal(t, ExitNotSaved, retried.exitCode, "%s%s", retried.stdout, retried.stderr)
	require.NotContains(t, retried.stderr, "version 2")
}

func TestAuditTableShowsAnUnconfirmedRecord(t *testing.T) {
	require.Equal(t, "unconfirmed", describeAuditStatus(output.Object{"unconfirmed": true, "discarded": false}))
	require.Equal(t, "discarded,unconfirmed", describeAuditStatus(output.Object{"unconfirmed": true, "discarded": true}))
}

// auditedController answers every query for audit records with records.
type auditedController struct {
	fathomv1connect.NetworkServiceClient
	records []*fathomv1.AuditRecord
}

func (c auditedController) ListAuditRecords(context.Context, *fathomv1.ListRequest) (*fathomv1.ListAuditRecordsResponse, error) {
	return &fathomv1.ListAuditRecordsResponse{Records: c.records}, nil
}

func TestRetriedApplyDoesNotRelyOnAnUnconfirmedRecord(t *testing.T) {
	r := &applier{}
	r.client = &client.Client{NetworkServiceClient: auditedController{records: []*fathomv1.AuditRecord{{Version: 3, Unconfirmed: true}}}}
	_, err := r.listRecordsSince(t.Context(), func(*fathomv1.AuditRecord) bool { return true })
	require.ErrorContains(t, err, "version 3 is unconfirmed")
}
