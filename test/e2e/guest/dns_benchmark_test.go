package guest

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

const (
	// dnsClientCount ports together may send more queries than one host can answer.
	dnsClientCount = 48
	// benchmarkNameCount is the number of names that the clients ask for in turn.
	benchmarkNameCount = 100
	dnsmasqAddress     = "192.0.2.1"
)

// dnsClient sends one query at a time, below the port's rate limit, and checks each response.
type dnsClient struct {
	connection dns.Conn
	limiter    *rate.Limiter
	// expectedSuffixes has the last bytes of the response to each element of queries.
	queries, expectedSuffixes [][]byte
	nextIndex                 int
	buffer                    [512]byte
}

func (c *dnsClient) measureQuery() (time.Duration, error) {
	time.Sleep(c.limiter.Reserve().Delay())
	c.nextIndex = (c.nextIndex + 1) % len(c.queries)
	query, startedAt := c.queries[c.nextIndex], time.Now()
	if _, err := c.connection.Write(query); err != nil {
		return 0, err
	}
	length, err := c.connection.Read(c.buffer[:])
	response, expected := c.buffer[:length], c.expectedSuffixes[c.nextIndex]
	if err == nil && (!bytes.HasPrefix(response, query[:2]) || !bytes.HasSuffix(response, expected)) {
		err = fmt.Errorf("response %x: expected the ID %x and the suffix %x", response, query[:2], expected)
	}
	return time.Since(startedAt), err
}

// dnsVariant is a server and the queries that it gets.
type dnsVariant struct {
	name, network, address string
	// nameFormat takes the number of a name. getSuffix returns the end of its response.
	nameFormat string
	getSuffix  func(number int) []byte
	// namespaces has one element for each client.
	namespaces []namespace
	// processIDs are the processes whose CPU time is reported, by unit.
	processIDs map[string][]int
}

func (v *dnsVariant) connectClients(b *testing.B) (clients []*dnsClient) {
	for _, n := range v.namespaces {
		n.t = b
		client := &dnsClient{limiter: rate.NewLimiter(4900, 500)}
		client.connection.Conn = openIn(n, func() (net.Conn, error) { return net.Dial(v.network, v.address) })
		require.NoError(b, client.connection.SetDeadline(time.Now().Add(waitTimeout)))
		for number := range benchmarkNameCount {
			query, err := new(dns.Msg).SetQuestion(fmt.Sprintf(v.nameFormat, number), dns.TypeA).Pack()
			require.NoError(b, err)
			client.queries, client.expectedSuffixes = append(client.queries, query), append(client.expectedSuffixes, v.getSuffix(number))
		}
		clients = append(clients, client)
	}
	return clients
}

func sumCPUSeconds(b *testing.B, processIDs []int) (seconds float64) {
	for _, processID := range processIDs {
		process, err := procfs.NewProc(processID)
		require.NoError(b, err)
		statistics, err := process.Stat()
		require.NoError(b, err)
		seconds += statistics.CPUTime()
	}
	return seconds
}

// run sends b.N queries, of which concurrency are outstanding.
func (v *dnsVariant) run(b *testing.B, concurrency int) {
	clients, latencies := v.connectClients(b), make([]time.Duration, b.N)
	initialSeconds := map[string]float64{}
	for unit, processIDs := range v.processIDs {
		initialSeconds[unit] = sumCPUSeconds(b, processIDs)
	}
	b.ResetTimer()
	var senders sync.WaitGroup
	for first := range concurrency {
		senders.Go(func() {
			var err error
			for index := first; index < b.N && err == nil; index += concurrency {
				latencies[index], err = clients[index%len(clients)].measureQuery()
			}
			assert.NoError(b, err)
		})
	}
	senders.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "queries/s")
	b.ReportMetric(latencies[b.N/2].Seconds()*1e6, "p50-µs")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1e6, "p99-µs")
	for unit, processIDs := range v.processIDs {
		b.ReportMetric((sumCPUSeconds(b, processIDs)-initialSeconds[unit])*1e6/float64(b.N), unit+"-CPU-µs/op")
	}
}

// startDnsmasq serves the benchmark's names in n, and returns its process ID.
func (n namespace) startDnsmasq() (processID int) {
	path := "/run/" + n.name + ".dnsmasq"
	n.run("for number in $(seq 0 %d); do echo 10.0.1.$((number + 2)) name-$number.internal; done >%s.hosts", benchmarkNameCount-1, path)
	n.startDaemon("sh -c 'echo $$ >%[1]s; exec dnsmasq --no-daemon --conf-file=/dev/null --no-resolv --no-hosts --addn-hosts=%[1]s.hosts'", path)
	n.waitForSuccess("dig @127.0.0.1 +time=1 +tries=1 +short name-0.internal | grep 10.0.1.2")
	content, err := os.ReadFile(path)
	require.NoError(n.t, err)
	_, err = fmt.Sscan(string(content), &processID)
	require.NoError(n.t, err)
	return processID
}

// BenchmarkDNS measures the resolver with one outstanding query, and with one per client. It compares that with:
//   - agent-only: a name that the agent answers itself, which is the cost of the guest's link.
//   - dnsmasq-guest: dnsmasq in a guest on another host, as a tenant would run it.
//   - dnsmasq-veth: dnsmasq behind a veth pair, with no overlay and no second machine.
func BenchmarkDNS(b *testing.B) {
	c := startCluster(b, offloadForever)
	c.hosts[0].startUpstream()
	var guests []*guest
	var namespaces []namespace
	for index := range dnsClientCount {
		guests = append(guests, c.hosts[0].startGuest(10+index))
		namespaces = append(namespaces, guests[index].namespace)
	}
	c.giveOutsideAccess(guests...)
	for number := range benchmarkNameCount {
		c.runFathom("port create name-%d --tenant acme --address 10.0.1.%d", number, number+2)
	}
	server := c.hosts[1].startGuest(200)
	guests[0].waitForResolver()
	plainServer, plainClient := createNamespace(b), createNamespace(b)
	plainServer.run("ip link add eth0 type veth peer name eth0 netns %s && ip address add %s/24 dev eth0 && ip link set eth0 up",
		plainClient.name, dnsmasqAddress)
	plainClient.run("ip address add 192.0.2.2/24 dev eth0 && ip link set eth0 up")

	listProcessIDs := func(names ...string) (processIDs []int) {
		for _, name := range names {
			_, processID := c.GetState(name)
			processIDs = append(processIDs, processID)
		}
		return processIDs
	}
	agents, gateways := listProcessIDs(c.hosts[0].Name, c.hosts[1].Name), listProcessIDs(c.ListNames(inventory.Gateway)...)
	for _, variant := range []dnsVariant{
		{name: "internal"},
		{name: "internal-tcp", network: "tcp"},
		{name: "agent-only", nameFormat: "name-%d.", getSuffix: func(int) []byte { return []byte{0, 0, 1, 0, 1} }},
		{name: "upstream", nameFormat: "name-%d.example.", getSuffix: func(int) []byte { return []byte{198, 18, 0, 0} }},
		{name: "dnsmasq-guest", address: server.ipv4.String(), processIDs: map[string][]int{
			"agent": agents, "gateway": gateways, "dnsmasq": {server.startDnsmasq()},
		}},
		{
			name: "dnsmasq-veth", address: dnsmasqAddress, namespaces: slices.Repeat([]namespace{plainClient}, dnsClientCount),
			processIDs: map[string][]int{"dnsmasq": {plainServer.startDnsmasq()}},
		},
	} {
		variant.network, variant.address = cmp.Or(variant.network, "udp"), cmp.Or(variant.address, ipv4Resolver)+":53"
		if variant.nameFormat == "" {
			variant.nameFormat, variant.getSuffix = "name-%d.internal.", func(number int) []byte { return []byte{10, 0, 1, byte(number + 2)} }
		}
		if variant.namespaces == nil {
			variant.namespaces = namespaces
		}
		if variant.processIDs == nil {
			variant.processIDs = map[string][]int{"agent": agents, "gateway": gateways}
		}
		b.Run(variant.name+"/serial", func(b *testing.B) { variant.run(b, 1) })
		b.Run(variant.name+"/parallel", func(b *testing.B) { variant.run(b, dnsClientCount) })
	}
}
