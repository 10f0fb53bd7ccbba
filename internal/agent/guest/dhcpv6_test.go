package guest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/insomniacslk/dhcp/dhcpv6"
	"github.com/insomniacslk/dhcp/iana"
	"github.com/stretchr/testify/require"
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
		frame := buildDHCPv6FrameTo(allDHCPv6Servers, dhcpv6.MessageTypeSolicit, withClientID, dhcpv6.WithIANA(), dhcpv6.WithOption(option))
		link := newActiveLink()
		var batch Batch
		allocationCount := testing.AllocsPerRun(1, func() { link.Decode(frame, &batch) })
		require.NotEmpty(t, batch.Replies)
		require.Less(t, allocationCount, 1000.0)
	}
}

func TestInvalidDHCPv6MessagesAreDiscarded(t *testing.T) {
	withAddress := dhcpv6.WithIANA(dhcpv6.OptIAAddress{IPv6Addr: guestIPv6.AsSlice()})
	withOtherServerID := dhcpv6.WithServerID(&dhcpv6.DUIDLL{HWType: iana.HWTypeEthernet, LinkLayerAddr: guestMAC[:]})
	isAnswered := func(messageType dhcpv6.MessageType, modifiers ...dhcpv6.Modifier) bool {
		return getReply(t, buildDHCPv6FrameTo(allDHCPv6Servers, messageType, modifiers...)) != nil
	}
	for _, messageType := range []dhcpv6.MessageType{dhcpv6.MessageTypeSolicit, dhcpv6.MessageTypeConfirm, dhcpv6.MessageTypeRebind} {
		require.True(t, isAnswered(messageType, withAddress, withClientID), messageType)
		require.False(t, isAnswered(messageType, withAddress), messageType)
		require.False(t, isAnswered(messageType, withAddress, withClientID, withServerID), messageType)
		require.Nil(t, getReply(t, buildDHCPv6FrameTo(LinkLocalRouter, messageType, withAddress, withClientID)), messageType)
	}
	for _, messageType := range []dhcpv6.MessageType{
		dhcpv6.MessageTypeRequest, dhcpv6.MessageTypeRenew, dhcpv6.MessageTypeRelease, dhcpv6.MessageTypeDecline,
	} {
		require.True(t, isAnswered(messageType, withAddress, withClientID, withServerID), messageType)
		require.False(t, isAnswered(messageType, withAddress, withClientID), messageType)
		require.False(t, isAnswered(messageType, withAddress, withServerID), messageType)
		require.False(t, isAnswered(messageType, withAddress, withClientID, withOtherServerID), messageType)
		frame := getReply(t, buildDHCPv6FrameTo(LinkLocalRouter, messageType, withAddress, withClientID, withServerID))
		reply, err := dhcpv6.MessageFromBytes(frame.TransportLayer().LayerPayload())
		require.NoError(t, err)
		require.Equal(t, iana.StatusUseMulticast, reply.Options.Status().StatusCode, messageType)
	}
	require.True(t, isAnswered(dhcpv6.MessageTypeInformationRequest))
	require.False(t, isAnswered(dhcpv6.MessageTypeInformationRequest, withAddress))
	require.False(t, isAnswered(dhcpv6.MessageTypeInformationRequest, withOtherServerID))
	require.False(t, isAnswered(dhcpv6.MessageTypeConfirm, withClientID, dhcpv6.WithIANA()), "there is no address to confirm")
	require.False(t, isAnswered(dhcpv6.MessageTypeAdvertise, withAddress, withClientID, withServerID))
}
