package guest

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"github.com/insomniacslk/dhcp/dhcpv6"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
)

func TestDHCPv6DoesNotExpandUnusedOptions(t *testing.T) {
	domains := &dhcpv6.OptionGeneric{
		OptionCode: dhcpv6.OptionDomainSearchList,
		OptionData: slices.Concat(bytes.Repeat([]byte{1, 'a'}, 100), []byte{0}, bytes.Repeat([]byte{0xc0, 0}, 100)),
	}
	address := &dhcpv6.OptIAAddress{IPv6Addr: guestIPv6.AsSlice()}
	address.Options.Add(domains)
	var withDomains, withAddress dhcpv6.OptIANA
	withDomains.Options.Add(domains)
	withAddress.Options.Add(address)
	for _, option := range []dhcpv6.Option{domains, &withDomains, &withAddress} {
		message := &dhcpv6.Message{MessageType: dhcpv6.MessageTypeInformationRequest}
		message.AddOption(option)
		frame := buildGuestFrame(offloadHeader{}, packet.AppendUDP(nil, netip.AddrPortFrom(guestLocal, 546),
			netip.AddrPortFrom(allDHCPv6Servers, 547), message.ToBytes()))
		link := newActiveLink()
		var batch Batch
		allocationCount := testing.AllocsPerRun(1, func() { link.Decode(frame, &batch) })
		require.NotEmpty(t, batch.Replies)
		require.Less(t, allocationCount, 1000.0)
	}
}
