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
	"fathom.example/fathom/test/knownissues"
)

const crowdedPortCount = 5000

func newCrowdedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1)
	for batch := range crowdedPortCount / 1000 {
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

func TestLargeUpdateDelaysNoOtherTenantOfItsHost(t *testing.T) {
	c := newCrowdedCluster(t)
	host := c.hosts[0]
	host.isSilent = true // It is still busy with the large update.
	c.write(testTenant, newSearchDomainChange("example.com"))
	boot := c.write("other", newCreateTenant(), newCreatePort(&fathomv1.CreatePort{Name: "db", Host: "host-0"}))
	c.advanceTime(2 * time.Second)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, boot.Version, host.appliedVersions[boot.TenantID]) })
}

func TestCrowdedHostGetsOneCompactUpdateAtATime(t *testing.T) {
	c := newCrowdedCluster(t)
	session := c.hosts[0].session
	session.acceptsLargeUpdates = true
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
