package catalog

import (
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

func (w *write) createRule(rule *fathomv1.FirewallRule) (*fathomv1.FirewallRule, error) {
	entry, err := w.registerResource(resource.Rule, rule.GetName())
	if err != nil {
		return nil, err
	}
	parsed, err := input.ParseRule(rule, w.featureVersion)
	if err != nil {
		return nil, err
	}
	return w.putRule(entry, &parsed)
}

func (w *write) putRule(entry nameEntry, rule *input.Rule) (_ *fathomv1.FirewallRule, err error) {
	message := &statev1.Rule{
		Id:             entry.id,
		Priority:       rule.Priority,
		Egress:         rule.IsEgress,
		Deny:           rule.IsDeny,
		Protocol:       uint32(rule.Protocol),
		PortRanges:     rule.PortRanges,
		RemoteInternal: rule.IsRemoteInternal,
		RemoteExternal: rule.IsRemoteExternal,
	}
	message.RemotePrefixes = slices.Grow(message.RemotePrefixes, len(rule.RemotePrefixes))
	for _, prefix := range rule.RemotePrefixes {
		message.RemotePrefixes = append(message.RemotePrefixes, model.EncodePrefix(prefix))
	}
	var previousTagIDs []uint32
	if previous, found := w.tenant.Rule(entry.id); found {
		previousTagIDs = w.releaseReplacedTags(listRuleTags(previous), rule.RemoteTags, rule.TargetTags)
	}
	message.RemoteTagIds, err = w.acquireTags("remote_tags", rule.RemoteTags)
	if err != nil {
		return nil, err
	}
	message.TargetTagIds, err = w.acquireTags("target_tags", rule.TargetTags)
	if err != nil {
		return nil, err
	}
	w.releaseTags(previousTagIDs)
	w.transaction.PutRule(message)
	return rule.Format(entry.id, entry.name), nil
}

func (w *write) updateRule(operation *fathomv1.UpdateRule) (*fathomv1.FirewallRule, error) {
	update := operation.GetRule()
	entry, err := w.findResource(resource.Rule, update.GetName())
	if err != nil {
		return nil, err
	}
	previous := w.getParsedRule(entry.id)
	rule := previous
	newField := func(name string, hasValue bool) kinds.Field {
		return kinds.NewField(name, hasValue, func() error { return rule.ParseField(name, update, w.featureVersion) })
	}
	err = kinds.ReplaceFields(operation.UpdateFields, []kinds.Field{
		newField("direction", update.Direction != ""),
		newField("action", update.Action != ""),
		newField("priority", update.Priority != nil),
		newField("protocol", update.Protocol != "" &&
			(w.featureVersion < feature.Version4 || input.Trim(update.Protocol) != "")),
		newField("ports", len(update.Ports) > 0),
		newField("remote_prefixes", len(update.RemotePrefixes) > 0),
		newField("remote_tags", len(update.RemoteTags) > 0),
		newField("target_tags", len(update.TargetTags) > 0),
	})
	if err == nil {
		err = rule.Validate(w.featureVersion)
	}
	if err != nil {
		return nil, err
	}
	updated, err := w.putRule(entry, &rule)
	// A list becomes empty only if update_fields names it.
	if err != nil || w.featureVersion < feature.Version2 || operation.AllowMatchAll || len(operation.UpdateFields) == 0 {
		return updated, err
	}
	// One element shows that a list was not empty.
	previous.PortRanges = previous.PortRanges[:min(1, len(previous.PortRanges))]
	previous.RemotePrefixes = previous.RemotePrefixes[:min(1, len(previous.RemotePrefixes))]
	if field := input.FindEmptiedMatchList(previous.Format(0, ""), updated); field != "" {
		return nil, input.NewInvalidError(field, "[]", "an empty list would match everything; "+
			"delete the rule to match nothing, or set allow_match_all")
	}
	return updated, nil
}

func (w *write) deleteRule(name string) (*fathomv1.FirewallRule, error) {
	entry, err := w.findResource(resource.Rule, name)
	if err != nil {
		return nil, err
	}
	description := w.describeRule(entry.export())
	rule, _ := w.tenant.Rule(entry.id)
	w.releaseTags(listRuleTags(rule))
	w.transaction.DeleteRule(entry.id)
	return description, w.unregisterResource(entry)
}

func (v *tenantView) getParsedRule(id uint64) input.Rule {
	stored, _ := v.tenant.Rule(id)
	rule := input.Rule{
		IsEgress:         stored.Egress(),
		IsDeny:           stored.Deny(),
		Priority:         uint32(stored.Priority()),
		Protocol:         stored.Protocol(),
		PortRanges:       slices.Clone(stored.PortRanges()),
		RemotePrefixes:   make([]netip.Prefix, stored.RemotePrefixCount()),
		IsRemoteInternal: stored.RemoteInternal(),
		IsRemoteExternal: stored.RemoteExternal(),
		RemoteTags:       v.formatTags(v.tenant.ID(), stored.RemoteTags()),
		TargetTags:       v.formatTags(v.tenant.ID(), stored.TargetTags()),
	}
	for index := range rule.RemotePrefixes {
		rule.RemotePrefixes[index] = stored.RemotePrefix(index)
	}
	return rule
}

func (v *tenantView) describeRule(entry kinds.Entry) *fathomv1.FirewallRule {
	rule := v.getParsedRule(entry.ID)
	return rule.Format(entry.ID, entry.Name)
}
