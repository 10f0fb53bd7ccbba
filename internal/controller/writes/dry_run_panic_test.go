package writes

import (
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/model/feature"
)

func TestTenantCannotRepeatADryRunThatPanics(t *testing.T) {
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	apitest.CommitWrite(t, set, apitest.NewTenantCreation("first"))
	runDry := func(tenant string) *commandv1.Result {
		request := apitest.NewTenantCreation(tenant)
		request.DryRun = true
		return set.Tenants[1].DryRun(&commandv1.Write{}, request, feature.Latest)
	}
	var panicCount atomic.Int32
	containment.SetInjectorForTest(func(site containment.Site, _ uint64) bool {
		if site == containment.SiteDryRun {
			panicCount.Add(1)
			time.Sleep(time.Second) // The backoff then outlasts the test.
		}
		return site == containment.SiteDryRun
	})
	defer containment.SetInjectorForTest(nil)
	for range 2 {
		require.EqualValues(t, connect.CodeInternal, runDry("acme").GetError().GetCode())
	}
	require.EqualValues(t, 1, panicCount.Load())
	containment.SetInjectorForTest(nil)
	require.Nil(t, runDry("other").GetError())
}
