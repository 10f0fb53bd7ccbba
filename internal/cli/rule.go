package cli

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

var ruleKind = resourceKind{
	noun:      "rule",
	columns:   "name direction priority action protocol ports remote_prefixes remote_tags target_tags",
	fetchPage: (*session).fetchRules,
	get: func(s *session, ctx context.Context, request *fathomv1.GetRequest) (proto.Message, error) {
		return s.client.GetRule(ctx, request)
	},
}

func newRuleCommand() *cobra.Command {
	deletion := ruleKind.newWriteCommand(
		&writer{},
		"delete",
		"Delete a rule, which ends the connections that it allowed",
		func(name string) (*fathomv1.Operation, error) {
			return &fathomv1.Operation{
				Kind: &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: name}},
			}, nil
		},
	)
	return newGroupCommand(
		"rule",
		"Manage firewall rules",
		newRuleCreateCommand(),
		newRuleUpdateCommand(),
		deletion,
		ruleKind.newGetCommand(),
		ruleKind.newListCommand(),
	)
}

func (s *session) addRuleFlags(command *cobra.Command, rule *fathomv1.FirewallRule) {
	s.flags.StringVar(&rule.Direction, "direction", "", "ingress or egress")
	s.flags.StringVar(&rule.Action, "action", "", "allow or deny")
	addDecimalFlag(s.flags, rule.Priority, "priority", "0 to 65535; the lowest number wins, and deny wins a tie")
	s.flags.StringVar(
		&rule.Protocol, "protocol", "", "any, tcp, udp, icmp, icmpv6, gre, esp, ah, sctp or a number (default any)",
	)
	s.flags.StringSliceVar(&rule.Ports, "ports", nil,
		"TCP or UDP destination `ports`, such as 22,8000-8999 (default all)")
	s.flags.StringSliceVar(&rule.RemotePrefixes, "remote-prefix", nil,
		"match peers with an address in these `prefixes`; internal stands for the tenant's subnets")
	s.flags.StringSliceVar(&rule.RemoteTags, "remote-tag", nil, "match peers with one of these `tags`")
	s.flags.StringSliceVar(
		&rule.TargetTags, "target-tag", nil, "apply to ports with one of these `tags` (default all ports)",
	)
	completeChoices(command, "direction", "ingress", "egress")
	completeChoices(command, "action", "allow", "deny")
	completeChoices(command, "protocol", "any", "tcp", "udp", "icmp", "icmpv6", "gre", "esp", "ah", "sctp")
}

var matchListFlags = []string{"ports", "remote-prefix", "remote-tag", "target-tag"}

func newRuleCreateCommand() *cobra.Command {
	w := &writer{}
	rule := &fathomv1.FirewallRule{Priority: new(uint32(input.DefaultRulePriority))}
	command := ruleKind.newWriteCommand(
		w,
		"create",
		"Create a firewall rule",
		func(name string) (*fathomv1.Operation, error) {
			rule.Name = name
			return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}, nil
		},
	)
	w.addRuleFlags(command, rule)
	requireFlags(command, "direction", "action")
	return command
}

func newRuleUpdateCommand() *cobra.Command {
	fields := []flagField{
		{flag: "direction", field: "direction"},
		{flag: "action", field: "action"},
		{flag: "priority", field: "priority", isClearable: true},
		{flag: "protocol", field: "protocol", isClearable: true},
		{flag: "ports", field: "ports", isClearable: true},
		{flag: "remote-prefix", field: "remote_prefixes", isClearable: true},
		{flag: "remote-tag", field: "remote_tags", isClearable: true},
		{flag: "target-tag", field: "target_tags", isClearable: true},
	}
	w := &writer{}
	rule := &fathomv1.FirewallRule{Priority: new(uint32)}
	command := ruleKind.newWriteCommand(
		w,
		"update",
		"Replace the given fields of a rule",
		func(name string) (*fathomv1.Operation, error) {
			rule.Name = name
			rule.Priority = getOptional(&w.session, "priority", *rule.Priority)
			updateFields, err := w.listUpdateFields(fields)
			isCleared := func(flag string) bool { return slices.Contains(w.clearedFlags, flag) }
			update := &fathomv1.UpdateRule{Rule: rule, UpdateFields: updateFields}
			update.AllowMatchAll = slices.ContainsFunc(matchListFlags, isCleared)
			return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateRule{UpdateRule: update}}, err
		},
	)
	w.addRuleFlags(command, rule)
	w.addClearFlag(command, fields)
	return command
}

// warnAboutUnusedTags names the tags that no port has among those of the rules that operations write. Such a rule is
// valid, because its ports may come later, but a mistyped tag silently disables it.
func (s *session) warnAboutUnusedTags(ctx context.Context, operations []*fathomv1.Operation) {
	var ruleTags, portTags []string
	for _, operation := range operations {
		rule := cmp.Or(operation.GetCreateRule(), operation.GetUpdateRule().GetRule())
		ruleTags = append(append(ruleTags, rule.GetRemoteTags()...), rule.GetTargetTags()...)
		// A dry run has not saved these.
		portTags = append(append(portTags, operation.GetCreatePort().GetTags()...), operation.GetUpdatePort().GetTags()...)
	}
	unusedTags := map[string]bool{}
	for _, tag := range ruleTags {
		unusedTags[input.Trim(tag)] = true
	}
	for _, tag := range portTags {
		delete(unusedTags, tag)
	}
	for request := s.makeListRequest(input.MaxPageSize, ""); len(unusedTags) > 0; {
		page, err := s.client.ListPorts(ctx, request)
		if err != nil {
			return // The write has succeeded regardless.
		}
		for _, port := range page.Ports {
			for _, tag := range port.Tags {
				delete(unusedTags, tag)
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	for _, tag := range slices.Sorted(maps.Keys(unusedTags)) {
		s.printWarning("tag %q: no port has it, so it matches nothing yet", tag)
	}
}
