package model

import "fathom.example/fathom/internal/model/ruleset"

// Rule is an immutable firewall rule.
type Rule = ruleset.Rule

// PackPortRange encodes an inclusive range of ports for a statev1.Rule.
func PackPortRange(first, last uint16) uint32 { return ruleset.PackPortRange(first, last) }
