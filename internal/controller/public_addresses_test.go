package controller_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli"
)

func newAddressCreation(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePublicAddress{CreatePublicAddress: &fathomv1.PublicAddress{Name: name}}}
}

func (c *testCluster) mustRunLine(t testing.TB, format string, arguments ...any) map[string]any {
	t.Helper()
	return c.mustRunCommand(t, strings.Fields(fmt.Sprintf(format, arguments...))...)
}

// startClusterWithPool creates the pool "default", and the tenants acme and other.
func startClusterWithPool(t *testing.T, controllerCount int, poolFlags string) *testCluster {
	c := startCluster(t, controllerCount, 0)
	c.mustRunLine(t, "address-pool create default %s", poolFlags)
	for _, tenant := range []string{"acme", "other"} {
		c.mustWrite(t, tenant, newTenantCreation("10.0.0.0/24"))
	}
	return c
}

func (c *testCluster) createAddress(t testing.TB, tenant, name string) string {
	t.Helper()
	return c.mustWrite(t, tenant, newAddressCreation(name)).Results[0].GetPublicAddress().GetAddress()
}

func (c *testCluster) waitForPoolUsage(t testing.TB, reservedCount, releasedCount uint64) (pool *fathomv1.AddressPool) {
	t.Helper()
	waitUntil(t, func(collect *assert.CollectT) {
		var err error
		pool, err = c.client.GetAddressPool(t.Context(), &fathomv1.GetByNameRequest{Name: "default"})
		require.NoError(collect, err)
		require.Equal(collect, []uint64{reservedCount, releasedCount}, []uint64{pool.ReservedCount, pool.ReleasedCount})
	})
	return pool
}

func TestAddressIsReusedOnlyAfterEveryUplinkAndTheQuarantine(t *testing.T) {
	t.Parallel()
	c := startClusterWithPool(t, 1, "--prefix 203.0.113.7/32 --quarantine 0s")
	requireExhausted := func(tenant string) {
		_, err := c.client.Write(t.Context(), newWrite(tenant, newAddressCreation("web")))
		requireError(t, err, connect.CodeResourceExhausted, "has no free address")
	}
	c.mustRunLine(t, "uplink create gateway-1")
	c.createAddress(t, "acme", "web")
	require.NoError(t, c.Kill("gateway-1"))
	c.mustWrite(t, "acme", newTenantDeletion())
	require.Equal(t, []string{"gateway-1"}, c.waitForPoolUsage(t, 0, 1).PendingUplinks)
	requireExhausted("other")
	c.startAll(t)
	c.waitForPoolUsage(t, 0, 0)
	require.Equal(t, "203.0.113.7", c.createAddress(t, "other", "web"))

	// A later tenant of the same name has no claim to an address in quarantine.
	c.mustRunLine(t, "address-pool update default --quarantine 1h")
	c.mustWrite(t, "other", newTenantDeletion())
	c.mustWrite(t, "other", newTenantCreation("10.0.0.0/24"))
	waitUntil(t, func(collect *assert.CollectT) { require.Empty(collect, c.waitForPoolUsage(t, 0, 1).PendingUplinks) })
	requireExhausted("other")
}

func TestOnlySavedWritesUseAddresses(t *testing.T) {
	t.Parallel()
	c := startClusterWithPool(t, 1, "--prefix 203.0.113.0/24")
	write := newWrite("new", newTenantCreation("10.0.0.0/24"), newAddressCreation("web"), newPortDeletion("missing"))
	_, err := c.client.Write(t.Context(), write)
	requireError(t, err, connect.CodeNotFound, "missing")

	var addresses []string
	for _, isDryRun := range []bool{true, false, false} {
		response, err := c.client.Write(t.Context(), &fathomv1.WriteRequest{
			Tenant: "new", Operations: write.Operations[:2], RequestId: "creation", DryRun: isDryRun,
		})
		require.NoError(t, err)
		addresses = append(addresses, response.Results[1].GetPublicAddress().GetAddress())
	}
	require.Equal(t, slices.Repeat([]string{"203.0.113.1"}, 3), addresses)
	c.waitForPoolUsage(t, 1, 0)
}

func TestTenantCannotPutAPoolIntoQuarantine(t *testing.T) {
	t.Parallel()
	c := startClusterWithPool(t, 1, "--prefix 203.0.113.0/29")
	c.mustRunLine(t, "quota update --tenant acme --max-public-addresses 1")
	used := map[string]bool{}
	for range 4 {
		used[c.createAddress(t, "acme", "web")] = true
		c.mustRunLine(t, "public-address delete web --tenant acme")
	}
	require.Len(t, used, 2)
	for index := range 4 {
		require.NotContains(t, used, c.createAddress(t, "other", fmt.Sprint("web-", index)))
	}
}

func TestAddressesStayUniqueAndNoneLeaksWhenControllersCrash(t *testing.T) {
	t.Parallel()
	const tenantCount, addressCount = 8, 16
	c := startClusterWithPool(t, 3, "--prefix 203.0.112.0/22 --quarantine 0s")
	created := make(chan string, tenantCount*addressCount)
	var writers sync.WaitGroup
	defer writers.Wait()
	for tenantIndex := range tenantCount {
		tenant := fmt.Sprint("tenant-", tenantIndex)
		c.mustWrite(t, tenant, newTenantCreation("10.0.0.0/24"))
		writers.Go(func() {
			for index := range addressCount {
				response, err := c.client.Write(t.Context(), newWrite(tenant, newAddressCreation(fmt.Sprint("web-", index))))
				if !assert.NoError(t, err) {
					response = &fathomv1.WriteResponse{Results: []*fathomv1.OperationResult{nil}}
				}
				created <- response.Results[0].GetPublicAddress().GetAddress()
			}
		})
	}
	addresses := map[string]bool{}
	for index := range cap(created) {
		addresses[<-created] = true
		if number := index / 30; index%30 == 0 && number >= 1 && number <= 3 {
			require.NoError(t, c.Kill(fmt.Sprint("controller-", number)))
			c.startAll(t)
		}
	}
	require.Len(t, addresses, cap(created))
	c.waitForPoolUsage(t, uint64(cap(created)), 0)
	for tenantIndex := range tenantCount {
		list, err := c.client.ListPublicAddresses(t.Context(), &fathomv1.ListRequest{Tenant: fmt.Sprint("tenant-", tenantIndex)})
		require.NoError(t, err)
		require.Len(t, list.PublicAddresses, addressCount)
		require.False(t, slices.ContainsFunc(list.PublicAddresses, (*fathomv1.PublicAddress).GetLost))
	}
}

func TestRestoredPoolWaitsForTheConfirmationOfItsUplinks(t *testing.T) {
	t.Parallel()
	const name = "controller-1"
	c := startClusterWithPool(t, 1, "--prefix 203.0.113.0/24")
	address := c.createAddress(t, "acme", "web")
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.mustRunLine(t, "cluster backup %s", backupPath)
	require.NoError(t, c.Kill(name))
	require.NoError(t, os.RemoveAll(c.getDataDirectory(t, name)))
	c.mustRunLine(t, "cluster restore %s --credentials %s --data-dir %s --accept-lost-revocations",
		backupPath, filepath.Join(c.Directory, name), c.getDataDirectory(t, name))
	c.startAll(t)

	_, err := c.client.Write(t.Context(), newWrite("other", newAddressCreation("web")))
	requireError(t, err, connect.CodeFailedPrecondition, "--confirm-uplinks")
	c.mustRunLine(t, "address-pool update default --confirm-uplinks")
	require.NotEqual(t, address, c.createAddress(t, "other", "web"))
	// The release of this address shows that the reconciler has examined the restored one.
	c.mustRunLine(t, "public-address delete web --tenant other")
	c.waitForPoolUsage(t, 1, 1)
	require.Subset(t, c.mustRunLine(t, "public-address get web --tenant acme"), map[string]any{"address": address, "lost": false})
}

func TestPortsGetDisjointBlocksAndConflictsAreRefused(t *testing.T) {
	t.Parallel()
	c := startClusterWithPool(t, 1, "--prefix 203.0.113.0/24")
	for _, line := range []string{
		"public-address create web", "public-address create egress", "public-address create spare",
		"nat create egress --public-address egress --block-size 16384", "port create web --public-address web",
	} {
		c.mustRunLine(t, "%s --tenant acme", line)
	}
	c.mustRunLine(t, "address-pool create ipv6 --prefix 2001:db8::/48")
	c.mustRunLine(t, "public-address create ipv6 --pool ipv6 --tenant acme")
	var blocks []any
	for index := range 3 {
		blocks = append(blocks, c.mustRunLine(t, "port create worker-%d --tenant acme --nat egress", index)["nat_block"])
	}
	require.ElementsMatch(t, []any{"203.0.113.2:16384-32767", "203.0.113.2:32768-49151", "203.0.113.2:49152-65535"}, blocks)

	for _, line := range []string{
		"port create fourth --tenant acme --nat egress",
		"port update worker-0 --tenant acme --public-address web",
		"port update worker-0 --tenant acme --public-address egress",
		"port update web --tenant acme --public-address web,spare",
		"port update web --tenant acme --public-address ipv6",
		"port create web --tenant other --public-address spare",
		"public-address delete web --tenant acme",
		"public-address delete egress --tenant acme",
		"nat delete egress --tenant acme",
		"nat update egress --tenant acme --block-size 64",
		"nat update egress --tenant acme --public-address spare",
		"nat create second --tenant acme --public-address web",
		"nat create second --tenant acme --public-address egress",
		"nat create second --tenant acme --public-address ipv6",
		"nat create second --tenant acme --public-address spare --block-size 100",
		"address-pool delete default",
		"address-pool create overlapping --prefix 203.0.113.128/25",
		"address-pool create loopback --prefix 127.0.0.0/24",
	} {
		exitCode, _ := c.runCommand(t, strings.Fields(line)...)
		assert.Equal(t, cli.ExitNotSaved, exitCode, line)
	}

	c.mustRunLine(t, "port delete worker-1 --tenant acme")
	require.Equal(t, blocks[1], c.mustRunLine(t, "port create fourth --tenant acme --nat egress")["nat_block"])
	c.mustRunLine(t, "port delete web --tenant acme")
	c.mustRunLine(t, "nat update egress --tenant acme --public-address egress,web")
	require.Contains(t, c.mustRunLine(t, "port create fifth --tenant acme --nat egress")["nat_block"], "203.0.113.1:")
}

func TestApplyExchangesAddressesInOneWrite(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	c := startClusterWithPool(t, 1, "--prefix 203.0.113.0/24")
	path := filepath.Join(t.TempDir(), "tenant.yaml")
	applyFile := func(blueAddress, greenAddress, natAddress string) map[string]string {
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{format_version: 2, tenant: new, subnets: [{name: main, prefix: 10.0.0.0/24}],
  public_addresses: [{name: a}, {name: b}, {name: c}], nats: [{name: %[3]s, public_addresses: [%[3]s]}],
  ports: [{name: blue, public_addresses: [%[1]s]}, {name: green, public_addresses: [%[2]s]}, {name: worker, nat: %[3]s}], end: true}`,
			blueAddress, greenAddress, natAddress), 0o600))
		c.mustRunLine(t, "apply -f %s", path)
		addresses := map[string]string{}
		for _, port := range c.listPorts(t, "new") {
			addresses[port.Name], _, _ = strings.Cut(strings.Join(port.PublicIpAddresses, "")+port.NatBlock, ":")
		}
		return addresses
	}
	first := applyFile("a", "b", "c")
	require.Equal(t, map[string]string{"blue": first["green"], "green": first["blue"], "worker": first["worker"]}, applyFile("b", "a", "c"))
	require.Equal(t, map[string]string{"blue": first["worker"], "green": first["green"], "worker": first["blue"]}, applyFile("c", "b", "a"))
	c.waitForPoolUsage(t, 3, 0)
}

func TestTenantAboveALoweredQuotaGetsTheQuotaError(t *testing.T) {
	t.Parallel()
	c := startClusterWithPool(t, 1, "--prefix 203.0.113.0/24")
	c.createAddress(t, "acme", "first")
	c.createAddress(t, "acme", "second")
	c.mustRunLine(t, "quota update --tenant acme --max-public-addresses 1")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := c.client.Write(ctx, newWrite("acme", newAddressCreation("third")))
	requireError(t, err, connect.CodeResourceExhausted, "quota of 1 public_addresses")
}

func TestPrivateDestinationWithoutAPrivateAddressIsRefused(t *testing.T) {
	t.Parallel()
	c := startClusterWithPool(t, 1, "--prefix 203.0.113.0/24 --private-destination 0.0.0.0/0,100.64.1.0/24,fd00::/8,fec0::/64")
	for _, prefix := range []string{"127.0.0.0/8", "169.254.0.0/16", "198.51.100.0/24", "fe80::/10"} {
		_, err := c.client.UpdateAddressPool(t.Context(), &fathomv1.UpdateAddressPoolRequest{Name: "default", PrivateDestinations: []string{prefix}})
		requireError(t, err, connect.CodeInvalidArgument, prefix)
	}
}

func TestTraceFromTheOutsideShowsTheActionOfItsRule(t *testing.T) {
	t.Parallel()
	c := startClusterWithPool(t, 1, "--prefix 203.0.113.0/24")
	c.createAddress(t, "acme", "web")
	c.mustRunLine(t, "port create unbound --tenant acme --public-address web")
	c.mustRunLine(t, "rule create open --tenant acme --direction ingress --action allow --remote-prefix external")
	const trace = "trace --tenant acme --from external --to unbound --source-address %s"
	require.Subset(t, c.mustRunLine(t, trace, "198.51.100.1")["destination"], map[string]any{"rule": "open", "action": "allow"})
	// No rule judges a packet with a spoofed source.
	require.Subset(t, c.mustRunLine(t, trace, "10.0.0.7")["destination"], map[string]any{"rule": "", "action": ""})
}
