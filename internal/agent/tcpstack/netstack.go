package tcpstack

import (
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv6"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

const (
	interfaceID  = 1
	ipv4Protocol = ipv4.ProtocolNumber
	ipv6Protocol = ipv6.ProtocolNumber
	// bufferSize is the size of each connection's send and receive buffer.
	bufferSize = 32 << 10
)

// netstack is a gVisor stack with one interface, on which it accepts and may use any address.
type netstack struct {
	stack *stack.Stack
	link  *guestLink
}

// guestLink is a link without a queue.
type guestLink struct {
	*channel.Endpoint
	writePackets func(packets [][]byte)
}

// WritePackets implements stack.LinkEndpoint.
func (l *guestLink) WritePackets(buffers stack.PacketBufferList) (int, tcpip.Error) {
	packets := make([][]byte, buffers.Len())
	for index, sent := range buffers.AsSlice() {
		packets[index] = slices.Concat(sent.AsSlices()...)
	}
	l.writePackets(packets)
	return len(packets), nil
}

func newNetstack(writePackets func(packets [][]byte)) *netstack {
	// Every guest accepts packets of the minimum MTU of IPv6.
	link := &guestLink{Endpoint: channel.New(0, header.IPv6MinimumMTU, ""), writePackets: writePackets}
	link.LinkEPCapabilities = stack.CapabilityRXChecksumOffload // A guest with offloads leaves the checksum incomplete.
	created := stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol, ipv6.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol},
	})
	for _, err := range []tcpip.Error{
		created.SetTransportProtocolOption(tcp.ProtocolNumber,
			&tcpip.TCPSendBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: bufferSize, Max: bufferSize}),
		created.SetTransportProtocolOption(tcp.ProtocolNumber,
			&tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: bufferSize, Max: bufferSize}),
		// The link to a guest keeps no old segments, so TIME_WAIT would only cost memory.
		created.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPTimeWaitTimeoutOption(0))),
		created.CreateNIC(interfaceID, link),
		created.SetPromiscuousMode(interfaceID, true),
		created.SetSpoofing(interfaceID, true),
	} {
		if err != nil {
			panic("configure the TCP stack: " + err.String()) // All arguments are constant.
		}
	}
	created.SetRouteTable([]tcpip.Route{
		{Destination: header.IPv4EmptySubnet, NIC: interfaceID}, {Destination: header.IPv6EmptySubnet, NIC: interfaceID},
	})
	return &netstack{stack: created, link: link}
}
