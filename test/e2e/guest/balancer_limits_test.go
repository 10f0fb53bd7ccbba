package guest

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/geneve"
)

// exchangeDatagram sends length bytes from a new socket, and returns the error of reading an answer within timeout.
func (n namespace) exchangeDatagram(address netip.Addr, length int, timeout time.Duration) error {
	connection := n.connect("udp", address)
	defer connection.Close()
	require.NoError(n.t, connection.SetDeadline(time.Now().Add(timeout)))
	_, err := connection.Write(make([]byte, length))
	require.NoError(n.t, err)
	_, err = connection.Read(make([]byte, 64))
	return err
}

func TestPublicBalancerLosesOnlyTheIPv6FragmentsThatExceedTheMTU(t *testing.T) {
	o := startOutside(t, 2)
	c := o.cluster
	backends := []*backend{c.hosts[0].startBackend(11), c.hosts[1].startBackend(12)}
	c.runFathom("public-address create front-ip --tenant acme --pool ipv6")
	created := c.runFathom("load-balancer create front --tenant acme --public-address front-ip --backend-tag web --protocol udp --ports 7000")
	address := netip.MustParseAddr(created["address"].(string))
	c.allowFromOutside("acme")
	c.waitForHealth("front", "unknown: the guest is attached", backends...)

	// No router may fragment IPv6, so the sender learns the MTU at the cost of a datagram.
	require.ErrorIs(t, o.exchangeDatagram(address, 4000, waitTimeout), syscall.EMSGSIZE)
	for _, uplink := range o.uplinks {
		o.run("sysctl -w net.ipv6.conf.%s.mtu=%d", uplink.name, geneve.TenantMTU)
	}
	for range sampleCount {
		require.NoError(t, o.exchangeDatagram(address, 4000, waitTimeout))
	}
}

func TestHostLoadsBackendsBeyondTheOrdinaryFrameSize(t *testing.T) {
	const tagCount, balancersPerTag, portsPerTag, pathLength, rangeCount = 6, 64, 256, 128, 16
	require.Greater(t, tagCount*balancersPerTag*portsPerTag*(pathLength+4*rangeCount), sessionv1.MaxFrameSize)
	c := startCluster(t, "")
	crowded := c.hosts[0]
	require.NoError(t, c.Kill(crowded.Name))
	c.runFathom("tenant create crowded --subnet 10.0.0.0/16")
	c.runFathom("quota update --tenant crowded --max-load-balancers 1000")
	var ranges []string
	for index := range rangeCount {
		ranges = append(ranges, fmt.Sprint(2*index+1))
	}
	balancers, ports := "load_balancers:\n", "ports:\n"
	for index := range tagCount * balancersPerTag {
		balancers += fmt.Sprintf("  - {name: front-%d, backend_tag: web-%d, protocol: tcp, ports: [%s], health_check: 'http:80/%s'}\n",
			index, index%tagCount, strings.Join(ranges, ", "), strings.Repeat("a", pathLength-1))
	}
	applySection := func(section string) {
		path := filepath.Join(t.TempDir(), "tenant.yaml")
		require.NoError(t, os.WriteFile(path, []byte("format_version: 2\ntenant: crowded\n"+section+"end: true\n"), 0o600))
		c.runFathom("apply -f %s", path)
	}
	applySection(balancers)
	for tagIndex := range tagCount {
		for index := range portsPerTag {
			ports += fmt.Sprintf("  - {name: vm-%d-%d, host: %s, tags: [web-%[1]d]}\n", tagIndex, index, crowded.Name)
		}
		applySection(ports)
	}
	c.startProcesses(crowded.Name)
	waitUntil(t, "the host has its ports", func() bool { return len(crowded.getStatus().Ports) == tagCount*portsPerTag })
}
