package e2e

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/history"
)

// addressFamily holds the prefixes that all tenants of one IP version use.
type addressFamily struct {
	subnet, defaultPrefix string
	// externalPrefix is outside subnet, and contains externalAddress and the 131,072 addresses after it.
	externalPrefix, externalAddress string
}

var (
	ipv4 = addressFamily{"10.0.0.0/16", "0.0.0.0/0", "172.16.0.0/12", "172.16.0.1"}
	ipv6 = addressFamily{"fd00::/64", "::/0", "2001:db8::/32", "2001:db8::1"}
)

// getAddress returns the address at offset in the subnet.
func (f addressFamily) getAddress(offset uint32) string {
	return history.GetDestination(netip.MustParsePrefix(f.subnet).Addr(), offset+1, offset).String()
}

// packetPath is one way for packets to travel between a client and a server.
type packetPath struct {
	name string
	// path is selected by the rate of the flows.
	path      history.Path
	isOneHost bool
	addressFamily
}

var (
	gatewayPath = packetPath{"gateway", history.PathGateway, false, ipv4}
	directPath  = packetPath{"direct", history.PathDirect, false, ipv4}
	packetPaths = []packetPath{
		gatewayPath,
		directPath,
		{"one-host-gateway", history.PathGateway, true, ipv4},
		{"one-host-direct", history.PathDirect, true, ipv4},
		{"gateway-ipv6", history.PathGateway, false, ipv6},
		{"direct-ipv6", history.PathDirect, false, ipv6},
	}
)

// placement assigns hosts to a packetPath. clientHost is in simhost-1, and the other hosts are
// in simhost-2 unless serverHost is clientHost.
type placement struct {
	packetPath
	clientHost, serverHost, spareHost uint32
}

// newPlacement returns hosts that no other index shares.
func (c *cluster) newPlacement(index int, path packetPath) placement {
	hosts := placement{
		packetPath: path,
		clientHost: uint32(1 + index),
		serverHost: uint32(c.CountHosts()/2 + 1 + 2*index),
	}
	hosts.spareHost = hosts.serverHost + 1
	if path.isOneHost {
		hosts.serverHost = hosts.clientHost
	}
	return hosts
}

// tenant has the ports "client" and "server", each tagged with its name. All tenants use the same addresses.
type tenant struct {
	*cluster
	placement
	id             uint64
	name           string
	client, server *fathomv1.Port
}

// runOnEachPath starts a cluster, and runs test concurrently with one tenant for each of packetPaths.
func runOnEachPath(t *testing.T, test func(*testing.T, *tenant)) {
	c := startCluster(t, devcluster.Size{})
	c.waitUntilHostsAreTracked()
	var subtests sync.WaitGroup
	for index, path := range packetPaths {
		subtests.Go(func() {
			t.Run(path.name, func(t *testing.T) {
				test(t, c.bindTo(t).createTenant(path.name, c.newPlacement(index, path)))
			})
		})
	}
	subtests.Wait()
}

// createTenant creates a tenant with its two ports and operations in one write, and waits until that is in force.
func (c *cluster) createTenant(name string, hosts placement, operations ...*fathomv1.Operation) *tenant {
	c.t.Helper()
	n := &tenant{cluster: c, placement: hosts, name: name}
	response := n.enforce(append([]*fathomv1.Operation{
		newTenantCreation(hosts.subnet),
		newPortCreation("client", hosts.clientHost, hosts.getAddress(10)),
		newPortCreation("server", hosts.serverHost, hosts.getAddress(20)),
	}, operations...)...)
	n.client = response.Results[1].GetPort()
	n.server = response.Results[2].GetPort()
	return n
}

// tryWrite makes one write through api, and records it.
func (n *tenant) tryWrite(api *client.Client, operations ...*fathomv1.Operation) (*fathomv1.WriteResponse, error) {
	record := &simv1.Write{
		RequestId:  client.NewRequestID(),
		InvokeTime: history.Now(),
		TenantId:   n.id,
		Operations: operations,
	}
	response, err := api.Write(context.Background(), &fathomv1.WriteRequest{
		Tenant:     n.name,
		RequestId:  record.RequestId,
		Operations: operations,
	})
	switch record.ReturnTime = history.Now(); {
	case err == nil:
		record.Outcome = simv1.Outcome_OUTCOME_SAVED
		record.TenantId = response.TenantId
		record.Version = response.Version
		record.Results = response.Results
	case errors.Is(err, client.ErrNotSaved):
		record.Outcome = simv1.Outcome_OUTCOME_NOT_SAVED
	default:
		record.Outcome = simv1.Outcome_OUTCOME_UNKNOWN
	}
	n.recording.AddWrite(record)
	return response, err
}

func (n *tenant) write(operations ...*fathomv1.Operation) *fathomv1.WriteResponse {
	n.t.Helper()
	response, err := n.tryWrite(n.api, operations...)
	require.NoError(n.t, err)
	if n.id == 0 {
		n.id = response.TenantId
	}
	return response
}

// enforce writes operations and waits until they are in force everywhere.
func (n *tenant) enforce(operations ...*fathomv1.Operation) *fathomv1.WriteResponse {
	n.t.Helper()
	response := n.write(operations...)
	n.waitUntilInForce(response)
	return response
}

// bootVM creates a port, and waits only for the gateways and its host.
func (n *tenant) bootVM(creation *fathomv1.Operation) *fathomv1.Port {
	n.t.Helper()
	response := n.write(creation)
	n.waitUntilInForce(response, creation.GetCreatePort().Name)
	return response.Results[0].GetPort()
}

// newFlow describes an echoed TCP flow at a rate that selects the tenant's path.
func (n *tenant) newFlow(sender *fathomv1.Port, destinationAddress string, destinationPort uint32) *simv1.Flow {
	definition := &simv1.Flow{
		Host: parseHostName(sender.Host), PortId: sender.Id, Protocol: simv1.Protocol_PROTOCOL_TCP, Echo: true,
		SourceAddress:      sender.Addresses[0],
		SourcePort:         40000,
		DestinationAddress: destinationAddress,
		DestinationPort:    destinationPort,
		PacketsPerSecond:   100,
	}
	if n.path == history.PathDirect {
		definition.PacketsPerSecond = 200
		definition.Size = 1200
	}
	return definition
}

// newServerFlow describes a flow from the client to the server.
func (n *tenant) newServerFlow(destinationPort uint32) *simv1.Flow {
	return n.newFlow(n.client, n.server.Addresses[0], destinationPort)
}

// openConnection starts a flow from the client to the server, and waits until it is on the tenant's path.
func (n *tenant) openConnection(destinationPort uint32) *flow {
	n.t.Helper()
	connection := n.startFlow(n.newServerFlow(destinationPort))
	connection.waitForPath(n.server, n.path)
	return connection
}
