package machine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/raftnode"
)

func (m *testTenants) writeOnHost(operations ...*fathomv1.Operation) {
	write := m.newWrite(fmt.Sprint("write-", m.position.Index), operations...)
	write.HostIds = map[string]uint64{"host": 1 << 8}
	require.Nil(m.t, m.applyWrite(write).Error)
}

// releaseByDeletion creates a port with address and deletes it.
func (m *testTenants) releaseByDeletion(address string) {
	creation := newPortCreation("deleted", "host")
	creation.GetCreatePort().Addresses = []string{address}
	m.writeOnHost(creation, newPortDeletion("deleted"))
}

// releaseByUpdate creates a port with 10.0.0.2 and changes that.
func (m *testTenants) releaseByUpdate() {
	update := &fathomv1.UpdatePort{Name: "updated", Addresses: []string{"10.0.0.200"}}
	m.writeOnHost(newPortCreation("updated", "host"), &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}})
}

func (m *testTenants) pruneAndListReleases(isSettled bool) (addresses []string) {
	m.PruneAddressReleases(func(catalog.AddressRelease, uint64) bool { return isSettled })
	for _, release := range m.catalog.GetAddressReleases().Capture() {
		addresses = append(addresses, release.Prefix.Addr().String())
	}
	return addresses
}

func TestSnapshotAndEpochKeepTheReleasedAddresses(t *testing.T) {
	m := newTestTenants(t)
	m.releaseByUpdate()
	m.releaseByDeletion("10.0.0.10")
	m.reload()
	m.StartEpoch(raftnode.Position{Epoch: 1 << 50, Index: 1})
	require.Equal(t, []string{"10.0.0.2", "10.0.0.10"}, m.pruneAndListReleases(false))
	m.Departures.Prune(func(_, _ uint64) bool { return true })
	require.Equal(t, []string{"10.0.0.2"}, m.pruneAndListReleases(false))
	require.Empty(t, m.pruneAndListReleases(true))
}

// A controller that replays its log has no claim of a host that has died since.
func TestLoggedSettlementEndsAddressReleasesWithoutAClaim(t *testing.T) {
	m := newTestTenants(t)
	m.releaseByDeletion("10.0.0.10")
	settled := &commandv1.SettledDepartures{EndIndex: m.position.Index + 1}
	m.releaseByDeletion("10.0.0.11")
	m.releaseByDeletion("10.0.0.12")
	m.applyCommand(&commandv1.TenantCommand{SettledDepartures: settled})
	require.Equal(t, []string{"10.0.0.11", "10.0.0.12"}, m.pruneAndListReleases(false))
}

func TestEveryUnsettledDepartureFromAHostKeepsItsRelease(t *testing.T) {
	m := newTestTenants(t)
	m.releaseByDeletion("10.0.0.10")
	m.releaseByDeletion("10.0.0.11")
	require.Equal(t, []string{"10.0.0.10", "10.0.0.11"}, m.pruneAndListReleases(false))
}

func TestLoggedSettlementEndsTheReleasesOfThePortsEarlierChanges(t *testing.T) {
	m := newTestTenants(t)
	m.releaseByUpdate()
	m.writeOnHost(newPortDeletion("updated"))
	require.Equal(t, []string{"10.0.0.2", "10.0.0.200"}, m.pruneAndListReleases(false))
	m.applyCommand(&commandv1.TenantCommand{SettledDepartures: &commandv1.SettledDepartures{EndIndex: m.position.Index + 1}})
	require.Empty(t, m.pruneAndListReleases(false))
}
