//go:build soak

package guest

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/stretchr/testify/assert"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// uplinkOpeningTime is the time from the return of the controllers' quorum until a closed uplink forwards again.
const uplinkOpeningTime = 3 * time.Second

// uplinkProbe sends datagrams through one uplink by a static route, whether or not that announces the pools.
type uplinkProbe struct {
	outside     *outside
	index       int
	gatewayName string
	// guest receives them. It is of the tenant "other", and has the private address and the tag of one of acme's backends.
	guest    *backend
	stream   datagramStream
	receiver *streamReceiver

	isClosed bool
	// sentCountAtClosure is valid while isClosed is true.
	sentCountAtClosure uint64
}

func (r *serviceRecord) startUplinkProbe(o *outside, index int) *uplinkProbe {
	c := o.cluster
	g := c.hosts[0].createGuest("other", 0, 11+index)
	g.attachNamespace()
	c.runFathom("port update %s --tenant other --tag web", g.name)
	address := g.givePublicAddresses()[0]
	o.run("ip route add %s via 192.0.2.%d", address, 4*index+2)
	probe := &uplinkProbe{outside: o, index: index, gatewayName: c.ListNames(inventory.Gateway)[index], guest: g.startServers(), receiver: g.receiveStream()}
	socket := openIn(o.namespace, func() (net.PacketConn, error) { return net.ListenPacket("udp", ":0") })
	target := net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, streamPort))
	r.startPeriodically(requestInterval, func() {
		_, _ = socket.WriteTo(binary.BigEndian.AppendUint64(nil, probe.stream.sentCount.Add(1)), target) // The receiver detects a loss.
	})
	probe.receiver.waitForNewDatagram(&probe.stream)
	return probe
}

// recordClosure follows the exit of the uplink's gateway.
func (p *uplinkProbe) recordClosure() {
	if !p.isClosed {
		p.isClosed, p.sentCountAtClosure = true, p.stream.sentCount.Load()
	}
}

// verifyClosed asserts that the uplink has forwarded no datagram since recordClosure, and announces no pool.
func (p *uplinkProbe) verifyClosed() {
	t := p.outside.t
	assert.Greater(t, p.stream.sentCount.Load(), p.sentCountAtClosure)
	assert.LessOrEqual(t, p.receiver.highestNumber.Load(), p.sentCountAtClosure, "%s forwards without a quorum", p.gatewayName)
	routes := p.outside.uplinks[p.index].run("ip route show table all; ip -6 route show table all")
	for _, pool := range []string{ipv4Pool, ipv6Pool} {
		assert.NotContains(t, routes, pool, "%s announces a pool without a quorum", p.gatewayName)
	}
}

// verifyOpening returns when the uplink forwards, and asserts that this is within uplinkOpeningTime after quorumTime.
func (p *uplinkProbe) verifyOpening(quorumTime time.Time) {
	p.receiver.waitForNewDatagram(&p.stream)
	p.isClosed = false
	delay := time.Since(quorumTime)
	description := fmt.Sprint(p.gatewayName, " has opened ", delay.Round(time.Millisecond), " after the quorum's return")
	p.outside.t.Log(description)
	assert.Less(p.outside.t, delay, uplinkOpeningTime, description)
}
