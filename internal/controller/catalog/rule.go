package catalog

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
)

// DefaultRulePriority is the priority of a rule that does not set one.
const DefaultRulePriority = 1000

// ruleSpec is a valid rule whose lists are sorted and without duplicates.
type ruleSpec struct {
	egress, deny           bool
	priority               uint32
	protocol               uint8
	portRanges             []uint32
	remotePrefixes         []netip.Prefix
	remoteTags, targetTags []string
}

func parseRule(rule *fathomv1.FirewallRule) (ruleSpec, error) {
	spec := ruleSpec{priority: *cmp.Or(rule.Priority, new(uint32(DefaultRulePriority)))}
	var errs [7]error
	spec.egress, errs[0] = parseChoice("direction", rule.Direction, "ingress", "egress")
	spec.deny, errs[1] = parseChoice("action", rule.Action, "allow", "deny")
	spec.protocol, errs[2] = ParseProtocol("protocol", rule.Protocol)
	spec.portRanges, errs[3] = parseList("ports", rule.Ports, MaxPortRangesPerRule, parsePortRange)
	spec.remotePrefixes, errs[4] = parseList("remote_prefixes", rule.RemotePrefixes, MaxPrefixesPerRule, ParsePrefix)
	spec.remoteTags, errs[5] = NormalizeTags("remote_tags", rule.RemoteTags, MaxTagsPerRule)
	spec.targetTags, errs[6] = NormalizeTags("target_tags", rule.TargetTags, MaxTagsPerRule)
	switch err := cmp.Or(errs[:]...); {
	case err != nil:
		return spec, err
	case spec.priority > math.MaxUint16:
		return spec, newInvalidError("priority", spec.priority, "must be from 0 to %d", math.MaxUint16)
	case len(spec.portRanges) > 0 && spec.protocol != protocolTCP && spec.protocol != protocolUDP:
		return spec, newInvalidError("ports", rule.Ports[0], "requires protocol tcp or udp, not %s", FormatProtocol(spec.protocol))
	}
	slices.Sort(spec.portRanges)
	slices.SortFunc(spec.remotePrefixes, netip.Prefix.Compare)
	spec.portRanges, spec.remotePrefixes = slices.Compact(spec.portRanges), slices.Compact(spec.remotePrefixes)
	return spec, nil
}

func (r ruleSpec) format(id uint64, name string) *fathomv1.FirewallRule {
	rule := &fathomv1.FirewallRule{
		Id: id, Name: name, Direction: "ingress", Action: "allow", Priority: new(r.priority),
		Protocol: FormatProtocol(r.protocol), Ports: formatList(r.portRanges, formatPortRange),
		RemotePrefixes: formatList(r.remotePrefixes, netip.Prefix.String), RemoteTags: r.remoteTags, TargetTags: r.targetTags,
	}
	if r.egress {
		rule.Direction = "egress"
	}
	if r.deny {
		rule.Action = "deny"
	}
	return rule
}

// NormalizeRule validates a rule and returns it as the API would, without an ID.
func NormalizeRule(rule *fathomv1.FirewallRule) (*fathomv1.FirewallRule, error) {
	name, err := NormalizeName("name", rule.Name)
	if err != nil {
		return nil, err
	}
	spec, err := parseRule(rule)
	return spec.format(0, name), err
}

func (w *write) createRule(rule *fathomv1.FirewallRule) (*fathomv1.FirewallRule, error) {
	entry, err := w.registerResource(kindRule, rule.GetName(), w.tenant.RuleCount(), w.Quota(w.tenant.ID()).MaxRules)
	if err != nil {
		return nil, err
	}
	return w.putRule(entry, rule)
}

func (w *write) putRule(entry nameEntry, rule *fathomv1.FirewallRule) (*fathomv1.FirewallRule, error) {
	spec, err := parseRule(rule)
	if err != nil {
		return nil, err
	}
	message := &statev1.Rule{
		Id: entry.id, Priority: spec.priority, Egress: spec.egress, Deny: spec.deny,
		Protocol: uint32(spec.protocol), PortRanges: spec.portRanges,
	}
	for _, prefix := range spec.remotePrefixes {
		message.RemotePrefixes = append(message.RemotePrefixes, model.EncodePrefix(prefix))
	}
	if message.RemoteTagIds, err = w.acquireTags("remote_tags", spec.remoteTags); err != nil {
		return nil, err
	}
	if message.TargetTagIds, err = w.acquireTags("target_tags", spec.targetTags); err != nil {
		return nil, err
	}
	if previous, found := w.tenant.Rule(entry.id); found {
		w.releaseTags(listRuleTags(previous))
	}
	w.transaction.PutRule(message)
	return spec.format(entry.id, entry.name), nil
}

func (w *write) updateRule(operation *fathomv1.UpdateRule) (*fathomv1.FirewallRule, error) {
	update := operation.GetRule()
	entry, err := w.findResource(kindRule, update.GetName())
	if err != nil {
		return nil, err
	}
	rule := w.describeRule(entry)
	err = replaceFields(operation.UpdateFields, []updatableField{
		{"direction", update.Direction != "", assignField(&rule.Direction, update.Direction)},
		{"action", update.Action != "", assignField(&rule.Action, update.Action)},
		{"priority", update.Priority != nil, assignField(&rule.Priority, update.Priority)},
		{"protocol", update.Protocol != "", assignField(&rule.Protocol, update.Protocol)},
		{"ports", len(update.Ports) > 0, assignField(&rule.Ports, update.Ports)},
		{"remote_prefixes", len(update.RemotePrefixes) > 0, assignField(&rule.RemotePrefixes, update.RemotePrefixes)},
		{"remote_tags", len(update.RemoteTags) > 0, assignField(&rule.RemoteTags, update.RemoteTags)},
		{"target_tags", len(update.TargetTags) > 0, assignField(&rule.TargetTags, update.TargetTags)},
	})
	if err != nil {
		return nil, err
	}
	return w.putRule(entry, rule)
}

func (w *write) deleteRule(name string) (*fathomv1.FirewallRule, error) {
	entry, err := w.findResource(kindRule, name)
	if err != nil {
		return nil, err
	}
	description := w.describeRule(entry)
	rule, _ := w.tenant.Rule(entry.id)
	w.releaseTags(listRuleTags(rule))
	w.removeName(entry)
	w.transaction.DeleteRule(entry.id)
	return description, nil
}

func (s *Shard) describeRule(entry nameEntry) *fathomv1.FirewallRule {
	tenantID := entry.scope.tenantID()
	rule, _ := s.replica.Tenant(tenantID).Rule(entry.id)
	spec := ruleSpec{
		egress: rule.Egress(), deny: rule.Deny(), priority: uint32(rule.Priority()), protocol: rule.Protocol(),
		portRanges: rule.PortRanges(),
		remoteTags: s.formatTags(tenantID, rule.RemoteTags()), targetTags: s.formatTags(tenantID, rule.TargetTags()),
	}
	for i := range rule.RemotePrefixCount() {
		spec.remotePrefixes = append(spec.remotePrefixes, rule.RemotePrefix(i))
	}
	return spec.format(entry.id, entry.name)
}
