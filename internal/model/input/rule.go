package input

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
)

// DefaultRulePriority is the priority of a rule that does not set one.
const DefaultRulePriority = 1000

// InternalKeyword stands in remote_prefixes for all subnets that the tenant has when a packet is judged.
const InternalKeyword = "internal"

// ExternalKeyword stands in remote_prefixes for every peer that a port reaches through a public address or a NAT.
const ExternalKeyword = "external"

// RuleFields names the fields of a fathomv1.FirewallRule that a Rule holds.
var RuleFields = []string{
	"direction", "action", "priority", "protocol", "ports", "remote_prefixes", "remote_tags", "target_tags",
}

// Rule is a parsed firewall rule. Its lists are sorted and without duplicates.
type Rule struct {
	IsEgress, IsDeny bool
	Priority         uint32
	// Protocol is 0 for any.
	Protocol uint8
	// PortRanges has each range's first port in the high 16 bits, and its last in the low 16.
	PortRanges             []uint32
	RemotePrefixes         []netip.Prefix
	RemoteTags, TargetTags []string
	// These are set if remote_prefixes has InternalKeyword and ExternalKeyword.
	IsRemoteInternal, IsRemoteExternal bool
}

// ParseRule parses and validates message under the rules of a feature version.
func ParseRule(message *fathomv1.FirewallRule, version feature.Version) (Rule, error) {
	rule, err := parseRuleFields(message, version)
	if err != nil {
		return Rule{}, err
	}
	return rule, rule.Validate(version)
}

func parseRuleFields(message *fathomv1.FirewallRule, version feature.Version) (Rule, error) {
	var rule Rule
	for _, field := range RuleFields {
		if err := rule.ParseField(field, message, version); err != nil {
			return Rule{}, err
		}
	}
	return rule, nil
}

// ParseField replaces one of RuleFields with its value in message. Validate must follow the last call.
func (r *Rule) ParseField(field string, message *fathomv1.FirewallRule, version feature.Version) (err error) {
	switch field {
	case "direction":
		r.IsEgress, err = parseChoice(field, message.GetDirection(), "ingress", "egress")
	case "action":
		r.IsDeny, err = parseChoice(field, message.GetAction(), "allow", "deny")
	case "priority":
		r.Priority = DefaultRulePriority
		if message.Priority != nil {
			r.Priority = message.GetPriority()
		}
	case "protocol":
		r.Protocol, err = parseProtocolOfVersion(field, message.GetProtocol(), version)
	case "ports":
		r.PortRanges, err = ParseList(field, splitList(message.GetPorts(), version), MaxPortRangesPerRule,
			parsePortRange)
		slices.Sort(r.PortRanges)
		r.PortRanges = slices.Compact(r.PortRanges)
	case "remote_prefixes":
		values := splitList(message.GetRemotePrefixes(), version)
		isInternalKeyword := func(text string) bool { return strings.EqualFold(trimForVersion(text, version), InternalKeyword) }
		r.IsRemoteInternal = version >= feature.Version2 && slices.ContainsFunc(values, isInternalKeyword)
		isExternalKeyword := func(text string) bool {
			return version >= feature.Version5 && strings.EqualFold(Trim(text), ExternalKeyword)
		}
		r.IsRemoteExternal = slices.ContainsFunc(values, isExternalKeyword)
		// A keyword counts as a prefix, so a list that is too long keeps it and is refused for its length.
		if (r.IsRemoteInternal || r.IsRemoteExternal) && len(values) <= MaxPrefixesPerRule {
			values = slices.DeleteFunc(slices.DeleteFunc(slices.Clone(values), isInternalKeyword), isExternalKeyword)
		}
		r.RemotePrefixes, err = ParseList(field, values, MaxPrefixesPerRule, ParsePrefix)
		slices.SortFunc(r.RemotePrefixes, netip.Prefix.Compare)
		r.RemotePrefixes = slices.Compact(r.RemotePrefixes)
	case "remote_tags":
		r.RemoteTags, err = NormalizeTags(field, splitList(message.GetRemoteTags(), version), MaxTagsPerRule)
	case "target_tags":
		r.TargetTags, err = NormalizeTags(field, splitList(message.GetTargetTags(), version), MaxTagsPerRule)
	}
	return err
}

// splitList expands elements such as "80,443". It stops soon after the longest valid list.
func splitList(values []string, version feature.Version) []string {
	hasComma := func(value string) bool { return strings.Contains(value, ",") }
	if version < feature.Version2 || !slices.ContainsFunc(values, hasComma) {
		return values
	}
	return strings.SplitN(strings.Join(values, ","), ",", max(MaxPortRangesPerRule, MaxPrefixesPerRule)+1)
}

// Validate checks the relations between the rule's fields.
func (r *Rule) Validate(version feature.Version) error {
	switch {
	case r.Priority > math.MaxUint16:
		return NewInvalidError("priority", r.Priority, "must be from 0 to %d", math.MaxUint16)
	case len(r.PortRanges) > 0 && r.Protocol != protocolTCP && r.Protocol != protocolUDP:
		return NewInvalidError("ports", formatPortRange(r.PortRanges[0]),
			"requires protocol tcp or udp, not %s", FormatProtocol(r.Protocol))
	case version < feature.Version2:
		return nil
	}
	if err := checkTransportProtocol(r.Protocol); err != nil {
		return err
	}
	for _, prefix := range r.RemotePrefixes {
		if err := CheckMatchable("remote_prefixes", prefix, r.Protocol); err != nil {
			return err
		}
	}
	return nil
}

// Format returns the rule as the API shows it.
func (r *Rule) Format(id uint64, name string) *fathomv1.FirewallRule {
	rule := &fathomv1.FirewallRule{
		Id:             id,
		Name:           name,
		Direction:      "ingress",
		Action:         "allow",
		Priority:       new(r.Priority),
		Protocol:       FormatProtocol(r.Protocol),
		Ports:          appendEach(r.PortRanges, appendPortRange),
		RemotePrefixes: appendEach(r.RemotePrefixes, netip.Prefix.AppendTo),
		RemoteTags:     r.RemoteTags,
		TargetTags:     r.TargetTags,
	}
	if r.IsRemoteExternal {
		rule.RemotePrefixes = slices.Insert(rule.RemotePrefixes, 0, ExternalKeyword)
	}
	if r.IsRemoteInternal {
		rule.RemotePrefixes = slices.Insert(rule.RemotePrefixes, 0, InternalKeyword)
	}
	if r.IsEgress {
		rule.Direction = "egress"
	}
	if r.IsDeny {
		rule.Action = "deny"
	}
	return rule
}

// appendEach is like FormatList, but its strings share one allocation.
func appendEach[T any](elements []T, appendText func(T, []byte) []byte) []string {
	if len(elements) == 0 {
		return nil
	}
	text := make([]byte, 0, 20*len(elements))
	for _, element := range elements {
		text = appendText(element, append(text, ','))
	}
	return strings.SplitN(string(text[1:]), ",", len(elements))
}

// NormalizeRule returns a rule as the API would, without an ID. It accepts
// every rule that a tenant can have, including those that only an earlier release could save.
func NormalizeRule(message *fathomv1.FirewallRule) (*fathomv1.FirewallRule, error) {
	name, err := NormalizeName("name", message.GetName())
	if err != nil {
		return nil, err
	}
	rule, err := parseRuleFields(message, feature.Latest)
	return rule.Format(0, name), cmp.Or(err, rule.Validate(feature.Version1))
}

// DefaultRuleName is the name of the rule that a new tenant gets.
const DefaultRuleName = "allow-internal"

// NewDefaultRule returns the rule that a new tenant gets: allow ingress from its own addresses.
// Version1 also allowed the outside addresses that a forwarding port sends from.
func NewDefaultRule(version feature.Version) *fathomv1.FirewallRule {
	rule := &fathomv1.FirewallRule{
		Name: DefaultRuleName, Direction: "ingress", Action: "allow", Protocol: "any", Priority: new(uint32(65534)),
	}
	if version >= feature.Version2 {
		rule.RemotePrefixes = []string{InternalKeyword}
	}
	return rule
}
