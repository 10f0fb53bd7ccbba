package gateway

import (
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

func TestUnresolvedHostsDoNotBlockOthers(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	// The thread ends with the test, and the namespace with the thread.
	runtime.LockOSThread()
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	output, err := exec.Command("sh", "-ec", `ip link set lo up; ip link add uplink up type veth peer name silent
		ip link set silent up; ip address add 192.0.2.1/24 dev uplink`).CombinedOutput()
	require.NoError(t, err, "%s", output)

	const deadHostCount = 200
	f := newFixture(t)
	var datagrams [][]byte
	for index := range byte(deadHostCount) {
		host := model.Host{ID: hostID + uint64(index+1)<<8}
		host.UnderlayAddress = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 2 + index}), 6081)
		f.PutHost(host)
		destination := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, 0, index}), 53)
		port := &statev1.Port{Id: otherTenantID + uint64(index+10)<<8, HostId: host.ID}
		f.Commit(otherTenantID, gatewaytest.PutPort(port, destination.Addr()))
		payload := packet.AppendUDP(nil, vmAddress, destination, make([]byte, 1200))
		datagrams = append(datagrams, gatewaytest.SealPacket(testRing, newHeader(otherTenantID, 1), payload))
	}
	config := core.Config{State: f.State, StateReadLock: f.RLocker()}
	datapath, err := NewDatapath(netip.MustParseAddrPort("192.0.2.1:0"), 1, config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, datapath.Close()) })
	f.start(datapath.Run)

	for sentBytes := 0; sentBytes < 3*underlay.DefaultBufferBytes; {
		for _, datagram := range datagrams {
			f.writer.Write(f.socket, datapath.Address(), datagram)
			sentBytes += len(datagram)
		}
		f.send(datapath.Address(), newHeader(tenantID, 1))
		require.EqualValues(t, tenantID, f.receive().TenantID)
	}
	statistics, err := datapath.workers[0].udp.socket.ReadStatistics()
	require.NoError(t, err)
	require.Zero(t, statistics.SendErrorCount)
}
