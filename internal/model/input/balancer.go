package input

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
)

// Limits of one load balancer.
const (
	MaxPortRangesPerBalancer = 16
	MaxHealthCheckPathLength = 128
)

// BalancerSettings holds the fields of a load balancer that are valid or invalid whatever else its tenant has.
type BalancerSettings struct {
	Protocol uint8
	// PortRanges are ascending, and neither overlap nor touch.
	PortRanges      []uint32
	BackendTag      string
	HealthCheckPort uint16
	HealthCheckPath string
	IsPassthrough   bool
}

// ParseBalancerSettings validates message, apart from its name and the fields that select its address.
func ParseBalancerSettings(message *fathomv1.LoadBalancer) (settings BalancerSettings, err error) {
	settings.IsPassthrough = message.GetPassthrough()
	if settings.BackendTag, err = NormalizeName("backend_tag", message.GetBackendTag()); err != nil {
		return settings, err
	}
	ranges, err := ParseList("ports", splitList(message.GetPorts(), feature.Version5), MaxPortRangesPerBalancer, parsePortRange)
	if err != nil {
		return settings, err
	}
	settings.PortRanges = mergePortRanges(ranges)
	if settings.Protocol, err = settings.parseProtocol(message.GetProtocol()); err != nil {
		return settings, err
	}
	settings.HealthCheckPort, settings.HealthCheckPath, err = parseHealthCheck(message.GetHealthCheck())
	return settings, err
}

func mergePortRanges(ranges []uint32) (merged []uint32) {
	slices.Sort(ranges)
	for _, packed := range ranges {
		if last := len(merged) - 1; last >= 0 && packed>>16 <= merged[last]&0xffff+1 {
			merged[last] = merged[last]&^0xffff | max(merged[last]&0xffff, packed&0xffff)
		} else {
			merged = append(merged, packed)
		}
	}
	return merged
}

// IntersectPorts returns the ports in both of two normalized lists, of which an empty one has all.
// ok is false if there are none, or more ranges than a load balancer can have.
func IntersectPorts(first, second []string) (ports []string, ok bool) {
	if len(first) == 0 || len(second) == 0 {
		return slices.Concat(first, second), true
	}
	var common []uint32
	for _, firstText := range first {
		for _, secondText := range second {
			a, _ := parsePortRange("ports", firstText)
			b, _ := parsePortRange("ports", secondText)
			if low, high := max(a>>16, b>>16), min(a&0xffff, b&0xffff); low <= high {
				common = append(common, low<<16|high)
			}
		}
	}
	return appendEach(common, appendPortRange), len(common) > 0 && len(common) <= MaxPortRangesPerBalancer
}

func (s *BalancerSettings) parseProtocol(value string) (uint8, error) {
	allowsAny := s.IsPassthrough && len(s.PortRanges) == 0
	if Trim(value) == "" && !allowsAny {
		return protocolTCP, nil
	}
	switch protocol, err := ParseProtocol("protocol", value); {
	case err != nil || protocol != protocolAny && protocol != protocolTCP && protocol != protocolUDP:
		return 0, NewInvalidError("protocol", value, "must be tcp, udp or any")
	case protocol == protocolAny && !allowsAny:
		return 0, NewInvalidError("protocol", value, "requires passthrough and no ports; use tcp or udp")
	default:
		return protocol, nil
	}
}

func parseHealthCheck(value string) (port uint16, path string, err error) {
	const field = "health_check"
	if Trim(value) == "" {
		return 0, "", nil
	}
	scheme, target, _ := strings.Cut(Trim(value), ":")
	portText, path, hasPath := strings.Cut(target, "/")
	number, isNumber := parseDecimal(portText, 16)
	isHTTP := strings.EqualFold(scheme, "http")
	switch {
	case !isNumber || number == 0 || !isHTTP && (hasPath || !strings.EqualFold(scheme, "tcp")):
		return 0, "", NewInvalidError(field, value, "must be tcp:PORT or http:PORT/PATH, with a port from 1 to 65535")
	case !isHTTP:
		return uint16(number), "", nil
	case len(path) >= MaxHealthCheckPathLength:
		return 0, "", NewInvalidError(field, value, "the path has more than %d characters", MaxHealthCheckPathLength)
	case strings.ContainsFunc(path, func(character rune) bool { return character <= ' ' || character > '~' || character == '#' }):
		return 0, "", NewInvalidError(field, value, "the path must be printable ASCII without spaces or '#'; percent-encode other characters")
	}
	if _, err := url.ParseRequestURI("/" + path); err != nil {
		return 0, "", NewInvalidError(field, value, "each '%%' in the path must precede two hexadecimal digits")
	}
	return uint16(number), "/" + path, nil
}

// Format returns a message that has the settings in their canonical spelling.
func (s *BalancerSettings) Format() *fathomv1.LoadBalancer {
	message := &fathomv1.LoadBalancer{
		Protocol: FormatProtocol(s.Protocol), Ports: appendEach(s.PortRanges, appendPortRange), BackendTag: s.BackendTag,
		Passthrough: s.IsPassthrough,
	}
	if s.HealthCheckPath != "" {
		message.HealthCheck = fmt.Sprintf("http:%d%s", s.HealthCheckPort, s.HealthCheckPath)
	} else if s.HealthCheckPort != 0 {
		message.HealthCheck = fmt.Sprintf("tcp:%d", s.HealthCheckPort)
	}
	return message
}

// NormalizeBalancer returns the input fields of message in their canonical spelling, with defaults.
func NormalizeBalancer(message *fathomv1.LoadBalancer) (*fathomv1.LoadBalancer, error) {
	normalizeReference := func(field, value string) (string, error) {
		if value == "" {
			return "", nil
		}
		return NormalizeName(field, value)
	}
	settings, err := ParseBalancerSettings(message)
	normalized := settings.Format()
	var nameErr, subnetErr, publicErr error
	normalized.Name, nameErr = NormalizeName("name", message.GetName())
	normalized.Subnet, subnetErr = normalizeReference("subnet", message.GetSubnet())
	normalized.PublicAddress, publicErr = normalizeReference("public_address", message.GetPublicAddress())
	if err := cmp.Or(nameErr, err, subnetErr, publicErr); err != nil {
		return nil, err
	}
	if normalized.Subnet != "" && normalized.PublicAddress != "" {
		return nil, NewInvalidError("subnet", message.Subnet, "must be empty if public_address is set")
	}
	if message.Address != "" {
		address, err := ParseAddress("address", message.Address)
		if err != nil {
			return nil, err
		}
		normalized.Address = address.String()
	}
	return normalized, nil
}

// CheckPublicPorts refuses a public load balancer for TCP or UDP without ports, unless it was such a one before.
// Both messages are normalized, and previous is nil for a creation. A rule without a remote admits the outside, so such a
// load balancer would expose ports that its backends have opened only for the tenant.
func CheckPublicPorts(previous, desired *fathomv1.LoadBalancer) error {
	hasAllPublicPorts := func(message *fathomv1.LoadBalancer) bool {
		return message.GetPublicAddress() != "" && len(message.GetPorts()) == 0
	}
	if !hasAllPublicPorts(desired) || desired.Protocol == FormatProtocol(protocolAny) || hasAllPublicPorts(previous) && previous.Protocol == desired.Protocol {
		return nil
	}
	return NewInvalidError("ports", "", "required for a public load balancer with the protocol %s; 1-65535 exposes all ports", desired.Protocol)
}

// FormatBalancerDNSName returns the DNS name of the load balancer with this normalized name, or "" if it has none.
func FormatBalancerDNSName(name string) string {
	if !IsDNSLabel(name) {
		return ""
	}
	return name + ".balancer.internal"
}
