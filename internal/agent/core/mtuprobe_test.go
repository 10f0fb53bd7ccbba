package core_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
)

func TestMTUFaultClearsWhileTheKernelKeepsThePathMTU(t *testing.T) {
	var host *testHost
	hasSmallPathMTU := false
	host = newCheckedHost(t, core.Config{
		FitsPathMTU: func(netip.AddrPort, int) bool { return !hasSmallPathMTU },
		SendMTUProbe: func(destination netip.AddrPort, datagram []byte) {
			copy(host.AllocateDatagram(destination, len(datagram)), datagram)
		},
	})
	hasSmallPathMTU = true
	host.applyHeartbeat(&sessionv1.Update{CheckUnderlay: true})
	host.relayChecks(2*time.Second, isLongLost)
	require.Equal(t, "mtu_too_small", host.GetUnderlayFault())
	host.applyHeartbeat(&sessionv1.Update{CheckUnderlay: true})
	host.relayChecks(2*time.Second, isNeverLost)
	require.Empty(t, host.GetUnderlayFault())
}
