package sessioncodec

// MaxDropCounters is the number of drop counters that a host keeps. A report with that many replaces all earlier ones.
const MaxDropCounters = 256

// LeadingGatewayCount is the number of gateways of its pool about which a host gets news at once: the two that it uses, and
// its first standby.
const LeadingGatewayCount = 3
