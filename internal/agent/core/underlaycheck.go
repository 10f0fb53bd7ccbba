package core

import (
	"net/netip"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/session/sessioncodec"
)

const (
	// A check makes at most underlayAttemptCount attempts, each through another gateway, and so takes 1.5 s on a link
	// with a short round trip. Those from firstShortAttempt on add a short request.
	underlayAttemptInterval = 300 * time.Millisecond
	underlayAttemptCount    = 5
	firstShortAttempt       = 2
	// maxFirstCheckDelay spreads the first checks of hosts that start together.
	maxFirstCheckDelay = 6 * time.Second
)

// underlayChecker names the faults of the host's underlay, for operators; no packet's path depends on it. In a check, a
// gateway relays one datagram of the full MTU to the host's enrolled address. If that does not arrive, shorter requests
// show why. The host checks a new address once, and then when its frontend asks. See journal/decisions/underlay-faults.md.
type underlayChecker struct {
	*hostTables
	selector *pathSelector

	// address is invalid until a frontend has sent it.
	address   netip.AddrPort
	tenantMTU int
	// nextAttemptAt is the time of the next attempt, or 0.
	nextAttemptAt Time
	// startedAt is the start of the latest check. Its requests have no tenant. Their version is startedAt in the first attempt,
	// whose answer therefore shows the round trip, and one more in the others.
	startedAt Time
	// attemptCount is 0 between checks. suspectedFault is the result of the check if nothing else arrives.
	attemptCount   int
	suspectedFault string
	fault          string
	// hasProbedPathMTU is set once a check has tested the kernel's small path MTU, which outlasts a repair.
	hasProbedPathMTU bool
}

// GetUnderlayFault returns the current fault, or "".
func (c *underlayChecker) GetUnderlayFault() string { return c.fault }

func (c *underlayChecker) lacksGateway() bool { return c.fault == sessioncodec.UnderlayNoGateway }

// configureChecks ignores settings without a valid underlay address and MTU.
func (c *underlayChecker) configureChecks(now Time, settings *sessionv1.Settings) {
	address, addressErr := netipcodec.DecodeAddrPort(settings.UnderlayAddress)
	tenantMTU, mtuErr := geneve.ComputeTenantMTU(int(settings.UnderlayMtu))
	if addressErr != nil || mtuErr != nil {
		return
	}
	if address != c.address {
		c.attemptCount = 0
		c.nextAttemptAt = now + drawDuration(now, maxFirstCheckDelay)
	}
	c.address = address
	c.tenantMTU = tenantMTU
}

// startCheck does nothing during a check.
func (c *underlayChecker) startCheck(now Time, output Output) {
	if c.attemptCount == 0 {
		c.advanceCheck(now, output)
	}
}

// hasNewLocalMTUFault reports whether the kernel would fragment, which padded ticks do not show.
func (c *underlayChecker) hasNewLocalMTUFault() bool {
	gateways := &c.selector.gateways
	if c.fault != "" || len(gateways.active) == 0 {
		return false
	}
	if c.fitsPath(gateways.pool[gateways.active[0]].address, c.tenantMTU) {
		c.hasProbedPathMTU = false
		return false
	}
	return !c.hasProbedPathMTU
}

// advanceCheck starts, continues or ends a check.
func (c *underlayChecker) advanceCheck(now Time, output Output) {
	gateways := &c.selector.gateways
	switch {
	case !c.address.IsValid() || c.keyRing == nil || len(gateways.active) == 0:
		return
	case c.attemptCount == underlayAttemptCount:
		c.finishCheck(c.suspectedFault)
		return
	case c.attemptCount == 0:
		c.startedAt = now
		c.suspectedFault = sessioncodec.UnderlayNoGateway
	}
	gateway := gateways.pool[(gateways.active[0]+c.attemptCount)%len(gateways.pool)].address
	if c.attemptCount >= firstShortAttempt {
		// The gateway also answers this one at its source address. After the long one, it would share a segmentation
		// offload buffer with it, which virtual links pass at any MTU.
		c.sendRequest(gateway, geneve.RelayAddressLength, geneve.FlagConfirm, output)
	}
	if c.fitsPath(gateway, c.tenantMTU) {
		c.sendRequest(gateway, c.tenantMTU, 0, output)
	} else if c.config.SendMTUProbe != nil {
		c.hasProbedPathMTU = true
		c.sendRequest(gateway, c.tenantMTU, 0, &mtuProbeOutput{Output: output, sendProbe: c.config.SendMTUProbe})
	}
	c.attemptCount++
	c.nextAttemptAt = now + max(underlayAttemptInterval, gateways.link.getLatestRoundTrip()*3/2)
}

func (c *underlayChecker) fitsPath(gateway netip.AddrPort, bodyLength int) bool {
	return c.config.FitsPathMTU == nil || c.config.FitsPathMTU(gateway, geneve.HeaderLength+bodyLength)
}

// sendRequest uses another subpath for each attempt, so that one that has failed does not look like a fault of the host.
func (c *underlayChecker) sendRequest(gateway netip.AddrPort, bodyLength int, flags geneve.Flags, output Output) {
	header := geneve.Header{
		Control: geneve.ControlRelay, Flags: flags, Version: uint64(c.startedAt) + uint64(min(c.attemptCount, 1)),
		SubpathIndex: uint8(c.attemptCount % c.selector.newLiveness().subpathCount),
	}
	body := geneve.AppendRelayAddress(make([]byte, 0, bodyLength), c.address)
	c.sendDatagram(gateway, &header, body[:bodyLength], output)
}

// isCheckAnswer reports whether header answers a check, possibly an earlier one or that of another host.
func isCheckAnswer(header *geneve.Header) bool {
	isAnswer := header.Control == geneve.ControlRelay || header.Control == geneve.ControlGatewayReply
	return isAnswer && header.TenantID == 0 && header.Version != 0
}

func (c *underlayChecker) receiveCheckAnswer(now Time, header *geneve.Header, bodyLength int) {
	if header.Version == uint64(c.startedAt) && now-c.startedAt <= maxLinkDelay {
		c.selector.gateways.recordLinkAnswer(now, c.startedAt)
	}
	switch {
	case header.Version-uint64(c.startedAt) > 1:
	case header.Control == geneve.ControlRelay && bodyLength == c.tenantMTU:
		c.finishCheck("")
	case header.Control == geneve.ControlRelay:
		c.suspectedFault = sessioncodec.UnderlayMTUTooSmall
	case c.suspectedFault == sessioncodec.UnderlayNoGateway:
		c.suspectedFault = sessioncodec.UnderlayAddressUnreachable
	}
}

// recordGatewayReply takes the answer to a request that is not part of a check.
func (c *underlayChecker) recordGatewayReply() {
	c.unansweredProbes = unansweredProbes{}
	if c.lacksGateway() {
		c.setFault("")
	}
}

func (c *underlayChecker) finishCheck(fault string) {
	c.attemptCount = 0
	c.nextAttemptAt = 0
	if fault != sessioncodec.UnderlayNoGateway {
		c.unansweredProbes = unansweredProbes{}
	}
	c.setFault(fault)
}

func (c *underlayChecker) setFault(fault string) {
	if fault != c.fault {
		c.fault = fault
		c.report.underlayFault = new(fault)
	}
}

// drawDuration returns a duration below limit that is a pseudorandom function of now.
func drawDuration(now Time, limit time.Duration) time.Duration {
	return time.Duration(float64(mixToken(uint32(now))) / (1 << 32) * float64(limit))
}
