package firewall

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestVerdictsEqualThoseOfNftables")
	seedCount = flag.Uint64("seeds", 8, "the number of seeds of TestVerdictsEqualThoseOfNftables")
)

const (
	ruleSetsPerSeed      = 12
	conversationsPerSeed = 40
	stepsPerRuleSet      = 400
)

var servicePorts = []uint16{53, 443, 500}

// conversation is a connection between two well-behaved ends, which answer only what they have received.
type conversation struct {
	client, server *socket
	// script holds the remaining TCP flags, which the client and the server send in turn. Its last elements close the
	// connection. Other protocols use only its length.
	script []uint8
	// isMidStream is true for a TCP connection whose handshake no firewall has seen.
	isMidStream bool
	// deliveredCount is the number of the script's packets that were delivered.
	deliveredCount int
	history        []string
}

// comparison sends the same packets through Fathom and through Linux.
type comparison struct {
	*network
	linux          *linuxFirewall
	random         *rand.Rand
	rules          []rule
	lastPortNumber uint16
	usedESPPairs   map[[2]netip.Addr]bool
	counts         map[string]int
}

func drawElement[T any](c *comparison, elements ...T) T {
	return elements[c.random.IntN(len(elements))]
}

func (c *comparison) changeRules() {
	c.rules = slices.DeleteFunc(c.rules, func(rule) bool { return c.random.IntN(3) == 0 })
	for range 1 + c.random.IntN(4) {
		added := rule{
			isEgress: c.random.IntN(4) == 0, isDeny: c.random.IntN(3) == 0, priority: c.random.Uint32N(4),
			protocol: drawElement(c, 0, 0, tcp, tcp, udp, esp, packet.GetICMPProtocol(c.subnet.Addr())),
			target:   drawElement(c, nil, c.client, c.server, c.firstRouter),
		}
		if added.protocol == tcp || added.protocol == udp {
			added.port = drawElement(c, 0, drawElement(c, servicePorts...))
		}
		clientPrefix := netip.PrefixFrom(c.client.Address, c.client.Address.BitLen())
		added.remote = drawElement(c, netip.Prefix{}, netip.Prefix{}, c.subnet, c.outside, clientPrefix)
		c.rules = append(c.rules, added)
	}
	c.setRules(c.rules...)
	c.linux.setRules(c.rules...)
}

func (c *comparison) drawSocket(portNumber uint16) *socket {
	return drawElement(c, c.client.bind(portNumber), c.server.bind(portNumber), c.bindOutside(portNumber),
		c.secondRouter.bind(portNumber))
}

func (c *comparison) drawConversation() *conversation {
	c.lastPortNumber++
	protocol := drawElement(c, tcp, tcp, tcp, udp, udp, esp, packet.GetICMPProtocol(c.subnet.Addr()))
	client, server := pairSockets(protocol, c.drawSocket(c.lastPortNumber),
		c.drawSocket(drawElement(c, servicePorts...)))
	addresses := [2]netip.Addr{client.address.Addr(), server.address.Addr()}
	slices.SortFunc(addresses[:], netip.Addr.Compare)
	if client.port == server.port || protocol == esp && c.usedESPPairs[addresses] {
		return c.drawConversation()
	}
	c.usedESPPairs[addresses] = c.usedESPPairs[addresses] || protocol == esp
	drawn := &conversation{client: client, server: server, isMidStream: protocol == tcp && c.random.IntN(4) == 0}
	if !drawn.isMidStream {
		drawn.script = []uint8{syn, synACK}
	}
	drawn.script = append(drawn.script, slices.Repeat([]uint8{ack}, 2+c.random.IntN(12))...)
	drawn.script = append(drawn.script, drawElement(c, []uint8{rstACK}, []uint8{finACK, finACK},
		[]uint8{finACK, ack})...)
	if !drawn.isMidStream && c.random.IntN(10) == 0 {
		drawn.script = []uint8{syn, rstACK}
	}
	return drawn
}

// compare sends one datagram both ways, and returns whether both deliver it. stricterCase, if not empty, names the
// documented case in which Fathom may drop a datagram that Linux delivers.
func (c *comparison) compare(talk *conversation, kind string, sent transmission, stricterCase string) bool {
	expected := c.linux.findReceiver(sent)
	receivers := c.sendPackets(sent.sender, sent.packets...)
	talk.history = append(talk.history, fmt.Sprintf("%s from port %d: Linux delivers: %t, Fathom: %d packets",
		kind, sent.sender.tag, expected != nil, len(receivers)))
	switch {
	case expected == nil && len(receivers) == 0:
		c.counts["dropped "+kind]++
	case slices.Equal(receivers, slices.Repeat([]*port{expected}, len(sent.packets))):
		c.counts["delivered "+kind]++
		return true
	case len(receivers) == 0 && stricterCase != "":
		c.counts["stricter: "+stricterCase]++
		talk.script = nil // The two firewalls have now seen different conversations.
	default:
		require.Failf(c.t, "the verdicts differ", "protocol %d from %s to %s, mid-stream: %t, with the rules %+v:\n%s",
			talk.client.protocol, talk.client.address, talk.server.address, talk.isMidStream, c.rules,
			strings.Join(talk.history, "\n"))
	}
	return false
}

// findGuessCase returns the stricter case of a mid-stream connection if a deny rule can match it.
func (c *comparison) findGuessCase(talk *conversation) string {
	canDeny := func(r rule) bool { return r.isDeny && (r.protocol == 0 || r.protocol == tcp) }
	if talk.isMidStream && slices.ContainsFunc(c.rules, canDeny) {
		return "a guess overrides no deny rule"
	}
	return ""
}

func (c *comparison) sendNextPacket(talk *conversation) {
	sender := []*socket{talk.client, talk.server}[talk.deliveredCount%2]
	attempt := *sender
	kind := fmt.Sprint("protocol ", sender.protocol)
	var sent transmission
	switch {
	case sender.protocol == tcp && talk.script[0] != ack:
		kind = fmt.Sprintf("TCP flags %#x", talk.script[0])
		sent = attempt.buildSegment(talk.script[0])
	case c.random.IntN(4) == 0:
		kind = "fragments"
		sent = attempt.buildFragments(uint16(c.random.Uint32()))
		c.random.Shuffle(2, func(i, j int) { sent.packets[i], sent.packets[j] = sent.packets[j], sent.packets[i] })
	default:
		sent = attempt.buildData()
	}
	var stricterCase string
	if sender == talk.server {
		stricterCase = c.findGuessCase(talk)
	}
	if c.compare(talk, kind, sent, stricterCase) {
		*sender = attempt
		talk.script = talk.script[1:]
		talk.deliveredCount++
	} else if c.random.IntN(4) == 0 {
		talk.script = nil
	}
}

// sendError sends an ICMP error about a packet that has been delivered, or about a connection that does not exist.
func (c *comparison) sendError(talk *conversation) {
	index := c.random.IntN(2)
	receiver := *[]*socket{talk.client, talk.server}[index]
	kind := "related error"
	if talk.deliveredCount <= index {
		kind = "unrelated error"
		receiver.protocol = udp
		receiver.address = netip.AddrPortFrom(receiver.address.Addr(), 9)
	}
	sent := drawElement(c, receiver.buildPeerError(), receiver.buildErrorFrom(c.firstRouter),
		receiver.buildErrorFrom(c.client))
	if sent.sender == receiver.port {
		return
	}
	stricterCase := c.findGuessCase(talk)
	deniesEgress := func(r rule) bool { return r.isDeny && r.isEgress && (r.target == nil || r.target == sent.sender) }
	if sent.sender != receiver.peer.port && slices.ContainsFunc(c.rules, deniesEgress) {
		stricterCase = "a third party's egress rules apply to its errors"
	}
	c.compare(talk, kind, sent, stricterCase)
}

// sendUnsolicited sends a packet that looks like a reply, to a port number that has sent nothing.
func (c *comparison) sendUnsolicited(talk *conversation) {
	client := *talk.client
	server := *talk.server
	c.lastPortNumber++
	client.address = netip.AddrPortFrom(client.address.Addr(), c.lastPortNumber)
	server.peer = &client
	switch server.protocol {
	case esp:
	case tcp:
		c.compare(talk, "unsolicited", server.buildSegment(drawElement(c, synACK, ack, finACK, rstACK)), "")
	default:
		c.compare(talk, "unsolicited", server.buildData(), "")
	}
}

// fillTables makes the client send SYNs until its table and the server's are full. Linux has room for all of them.
func (c *comparison) fillTables() {
	for range 2 * connectionLimit {
		c.lastPortNumber++
		client, _ := pairSockets(tcp, c.client.bind(c.lastPortNumber), c.server.bind(443))
		c.sendPackets(c.client, client.buildSegment(syn).packets...)
	}
}

func (c *comparison) run() {
	conversations := make([]*conversation, conversationsPerSeed)
	for index := range ruleSetsPerSeed {
		c.changeRules()
		if index == ruleSetsPerSeed/2 {
			// A full table may evict the conversations that have not been answered yet.
			for _, talk := range conversations {
				if talk != nil && talk.deliveredCount < 3 {
					talk.script = nil
				}
			}
			c.fillTables()
		}
		for range stepsPerRuleSet {
			talk := &conversations[c.random.IntN(len(conversations))]
			if *talk == nil || len((*talk).script) == 0 {
				*talk = c.drawConversation()
			}
			drawElement(c, c.sendNextPacket, c.sendNextPacket, c.sendNextPacket, c.sendNextPacket, c.sendError,
				c.sendUnsolicited)(*talk)
		}
	}
}

// TestVerdictsEqualThoseOfNftables runs seeded conversations under changing rules. docs/network-model.md lists the
// cases in which the verdicts may differ.
func TestVerdictsEqualThoseOfNftables(t *testing.T) {
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			n := newNetwork(t, families[seed%2])
			c := &comparison{
				network: n, linux: startLinuxFirewall(n), random: rand.New(rand.NewPCG(seed, 0)),
				lastPortNumber: 1024, usedESPPairs: map[[2]netip.Addr]bool{}, counts: counts,
			}
			c.run()
			require.Positive(t, counts["delivered related error"])
			require.Positive(t, counts["dropped related error"])
		})
	}
	t.Log(counts)
}
