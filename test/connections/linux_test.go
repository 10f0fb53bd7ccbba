//go:build !race

package connections

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

// startLinuxTracker moves the calling goroutine into a new namespace, which ends with it. The kernel tracks a packet within
// the call of the returned function, and routes it back to a device that nobody reads.
func startLinuxTracker(t *testing.T) (trackPacket func(data []byte)) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("the comparison with Linux needs CAP_SYS_ADMIN to create a namespace: %v", err)
	}
	device := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: "guest"}, Mode: netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true}
	require.NoError(t, netlink.LinkAdd(device))
	t.Cleanup(func() { device.Fds[0].Close() })
	output, err := exec.CommandContext(t.Context(), "sh", "-ec", `cd /proc/sys/net/ipv4
		echo 1 > ip_forward
		echo 0 | tee conf/*/rp_filter conf/*/send_redirects
		ip link set guest up
		ip route add default dev guest
		nft 'table ip filter { chain forward { type filter hook forward priority 0; ct state new accept; }; }'`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return func(data []byte) {
		_, err := device.Fds[0].Write(data)
		require.NoError(t, err)
	}
}

// endpoints has a connection's end at the observed guest, and then its other end.
type endpoints [2]netip.AddrPort

// listOpenInLinux returns the connections that Linux would keep for longer than the timeout of a closed one. Linux takes a
// retransmitted FIN for that of the other end, so finSenders corrects the states after a second FIN.
func listOpenInLinux(t *testing.T, guest netip.Addr, finSenders map[endpoints]map[netip.Addr]bool) map[endpoints]bool {
	flows, err := netlink.ConntrackTableList(netlink.ConntrackTable, netlink.FAMILY_V4)
	require.NoError(t, err)
	isOpen := map[endpoints]bool{}
	for _, flow := range flows {
		source := netip.AddrPortFrom(netip.AddrFrom4([4]byte(flow.Forward.SrcIP.To4())), flow.Forward.SrcPort)
		destination := netip.AddrPortFrom(netip.AddrFrom4([4]byte(flow.Forward.DstIP.To4())), flow.Forward.DstPort)
		if source.Addr() != guest {
			source, destination = destination, source
		}
		switch flow.ProtoInfo.(*netlink.ProtoInfoTCP).State {
		case nl.TCP_CONNTRACK_ESTABLISHED, nl.TCP_CONNTRACK_FIN_WAIT, nl.TCP_CONNTRACK_CLOSE_WAIT:
			isOpen[endpoints{source, destination}] = true
		case nl.TCP_CONNTRACK_LAST_ACK, nl.TCP_CONNTRACK_TIME_WAIT:
			isOpen[endpoints{source, destination}] = len(finSenders[endpoints{source, destination}]) == 1
		}
	}
	return isOpen
}

// listOpenInFathom returns the saved connections that both ends have acknowledged, and that have neither a valid RST nor two FINs.
func (p *port) listOpenInFathom() map[endpoints]bool {
	const validReset, bothAcknowledged, bothFinished = 0x20, 0x22, 0x44
	isOpen := map[endpoints]bool{}
	for _, saved := range p.host.connections.List() {
		record := &saved.Record
		if !isExtension(record) && record[1]&validReset == 0 && record[2]&bothAcknowledged == bothAcknowledged && record[2]&bothFinished != bothFinished {
			remote := netip.AddrPortFrom(netip.AddrFrom4([4]byte(record[32:])), binary.BigEndian.Uint16(record[38:]))
			isOpen[endpoints{netip.AddrPortFrom(p.Address, binary.BigEndian.Uint16(record[36:])), remote}] = true
		}
	}
	return isOpen
}

// TestClosesEqualThoseOfLinux gives Linux's conntrack each packet that a host exchanges with one guest. After each pause of a
// connection, both must agree on whether it is open.
func TestClosesEqualThoseOfLinux(t *testing.T) {
	const pauseDuration = 500 * time.Millisecond
	for name, kind := range map[string]connectionKind{"client": toOutside, "server": toBackend} {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprintf("%s/seed %d", name, seed), func(t *testing.T) {
				trackPacket := startLinuxTracker(t)
				r := newRun(t, seed)
				observed := map[string]*port{"client": r.client, "server": r.backends[0]}[name]
				activeAt, counts := map[endpoints]time.Duration{}, map[bool]int{}
				finSenders := map[endpoints]map[netip.Addr]bool{}
				observed.observePacket = func(data []byte) {
					var info packet.Info
					require.NoError(t, info.Parse(data))
					source, destination := netip.AddrPortFrom(info.Source, info.SourcePort), netip.AddrPortFrom(info.Destination, info.DestinationPort)
					if info.Source != observed.Address {
						source, destination = destination, source
					}
					connection := endpoints{source, destination}
					activeAt[connection] = r.now
					if info.TCPFlags&packet.TCPSyn != 0 || finSenders[connection] == nil {
						finSenders[connection] = map[netip.Addr]bool{}
					}
					if info.TCPFlags&packet.TCPFin != 0 {
						finSenders[connection][info.Source] = true
					}
					trackPacket(data)
				}
				r.repeatUntil(r.now+activeDuration, time.Second, func() {
					expected, actual := listOpenInLinux(t, observed.Address, finSenders), observed.listOpenInFathom()
					for connection, lastAt := range activeAt {
						if r.now-lastAt < pauseDuration {
							continue
						}
						if counts[expected[connection]]++; expected[connection] != actual[connection] {
							r.recordViolation("%v is open in Linux: %t, in Fathom: %t", connection, expected[connection], actual[connection])
						}
						delete(activeAt, connection)
					}
				})
				r.runScenario(scenario{kinds: []connectionKind{kind}}, seed%2 == 0)
				require.Empty(t, r.violations)
				require.Greater(t, min(counts[false], counts[true]), 20)
			})
		}
	}
}
