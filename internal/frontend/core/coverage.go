package core

import (
	"math"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// Most changes to a large firewall name services that a given flow does not use. When resolving its rules for such
// changes costs a tenant too much, the rules are narrowed instead: they keep their permission sets, but cover only the
// services that the flow has used, client ports, and protocols without ports. Changes to other services then cost
// nothing. A packet outside the coverage uses the gateways until its host's report has widened the rule again.
const (
	// firstClientPort starts the ephemeral ports of Linux, which contain those of Windows and macOS.
	firstClientPort = 32768
	// A flow that has used more than maxCoveredServiceCount services is not narrowed.
	maxCoveredServiceCount = 32
	// Rules are narrowed while resolving them again takes more than 1/refreshShareDivisor of a loop's time, beyond a
	// burst of Config.RefreshBurst.
	refreshShareDivisor = 100
)

var protocolsWithPorts = [...]uint8{packet.ProtocolTCP, packet.ProtocolUDP}

// serviceUse is what a host has reported of the services that a flow uses.
type serviceUse struct {
	// latest is the service that a recent packet's connection was opened to, or zero.
	latest policy.Service
	// listed holds those that not every coverage has. It only grows, to maxCoveredServiceCount+1 elements.
	listed []policy.Service
}

// addReport reports whether the flow's coverage has grown.
func (u *serviceUse) addReport(report *sessionv1.FlowReport) (hasGrown bool) {
	if report.Service != 0 {
		u.latest = sessioncodec.DecodeService(report.Service)
	}
	for _, number := range [...]uint32{report.Service, report.ClientService} {
		service := sessioncodec.DecodeService(number)
		isAlwaysCovered := service.Port >= firstClientPort || !slices.Contains(protocolsWithPorts[:], service.Protocol)
		if !isAlwaysCovered && u.canNarrow() && !slices.Contains(u.listed, service) {
			u.listed = append(u.listed, service)
			hasGrown = true
		}
	}
	return hasGrown
}

func (u *serviceUse) isKnown() bool { return u.latest != policy.Service{} }

func (u *serviceUse) canNarrow() bool { return len(u.listed) <= maxCoveredServiceCount }

// isSelectedBy reports whether selector includes a service that the flow is known to use.
func (u *serviceUse) isSelectedBy(selector *policy.RuleSelector) bool {
	isIncluded := func(service policy.Service) bool { return selector.IncludesServices(service, service.Port) }
	return isIncluded(u.latest) || slices.ContainsFunc(u.listed, isIncluded)
}

func (u *serviceUse) computeCoverage() policy.ServiceSet {
	boundaries := []uint32{0, 256 << 16}
	for _, protocol := range protocolsWithPorts {
		first := sessioncodec.EncodeService(policy.Service{Protocol: protocol})
		boundaries = append(boundaries, first, first+firstClientPort)
	}
	for _, service := range u.listed {
		number := sessioncodec.EncodeService(service)
		boundaries = append(boundaries, number, number+1)
	}
	// A boundary that occurs twice joins two runs, and has no effect on Contains.
	slices.Sort(boundaries)
	return boundaries
}

// overlapsEveryCoverage reports whether a firewall rule names a service that even the narrowest direct rule covers.
func overlapsEveryCoverage(protocol uint8, selector *policy.RuleSelector) bool {
	return !slices.Contains(protocolsWithPorts[:], protocol) ||
		selector.IncludesServices(policy.Service{Protocol: protocol, Port: firstClientPort}, math.MaxUint16)
}
