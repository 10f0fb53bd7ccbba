package guest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// panicFileVariable names a file. While that exists, each change and snapshot of a tenant panics in the process.
const panicFileVariable = "FATHOM_TEST_PANIC_FILE"

// installPanicInjector is called in each process that the test binary runs as.
func installPanicInjector() {
	path := os.Getenv(panicFileVariable)
	if path == "" {
		return
	}
	containment.SetInjectorForTest(func(site containment.Site, _ uint64) bool {
		if site != containment.SiteChange && site != containment.SiteSnapshotTenant {
			return false
		}
		_, err := os.Stat(path)
		return err == nil
	})
}

func TestUplinkThatQuarantinesATenantDeliversNoRevokedOutsidePacket(t *testing.T) {
	o := startOutside(t, 1)
	c, web := o.cluster, o.cluster.hosts[0].startGuest(10)
	path := filepath.Join(c.Directory, "inject-panics")
	c.ExtraEnvironment = map[inventory.Role][]string{inventory.Gateway: {panicFileVariable + "=" + path}}
	require.NoError(t, c.Kill("gateway-1"))
	c.startProcesses("gateway-1")
	public := web.givePublicAddresses()
	c.allowFromOutside("acme")
	stream, receiver := o.startStream(public[0]), web.receiveStream()
	receiver.waitForNewDatagram(stream)

	require.NoError(t, os.WriteFile(path, nil, 0o600))
	c.runFathom("rule create closed --tenant acme --priority 1 --direction ingress --action deny --remote-prefix external")
	waitUntil(t, "the uplink has quarantined the tenant", func() bool {
		return strings.Contains(fmt.Sprint(c.runFathom("status")["problems"]), "internal error in stage replica")
	})
	receiver.requireNoNewDatagram(stream)

	require.NoError(t, os.Remove(path))
	c.runFathom("rule delete closed --tenant acme --wait")
	receiver.waitForNewDatagram(stream)
	o.startEchoServer()
	web.connect("tcp", outsideIPv4).requireEcho(100)
}
