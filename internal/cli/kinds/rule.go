package kinds

import (
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// Rule describes firewall rules.
var Rule = &Kind{
	Name:             "rule",
	Plural:           "rules",
	Description:      "firewall rules",
	Columns:          "name direction priority action protocol ports remote_prefixes remote_tags target_tags",
	Get:              adaptGet((*client.Client).GetRule),
	List:             adaptList((*client.Client).ListRules),
	SelectQuotaField: func(quota *fathomv1.Quota) *uint32 { return &quota.MaxRules },
	Writes: []Write{
		{"create", "Create a firewall rule", defineRuleCreation},
		{"update", "Replace the given fields of a rule", defineRuleUpdate},
		newDeletionWrite("Delete a rule, which ends the connections that it allowed", BuildRuleDeletion),
	},
}

func addRuleFlags(command Command, rule *fathomv1.FirewallRule) {
	flags := command.GetCobraCommand().Flags()
	flags.StringVar(&rule.Direction, "direction", "", "ingress or egress")
	flags.StringVar(&rule.Action, "action", "", "allow or deny")
	command.AddDecimalFlag(rule.Priority, "priority", "0 to 65535; the lowest number wins, and deny wins a tie")
	flags.StringVar(&rule.Protocol, "protocol", "", "any, tcp, udp, icmp, icmpv6, gre, esp, ah, sctp or a number (default any)")
	flags.StringSliceVar(&rule.Ports, "ports", nil, "TCP or UDP destination `ports`, such as 22,8000-8999 (default all)")
	flags.StringSliceVar(&rule.RemotePrefixes, "remote-prefix", nil,
		"match peers with an address in these `prefixes`; internal stands for the tenant's subnets, and external for the outside")
	flags.StringSliceVar(&rule.RemoteTags, "remote-tag", nil, "match peers with one of these `tags`")
	flags.StringSliceVar(&rule.TargetTags, "target-tag", nil, "apply to ports with one of these `tags` (default all ports)")
	command.CompleteChoices("direction", "ingress", "egress")
	command.CompleteChoices("action", "allow", "deny")
	command.CompleteChoices("protocol", "any", "tcp", "udp", "icmp", "icmpv6", "gre", "esp", "ah", "sctp")
}

func defineRuleCreation(command Command) BuildFunc {
	rule := &fathomv1.FirewallRule{Priority: new(uint32(input.DefaultRulePriority))}
	addRuleFlags(command, rule)
	command.RequireFlags("direction", "action")
	return func(name string) (*fathomv1.Operation, error) {
		rule.Name = name
		return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}, nil
	}
}

var matchListFlags = []string{"ports", "remote-prefix", "remote-tag", "target-tag"}

func defineRuleUpdate(command Command) BuildFunc {
	rule := &fathomv1.FirewallRule{Priority: new(uint32)}
	addRuleFlags(command, rule)
	listUpdateFields := command.AddUpdateFields(
		FlagField{Flag: "direction", Field: "direction"},
		FlagField{Flag: "action", Field: "action"},
		FlagField{Flag: "priority", Field: "priority", IsClearable: true},
		FlagField{Flag: "protocol", Field: "protocol", IsClearable: true},
		FlagField{Flag: "ports", Field: "ports", IsClearable: true},
		FlagField{Flag: "remote-prefix", Field: "remote_prefixes", IsClearable: true},
		FlagField{Flag: "remote-tag", Field: "remote_tags", IsClearable: true},
		FlagField{Flag: "target-tag", Field: "target_tags", IsClearable: true},
	)
	return func(name string) (*fathomv1.Operation, error) {
		rule.Name = name
		if !command.GetCobraCommand().Flags().Changed("priority") {
			rule.Priority = nil
		}
		updateFields, err := listUpdateFields()
		update := &fathomv1.UpdateRule{Rule: rule, UpdateFields: updateFields}
		update.AllowMatchAll = slices.ContainsFunc(matchListFlags, command.IsCleared)
		return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateRule{UpdateRule: update}}, err
	}
}

// BuildRuleDeletion returns the operation that deletes the rule with this name.
func BuildRuleDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: name}}}
}
