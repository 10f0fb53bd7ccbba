package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/session/sessioncodec"
)

const crowdedPortCount = 5000

func newCrowdedCluster(t *testing.T, portCount int) *testCluster {
	c := newTestCluster(t, 1)
	for batch := range portCount / 1000 {
		var creations []*fathomv1.Operation
		for index := range 1000 {
			creations = append(creations, newCreatePort(&fathomv1.CreatePort{Name: fmt.Sprint("vm-", batch, "-", index), Host: "host-0"}))
		}
		c.write(testTenant, creations...)
	}
	c.advanceTime(time.Second)
	return c
}

func newSearchDomainChange(domain string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateSubnet{
		UpdateSubnet: &fathomv1.UpdateSubnet{Name: "subnet-1", SearchDomain: domain},
	}}
}

// applyPendingUpdates has the silent host acknowledge its updates, and delivers the following ones.
func (h *testHost) applyPendingUpdates() {
	h.sendReport(h.buildReport())
	h.cluster.advanceTime(100 * time.Millisecond)
}

func (h *testHost) countPortsWithDomain(domain string) (portCount int) {
	for _, port := range h.ports {
		if port.Addresses[0].SearchDomain == domain {
			portCount++
		}
	}
	return portCount
}

func TestLargeUpdateDelaysNoOtherTenantOfItsHost(t *testing.T) {
	const portCount = 25_000
	c := newCrowdedCluster(t, portCount)
	host := c.hosts[0]
	host.isSilent, host.allowsPortRefresh = true, true
	first := c.write(testTenant, newSearchDomainChange("first.example"))
	boot := c.write("other", newCreateTenant(), newCreatePort(&fathomv1.CreatePort{Name: "db", Host: "host-0"}))
	host.applyPendingUpdates()
	require.Equal(t, boot.Version, host.appliedVersions[boot.TenantID])
	require.LessOrEqual(t, host.countPortsWithDomain("first.example"), 2*maxRefreshedPortCount)
	require.Less(t, host.appliedVersions[first.TenantID], first.Version)

	// A further change neither restarts the pass, nor is taken for sent at its end.
	second := c.write(testTenant, newSearchDomainChange("second.example"), newDeletePort("vm-24-999"))
	for range 2 {
		host.applyPendingUpdates()
	}
	require.Equal(t, first.Version, host.appliedVersions[first.TenantID])
	require.Equal(t, 1, host.countPortsWithDomain(""), "only the other tenant's port has no search domain")
	for range 3 {
		host.applyPendingUpdates()
	}
	require.Equal(t, second.Version, host.appliedVersions[first.TenantID])
	require.Equal(t, portCount-1, host.countPortsWithDomain("second.example"))
}

func TestCrowdedHostGetsOneCompactUpdateAtATime(t *testing.T) {
	c := newCrowdedCluster(t, crowdedPortCount)
	session := c.hosts[0].session
	pollPortUpdates := func() (updates []*sessionv1.Update) {
		c.now += time.Second
		for output, hasRun := c.loop.Poll(c.now); hasRun; output, hasRun = c.loop.Poll(c.now) {
			if update := output.Message.GetUpdate(); len(update.GetPorts()) > 0 {
				updates = append(updates, update.CloneVT())
			}
		}
		return updates
	}
	var updates []*sessionv1.Update
	var domain string
	for _, letter := range []string{"a", "b", "c"} {
		domain = strings.Join(slices.Repeat([]string{strings.Repeat(letter, 60)}, 4), ".")
		_, err := c.tryWrite(testTenant, newSearchDomainChange(domain))
		require.NoError(t, err)
		updates = append(updates, pollPortUpdates()...)
	}
	require.Equal(t, 1, len(updates), "further changes wait for the acknowledgement") //nolint:testifylint // Len prints the ports.

	c.hosts[0].sendReport(&sessionv1.Report{AcknowledgedSequence: session.sentSequence})
	update := pollPortUpdates()[0]
	require.Less(t, update.SizeVT(), 100*crowdedPortCount)
	require.NoError(t, sessioncodec.ExpandPorts(update.Ports))
	for index := range crowdedPortCount {
		require.Equal(t, domain, update.Ports[index].Addresses[0].SearchDomain)
	}
}

func TestTenantDeletionEndsAPortRefreshAtOnce(t *testing.T) {
	c := newCrowdedCluster(t, 9000)
	host := c.hosts[0]
	host.isSilent, host.allowsPortRefresh = true, true
	_, err := c.tryWrite(testTenant, newSearchDomainChange("first.example"))
	require.NoError(t, err)
	c.write(testTenant, parseOperation(`delete_tenant: {force: true}`))
	require.Zero(t, host.countPortsWithDomain(""), "no version would keep the host from being confirmed")
}
