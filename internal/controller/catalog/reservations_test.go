package catalog

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/netipcodec"
)

func TestUnusedReservationReturnsItsAddressToTheEarlierState(t *testing.T) {
	const epoch = 7
	r, startTime := NewRegistry(), time.Unix(1_000_000, 0)
	_, err := r.CreatePool(&fathomv1.AddressPool{Name: "default", Prefix: "203.0.113.7/32"}, epoch)
	require.NoError(t, err)
	reserveAddress := func(isTracked bool) []uint64 {
		request := &commandv1.ReserveAddresses{Tenant: "acme", TenantId: 1, Pools: []string{""}, Quota: 1, IsTracked: isTracked}
		addresses, _, err := r.Reserve(request, epoch, startTime)
		require.NoError(t, err)
		return []uint64{addresses[0].ReservationId}
	}
	returnUnused := func(ids []uint64, currentEpoch uint64, now time.Time) *external.Reservation {
		r.AdvanceReservations(&commandv1.ReservationCommand{Epoch: currentEpoch, UnusedIds: ids}, now)
		reservation, _ := r.getReservations().Get(ids[0])
		return reservation
	}
	require.Nil(t, returnUnused(reserveAddress(true), epoch, startTime))

	r.AdvanceReservations(&commandv1.ReservationCommand{Epoch: epoch, ReleasedIds: reserveAddress(true)}, startTime)
	laterTime := startTime.Add(time.Hour)
	restored := returnUnused(reserveAddress(true), epoch, laterTime)
	require.True(t, restored.IsReleased())
	require.Equal(t, startTime.UnixMilli(), restored.ReleaseUnixMs)

	// The tenant's shard cannot tell whether these were held.
	require.Equal(t, laterTime.UnixMilli(), returnUnused(reserveAddress(false), epoch, laterTime).ReleaseUnixMs)
	laterTime = laterTime.Add(time.Hour)
	require.Equal(t, laterTime.UnixMilli(), returnUnused(reserveAddress(true), epoch+1, laterTime).ReleaseUnixMs)
}

func TestTenantCannotHaveAnIPAddressTwice(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	createAddress := func(name string, id uint64, version feature.Version) error {
		_, err := shard.Write(Request{
			Tenant: "acme", Operations: parseOperations(t, `{"create_public_address": {"name": "`+name+`"}}`), FeatureVersion: version,
			ReservedAddresses: []*commandv1.ReservedAddress{{ReservationId: id, Prefix: []byte{203, 0, 113, 1, 32}}},
		})
		return err
	}
	require.NoError(t, createAddress("lost", 1, feature.Latest))
	requireRefusal(t, createAddress("new", 2, feature.Latest), input.FailedPrecondition, "lost public address lost")

	// Release 5 has saved such a duplicate, and its NATs then had more blocks in use than the second one has.
	require.NoError(t, createAddress("new", 2, feature.Version5))
	mustWrite(t, shard, `{"create_nat": {"name": "old", "public_addresses": ["lost"], "block_size": 16384}}`,
		`{"create_nat": {"name": "new", "public_addresses": ["new"], "block_size": 32768}}`)
	for _, name := range []string{"a", "b", "c"} {
		mustWrite(t, shard, `{"create_port": {"name": "`+name+`", "nat": "old"}}`)
	}
	_, err := tryWrite(t, shard, `{"create_port": {"name": "d", "nat": "new"}}`)
	requireRefusal(t, err, input.QuotaExceeded, "blocks are in use")
}

func TestPortsThatShareAPublicPrefixExchangeAddresses(t *testing.T) {
	shard := newTestShard(t, "fd00::/64")
	_, err := shard.Write(Request{
		Tenant: "acme", Operations: parseOperations(t, `{"create_public_address": {"name": "shared"}}`,
			`{"create_port": {"name": "a", "addresses": ["fd00::2"], "public_addresses": ["shared"]}}`,
			`{"create_port": {"name": "b", "addresses": ["fd00::3"], "public_addresses": ["shared"]}}`),
		ReservedAddresses: []*commandv1.ReservedAddress{{ReservationId: 1, Prefix: netipcodec.Encode(netip.MustParsePrefix("2001:db8::/64"))}},
	})
	require.NoError(t, err)
	results := mustWrite(t, shard,
		`{"update_port": {"name": "a", "update_fields": ["addresses"]}}`, `{"update_port": {"name": "b", "update_fields": ["addresses"]}}`,
		`{"update_port": {"name": "b", "addresses": ["fd00::2"]}}`, `{"update_port": {"name": "a", "addresses": ["fd00::3"]}}`).Results
	require.Equal(t, []string{"2001:db8::2"}, results[2].GetPort().PublicIpAddresses)
	require.Equal(t, []string{"2001:db8::3"}, results[3].GetPort().PublicIpAddresses)
}
