//go:build !race

package connections

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/gateway/gatewaytest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of each scenario")
	seedCount = flag.Uint64("seeds", 4, "number of seeds of each scenario")
	isTraced  = flag.Bool("packets", false, "print each packet and change; use with -run")
)

const (
	activeDuration = 2 * time.Minute
	// expiryDuration exceeds the stacks' retransmissions, the timeouts of ended connections and the retention of a handoff.
	expiryDuration = 15 * time.Minute
	// maxOpenCount limits the open connections of one kind to a fraction of the NAT block.
	maxOpenCount = natPortCount / 2
)

var (
	toPublicBalancer      = connectionKind{isFromOutside: true, server: publicBalancerAddress, sourcePortCount: 12}
	toInternalBalancer    = connectionKind{server: internalBalancerAddress, sourcePortCount: 8}
	toInternalBalancerUDP = connectionKind{isUDP: true, server: internalBalancerAddress, sourcePortCount: 4}
	toBackend             = connectionKind{sourcePortCount: 8}
	toBackendUDP          = connectionKind{isUDP: true, sourcePortCount: 4}
	toOutside             = connectionKind{server: outsideAddress, sourcePortCount: 8 * natPortCount}
	toOutsideUDP          = connectionKind{isUDP: true, server: outsideAddress, sourcePortCount: 1000}
)

type scenario struct {
	kinds   []connectionKind
	changes []func(*run)
}

// Each scenario but the last isolates one invariant of journal/decisions/connection-identity.md.
var scenarios = map[string]scenario{
	"stale entries": {[]connectionKind{toPublicBalancer}, []func(*run){(*run).toggleDraining, (*run).restartAgent}},
	"changed settings": {
		[]connectionKind{toInternalBalancer, toInternalBalancerUDP, toBackend, toBackendUDP, toOutside},
		[]func(*run){(*run).toggleTag, (*run).togglePublicAddress},
	},
	"closes":             {[]connectionKind{toOutside}, []func(*run){(*run).attemptDeniedConnections}},
	"restarts and moves": {[]connectionKind{toOutside, toOutsideUDP}, []func(*run){(*run).restartAgent, (*run).moveRandomPort}},
	"everything": {
		[]connectionKind{toPublicBalancer, toInternalBalancer, toInternalBalancerUDP, toBackend, toBackendUDP, toOutside, toOutsideUDP},
		[]func(*run){(*run).toggleDraining, (*run).toggleTag, (*run).togglePublicAddress, (*run).restartAgent, (*run).moveRandomPort},
	},
}

type run struct {
	*network
	connections      []*connection
	addressChangedAt time.Duration
	// endedByChange has the server's address and the client's port of each such connection.
	endedByChange map[netip.AddrPort]bool
	responseCount int
	violations    []string
}

func drawElement[T any](n *network, elements ...T) T { return elements[n.random.IntN(len(elements))] }

func (r *run) recordViolation(format string, arguments ...any) {
	r.violations = append(r.violations, fmt.Sprintf("%v: ", r.now)+fmt.Sprintf(format, arguments...))
}

func (r *run) toggleDraining() {
	p := drawElement(r.network, r.backends...)
	p.isDraining = !p.isDraining
	r.commitPort(p)
}

// toggleTag leaves the first backend in the load balancers.
func (r *run) toggleTag() {
	p := drawElement(r.network, r.backends[1:]...)
	if p.isBackend = !p.isBackend; !p.isBackend {
		p.removedAt = r.now
	}
	r.commitPort(p)
}

func (r *run) togglePublicAddress() {
	if r.client.hasPublicAddress = !r.client.hasPublicAddress; !r.client.hasPublicAddress {
		r.client.removedAt = r.now
	}
	r.addressChangedAt = r.now
	r.commitPort(r.client)
}

// attemptDeniedConnections abandons some SYNs of the client while a rule denies them.
func (r *run) attemptDeniedConnections() {
	const ruleID = tenantID + 12<<8
	r.state.Commit(tenantID, gatewaytest.PutRule(&statev1.Rule{Id: ruleID, Egress: true, Deny: true, RemoteExternal: true}))
	for range natPortCount / 4 {
		if attempt, err := r.client.guest.bindSocket(tcp.ProtocolNumber, uint16(50000+r.random.IntN(10000))); err == nil {
			_ = attempt.Connect(tcpip.FullAddress{Addr: tcpip.AddrFrom4(outsideAddress.As4()), Port: servicePort})
			// Linux sends nothing when it closes a socket that is still connecting.
			r.client.guest.isMuted = true
			attempt.Close()
			r.client.guest.isMuted = false
		}
	}
	r.AfterFunc(guestDelay+2*underlayDelay, func() {
		r.state.Commit(tenantID, &statev1.Mutation{Kind: &statev1.Mutation_DeleteRuleId{DeleteRuleId: ruleID}})
	})
}

// restartAgent is a crash. The agent is back before the next change, and at once in a run without loss.
func (r *run) restartAgent() {
	h := drawElement(r.network, r.listPorts()...).host
	if *isTraced {
		fmt.Printf("%v crash of host %v\n", r.now, h.address)
	}
	h.machine = nil
	if r.lossRate == 0 {
		h.startAgent()
	} else {
		r.AfterFunc(drawElement(r.network, 100*time.Millisecond, 900*time.Millisecond), h.startAgent)
	}
}

func (r *run) moveRandomPort() {
	p := drawElement(r.network, r.listPorts()...)
	r.movePort(p, drawElement(r.network, slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h == p.host })...))
}

// repeatUntil calls action until end, after pauses of one to two intervals.
func (r *run) repeatUntil(end, interval time.Duration, action func()) {
	r.AfterFunc(interval+time.Duration(r.random.Int64N(int64(interval))), func() {
		if r.now < end {
			action()
			r.repeatUntil(end, interval, action)
		}
	})
}

// isExempt reports whether a record is an extension, or of a connection that a change has ended. Its host may not have seen the
// end of the sockets.
func (r *run) isExempt(record *conntrack.Record) bool {
	isEnded := func(addressOffset, portOffset int) bool {
		return r.endedByChange[netip.AddrPortFrom(netip.AddrFrom4([4]byte(record[addressOffset:])), binary.BigEndian.Uint16(record[portOffset:]))]
	}
	return isExtension(record) || isEnded(16, 38) || isEnded(32, 36)
}

func isExtension(record *conntrack.Record) bool {
	return binary.BigEndian.Uint32(record[48:]) == math.MaxUint32
}

func newRun(t *testing.T, seed uint64) *run {
	return &run{network: newNetwork(t, seed), endedByChange: map[netip.AddrPort]bool{}}
}

// runSeed loses packets if seed is even.
func runSeed(t *testing.T, selected scenario, seed uint64) *run {
	r := newRun(t, seed)
	r.runScenario(selected, seed%2 == 0)
	return r
}

func (r *run) runScenario(selected scenario, hasLoss bool) {
	closers := []func(){r.outside.startServers()}
	for _, p := range r.backends {
		closers = append(closers, p.guest.startServers())
	}
	end := r.now + activeDuration
	for _, kind := range selected.kinds {
		r.repeatUntil(end, 200*time.Millisecond, func() {
			others := slices.DeleteFunc(slices.Clone(r.connections), func(c *connection) bool {
				return c.isUDP != kind.isUDP || c.server != kind.server
			})
			if len(others) < maxOpenCount {
				r.openConnection(kind)
			}
		})
	}
	if len(selected.changes) > 0 {
		r.repeatUntil(end, time.Second, func() { drawElement(r.network, selected.changes...)(r) })
	}
	if hasLoss {
		r.lossRate = 0.02
	}
	r.runFor(activeDuration)
	r.lossRate = 0
	r.runFor(3 * responseTimeout)
	require.Empty(r.t, r.connections, "connections of the workload are still open")
	for _, closeConnections := range closers {
		closeConnections()
	}
	r.runFor(expiryDuration)
	for _, h := range r.hosts {
		for _, saved := range h.connections.List() {
			if !r.isExempt(&saved.Record) {
				r.recordViolation("host %v keeps a record of port %#x after all sockets have closed: %x", h.address, saved.Owner.PortID, saved.Record)
			}
		}
	}
}

func TestConnectionsSurviveChangesAndLeaveNoEntries(t *testing.T) {
	for name, selected := range scenarios {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprintf("%s/seed %d", name, seed), func(t *testing.T) {
				r := runSeed(t, selected, seed)
				for _, violation := range r.violations {
					t.Error(violation)
				}
				require.Greater(t, r.responseCount, 200)
			})
		}
	}
}

func TestSeedDeterminesARun(t *testing.T) {
	first, second := runSeed(t, scenarios["everything"], 2), runSeed(t, scenarios["everything"], 2)
	require.Equal(t, first.responseCount, second.responseCount)
	require.Equal(t, first.random.Uint64(), second.random.Uint64())
}
