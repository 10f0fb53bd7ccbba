package agent

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/guest"
)

func TestDeliveryDoesNotBlockDuringAChangeOfTheMAC(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link guest.Link
		link.SetPort(decodeLocalPort(t))
		writer, recorder := newGuestWriter(&link)
		oldMAC, newMAC := guest.MAC{2, 8}, guest.MAC{2, 9}
		receiveGuestFrame(t, &link, oldMAC)
		require.NoError(t, writer.replaceMAC(oldMAC, newMAC, func() error {
			require.True(t, writer.macMutex.TryRLock(), "a delivery would block")
			writer.macMutex.RUnlock()
			writer.writePackets(new(guest.Encoder), [][]byte{remotePort.BuildUDP(1, localPort, 2, 0)})
			require.Empty(t, recorder.takeDestinations())
			return nil
		}))
		require.Equal(t, []guest.MAC{newMAC}, recorder.takeDestinations())
	})
}
