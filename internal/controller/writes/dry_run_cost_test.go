package writes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/base/cputime"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/model/feature"
)

// TestDryRunIsChargedItsMeasuredCost shows that this cost reaches the tenant's account.
func TestCPUTimeOfADryRunBecomesItsCost(t *testing.T) {
	const cpuDuration = 50 * time.Millisecond
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	containment.SetInjectorForTest(func(site containment.Site, _ uint64) bool {
		timer := cputime.StartTimer()
		defer timer.Stop()
		for elapsed := time.Duration(0); site == containment.SiteDryRun && elapsed < cpuDuration; {
			elapsed += timer.TakeElapsed()
		}
		return false
	})
	defer containment.SetInjectorForTest(nil)
	request := apitest.NewTenantCreation("acme")
	request.DryRun = true
	write := &pendingWrite{command: &commandv1.Write{}, operationCount: 1}
	require.Nil(t, newTestPipeline(set).runDry(write, set.Tenants[1], request, feature.Latest).GetError())
	require.Greater(t, write.dryRunCost, 4*cpuDuration)
}
