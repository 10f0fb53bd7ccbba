package simulation

import (
	"fmt"
	"net/netip"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

const defaultRuleName = "allow-internal"

// All tenants draw from the same few values, so that addresses overlap and are reused.
var (
	subnetTexts   = []string{"10.0.0.0/24", "fd00::/64"}
	subnets       = parseAll(subnetTexts, netip.MustParsePrefix)
	portNames     = []string{"p0", "p1", "p2", "p3", "p4"}
	ruleNames     = []string{defaultRuleName, "r1", "r2", "r3"}
	tagNames      = []string{"red", "blue"}
	routePrefixes = []string{"0.0.0.0/0", "198.51.100.0/24", "198.51.100.128/25", "::/0", "2001:db8::/32"}
	rulePrefixes  = []string{
		"10.0.0.2/31", "10.0.0.4/30", "198.51.100.0/26", "198.51.100.130/32", "fd00::4/126", "2001:db8::/48", "internal",
	}
)

type portChange uint8

const (
	changeHost portChange = iota
	changeUnbind
	changeDelete
	// changeRecreate gives the addresses to a new port.
	changeRecreate
	changeSwapAddresses
	changeAddresses
	changeTags
	changeForwarding
)

// addressCount is the number of addresses in use in each subnet.
const addressCount = 6

// getPortAddresses returns the IPv4 and the IPv6 address with this index.
func getPortAddresses(index int) []string {
	return []string{fmt.Sprintf("10.0.0.%d", 2+index), fmt.Sprintf("fd00::%d", 2+index)}
}

// drawTenantCreation returns the operations that create a tenant with every port and two routes.
func (s *simulation) drawTenantCreation() []*fathomv1.Operation {
	operations := []*fathomv1.Operation{
		{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: subnetTexts}}},
	}
	for index, name := range portNames {
		operations = append(operations, s.drawPortCreation(name, getPortAddresses(index)))
	}
	return append(operations, s.drawRouteCreation(0), s.drawRouteCreation(len(routePrefixes)-1))
}

// drawChange returns operations that are usually valid at version.
func (s *simulation) drawChange(version *tenantVersion) []*fathomv1.Operation {
	if s.drawChance(0.03) {
		grown := netip.PrefixFrom(subnets[0].Addr(), max(8, subnets[0].Bits()-version.subnetGrowthBits-1))
		update := &fathomv1.UpdateSubnet{Name: "subnet-1", Prefix: grown.String()}
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdateSubnet{UpdateSubnet: update}}}
	}
	if s.drawChance(0.4) {
		return s.drawPortChange(version, drawElement(s, portNames...), drawElement(s,
			changeHost, changeHost, changeHost, changeHost, changeUnbind, changeDelete, changeRecreate, changeRecreate,
			changeSwapAddresses, changeAddresses, changeTags, changeForwarding))
	}
	return drawElement(s, s.drawRuleChange, s.drawRuleChange, s.drawRouteChange)(version)
}

func (s *simulation) drawPortCreation(name string, addresses []string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{
		Name: name, Host: drawElement(s, s.hosts...).name, Addresses: addresses, Tags: drawSubset(s, 0.5, tagNames...), IpForwarding: s.drawChance(0.5),
	}}}
}

func (s *simulation) drawPortChange(version *tenantVersion, name string, change portChange) []*fathomv1.Operation {
	findPort := func(name string) *referencePort {
		return version.findPort(func(port *referencePort) bool { return port.Name == name })
	}
	newUpdate := func(field string, update *fathomv1.UpdatePort) *fathomv1.Operation {
		update.UpdateFields = []string{field}
		return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}}
	}
	port := findPort(name)
	other := findPort(drawElement(s, portNames...))
	if port == nil {
		return []*fathomv1.Operation{s.drawPortCreation(name, nil)}
	}
	deletion := &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: name}}}
	move := &fathomv1.MovePort{Name: name, Host: drawElement(s, s.hosts...).name}
	switch {
	case change == changeDelete:
		return []*fathomv1.Operation{deletion}
	case change == changeRecreate:
		return []*fathomv1.Operation{deletion, s.drawPortCreation(name, port.Addresses)}
	case change == changeSwapAddresses && other != nil:
		return []*fathomv1.Operation{
			newUpdate("addresses", &fathomv1.UpdatePort{Name: name}),
			newUpdate("addresses", &fathomv1.UpdatePort{Name: other.Name, Addresses: port.Addresses}),
			newUpdate("addresses", &fathomv1.UpdatePort{Name: name, Addresses: other.Addresses}),
		}
	case change == changeAddresses:
		return []*fathomv1.Operation{
			newUpdate("addresses", &fathomv1.UpdatePort{Name: name, Addresses: getPortAddresses(s.random.IntN(addressCount))}),
		}
	case change == changeTags:
		return []*fathomv1.Operation{
			newUpdate("tags", &fathomv1.UpdatePort{Name: name, Tags: drawSubset(s, 0.5, tagNames...)}),
		}
	case change == changeForwarding:
		return []*fathomv1.Operation{
			newUpdate("ip_forwarding", &fathomv1.UpdatePort{Name: name, IpForwarding: !port.IpForwarding}),
		}
	case change == changeUnbind:
		move.Host = ""
		move.Unbind = true
	}
	return []*fathomv1.Operation{{Kind: &fathomv1.Operation_MovePort{MovePort: move}}}
}

func (s *simulation) drawRuleChange(version *tenantVersion) []*fathomv1.Operation {
	rule := &fathomv1.FirewallRule{
		Name:           drawElement(s, ruleNames...),
		Direction:      drawElement(s, "ingress", "egress"),
		Action:         drawElement(s, "allow", "deny", "deny"),
		Priority:       new(uint32(s.random.IntN(3))),
		Protocol:       drawElement(s, "any", "any", "tcp", "udp", "icmp"),
		RemotePrefixes: drawSubset(s, 0.15, rulePrefixes...),
		RemoteTags:     drawSubset(s, 0.3, tagNames...),
		TargetTags:     drawSubset(s, 0.4, tagNames...),
	}
	if rule.Protocol == "tcp" || rule.Protocol == "udp" {
		rule.Ports = drawSubset(s, 0.4, fmt.Sprint(serverPorts[0]), fmt.Sprint(serverPorts[1]), fmt.Sprint(clientPort))
	}
	_, exists := version.rules[rule.Name]
	if _, hasDefault := version.rules[defaultRuleName]; !hasDefault {
		// Without this rule few packets are permitted, so it is soon restored.
		rule = &fathomv1.FirewallRule{Name: defaultRuleName, Direction: "ingress", Action: "allow"}
		exists = false
	}
	switch {
	case !exists:
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}}
	case rule.Name != defaultRuleName && s.drawChance(0.3):
		fields := []string{"action", "priority", "protocol", "ports", "remote_prefixes", "remote_tags", "target_tags"}
		update := &fathomv1.UpdateRule{Rule: rule, UpdateFields: fields, AllowMatchAll: true}
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdateRule{UpdateRule: update}}}
	}
	return []*fathomv1.Operation{
		{Kind: &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: rule.Name}}},
	}
}

func getRouteName(index int) string { return fmt.Sprintf("route-%d", index) }

func (s *simulation) drawNextHop() string {
	if s.drawChance(0.15) {
		return "drop"
	}
	return drawElement(s, portNames...)
}

func (s *simulation) drawRouteCreation(index int) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRoute{CreateRoute: &fathomv1.Route{
		Name: getRouteName(index), Prefix: routePrefixes[index], NextHop: s.drawNextHop(),
	}}}
}

func (s *simulation) drawRouteChange(version *tenantVersion) []*fathomv1.Operation {
	index := s.random.IntN(len(routePrefixes))
	name := getRouteName(index)
	switch _, exists := version.routes[name]; {
	case !exists:
		return []*fathomv1.Operation{s.drawRouteCreation(index)}
	case s.drawChance(0.7):
		update := &fathomv1.UpdateRoute{Name: name, NextHop: s.drawNextHop()}
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdateRoute{UpdateRoute: update}}}
	}
	return []*fathomv1.Operation{{Kind: &fathomv1.Operation_DeleteRoute{DeleteRoute: &fathomv1.DeleteResource{Name: name}}}}
}
