package follower

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model"
)

func TestSnapshotRestoresATenantWhoseChangePanicked(t *testing.T) {
	c := startController(t)
	f := c.startFollower("gateway-1", Config{})
	failures := f.State.Failures
	failing, healthy := c.commitTenant(1, "failing"), c.commitTenant(1, "healthy")
	var failingID uint64
	containment.SetInjectorForTest(func(site containment.Site, tenantID uint64) bool {
		if site == containment.SiteChange && failingID == 0 {
			failingID = tenantID
			return true
		}
		return false
	})
	defer containment.SetInjectorForTest(nil)
	c.publishRecord(1, failing)
	c.publishRecord(1, healthy)

	waitForState(t, f, hasTenantCounts(2, 0))
	require.EqualValues(t, 1, failures.CountFailures())
	require.Equal(t, []containment.Failure{{TenantID: failingID, Stage: containment.StageReplica}}, failures.GetReport().Failures)
	require.Eventually(t, func() bool { return len(failures.GetReport().Failures) == 0 }, testTimeout, time.Millisecond)
	c.publishRecord(1, c.commitTenant(1, "later"))
	waitForState(t, f, hasTenantCounts(3, 0))
}

func TestFollowerStartsDespiteATenantThatPanicsInEverySnapshot(t *testing.T) {
	c := startController(t)
	c.publishRecord(1, c.commitTenant(1, "failing"))
	c.publishRecord(2, c.commitTenant(2, "healthy"))
	containment.SetInjectorForTest(func(site containment.Site, tenantID uint64) bool {
		return site == containment.SiteSnapshotTenant && model.ShardOfID(tenantID) == 1
	})
	defer containment.SetInjectorForTest(nil)
	f := c.startFollower("gateway-1", Config{})
	waitForState(t, f, hasTenantCounts(0, 1))
	require.Len(t, f.State.Failures.GetReport().Failures, 1)

	for _, shard := range []int{1, 2} {
		_, err := f.captureShard(shard)
		require.NoError(t, err)
	}
}
