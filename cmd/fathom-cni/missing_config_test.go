package main

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/containernetworking/cni/pkg/skel"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func TestDeletionWithoutAClientConfigurationDeletesTheInterface(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	runtime.LockOSThread() // The thread ends with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	arguments := &skel.CmdArgs{
		ContainerID: "pod", IfName: "eth0", Netns: fmt.Sprintf("/proc/self/task/%d/ns/net", unix.Gettid()),
		StdinData: fmt.Appendf(nil, `{"name": "net", "tenant": "acme", "host": "host-1",
			"config": "%[1]s/absent.yaml", "socket": "%[1]s/agent.sock"}`, t.TempDir()),
	}
	config, err := parseConfig(arguments.StdinData)
	require.NoError(t, err)
	link := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "eth0"}, PeerName: "peer"}
	require.NoError(t, netlink.LinkAdd(link))
	require.NoError(t, netlink.LinkSetAlias(link, config.getPortName("pod", "eth0")))
	t.Setenv("CNI_COMMAND", "DEL")
	require.ErrorContains(t, newHandler((*plugin).deleteContainer)(arguments), "absent.yaml")
	_, err = netlink.LinkByName("eth0")
	require.ErrorAs(t, err, new(netlink.LinkNotFoundError))
}
