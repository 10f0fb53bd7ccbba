package machine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestShardRemembersTheReservationsThatATenantHasHeld(t *testing.T) {
	m := newTestTenants(t)
	creation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePublicAddress{CreatePublicAddress: &fathomv1.PublicAddress{Name: "web"}}}
	deletion := &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePublicAddress{DeletePublicAddress: &fathomv1.DeleteResource{Name: "web"}}}
	applyWithReservation := func(id uint64, operations ...*fathomv1.Operation) *fathomv1.WriteError {
		write := m.newWrite(fmt.Sprint(id), operations...)
		write.ReservedAddresses = []*commandv1.ReservedAddress{{ReservationId: id, Prefix: []byte{203, 0, 113, 1, 32}, RegistryIndex: 1}}
		return m.applyWrite(write).GetError()
	}
	require.Nil(t, applyWithReservation(10, creation, deletion))
	require.Nil(t, applyWithReservation(20, creation))
	require.NotNil(t, applyWithReservation(30, creation))
	require.Nil(t, applyWithReservation(40, deletion, creation))
	m.reload()
	for id, expected := range map[uint64]bool{10: false, 20: true, 30: false, 40: true} {
		require.Equal(t, expected, m.takenReservations.MayContain(id), id)
	}

	// Those that are too old to be listed count as taken.
	for id := uint64(50); len(m.takenReservations) < maxTakenReservations; id++ {
		m.takenReservations = append(m.takenReservations, id)
	}
	require.Nil(t, applyWithReservation(1<<20, deletion, creation))
	require.Len(t, m.takenReservations, maxTakenReservations)
	for id, expected := range map[uint64]bool{20: true, 40: true, 45: false, 1 << 20: true} {
		require.Equal(t, expected, m.takenReservations.MayContain(id), id)
	}
}
