package core

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestErrorFromTheOutsideMustQuoteAConnectionWithTheOutside(t *testing.T) {
	f := newOutsideFixture(t, 0)
	f.Commit(tenantID, gatewaytest.PutRule(&statev1.Rule{Id: tenantID + 7<<8, Protocol: uint32(packet.ProtocolICMP), RemoteExternal: true}))
	buildMessage := func(messageType uint8, quoted []byte) []byte {
		return packet.AppendICMP(nil, externalAddress, publicAddress, messageType, 3, 0, quoted)
	}
	validQuote := buildUDP(publicAddress, externalAddress)
	sent := f.requireOne(f.receiveInbound(buildMessage(packet.ICMPUnreachable, validQuote)))
	require.Equal(t, geneve.FlagIfDestinationOpened, sent.header.Flags&geneve.VerdictFlags)
	f.requireOne(f.receiveInbound(buildMessage(packet.ICMPEchoRequest, nil)))

	const sourceQuench, redirect = 4, 5
	internalQuote := buildUDP(serverAddress, clientAddress)
	for _, messageType := range []uint8{packet.ICMPUnreachable, sourceQuench, redirect, packet.ICMPTimeExceeded, packet.ICMPParameterProblem} {
		for _, quoted := range [][]byte{internalQuote, buildUDP(serverAddress, externalAddress), validQuote[:24], nil} {
			f.requireInboundDrop(packet.DropMalformed, buildMessage(messageType, quoted))
		}
	}
	// An unassigned ICMPv6 error type, and a redirect.
	for _, messageType := range []uint8{packet.ICMPv6PacketTooBig, 100, 137} {
		f.requireInboundDrop(packet.DropMalformed, packet.AppendICMP(nil, netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("2001:db8:1::1"),
			messageType, 0, 0, buildUDP(netip.MustParseAddr("fd00::1"), netip.MustParseAddr("fd00::2"))))
	}
}
