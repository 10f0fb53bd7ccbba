package shards_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/test/knownissues"
)

func startControllerWithTenant(t *testing.T) *shards.Set {
	set := apitest.StartControllers(t, 1)[0]
	apitest.CommitFirstEntry(t, set)
	creation := apitest.NewTenantCreation("acme")
	creation.Operations = append(creation.Operations, &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreateSubnet{CreateSubnet: &fathomv1.Subnet{Name: "default", Prefix: "10.0.0.0/24"}},
	})
	apitest.CommitWrite(t, set, creation)
	return set
}

func newPortWrite(name string) (*fathomv1.WriteRequest, *commandv1.Write) {
	request := &fathomv1.WriteRequest{Tenant: "acme", RequestId: name, Operations: []*fathomv1.Operation{
		{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: name}}},
	}}
	encoded := apicall.MustMarshal(request)
	return request, &commandv1.Write{Header: machine.NewHeader(request.Tenant, request.RequestId, encoded, token.InitialID), Request: encoded}
}

func injectPanics(failing containment.Site) {
	containment.SetInjectorForTest(func(site containment.Site, _ uint64) bool { return site == failing })
}

func TestKnownIssuePanicInARollbackStopsTheController(t *testing.T) {
	set := startControllerWithTenant(t)
	saved, _ := newPortWrite("db")
	apitest.CommitWrite(t, set, saved)
	dryRun, write := newPortWrite("web")
	dryRun.DryRun = true

	// The dry run panics, and so does the rollback when it replays the saved port.
	injectPanics(containment.SitePortTable)
	defer containment.SetInjectorForTest(nil)
	knownissues.ExpectFailure(t, func(t require.TestingT) {
		require.NotPanics(t, func() { set.Tenants[1].DryRun(write, dryRun, feature.Latest) })
	})
}

func TestNoReaderSeesAWriteThatHasPanicked(t *testing.T) {
	set := startControllerWithTenant(t)
	tenants := set.Tenants[1]
	expectedHash := tenants.NewStateReport("").Hash
	request, write := newPortWrite("web")
	hasPreviousState := func() bool {
		tenantCount, portCount := tenants.CountResources()
		return assert.Equal(t, []int{1, 0}, []int{tenantCount, portCount}) && assert.Equal(t, expectedHash, tenants.NewStateReport("").Hash)
	}
	ctx, stopReader := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	defer reader.Wait()
	defer stopReader()
	reader.Go(func() {
		for ctx.Err() == nil && hasPreviousState() {
			time.Sleep(10 * time.Microsecond)
		}
	})
	defer containment.SetInjectorForTest(nil)

	injectPanics(containment.SitePortTable)
	dryRun := request.CloneVT()
	dryRun.DryRun = true
	require.Equal(t, fathomv1.Outcome_OUTCOME_NOT_SAVED, tenants.DryRun(write, dryRun, feature.Latest).GetError().GetOutcome())
	require.True(t, hasPreviousState())

	injectPanics(containment.SiteWrite.AtVersion(2))
	command := apicall.MustMarshal(&commandv1.TenantCommand{FeatureVersion: uint32(feature.Latest), Writes: []*commandv1.Write{write}})
	_, err := set.Node.Propose(t.Context(), tenants.Index, command)
	require.ErrorIs(t, err, raftnode.ErrOutcomeUnknown)
	require.True(t, hasPreviousState())
	require.Eventually(t, func() bool { return set.Node.ShardStatus(tenants.Index).IsStopped }, apitest.Timeout, time.Millisecond)
	_, err = set.Node.Propose(t.Context(), tenants.Index, command)
	require.ErrorIs(t, err, raftnode.ErrNotSaved)

	stopReader()
	reader.Wait()
	containment.SetInjectorForTest(nil)
	apitest.RetryCall(t, func() error {
		_, err := set.Node.ReadBarrier(t.Context(), tenants.Index)
		return err
	})
	_, portCount := tenants.CountResources()
	require.Equal(t, 1, portCount)
}
