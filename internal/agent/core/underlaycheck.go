package core

import (
	"net/netip"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// A check starts every underlayCheckInterval and takes at most underlayAttemptCount attempts, so a fault is known after 8.5 s.
// In a large fleet, a host skips checks to keep the interval of its gateway pool, so that congestion cannot multiply them.
const (
	underlayCheckInterval   = 6 * time.Second
	underlayAttemptInterval = 500 * time.Millisecond
	underlayAttemptCount    = 5
	// gatewaysPerRetry is the number of gateways that each attempt after the first one uses.
	gatewaysPerRetry = 2
)

// underlayChecker names the faults of the host's underlay, for operators; no packet's path depends on it. A healthy host
// has a gateway relay one datagram of the full MTU to the host's enrolled address. If that does not arrive, shorter
// requests show why. See journal/underlay-faults.md.
type underlayChecker struct {
	*hostTables
	selector *pathSelector

	address   netip.AddrPort
	tenantMTU int
	// nextAttemptAt is the time of the next attempt, or 0 until a frontend has sent address.
	nextAttemptAt Time
	// startedAt is the start of the latest check. Its requests carry it as their version, with no tenant.
	startedAt Time
	// skipUntil is the time before which no check starts.
	skipUntil Time
	// attemptCount is 0 between checks. suspectedFault is the result of the check if nothing else arrives.
	attemptCount   int
	suspectedFault string
	subpathIndex   uint8
	fault          string
}

// GetUnderlayFault returns the result of the last check, or "".
func (c *underlayChecker) GetUnderlayFault() string { return c.fault }

// configureChecks ignores the settings of a frontend of the previous release, which have no address.
func (c *underlayChecker) configureChecks(now Time, settings *sessionv1.Settings) {
	address, addressErr := netipcodec.DecodeAddrPort(settings.UnderlayAddress)
	tenantMTU, mtuErr := geneve.ComputeTenantMTU(int(settings.UnderlayMtu))
	if addressErr != nil || mtuErr != nil {
		return
	}
	if address != c.address {
		c.skipUntil = 0
	}
	c.address = address
	c.tenantMTU = tenantMTU
	if c.nextAttemptAt == 0 {
		// Many hosts start at the same time.
		c.nextAttemptAt = now + drawDuration(now, underlayCheckInterval)
	}
}

// advanceCheck starts, continues or ends a check.
func (c *underlayChecker) advanceCheck(now Time, output Output) {
	gateways := &c.selector.gateways
	switch {
	case c.keyRing == nil || len(gateways.active) == 0 || now < c.skipUntil:
		c.nextAttemptAt = now + underlayCheckInterval
		return
	case c.attemptCount == underlayAttemptCount:
		c.finishCheck(c.suspectedFault)
		return
	case c.attemptCount == 0:
		c.startedAt = now
		c.skipUntil = 0
		c.suspectedFault = sessioncodec.UnderlayNoGateway
		c.sendRelayRequest(gateways.pool[gateways.active[0]].address, c.tenantMTU, output)
	default:
		for offset := range gatewaysPerRetry {
			gateway := gateways.pool[((c.attemptCount-1)*gatewaysPerRetry+offset)%len(gateways.pool)].address
			c.sendRelayRequest(gateway, c.tenantMTU, output)
			c.sendRelayRequest(gateway, geneve.RelayAddressLength, output)
			c.sendRequest(gateway, geneve.ControlGatewayProbe, nil, output)
		}
	}
	c.attemptCount++
	c.nextAttemptAt = now + underlayAttemptInterval
}

func (c *underlayChecker) sendRelayRequest(gateway netip.AddrPort, bodyLength int, output Output) {
	if fitsPath := c.config.FitsPathMTU; fitsPath == nil || fitsPath(gateway, geneve.HeaderLength+bodyLength) {
		body := geneve.AppendRelayAddress(make([]byte, 0, bodyLength), c.address)
		c.sendRequest(gateway, geneve.ControlRelay, body[:bodyLength], output)
	}
}

// sendRequest uses the subpaths in turn, so that one that has failed does not look like a fault of the host.
func (c *underlayChecker) sendRequest(gateway netip.AddrPort, control geneve.ControlType, body []byte, output Output) {
	c.subpathIndex = (c.subpathIndex + 1) % uint8(c.selector.newLiveness().subpathCount)
	header := geneve.Header{Control: control, Version: uint64(c.startedAt), SubpathIndex: c.subpathIndex}
	c.sendDatagram(gateway, &header, body, output)
}

// isCheckAnswer reports whether header answers a check, possibly an earlier one or that of another host.
func isCheckAnswer(header *geneve.Header) bool {
	isAnswer := header.Control == geneve.ControlRelay || header.Control == geneve.ControlGatewayReply
	return isAnswer && header.TenantID == 0 && header.Version != 0
}

func (c *underlayChecker) receiveCheckAnswer(header *geneve.Header, bodyLength int) {
	switch {
	case header.Version != uint64(c.startedAt):
	case header.Control == geneve.ControlRelay && bodyLength == c.tenantMTU:
		c.finishCheck("")
	case header.Control == geneve.ControlRelay:
		c.suspectedFault = sessioncodec.UnderlayMTUTooSmall
	case c.suspectedFault == sessioncodec.UnderlayNoGateway:
		c.suspectedFault = sessioncodec.UnderlayAddressUnreachable
	}
}

func (c *underlayChecker) finishCheck(fault string) {
	c.attemptCount = 0
	c.nextAttemptAt = c.startedAt + underlayCheckInterval
	if extraTime := c.selector.gateways.underlayCheckInterval - underlayCheckInterval; extraTime > 0 {
		// The random length spreads the checks of hosts that started together.
		c.skipUntil = c.startedAt + drawDuration(c.startedAt, 2*extraTime)
	}
	if fault != c.fault {
		c.fault = fault
		c.report.underlayFault = new(fault)
	}
}

// drawDuration returns a duration below limit that is a pseudorandom function of now.
func drawDuration(now Time, limit time.Duration) time.Duration {
	return time.Duration(float64(mixToken(uint32(now))) / (1 << 32) * float64(limit))
}
