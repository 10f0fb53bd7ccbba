package load

import (
	"strconv"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
)

// A resource is named after its index in the plan.
func formatPortName(port int32) string   { return "p" + strconv.Itoa(int(port)) }
func formatRuleName(rule int32) string   { return "f" + strconv.Itoa(int(rule)) }
func formatRouteName(route int32) string { return "r" + strconv.Itoa(int(route)) }
func formatHostName(host uint32) string  { return "host-" + strconv.Itoa(int(host)) }

func formatTags(tags ...plan.Tag) (names []string) {
	for _, tag := range tags {
		names = append(names, "t"+strconv.Itoa(int(tag)))
	}
	return names
}

func buildCreateTenant(tenant *plan.Tenant) []*fathomv1.Operation {
	creation := &fathomv1.CreateTenant{
		Subnets: []string{tenant.Subnet.String()},
		Quota: &fathomv1.Quota{
			MaxPorts:           uint32(tenant.Quota.MaxPorts),
			MaxRules:           uint32(tenant.Quota.MaxRules),
			MaxRoutes:          uint32(tenant.Quota.MaxRoutes),
			MaxWritesPerSecond: uint32(tenant.Quota.MaxWritesPerSecond),
		},
	}
	operations := []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: creation}}}
	if tenant.HasAllowList {
		deletion := &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: "allow-internal"}}
		operations = append(operations, &fathomv1.Operation{Kind: deletion})
	}
	return operations
}

// buildDeleteTenant returns the operation that deletes a tenant with all its resources.
func buildDeleteTenant() *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{Force: true}}}
}

func (d *Driver) buildCreatePort(index int32) *fathomv1.Operation {
	port := d.plan.Ports[index]
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{
		Name:      formatPortName(index),
		Host:      formatHostName(port.Host),
		Addresses: []string{d.plan.GetAddress(index).String()},
		Tags:      formatTags(port.Tag), IpForwarding: port.IPForwarding,
	}}}
}

func buildDeletePort(index int32) *fathomv1.Operation {
	deletion := &fathomv1.DeletePort{Name: formatPortName(index)}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: deletion}}
}

func buildMovePort(index int32, host uint32) *fathomv1.Operation {
	move := &fathomv1.MovePort{Name: formatPortName(index), Host: formatHostName(host)}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_MovePort{MovePort: move}}
}

func buildUpdatePortTag(index int32, tag plan.Tag) *fathomv1.Operation {
	update := &fathomv1.UpdatePort{Name: formatPortName(index), Tags: formatTags(tag)}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}}
}

func (d *Driver) buildCreateRule(index int32) *fathomv1.Operation {
	rule := &d.plan.Rules[index]
	result := &fathomv1.FirewallRule{
		Name:       formatRuleName(index),
		Direction:  "ingress",
		Action:     "allow",
		Protocol:   string(rule.Protocol),
		Priority:   new(uint32(rule.Priority)),
		RemoteTags: formatTags(rule.RemoteTags...),
		TargetTags: formatTags(rule.TargetTags...),
	}
	if rule.Egress {
		result.Direction = "egress"
	}
	if rule.Deny {
		result.Action = "deny"
	}
	for _, ports := range rule.Ports {
		text := strconv.Itoa(int(ports.First))
		if ports.Last != ports.First {
			text += "-" + strconv.Itoa(int(ports.Last))
		}
		result.Ports = append(result.Ports, text)
	}
	for _, prefix := range rule.RemotePrefixes {
		result.RemotePrefixes = append(result.RemotePrefixes, prefix.String())
	}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: result}}
}

func buildDeleteRule(index int32) *fathomv1.Operation {
	deletion := &fathomv1.DeleteResource{Name: formatRuleName(index)}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRule{DeleteRule: deletion}}
}

func (d *Driver) buildCreateRoute(index int32) *fathomv1.Operation {
	route := d.plan.Routes[index]
	result := &fathomv1.Route{Name: formatRouteName(index), Prefix: route.Prefix.String(), NextHop: "drop"}
	if route.NextHop != plan.None {
		result.NextHop = formatPortName(route.NextHop)
	}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRoute{CreateRoute: result}}
}

func buildDeleteRoute(index int32) *fathomv1.Operation {
	deletion := &fathomv1.DeleteResource{Name: formatRouteName(index)}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRoute{DeleteRoute: deletion}}
}
