package host_test

import (
	"context"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/agent/worker"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/underlay"
)

func TestUnresolvedNeighborDoesNotBlockOthers(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	cluster := newCluster(t, 1)
	// Only the underlay is in the namespace. The thread ends with the test, and the namespace with the thread.
	runtime.LockOSThread()
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	// With this queue length, one unresolved neighbor holds as much as thousands do by default.
	output, err := exec.Command("sh", "-ec", `ip link set lo up; ip link add uplink up type veth peer name silent
		ip link set silent up; ip address add 192.0.2.1/24 dev uplink
		ip ntable change name arp_cache dev uplink queue 100000 retrans 60000`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	localAddress := netip.MustParseAddrPort("192.0.2.1:0")
	require.NoError(t, cluster.gateway.Close())
	cluster.gateway, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(localAddress))
	require.NoError(t, err)
	sender, err := cluster.runtime.NewHost(host.Config{
		Credentials:     cluster.issueCredentials(auth.RoleHost, "256"),
		UnderlayAddress: localAddress,
		Frontends:       []string{cluster.frontends[0].address},
		Scheduler:       worker.NewScheduler(1),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	require.NoError(t, err)
	session := cluster.startHost(sender, client)
	endpoint, _ := attachRecorder(t, sender, client)

	session.applyUpdate(&sessionv1.Update{Gateways: agenttest.BuildGatewayPool(netip.MustParseAddrPort("192.0.2.2:6081"))})
	const payloadLength = 1200
	packets := [][]byte{client.BuildUDP(40000, server, 53, payloadLength)}
	for range 2 * underlay.DefaultBufferBytes / payloadLength {
		endpoint.Send(packets)
	}
	session.applyUpdate(&sessionv1.Update{Gateways: agenttest.BuildGatewayPool(cluster.getGatewayAddress())})
	endpoint.Send(packets)
	require.EqualValues(t, tenantID, cluster.receiveAtGateway().TenantID)
}
