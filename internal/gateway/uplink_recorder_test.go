package gateway

import (
	"net/netip"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/auth"
)

// The IDs of a recorderFixture. Those of the reservations ascend with their creation.
const (
	recordedUplinkID = (1 + iota) << 8
	recordedPoolID
	keptID
	quarantinedID
	freedID
	laterID
)

type recorderFixture struct {
	t           testing.TB
	directory   string
	credentials *auth.Credentials
	state       *model.State
	recorder    *uplinkRecorder
}

func newRecorderFixture(t testing.TB) *recorderFixture {
	f := &recorderFixture{t: t, directory: t.TempDir()}
	f.joinNewCluster()
	f.restoreBackup(0, keptID, quarantinedID, freedID)
	return f
}

// joinNewCluster replaces the certificates in the directory, and keeps its other files.
func (f *recorderFixture) joinNewCluster() {
	authority, err := auth.NewAuthority()
	require.NoError(f.t, err)
	issued, err := authority.IssueCredentials(auth.RoleGateway, "gateway-1")
	require.NoError(f.t, err)
	require.NoError(f.t, issued.Save(f.directory))
	f.credentials, err = auth.LoadCredentials(f.directory, auth.RoleGateway)
	require.NoError(f.t, err)
}

// restoreBackup restarts the recorder with a state of epoch, whose pool is of epoch 0.
func (f *recorderFixture) restoreBackup(epoch uint64, reservationIDs ...uint64) {
	f.state = model.NewState(2, model.Options{})
	f.commit(resource.NewPut(external.UplinkKind, recordedUplinkID, &external.Uplink{Name: "gateway-1"}))
	f.confirmPool()
	for _, id := range reservationIDs {
		f.putReservation(id, 0)
	}
	f.state.Positions.Epoch = epoch
	f.state.Registry.JumpEpoch(epoch)
	f.recorder = newUplinkRecorder(f.credentials, f.state, &sync.Mutex{})
}

func (f *recorderFixture) commit(mutation *statev1.Resource) *statev1.RegistryChange {
	change := &statev1.RegistryChange{Version: f.state.Registry.Version() + 1, Resources: []*statev1.Resource{mutation}}
	require.NoError(f.t, f.state.Registry.Apply(change))
	return change
}

func (f *recorderFixture) confirmPool() {
	f.commit(resource.NewPut(external.PoolKind, recordedPoolID, &external.Pool{Prefix: netip.MustParsePrefix("198.0.0.0/8"), Epoch: f.state.Positions.Epoch}))
}

func (f *recorderFixture) putReservation(id, releaseVersion uint64) {
	address := netip.AddrFrom4([4]byte{198, byte(id >> 24), byte(id >> 16), byte(id >> 8)})
	f.commit(resource.NewPut(external.ReservationKind, id, &external.Reservation{
		Prefix: netip.PrefixFrom(address, 32), PoolID: recordedPoolID, TenantID: id, ReleaseVersion: releaseVersion,
	}))
}

// requireAnswer requires an acknowledgement of the current version, unless revertedIDs has elements.
func (f *recorderFixture) requireAnswer(revertedIDs ...uint64) {
	f.t.Helper()
	savedVersion, reportedIDs := f.recorder.recordVersion(f.state.Registry.Version())
	require.ElementsMatch(f.t, revertedIDs, reportedIDs)
	if len(revertedIDs) > 0 {
		require.Zero(f.t, savedVersion)
	} else {
		require.Equal(f.t, f.state.Registry.Version(), savedVersion)
	}
}

func TestRestoreRevertsOnlyTheReleasesOfAddressesInQuarantine(t *testing.T) {
	f := newRecorderFixture(t)
	f.putReservation(laterID, 0)
	f.putReservation(quarantinedID, 1)
	f.putReservation(freedID, 1)
	f.requireAnswer()
	f.recorder.handleRegistryChange(f.commit(resource.NewDeletion(external.ReservationKind, freedID)))
	require.True(t, f.recorder.isSaveRequested.Load())
	f.recorder.recordVersion(0)

	// The operator restores a backup that is too old, and then a later one.
	f.restoreBackup(1000, keptID)
	f.requireAnswer()
	f.restoreBackup(2000, keptID, quarantinedID, freedID, laterID)
	f.confirmPool()
	f.requireAnswer(freedID)
	f.requireAnswer(freedID)
	f.putReservation(freedID, 1)
	f.requireAnswer()

	// The reservation is in quarantine again when the operator repeats the restore.
	f.restoreBackup(3000, keptID, quarantinedID, freedID, laterID)
	f.confirmPool()
	f.requireAnswer(freedID)
}

func TestRestoreKeepsAnAddressThatOnlyItsOwnTenantHasReservedAgain(t *testing.T) {
	f := newRecorderFixture(t)
	f.requireAnswer()
	for index, id := range []uint64{keptID, freedID} {
		replaced, _ := external.GetReservations(f.state.Registry.GenericTables()).Get(id)
		f.commit(resource.NewDeletion(external.ReservationKind, id))
		f.commit(resource.NewPut(external.ReservationKind, laterID+uint64(index)<<8, &external.Reservation{
			Prefix: replaced.Prefix, PoolID: recordedPoolID, TenantID: keptID,
		}))
	}
	f.requireAnswer()
	f.restoreBackup(1000, keptID, quarantinedID, freedID)
	f.confirmPool()
	f.requireAnswer(freedID)
}

func TestUplinkWithAFailedDiskStillReportsARevertedReservation(t *testing.T) {
	f := newRecorderFixture(t)
	f.requireAnswer()
	require.NoError(t, os.RemoveAll(f.directory))
	f.commit(resource.NewDeletion(external.ReservationKind, freedID))
	savedVersion, _ := f.recorder.recordVersion(f.state.Registry.Version())
	require.Zero(t, savedVersion)

	running := f.recorder
	f.restoreBackup(1000, keptID, freedID)
	f.recorder, running.state = running, f.state
	f.confirmPool()
	f.requireAnswer(freedID)
}

func TestDeletedUplinkKeepsItsRecordCurrent(t *testing.T) {
	f := newRecorderFixture(t)
	f.requireAnswer()
	require.Equal(t, []string{"gateway-1"}, f.recorder.latest.Load().GetUplinkNames())
	f.commit(resource.NewDeletion(external.UplinkKind, recordedUplinkID))
	f.recorder.recordVersion(0)
	require.Empty(t, f.recorder.latest.Load().GetUplinkNames())
}

func TestRecordOfAnotherClusterIsIgnored(t *testing.T) {
	f := newRecorderFixture(t)
	f.restoreBackup(1000)
	f.confirmPool()
	f.requireAnswer()
	f.restoreBackup(0)
	require.EqualValues(t, 1000, f.recorder.getSavedPosition().epoch)

	f.joinNewCluster()
	f.restoreBackup(0, keptID)
	require.Zero(t, f.recorder.getSavedPosition())
	f.requireAnswer()
}

func BenchmarkRecordReservations(b *testing.B) {
	f := newRecorderFixture(b)
	for index := range uint64(65_536) {
		f.putReservation(laterID+index<<8, 0)
	}
	for b.Loop() {
		f.confirmPool()
		f.requireAnswer()
	}
}
