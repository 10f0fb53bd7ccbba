package guest

import (
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/store"
)

// ageConnections restarts the agent with saved connections that are older by age.
func (h *host) ageConnections(age time.Duration) {
	c := h.cluster
	hostID, err := strconv.ParseUint(fmt.Sprint(c.runFathom("host get %s", h.Name)["id"]), 10, 64)
	require.NoError(c.t, err)
	require.NoError(c.t, c.Kill(h.Name))
	file := store.OpenConnectionFile(h.DataDirectory, slog.Default())
	connections := file.GetHost(hostID)
	require.NotEmpty(c.t, connections.List())
	for _, saved := range connections.List() {
		saved.SavedAt -= age
		connections.Write(saved)
	}
	require.NoError(c.t, file.Close())
	c.startProcesses(h.Name)
}

// The idle timeout of TCP is 5 days.
func TestIdleNATConnectionLosesItsEntryWhileABusyOneKeepsIt(t *testing.T) {
	const threeDays = 72 * time.Hour
	o := startOutside(t, 1)
	worker := o.cluster.hosts[0].startGuest(10)
	o.cluster.createNAT(1024, worker)
	o.startEchoServer()
	busy, idle := worker.connect("tcp", outsideIPv4), worker.connect("tcp", outsideIPv4)
	idle.requireEcho(100)
	require.NoError(t, idle.Conn.(*net.TCPConn).SetKeepAlive(false))
	// A keepalive of the server, or the guest's answer to one of the agent, would refresh the entry too.
	const dropScript = "nft 'add table ip t; add chain ip t c { type filter hook output priority 0; }; add rule ip t c tcp %s %d drop'"
	o.run(dropScript, "dport", idle.seenAs.Port())
	worker.run(dropScript, "sport", idle.LocalAddr().(*net.TCPAddr).Port)
	for _, expectedCount := range []uint32{2, 1} {
		worker.host.ageConnections(threeDays)
		require.Equal(t, expectedCount, worker.host.getStatus().Ports[0].ConnectionCount)
		busy.requireEcho(1 << 20)
	}
	o.run("nft delete table ip t")
	worker.run("nft delete table ip t")
	idle.requireEcho(100) // It gets its former port number, which is still free.
	busy.requireEcho(100)
}
