package guest

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFrozenDiskStopsNoPacket(t *testing.T) {
	c := startCluster(t, "")
	h := c.hosts[0]
	require.NoError(t, c.Stop(h.Name))
	machine := namespace{t: t}
	image := filepath.Join(t.TempDir(), "disk")
	machine.run("truncate --size 64M %[1]s && mkfs.ext4 -q %[1]s", image)
	if output, err := machine.try("mount -o loop %s %s", image, h.DataDirectory); err != nil {
		t.Skipf("no loop device is available: %v: %s", err, output)
	}
	t.Cleanup(func() { assert.NoError(t, exec.Command("umount", "--lazy", h.DataDirectory).Run()) })
	c.startProcesses(h.Name)
	client := h.startGuest(10)
	server := c.hosts[1].startGuest(11)
	client.requirePing(server.ipv4)

	machine.run("fsfreeze --freeze %s", h.DataDirectory)
	t.Cleanup(func() { assert.NoError(t, exec.Command("fsfreeze", "--unfreeze", h.DataDirectory).Run()) })
	// The agent waits for the disk to save this change.
	c.runFathom("port update %s --tenant acme --tag changed", client.name)
	for _, address := range server.listAddresses() {
		client.requirePing(address)
	}
	// These connections need more than the initial length of the connection file.
	client.run("bash -c 'for port in {20000..29999}; do echo >/dev/udp/%s/$port; done'", server.ipv4)
	startTransfer(client, server, server.ipv6).requireProgress("the disk froze")
}
