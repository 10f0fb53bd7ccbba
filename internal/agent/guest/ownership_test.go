package guest

import (
	"bytes"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/insomniacslk/dhcp/dhcpv6"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv6"

	"fathom.example/fathom/internal/network/virtio"
)

var secondMAC, thirdMAC = MAC{2, 0, 0, 0, 0, 2}, MAC{2, 0, 0, 0, 0, 3}

// stationFixture is a link on which several stations can use one address.
type stationFixture struct {
	t       *testing.T
	link    *Link
	address netip.Addr
	// holders are the stations that answer probes for address.
	holders atomic.Value
}

func (f *stationFixture) setHolders(holders ...MAC) { f.holders.Store(holders) }

func runForEachFamily(t *testing.T, test func(t *testing.T, f *stationFixture)) {
	for _, address := range testPort.Addresses {
		t.Run(address.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, &stationFixture{t: t, link: newActiveLink(), address: address}) })
		})
	}
}

// sendFrame acts as the link's attachment and as the holders. It returns the replies to frame.
func (f *stationFixture) sendFrame(frame []byte) []Frame {
	var batch Batch
	f.link.Decode(frame, &batch)
	for _, probe := range batch.Probes {
		destination := MAC(decodeIndependently(f.t, probe).LinkLayer().LinkFlow().Dst().Raw())
		holders, _ := f.holders.Load().([]MAC)
		for _, holder := range holders {
			if isGroup := destination[0]&1 != 0; isGroup || destination == holder {
				f.answerQuery(holder)
			}
		}
	}
	if len(batch.DeferredFrames) > 0 {
		require.Empty(f.t, batch.Replies)
		time.Sleep(ProbeTimeout)
		return f.sendFrame(batch.DeferredFrames[0])
	}
	return batch.Replies
}

func (f *stationFixture) useAddress(mac MAC) {
	f.sendFrame(buildNeighborQuery(mac, f.address, f.address.Next()))
}

// answerQuery sends the answer of the station at mac to a query of the router.
func (f *stationFixture) answerQuery(mac MAC) {
	if f.address.Is6() {
		f.useAddress(mac)
		return
	}
	frame := buildNeighborQuery(mac, f.address, testPort.Routers[0])
	frame[bytes.Index(frame, arpPrefix)+len(arpPrefix)] = arpReply
	f.sendFrame(frame)
}

// requestLease reports whether the client at mac gets the address, and requires that this takes expectedDuration.
func (f *stationFixture) requestLease(mac MAC, expectedDuration time.Duration) bool {
	frame := buildDHCPv6Frame(dhcpv6.MessageTypeRequest, f.address.String())
	if f.address.Is4() {
		frame = buildDHCPv4Frame(dhcpv4.MessageTypeRequest, dhcpv4.WithOption(dhcpv4.OptRequestedIPAddress(f.address.AsSlice())))
	}
	startedAt := time.Now()
	body := decodeIndependently(f.t, f.sendFrame(setSourceMAC(frame, mac))[0]).TransportLayer().LayerPayload()
	require.Equal(f.t, expectedDuration, time.Since(startedAt))
	if f.address.Is4() {
		reply, err := dhcpv4.FromBytes(body)
		require.NoError(f.t, err)
		return reply.MessageType() == dhcpv4.MessageTypeAck
	}
	reply, err := dhcpv6.MessageFromBytes(body)
	require.NoError(f.t, err)
	return reply.Options.OneIANA().Options.OneAddress().ValidLifetime > 0
}

func (f *stationFixture) sendDiscovery(mac MAC) []Frame {
	if f.address.Is4() {
		return f.sendFrame(setSourceMAC(buildDHCPv4Frame(dhcpv4.MessageTypeDiscover), mac))
	}
	return f.sendFrame(setSourceMAC(buildDHCPv6Frame(dhcpv6.MessageTypeSolicit, f.address.String()), mac))
}

func (f *stationFixture) requireReceiver(expected MAC) {
	f.t.Helper()
	mac, isResolved := f.link.Neighbors.ResolveMAC(f.address)
	require.True(f.t, isResolved)
	require.Equal(f.t, expected, mac)
}

func TestSecondDHCPClientGetsNoAddressThatIsInUse(t *testing.T) {
	runForEachFamily(t, func(t *testing.T, f *stationFixture) {
		require.True(t, f.requestLease(guestMAC, 0))
		f.setHolders(guestMAC)
		for range 2 { // At first the guest has sent nothing from its address.
			require.Empty(t, f.sendDiscovery(secondMAC))
			require.False(t, f.requestLease(secondMAC, 0))
			f.requireReceiver(guestMAC)
			require.True(t, f.requestLease(guestMAC, 0))
			time.Sleep(time.Hour)
		}
	})
}

func TestSilentStationKeepsItsAddressFromTheFirstDHCPClient(t *testing.T) {
	runForEachFamily(t, func(t *testing.T, f *stationFixture) {
		f.setHolders(guestMAC)
		f.sendDiscovery(secondMAC)
		require.False(t, f.requestLease(secondMAC, ProbeTimeout))
		f.requireReceiver(guestMAC)
	})
}

func TestGuestThatReturnsWithAnotherMACGetsItsLease(t *testing.T) {
	runForEachFamily(t, func(t *testing.T, f *stationFixture) {
		f.useAddress(guestMAC)
		require.True(t, f.requestLease(secondMAC, ProbeTimeout))
		f.requireReceiver(secondMAC)
		require.NotEmpty(t, f.sendDiscovery(thirdMAC))
		require.True(t, f.requestLease(thirdMAC, 0))
		f.requireReceiver(thirdMAC)
	})
}

func TestGuestWithAnotherMACKeepsItsAddressFromAThirdStation(t *testing.T) {
	runForEachFamily(t, func(t *testing.T, f *stationFixture) {
		f.useAddress(guestMAC)
		f.setHolders(secondMAC)
		f.useAddress(secondMAC)
		f.requireReceiver(secondMAC)
		time.Sleep(time.Hour)
		require.False(t, f.requestLease(thirdMAC, ProbeTimeout))
		f.requireReceiver(secondMAC)
	})
}

func TestOwnerKeepsItsPacketsUntilItStopsAnswering(t *testing.T) {
	runForEachFamily(t, func(_ *testing.T, f *stationFixture) {
		f.setHolders(secondMAC, guestMAC)
		f.useAddress(guestMAC)
		for range 20 {
			f.useAddress(secondMAC)
			f.requireReceiver(guestMAC)
			time.Sleep(ProbeTimeout)
		}
		f.setHolders(secondMAC)
		time.Sleep(confirmationLifetime)
		for _, expected := range []MAC{guestMAC, secondMAC} {
			f.useAddress(secondMAC)
			f.requireReceiver(expected)
			time.Sleep(ProbeTimeout)
		}
	})
}

func TestAnnouncementMovesAnAddressAtOnce(t *testing.T) {
	runForEachFamily(t, func(_ *testing.T, f *stationFixture) {
		f.setHolders(guestMAC, secondMAC)
		f.useAddress(guestMAC)
		f.useAddress(secondMAC)
		announcement := buildGuestFrame(virtio.Header{}, buildDiscoveryPacket(
			guestLocal, netip.IPv6LinkLocalAllNodes(), ipv6.ICMPTypeNeighborAdvertisement, neighborFlagOverride, f.address.AsSlice()))
		if f.address.Is4() {
			announcement = buildNeighborQuery(secondMAC, f.address, f.address)
		}
		f.sendFrame(setSourceMAC(announcement, secondMAC))
		f.requireReceiver(secondMAC)
		f.useAddress(guestMAC)
		f.requireReceiver(secondMAC)
	})
}

func TestDHCPv6LeasesTheAddressesThatNoOtherStationHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &stationFixture{t: t, link: new(Link), address: guestIPv6}
		f.setHolders(guestMAC)
		f.link.SetPort(buildPort("fd00::10/64", "fd00::11/64"))
		f.useAddress(guestMAC)
		reply, err := dhcpv6.MessageFromBytes(decodeIndependently(t, f.sendDiscovery(secondMAC)[0]).TransportLayer().LayerPayload())
		require.NoError(t, err)
		isValid := map[string]bool{}
		for _, address := range reply.Options.OneIANA().Options.Addresses() {
			isValid[address.IPv6Addr.String()] = address.ValidLifetime > 0
		}
		require.Equal(t, map[string]bool{"fd00::10": false, "fd00::11": true}, isValid)
	})
}

func TestLeaseIsReservedWhileItsClientConfiguresIt(t *testing.T) {
	for name, checkCount := range map[string]int{"slow script": 0, "conflict detection": 3} {
		t.Run(name, func(t *testing.T) {
			runForEachFamily(t, func(t *testing.T, f *stationFixture) {
				require.True(t, f.requestLease(guestMAC, 0))
				isConfigured := make(chan struct{})
				go func() {
					defer close(isConfigured)
					time.Sleep(time.Second)
					for range checkCount { // These are the longest intervals of RFC 5227.
						f.sendFrame(buildNeighborQuery(guestMAC, netip.PrefixFrom(f.address, 0).Masked().Addr(), f.address))
						time.Sleep(2 * time.Second)
					}
					f.setHolders(guestMAC)
				}()
				replies := f.sendDiscovery(secondMAC)
				<-isConfigured
				require.Empty(t, replies)
				f.requireReceiver(guestMAC)
			})
		})
	}
}

// Linux answers an ARP request on each interface that receives it, such as a macvlan interface and its parent. After a
// restart the agent knows only these answers, and the first may come from the interface without the address.
func TestFirstARPReplyDoesNotTakeTheAddressFromAnotherInterface(t *testing.T) {
	for _, hasSentPacket := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := &stationFixture{t: t, link: newActiveLink(), address: guestIPv4}
			f.setHolders(secondMAC, guestMAC)
			f.answerQuery(secondMAC)
			if hasSentPacket {
				f.useAddress(guestMAC)
				f.requireReceiver(guestMAC)
			} else {
				f.answerQuery(guestMAC)
			}
			require.True(t, f.requestLease(guestMAC, 0))
			f.answerQuery(secondMAC)
			f.requireReceiver(guestMAC)
			require.Empty(t, f.sendDiscovery(thirdMAC))
		})
	}
}

func TestOwnershipFollowsAReplacedMAC(t *testing.T) {
	runForEachFamily(t, func(t *testing.T, f *stationFixture) {
		f.useAddress(guestMAC)
		f.link.Neighbors.ReplaceMAC(guestMAC, secondMAC)
		require.True(t, f.requestLease(secondMAC, 0))
	})
}
