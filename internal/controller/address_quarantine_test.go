package controller_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func newAddressDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePublicAddress{DeletePublicAddress: &fathomv1.DeleteResource{Name: name}}}
}

func newPoolAddressCreation(name, pool string) *fathomv1.Operation {
	creation := newAddressCreation(name)
	creation.GetCreatePublicAddress().Pool = pool
	return creation
}

func (c *testCluster) countBlockedAddresses(t require.TestingT) (reservedCount, releasedCount int) {
	list, err := c.client.ListAddressPools(context.Background(), &fathomv1.ListAllRequest{})
	require.NoError(t, err)
	for _, pool := range list.AddressPools {
		reservedCount, releasedCount = reservedCount+int(pool.ReservedCount), releasedCount+int(pool.ReleasedCount)
	}
	return reservedCount, releasedCount
}

func TestWriteCannotRaiseItsOwnLimitOfAddresses(t *testing.T) {
	t.Parallel()
	c := startClusterWithPool(t, 1, "--prefix 203.0.113.0/24")
	replacement := []*fathomv1.Operation{newAddressCreation("web"), newAddressDeletion("web")}
	_, err := c.client.Write(t.Context(), newWrite("acme", slices.Repeat(replacement, 33)...))
	requireError(t, err, connect.CodeResourceExhausted, "twice its quota")
	c.mustWrite(t, "acme", slices.Repeat(replacement, 32)...)
	c.waitForPoolUsage(t, 0, 0)
}

func TestLimitOfAddressesSpansThePools(t *testing.T) {
	t.Parallel()
	c := startClusterWithPool(t, 1, "--prefix 203.0.113.0/24")
	c.mustRunLine(t, "quota update --tenant acme --max-public-addresses 1")
	c.mustRunLine(t, "address-pool create second --prefix 2001:db8::/48")
	c.mustRunLine(t, "address-pool create third --prefix 2001:db8:1::/48")
	// Deletions in one pool leave room for an address of another.
	for range 2 {
		c.createAddress(t, "acme", "web")
		c.mustWrite(t, "acme", newAddressDeletion("web"))
		c.waitForPoolUsage(t, 0, 1)
	}
	c.mustWrite(t, "acme", newPoolAddressCreation("web", "second"))
	_, err := c.client.Write(t.Context(), newWrite("acme", newAddressDeletion("web"), newPoolAddressCreation("web", "third")))
	requireError(t, err, connect.CodeResourceExhausted, "twice its quota")
}

// Each step sends competing writes, each in several copies. Only one of them can be saved, so the test sees every version.
func TestRandomWritesBlockOnlyHeldAddressesUpToTwiceTheQuota(t *testing.T) {
	t.Parallel()
	const quota, stepCount, writeCount, copyCount = 3, 25, 3, 2
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	c := startClusterWithPool(t, 3, "--prefix 203.0.113.0/24")
	c.mustRunLine(t, "address-pool create second --prefix 2001:db8::/48")
	tenantCreation := newTenantCreation("10.0.0.0/24")
	tenantCreation.GetCreateTenant().Quota = &fathomv1.Quota{MaxPublicAddresses: quota}

	// everHeld has the addresses of the current tenant, and formerCount counts those of its deleted predecessors.
	everHeld, formerCount := map[string]bool{}, 0
	var heldNames []string
	var version *uint64
	for step := range stepCount {
		var calls sync.WaitGroup
		for writeIndex := range writeCount {
			request := &fathomv1.WriteRequest{
				Tenant: "churn", RequestId: fmt.Sprint(step, "-", writeIndex), ExpectedVersion: version, DryRun: random.IntN(6) == 0,
			}
			if version == nil {
				request.Operations = append(request.Operations, tenantCreation)
			}
			request.Operations = append(request.Operations, newRandomAddressOperations(random, heldNames, quota)...)
			for range copyCount {
				// A client that gives up early may leave a reservation that no write carries.
				firstTimeout := time.Duration(random.Int64N(int64(20 * time.Millisecond)))
				if version == nil {
					firstTimeout = 0 // The limit is that of a tenant, which does not exist yet.
				}
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), firstTimeout)
					defer cancel()
					_, _ = c.client.Write(ctx, request.CloneVT())
					_, err := c.client.Write(t.Context(), request.CloneVT())
					assert.NotEqual(t, connect.CodeUnavailable, connect.CodeOf(err), "%v", err)
				})
			}
		}
		calls.Wait()
		reservedCount, releasedCount := c.countBlockedAddresses(t)
		require.LessOrEqual(t, reservedCount+releasedCount, formerCount+2*quota)

		tenant, err := c.client.GetTenant(t.Context(), &fathomv1.GetTenantRequest{Name: "churn"})
		if connect.CodeOf(err) == connect.CodeNotFound {
			continue
		}
		require.NoError(t, err)
		list, err := c.client.ListPublicAddresses(t.Context(), &fathomv1.ListRequest{Tenant: "churn"})
		require.NoError(t, err)
		version, heldNames = &tenant.Version, nil
		for _, address := range list.PublicAddresses {
			require.False(t, address.Lost)
			everHeld[address.Address], heldNames = true, append(heldNames, address.Name)
		}
		if step%10 == 9 || step == stepCount-1 {
			c.mustWrite(t, "churn", newTenantDeletion())
			formerCount += len(everHeld)
			everHeld, heldNames, version = map[string]bool{}, nil, nil
			waitUntil(t, func(collect *assert.CollectT) {
				reservedCount, releasedCount := c.countBlockedAddresses(collect)
				require.Equal(collect, []int{0, formerCount}, []int{reservedCount, releasedCount})
			})
		}
	}
}

// newRandomAddressOperations returns creations and deletions that are mostly valid for a tenant with heldNames.
func newRandomAddressOperations(random *rand.Rand, heldNames []string, quota int) (operations []*fathomv1.Operation) {
	heldNames = slices.Clone(heldNames)
	for range []int{1, 1, 2, 3, 4, 20}[random.IntN(6)] {
		name := fmt.Sprint("web-", random.IntN(quota+1))
		index := slices.Index(heldNames, name)
		if index >= 0 && random.IntN(20) > 0 {
			operations, heldNames = append(operations, newAddressDeletion(name)), slices.Delete(heldNames, index, index+1)
		} else {
			operations, heldNames = append(operations, newPoolAddressCreation(name, []string{"default", "second"}[random.IntN(2)])), append(heldNames, name)
		}
	}
	return operations
}
