package guest

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/agent/tcpstack"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// unboundConfig includes that of docs/dns.md.
const unboundConfig = `server:
  interface: 127.0.0.1
  username: ""
  chroot: ""
  pidfile: ""
  use-syslog: no
  domain-insecure: "internal."
  domain-insecure: "10.in-addr.arpa."
  domain-insecure: "d.f.ip6.arpa."
  local-zone: "10.in-addr.arpa." nodefault
  local-zone: "d.f.ip6.arpa." nodefault
  use-caps-for-id: yes
forward-zone:
  name: "."
  forward-addr: 10.0.0.1
forward-zone:
  name: "internal."
  forward-addr: 10.0.0.1
forward-zone:
  name: "10.in-addr.arpa."
  forward-addr: 10.0.0.1
forward-zone:
  name: "d.f.ip6.arpa."
  forward-addr: 10.0.0.1
`

func (n namespace) startUnbound(extraLines ...string) {
	path := filepath.Join(n.t.TempDir(), "unbound.conf")
	require.NoError(n.t, os.WriteFile(path, []byte(unboundConfig+strings.Join(extraLines, "\n")), 0o600))
	n.startDaemon("unbound -d -c %s", path)
	n.waitForSuccess("dig @127.0.0.1 +time=1 +tries=1 localhost")
}

// newGoResolver returns Go's own DNS client, with the resolver at address.
func (n namespace) newGoResolver(address string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(_ context.Context, network, _ string) (net.Conn, error) {
		return openIn(n, func() (net.Conn, error) { return net.Dial(network, net.JoinHostPort(address, "53")) }), nil
	}}
}

func TestClientsResolveInternalNames(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	c.runFathom("port create db --tenant acme --address 10.0.1.5,fd00:1::5")
	c.runFathom("port create ipv4-only --tenant acme --address 10.0.0.6 --wait")
	c.runFathom("rule create closed --tenant acme --direction egress --action deny --priority 1 --wait")
	vm.waitForResolver()

	for _, server := range []string{ipv4Resolver, ipv6Resolver} {
		for _, transport := range []string{"+notcp", "+noedns", "+tcp"} {
			assert.Equal(t, "Db.Internal. 5 IN A 10.0.1.5 db.internal. 5 IN AAAA fd00:1::5 5.1.0.10.in-addr.arpa. 5 IN PTR db.internal.",
				vm.runDig("@%s %s +noall +answer Db.Internal db.internal AAAA -x 10.0.1.5", server, transport))
		}
		assert.Equal(t, "db.internal.", vm.runDig("@%s +short -x fd00:1::5", server))
		assert.Regexp(t, `status: NOERROR.* ANSWER: 0,.* internal. 1 IN SOA .* 1 ;;`, vm.runDig("@%s ipv4-only.internal AAAA", server))
		assert.Regexp(t, `status: NXDOMAIN.* internal. 1 IN SOA .* 1 ;;`, vm.runDig("@%s missing.internal", server))
		assert.Regexp(t, `status: REFUSED.* EDE: 18`, vm.runDig("@%s www.example", server))

		addresses, err := vm.newGoResolver(server).LookupHost(t.Context(), "db.internal.")
		require.NoError(t, err)
		assert.ElementsMatch(t, []string{"10.0.1.5", "fd00:1::5"}, addresses)
	}

	attachment := namespace{t: t}.run("%s port attach %s --netns %s --socket %s", os.Args[0], vm.portID, vm.name, vm.host.socketPath)
	assert.Regexp(t, `DNS_SERVERS +SEARCH_DOMAINS\n.* 10.0.0.1,fd00::1 +internal\n`, attachment)
	const configuration = "nameserver 10.0.0.1\nsearch internal\n"
	assert.Regexp(t, `^10.0.0.6 +STREAM ipv4-only.internal`, vm.runWithResolver(configuration, "getent ahosts ipv4-only"))
	assert.Regexp(t, `^10.0.1.5 +db.internal`, vm.runWithResolver(configuration, "getent hosts 10.0.1.5"))
	assert.Regexp(t, `Name:\s+ipv4-only.internal\s+Address: 10.0.0.6\s*$`, vm.runWithResolver(configuration, "busybox nslookup ipv4-only"))
	assert.Contains(t, vm.runWithResolver(configuration, "! ping -c 1 missing"), "Name or service not known")

	vm.startUnbound()
	assert.Equal(t, "10.0.1.5 db.internal.", vm.runDig("@127.0.0.1 +short db.internal -x 10.0.1.5"))
	assert.Regexp(t, `status: NOERROR.* ANSWER: 0,`, vm.runDig("@127.0.0.1 ipv4-only.internal AAAA"))
	assert.Contains(t, vm.runDig("@127.0.0.1 missing.internal"), "status: NXDOMAIN")
	assert.Regexp(t, `status: NXDOMAIN.* 0.0.10.in-addr.arpa. [01] IN SOA internal.`, vm.runDig("@127.0.0.1 -x 10.0.0.99"))
}

func TestDHCPClientsGetTheRouterAsTheirResolver(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].createGuest("acme", 0, 10)
	vm.attachTAP(allTAPOffloads)
	waitUntil(t, "the resolver is on", func() bool { return len(vm.host.getStatus().Ports[0].AddressConfigurations[0].DnsServers) > 0 })
	logPath := filepath.Join(t.TempDir(), "events")
	script := writeEventScript(t, logPath)
	vm.run("udhcpc -i eth0 -f -q -n -O search -s %s", script)
	vm.run("grep 'bound 10.0.0.10 10.0.0.1 internal internal' %s", logPath)
	vm.waitForAddresses("fe80::/64")
	vm.startDaemon("dhclient -6 -d --no-pid -cf /dev/null -lf /run/%s.leases -sf %s eth0", vm.name, script)
	vm.waitForSuccess("grep 'BOUND6 fd00::1 internal' %s", logPath)
	vm.waitForResolver()
	require.Equal(t, "10.0.0.10", vm.runDig("@%s +tcp +short %s.internal", ipv4Resolver, vm.name))
}

func TestTenantsWithEqualNamesAndAddressesGetTheirOwnAnswers(t *testing.T) {
	c := startCluster(t, "")
	c.createTenant("globex")
	guests := map[string]*guest{}
	for index, tenant := range []string{"acme", "globex"} {
		guests[tenant] = c.hosts[0].createGuest(tenant, 0, 10)
		guests[tenant].attachNamespace()
		c.runFathom("port create db --tenant %s --address 10.0.0.%d", tenant, 20+index)
		c.runFathom("port create only-%[1]s --tenant %[1]s --address 10.0.0.30 --wait", tenant)
		guests[tenant].waitForResolver()
	}
	// Both guests use one address and source port at the same time.
	for _, network := range []string{"udp", "tcp"} {
		connections := map[string]*dns.Conn{}
		for tenant, vm := range guests {
			dialer := net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(netip.AddrPortFrom(vm.ipv4, 4000))}
			if network == "tcp" {
				dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(vm.ipv4, 4000))
			}
			connections[tenant] = &dns.Conn{Conn: openIn(vm.namespace, func() (net.Conn, error) { return dialer.Dial(network, ipv4Resolver+":53") })}
			require.NoError(t, connections[tenant].SetDeadline(time.Now().Add(waitTimeout)))
		}
		const queryCount = 40
		request := new(dns.Msg).SetQuestion("db.internal.", dns.TypeA)
		for range queryCount {
			for _, connection := range connections {
				require.NoError(t, connection.WriteMsg(request))
			}
		}
		for tenant, expected := range map[string]string{"acme": "10.0.0.20", "globex": "10.0.0.21"} {
			for range queryCount {
				response, err := connections[tenant].ReadMsg()
				require.NoError(t, err)
				require.Len(t, response.Answer, 1)
				require.Equal(t, expected, dns.Field(response.Answer[0], 1))
			}
		}
	}
	for tenant, vm := range guests {
		assert.Equal(t, "only-"+tenant+".internal. 10.0.0.30",
			vm.runDig("@%s +short -x 10.0.0.30 only-acme.internal only-globex.internal", ipv4Resolver))
	}
}

func TestNamesFollowChangesAndOutlastFailures(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	c.runFathom("port create db --tenant acme --address 10.0.0.5 --wait")
	vm.waitForResolver()
	requireAnswers := func(event, expected string) {
		t.Helper()
		for _, transport := range []string{"+notcp", "+tcp"} {
			require.Equal(t, expected, vm.runDig("@%s %s +short db.internal primary.internal -x 10.0.0.5", ipv4Resolver, transport), event)
		}
	}
	requireAnswers("the start", "10.0.0.5 db.internal.")
	c.runFathom("port update db --tenant acme --new-name primary --wait")
	requireAnswers("a rename", "10.0.0.5 primary.internal.")
	c.runFathom("port update primary --tenant acme --address 10.0.0.6 --wait")
	requireAnswers("a new address", "10.0.0.6")
	vm.moveTo(c.hosts[1])
	requireAnswers("a move", "10.0.0.6")
	c.runFathom("port create db --tenant acme --address 10.0.0.5 --wait")
	const expected = "10.0.0.5 10.0.0.6 db.internal."

	// No frontend tells the host of the failures that follow.
	require.NoError(t, c.Kill(append(c.ListNames(inventory.Controller), c.ListNames(inventory.Frontend)...)...))
	requireAnswers("the loss of the control plane", expected)
	require.NoError(t, c.Kill(vm.host.Name))
	require.NoError(t, c.Start(vm.host.Name))
	vm.waitForResolver()
	requireAnswers("a crash of the agent", expected)
	gateways := c.ListNames(inventory.Gateway)
	require.NoError(t, c.Pause(gateways[0]))
	requireAnswers("the pause of a gateway", expected)
	require.NoError(t, c.Resume(gateways[0]))
	require.NoError(t, c.Kill(gateways[1]))
	requireAnswers("the loss of the other gateway", expected)
	require.NoError(t, c.Kill(gateways[0]))
	require.Regexp(t, `status: SERVFAIL.* EDE: 22`, vm.runDig("@%s db.internal", ipv4Resolver))
}

func TestNamesResolveAfterAllGatewaysHaveStartedFromFrontends(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	c.runFathom("port create db --tenant acme --address 10.0.0.5 --wait")
	vm.waitForResolver()
	gateways := c.ListNames(inventory.Gateway)
	require.NoError(t, c.Kill(c.ListNames(inventory.Controller)...))
	require.NoError(t, c.Kill(gateways...))
	require.NoError(t, c.Start(gateways...))
	waitUntil(t, "db.internal resolves", func() bool { return vm.runDig("@%s +short db.internal", ipv4Resolver) == "10.0.0.5" })
}

func TestFirstQueryOfALargeTenantIsAnswered(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	config, err := client.LoadConfig(c.GetClientConfigPath())
	require.NoError(t, err)
	api, err := client.New(config)
	require.NoError(t, err)
	c.runFathom("subnet create large --tenant acme --prefix 10.9.0.0/16")
	for block := 1; block <= 12; block++ {
		request := &fathomv1.WriteRequest{Tenant: "acme"}
		for index := range 100 {
			port := &fathomv1.CreatePort{Name: fmt.Sprint("port-", block, "-", index), Addresses: []string{fmt.Sprint("10.9.", block, ".", index)}}
			request.Operations = append(request.Operations, &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: port}})
		}
		_, err := api.Write(t.Context(), request)
		require.NoError(t, err)
	}
	c.runFathom("port create db --tenant acme --address 10.0.0.5 --wait")
	// A reverse query needs no index of the names.
	waitUntil(t, "the resolver answers", func() bool { return vm.runDig("@%s +short -x 10.0.0.5", ipv4Resolver) == "db.internal." })
	require.Equal(t, "10.9.1.7", vm.runDig("@%s +short port-1-7.internal", ipv4Resolver))
}

func TestOutsideNamesAreResolvedOnlyForPortsWithOutsideAccess(t *testing.T) {
	c := startCluster(t, "")
	server := c.hosts[0].startUpstream()
	vm, private, withoutUpstream := c.hosts[0].startGuest(10), c.hosts[0].startGuest(11), c.hosts[1].startGuest(12)
	c.runFathom("subnet create public --tenant acme --prefix 198.51.100.0/24")
	c.giveOutsideAccess(vm, withoutUpstream)
	vm.waitForResolver()

	assert.Equal(t, "198.18.0.0", vm.runDig("@%s +short www.example", ipv4Resolver))
	assert.Regexp(t, `status: REFUSED.* EDE: 18`, private.runDig("@%s +tcp private.example", ipv4Resolver))
	assert.Regexp(t, `status: REFUSED.* EDE: 20`, withoutUpstream.runDig("@%s www.example", ipv4Resolver))
	vm.runDig("@%s missing missing.internal a.b.internal -x 10.9.9.9 -x 198.51.100.7 -x 198.51.100 -x fd77::1 -x 192.0.2.1", ipv4Resolver)
	assert.Equal(t, []string{"www.example.", "1.2.0.192.in-addr.arpa."}, server.listNames())

	for _, resolver := range []string{ipv4Resolver, ipv6Resolver} {
		for _, flags := range []string{"+noedns", "+bufsize=4096"} {
			output := vm.runDig("@%s %s +ignore many.example", resolver, flags)
			assert.Regexp(t, `status: NOERROR.* flags: qr tc rd ra;`, output)
			assert.NotRegexp(t, `malformed|extra bytes`, output)
			assert.Len(t, strings.Fields(vm.runDig("@%s %s +short many.example", resolver, flags)), manyAddressCount)
		}
	}
	addresses, err := vm.newGoResolver(ipv4Resolver).LookupHost(t.Context(), "many.example.")
	require.NoError(t, err)
	assert.Len(t, addresses, manyAddressCount)
	assert.Equal(t, manyAddressCount, strings.Count(vm.runWithResolver("nameserver "+ipv4Resolver, "getent ahostsv4 many.example"), "STREAM"))
	vm.startUnbound()
	assert.Len(t, strings.Fields(vm.runDig("@127.0.0.1 +tcp +short many.example")), manyAddressCount)

	c.runFathom("port update %s --tenant acme --clear nat --wait", vm.name)
	assert.Contains(t, vm.runDig("@%s www.example", ipv4Resolver), "status: REFUSED")
}

func TestGuestThatExceedsTheResolversLimitsAffectsOnlyItself(t *testing.T) {
	c := startCluster(t, "")
	vm, neighbor := c.hosts[0].startGuest(10), c.hosts[0].startGuest(11)
	vm.waitForResolver()
	// An idle connection ends after 10 s, so a slow machine opens more than the limit.
	const script = "for count in $(seq %d); do exec {descriptor}<>/dev/tcp/%s/53 || break; done; " +
		"ip netns exec %[3]s dig @%[2]s +tcp +short %[3]s.internal; echo attempts $count"
	output := vm.run("bash -c '"+script+"'", 10*tcpstack.MaxConnectionCount, ipv4Resolver, neighbor.name)
	require.Contains(t, output, "Connection refused")
	require.Contains(t, output, neighbor.ipv4.String())
	attemptCount, err := strconv.Atoi(strings.TrimSpace(output[strings.LastIndex(output, " "):]))
	require.NoError(t, err)
	require.Greater(t, attemptCount, tcpstack.MaxConnectionCount)

	socket := openIn(vm.namespace, func() (net.Conn, error) { return net.Dial("udp", ipv4Resolver+":53") })
	// A slow machine cannot reach the limit of queries per second, so the core's tests cover that with a simulated clock.
	for length := range 100 {
		_, err := socket.Write(bytes.Repeat([]byte{1}, length))
		require.NoError(t, err)
	}
	waitUntil(t, "the messages without a header are dropped", func() bool { return vm.getCounter("dropped_malformed") == 12 })
	require.Positive(t, vm.getCounter("dropped_dns_limit"))
	require.Equal(t, "10.0.0.10", neighbor.runDig("@%s +short %s.internal", ipv4Resolver, vm.name))
	require.Zero(t, neighbor.getCounter("dropped_dns_limit"))
	vm.waitForResolver()
}
