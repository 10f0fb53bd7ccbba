package sessioncodec

// Values of Report.underlay_fault. The API uses them as states of a host.
const (
	// UnderlayNoGateway means that no gateway answers the host.
	UnderlayNoGateway = "no_gateway"
	// UnderlayAddressUnreachable means that gateways answer, but what they send to the host's enrolled address is lost.
	UnderlayAddressUnreachable = "address_unreachable"
	// UnderlayMTUTooSmall means that only short datagrams pass between the host and the gateways.
	UnderlayMTUTooSmall = "mtu_too_small"
)
