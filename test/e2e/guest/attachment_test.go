package guest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (g *guest) waitForAttachmentState(expected string) {
	waitUntil(g.t, "port list shows the port as "+expected, func() bool {
		ports := g.host.cluster.runFathom("port list --host %s", g.host.Name)["ports"].([]any)
		return ports[0].(map[string]any)["attachment_state"] == expected
	})
}

func TestAttachAndDetach(t *testing.T) {
	c := startCluster(t, "")
	h := c.hosts[0]
	underlay := namespace{t: t}
	vm := h.createGuest("acme", 0, 10)
	vm.waitForAttachmentState("detached")
	vm.attachNamespace()
	vm.attachNamespace()
	vm.waitForAttachmentState("attached")
	require.Contains(t, vm.run("ip link show eth0"), h.runFathom("agent port %s", vm.portID)["mac"])
	require.Contains(t, underlay.run("curl -sS --noproxy '*' http://%s/metrics", h.MetricsAddress),
		`fathom_agent_ports{state="attached"} 1`)

	h.runFathom("port detach %s", vm.portID)
	vm.waitForAttachmentState("detached")
	require.NotContains(t, vm.run("ip link"), "eth0")

	adopted := generateName("tap")
	underlay.run("ip tuntap add %s mode tap user 1000", adopted)
	hypervisor, err := openTAP(adopted, allTAPOffloads)
	require.NoError(t, err)
	defer hypervisor.Close()
	require.Equal(t, "attached", h.runFathom("port attach %s --tap %s", vm.portID, adopted)["state"])
	h.runFathom("port detach %s", vm.portID)
	require.NotContains(t, underlay.run("ip link show %s", adopted), "alias",
		"an adopted device outlives its attachment")

	vm.attachNamespace()
	vm.waitForAttachmentState("attached")
	underlay.run("ip netns delete %s", vm.name)
	vm.waitForAttachmentState("detached")
}

func TestRefusedAttachmentChangesNothing(t *testing.T) {
	c := startCluster(t, "")
	h := c.hosts[0]
	underlay := namespace{t: t}
	attached := h.startGuest(10)
	free := h.createGuest("acme", 0, 11)
	usedTAP := generateName("tap")
	addressedTAP := generateName("tap")
	h.runFathom("port attach 77 --tap %s", usedTAP)
	underlay.run("ip tuntap add %[1]s mode tap && ip address add 198.51.100.1/32 dev %[1]s", addressedTAP)
	listDevices := func() (devices []string) {
		for _, port := range h.getStatus().Ports {
			devices = append(devices, port.Device)
		}
		return devices
	}
	expectedDevices := listDevices()
	for arguments, expected := range map[string]string{
		"attach web --tap tap0":                            `PORT_ID "web"`,
		"attach 0 --tap tap0":                              "invalid_argument: port_id 0",
		"attach FREE --tap a-name-that-is-too-long":        `invalid_argument: tap "a-name-that-is-too-long"`,
		"attach FREE --tap tap%d":                          `invalid_argument: tap "tap%d"`,
		"attach FREE --tap lo":                             "is not a TAP device",
		"attach FREE --tap " + usedTAP:                     "attached to port 77",
		"attach FREE --tap " + addressedTAP:                "host address 198.51.100.1/32",
		"attach FREE --netns absent":                       `invalid_argument: netns "/run/netns/absent"`,
		"attach FREE --netns ../relative":                  "expected a name or an absolute path",
		"attach FREE --netns /run/netns":                   "not a namespace",
		"attach FREE --netns /proc/self/ns/net":            "other than the agent's",
		"attach FREE --netns /" + strings.Repeat("a", 250): "bytes too long",
		"attach FREE --netns " + attached.name:             `already_exists: interface "eth0"`,
		"attach 77 --no-configure --netns " + free.name:    "already_exists: port_id 77",
		"attach 78 --netns " + free.name:                   "failed_precondition: port_id 78 is not bound",
		"detach FREE":                                      "not_found: port_id " + free.portID,
	} {
		_, err := h.tryFathom("port %s", strings.Replace(arguments, "FREE", free.portID, 1))
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, expectedDevices, listDevices())
	require.NotContains(t, free.run("ip link"), "eth0")
	attached.requirePing("10.0.0.1")
}

// TestAttachmentPrecedesBinding has a silent guest with a MAC of its own, as after a live migration.
func TestAttachmentPrecedesBinding(t *testing.T) {
	c := startCluster(t, "")
	peer := c.hosts[0].startGuest(10)
	vm := c.hosts[1].createGuest("acme", 0, 11)
	vm.host = c.hosts[2]
	vm.run("echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6")
	vm.attachTAP(allTAPOffloads)
	vm.run("ip address add %s/24 dev eth0", vm.ipv4)
	require.Equal(t, "inactive", vm.host.getStatus().Ports[0].State)
	peer.requireNoPingReply(vm.ipv4)

	c.runFathom("port move %s --tenant acme --host %s --wait", vm.name, vm.host.Name)
	peer.waitForSuccess("ping -c 1 -W 1 %s", vm.ipv4)
	vm.host.restartGracefully()
	peer.waitForSuccess("ping -c 1 -W 1 %s", vm.ipv4)

	c.runFathom("port delete %s --tenant acme --wait", vm.name)
	require.Equal(t, "inactive", vm.host.getStatus().Ports[0].State)
	vm.requireNoPingReply(peer.ipv4)
}

func TestAttachmentSurvivesRestart(t *testing.T) {
	c := startCluster(t, "")
	client := c.hosts[0].startGuest(10)
	server := c.hosts[1].startGuest(11)
	c.allowOnlyTransfer(server)
	download := startTransfer(client, server, server.ipv4)
	download.requireProgress("the start")

	// The client sends only acknowledgments, so the download ends for good if the server's host forgets the connection.
	server.host.restartGracefully()
	download.requireProgress("a graceful restart of the server's agent")
	client.host.restartGracefully()
	download.requireProgress("a graceful restart of the client's agent")

	require.NoError(t, c.Kill(client.host.Name))
	require.NoError(t, os.RemoveAll(client.host.DataDirectory))
	c.startProcesses(client.host.Name)
	download.requireProgress("a crash of the client's agent and the loss of its disk")
	client.waitForAttachmentState("attached")
}

func TestRunningAgentUsesRenewedCertificate(t *testing.T) {
	c := startCluster(t, "")
	h := c.hosts[0]
	underlay := namespace{t: t}
	getExpiry := func() string {
		return underlay.run("curl -sS --noproxy '*' http://%s/metrics | grep ^fathom_certificate_expiry",
			h.MetricsAddress)
	}
	initialExpiry := getExpiry()
	// Expiry times have a resolution of 1 second, so the first renewal may not change the metric.
	waitUntil(t, "the agent has loaded a renewed certificate", func() bool {
		underlay.run("%s certificate renew --credentials %s --config %s", os.Args[0],
			filepath.Join(c.Directory, h.Name), c.GetClientConfigPath())
		return getExpiry() != initialExpiry
	})
	require.NoError(t, c.Kill("frontend-1"))
	waitUntil(t, "the agent is not ready", func() bool { return h.CheckReadiness(t.Context()) != nil })
	c.startProcesses("frontend-1", h.Name)
}
