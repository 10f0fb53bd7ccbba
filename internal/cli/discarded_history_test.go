package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/network/auth"
)

const soleSurvivorCommand = "cluster recover --data-dir " + restoredDirectory + " --survivors " + restoredController

func restartController(t *testing.T, cluster *devcluster.Cluster, whileStopped func()) {
	require.NoError(t, cluster.Stop(restoredController))
	whileStopped()
	require.NoError(t, cluster.Start(restoredController))
	require.NoError(t, cluster.WaitUntilReady(t.Context(), restoredController))
}

// recoverWithoutWrites runs a recovery on a copy of the data directory from before write. The original is then "lost".
func recoverWithoutWrites(t *testing.T, cluster *devcluster.Cluster, flags string, write func(), whileStopped ...func()) {
	restartController(t, cluster, func() { require.NoError(t, os.CopyFS("outdated", os.DirFS(restoredDirectory))) })
	write()
	restartController(t, cluster, func() {
		require.NoError(t, os.Rename(restoredDirectory, "lost"))
		require.NoError(t, os.Rename("outdated", restoredDirectory))
		for _, run := range whileStopped {
			run()
		}
		requireSuccess(t, soleSurvivorCommand+flags, `{}`)
	})
}

func TestRecoveryReportsTheLossOfAuditRecords(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	recoverWithoutWrites(t, cluster, "", func() { requireSuccess(t, "tenant create acme", `{}`) })
	startTime := time.Now().UTC().Format(time.RFC3339Nano)
	require.Equal(t, ExitFailure, runCommand(t, "audit export", "").exitCode)
	require.Zero(t, runCommand(t, "audit export --since "+startTime, "").exitCode)
}

// The survivor's directory could as well lack a write that only a lost controller held.
// See journal/decisions/known-limits.md.
func TestAuditExportReportsAPossibleLossAfterARecoveryThatLostNothing(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "tenant create acme", `{}`)
	original := runCommand(t, "audit export", "")
	require.Zero(t, original.exitCode, original.stderr)
	restartController(t, cluster, func() { requireSuccess(t, soleSurvivorCommand, `{}`) })
	recovered := runCommand(t, "audit export", "")
	require.Equal(t, original.stdout, recovered.stdout)
	require.Equal(t, ExitFailure, recovered.exitCode)
	require.Regexp(t, "records may be missing: no controller has all from before .*--since", recovered.stderr)
}

func TestRecoveryRepeatsNoPortGenerationOfALostDisk(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", `{}`)
	requireSuccess(t, "port create web -t acme --host host-3", `{}`)
	restartController(t, cluster, func() { requireSuccess(t, soleSurvivorCommand, `{}`) })
	var generations []int64
	movePort := func() int64 {
		moved := requireSuccess(t, fmt.Sprint("port move web -t acme --host host-", 1+len(generations)%2), `{}`)
		generations = append(generations, int64(moved["generation"].(float64)))
		return generations[len(generations)-1]
	}
	recoverWithoutWrites(t, cluster, " --revocations-from lost", func() {
		for isAheadOfClock := false; !isAheadOfClock; {
			isAheadOfClock = movePort() > time.Now().Unix()+20
		}
	})
	movePort()
	require.IsIncreasing(t, generations)
}

// recoverWithoutRevocation leaves the revocation of gateway/first only on the frontends and gateways, and kills killedNames.
func recoverWithoutRevocation(t *testing.T, cluster *devcluster.Cluster, killedNames ...string) {
	t.Chdir(cluster.Directory)
	policyPath := filepath.Join(restoredController, auth.AuthorityCertificateFile)
	outdatedPolicy, err := os.ReadFile(policyPath)
	require.NoError(t, err)
	recoverWithoutWrites(t, cluster, "", func() {
		requireSuccess(t, "certificate revoke gateway first", `{}`)
		waitForSavedPolicy(t, "frontend-1", func(policy *certificatev1.Policy) bool { return len(policy.Revocations) > 0 })
	}, func() {
		require.NoError(t, os.WriteFile(policyPath, outdatedPolicy, 0o600))
		for _, name := range killedNames {
			require.NoError(t, cluster.Kill(name))
		}
	})
}

func TestRecoveryKeepsTheCertificateRevocationsThatOnlyServersHave(t *testing.T) {
	recoverWithoutRevocation(t, startCluster(t))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Contains(collect, runCommand(t, "certificate status", "").stdout, "gateway/first")
	}, 30*time.Second, 100*time.Millisecond)
}

func TestPolicyChangeKeepsTheRevocationsOfAbsentServers(t *testing.T) {
	cluster := startCluster(t)
	serverNames := append(cluster.ListNames(inventory.Frontend), cluster.ListNames(inventory.Gateway)...)
	recoverWithoutRevocation(t, cluster, serverNames...)
	requireSuccess(t, "certificate revoke gateway second", `{}`)
	require.NoError(t, cluster.Start(serverNames...))
	require.NoError(t, cluster.WaitUntilReady(t.Context(), serverNames...))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Regexp(collect, `(?s)gateway/first.*gateway/second`, runCommand(t, "certificate status", "").stdout)
	}, 30*time.Second, 100*time.Millisecond)
}

func TestRecoveryKeepsTheRetirementOfAnAuthorityThatOnlyServersHave(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "certificate ca add", `{}`)
	requireSuccess(t, "certificate ca activate --timeout 2m", `{}`)
	waitForSavedPolicy(t, restoredController, func(policy *certificatev1.Policy) bool { return policy.SigningIndex == 1 })
	policyPath := filepath.Join(restoredController, auth.AuthorityCertificateFile)
	outdatedPolicy, err := os.ReadFile(policyPath)
	require.NoError(t, err)
	recoverWithoutWrites(t, cluster, "", func() {
		requireSuccess(t, "certificate ca retire --timeout 2m", `{}`)
		waitForSavedPolicy(t, "frontend-1", func(policy *certificatev1.Policy) bool { return len(policy.Authorities) == 1 })
	}, func() { require.NoError(t, os.WriteFile(policyPath, outdatedPolicy, 0o600)) })

	requireSuccess(t, "certificate revoke gateway first", `{}`)
	for _, name := range []string{restoredController, "frontend-1"} {
		waitForSavedPolicy(t, name, func(policy *certificatev1.Policy) bool {
			return len(policy.Authorities) == 1 && len(policy.Revocations) == 1
		})
	}
}

func TestRecoveryKeepsTheActivationOfAnAuthorityThatOnlyServersHave(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(cluster.Directory)
	requireSuccess(t, "certificate ca add", `{}`)
	waitForSavedPolicy(t, restoredController, func(policy *certificatev1.Policy) bool { return len(policy.Authorities) == 2 })
	restartController(t, cluster, func() { require.NoError(t, os.CopyFS("credentials", os.DirFS(restoredController))) })
	isActivated := func(policy *certificatev1.Policy) bool { return policy.SigningIndex == 1 }
	recoverWithoutWrites(t, cluster, "", func() {
		requireSuccess(t, "certificate ca activate --timeout 2m", `{}`)
		waitForSavedPolicy(t, "frontend-1", isActivated)
	}, func() {
		require.NoError(t, os.RemoveAll(restoredController))
		require.NoError(t, os.Rename("credentials", restoredController))
	})

	waitForSavedPolicy(t, restoredController, isActivated)
	requireSuccess(t, "certificate ca retire --timeout 2m", `{}`)
}

func waitForSavedPolicy(t *testing.T, directory string, isExpected func(*certificatev1.Policy) bool) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		trust, err := auth.LoadTrust(directory)
		require.NoError(t, err)
		require.True(t, isExpected(trust.GetPolicy()), directory)
	}, time.Minute, 10*time.Millisecond)
}
