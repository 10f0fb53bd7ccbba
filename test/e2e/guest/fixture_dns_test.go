package guest

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

const (
	ipv4Resolver = "10.0.0.1"
	ipv6Resolver = "fd00::1"
	// manyAddressCount is the number of A records of many.example.
	manyAddressCount = 300
)

// waitForResolver returns when the gateways have loaded the names.
func (g *guest) waitForResolver() {
	g.t.Helper()
	waitUntil(g.t, "the resolver answers", func() bool {
		output, _ := g.try("dig @%s +time=1 +tries=1 missing.internal", ipv4Resolver)
		return strings.Contains(output, "NXDOMAIN")
	})
}

// runDig returns the output of dig with single spaces. It allows one attempt, so that a lost query fails the test.
func (n namespace) runDig(format string, arguments ...any) string {
	n.t.Helper()
	return strings.Join(strings.Fields(n.run("dig +time=30 +tries=1 %s", fmt.Sprintf(format, arguments...))), " ")
}

// runWithResolver runs script with an /etc/resolv.conf that only it sees.
func (n namespace) runWithResolver(configuration, script string) string {
	n.t.Helper()
	path := filepath.Join(n.t.TempDir(), "resolv.conf")
	require.NoError(n.t, os.WriteFile(path, []byte(configuration), 0o644))
	require.NotEmpty(n.t, n.name, "only ip netns exec creates a mount namespace")
	return n.run("mount --bind %s /etc/resolv.conf && %s", path, script)
}

// upstream is a DNS server at the loopback address of a host. It gives many.example 300 addresses, and any other name one.
type upstream struct {
	mutex sync.Mutex
	names []string
}

// startUpstream restarts the agent with a new upstream.
func (h *host) startUpstream() *upstream {
	server := new(upstream)
	h.serveUpstream(server)
	return server
}

// serveUpstream restarts the agent with server as its upstream.
func (h *host) serveUpstream(server dns.Handler) {
	c, address := h.cluster, netip.AddrPortFrom(h.IP, 53).String()
	socket, err := net.ListenPacket("udp", address)
	require.NoError(c.t, err)
	listener, err := net.Listen("tcp", address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		socket.Close()
		listener.Close()
	})
	for _, transport := range []*dns.Server{{PacketConn: socket, Handler: server}, {Listener: listener, Handler: server}} {
		go func() { _ = transport.ActivateAndServe() }() // It ends with its socket.
	}
	process := &c.Processes[slices.IndexFunc(c.Processes, func(process inventory.Process) bool { return process.Name == h.Name })]
	process.Arguments = append(process.Arguments, "--dns-upstream", address)
	h.restartGracefully()
}

// ServeDNS implements dns.Handler.
func (u *upstream) ServeDNS(writer dns.ResponseWriter, request *dns.Msg) {
	name := request.Question[0].Name
	u.mutex.Lock()
	if !slices.Contains(u.names, name) {
		u.names = append(u.names, name)
	}
	u.mutex.Unlock()
	response := new(dns.Msg).SetReply(request)
	for number := 0; number == 0 || number < manyAddressCount && name == "many.example."; number++ {
		header := dns.RR_Header{Name: name, Rrtype: dns.TypeA, Class: dns.ClassINET, Ttl: 60}
		response.Answer = append(response.Answer, &dns.A{Hdr: header, A: net.IPv4(198, 18, byte(number>>8), byte(number))})
	}
	if request.Question[0].Qtype != dns.TypeA {
		response.Answer = nil
	}
	if writer.LocalAddr().Network() == "udp" {
		response.Truncate(int(request.IsEdns0().UDPSize()))
	}
	_ = writer.WriteMsg(response) // The client detects a failure.
}

func (u *upstream) listNames() []string {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Clone(u.names)
}

// giveOutsideAccess gives the guests of tenant acme a NAT. No gateway is an uplink, so only the resolver can use that.
func (c *cluster) giveOutsideAccess(guests ...*guest) {
	c.runFathom("address-pool create ipv4 --prefix %s", ipv4Pool)
	c.createNAT(64, guests...)
}
