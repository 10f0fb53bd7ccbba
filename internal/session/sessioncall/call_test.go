package sessioncall

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

func TestOnlyAnUnmodifiedCallForTheHostOpens(t *testing.T) {
	keys := &sessionv1.PacketKeys{Keys: []*sessionv1.PacketKey{{Secret: []byte("old")}, {Secret: []byte("new")}}}
	call := &sessionv1.Call{Address: "192.0.2.1:7100", UnresponsiveKeys: []uint64{7}}
	datagram := Seal([]byte("new"), 256, call)
	require.True(t, call.EqualVT(Open(keys, 256, datagram)))
	require.Nil(t, Open(keys, 512, datagram))
	require.Nil(t, Open(keys, 256, Seal([]byte("foreign"), 256, call)))
	for offset := range datagram {
		modified := bytes.Clone(datagram)
		modified[offset]++
		require.Nil(t, Open(keys, 256, modified))
		require.Nil(t, Open(keys, 256, datagram[:offset]))
	}
}

func TestZonesTakeTurns(t *testing.T) {
	zoneByAddress := map[string]string{}
	var keys []uint64
	for index := range 9 {
		address := fmt.Sprintf("192.0.2.%d:7100", index)
		zoneByAddress[address] = fmt.Sprint("zone-", index%3)
		keys = append(keys, HashAddress(address))
	}
	for hostID := range uint64(100) {
		order := OrderFrontends(hostID, zoneByAddress, "")
		require.True(t, IsPreferred(hostID, HashAddress(order[0]), keys))
		require.False(t, IsPreferred(hostID, HashAddress(order[1]), keys))
		afterFailure := OrderFrontends(hostID, zoneByAddress, order[0])
		require.Equal(t, order[1:3], afterFailure[:2])
		require.Equal(t, order[0], afterFailure[8])
		zones := []string{zoneByAddress[order[0]], zoneByAddress[order[1]], zoneByAddress[order[2]]}
		require.ElementsMatch(t, []string{"zone-0", "zone-1", "zone-2"}, zones)
	}
}
