package e2e

import (
	"fmt"
	"strconv"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// defaultRuleName is the rule of a new tenant that allows all ingress.
const defaultRuleName = "allow-internal"

func formatHostName(host uint32) string { return fmt.Sprint("host-", host) }

func parseHostName(name string) uint32 {
	host, _ := strconv.ParseUint(strings.TrimPrefix(name, "host-"), 10, 32)
	return uint32(host)
}

func newTenantCreation(subnet string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{subnet}}}}
}

func newTenantDeletion() *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{Force: true}}}
}

// newPortCreation tags the port with its name. A host of 0 leaves it unbound.
func newPortCreation(name string, host uint32, addresses ...string) *fathomv1.Operation {
	port := &fathomv1.CreatePort{Name: name, Addresses: addresses, Tags: []string{name}}
	if host != 0 {
		port.Host = formatHostName(host)
	}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: port}}
}

// newRouterCreation creates a port that may forward packets.
func newRouterCreation(name string, host uint32) *fathomv1.Operation {
	creation := newPortCreation(name, host)
	creation.GetCreatePort().IpForwarding = true
	return creation
}

func newTagChange(name, tag string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: &fathomv1.UpdatePort{Name: name, Tags: []string{tag}}}}
}

func newAddressChange(name, address string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: &fathomv1.UpdatePort{Name: name, Addresses: []string{address}}}}
}

func newPortMove(name string, host uint32) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_MovePort{MovePort: &fathomv1.MovePort{Name: name, Host: formatHostName(host)}}}
}

func newPortDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: name}}}
}

// newRuleCreation creates an ingress rule for a range of TCP ports.
func newRuleCreation(name, action string, priority uint32, portRange string, remoteTags ...string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: &fathomv1.FirewallRule{
		Name:       name,
		Direction:  "ingress",
		Action:     action,
		Priority:   &priority,
		Protocol:   "tcp",
		Ports:      []string{portRange},
		RemoteTags: remoteTags,
	}}}
}

func newRuleDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: name}}}
}

// newHTTPOnlyPolicy replaces the default rule with "http", so that a server's packets pass only as replies.
func newHTTPOnlyPolicy() []*fathomv1.Operation {
	return []*fathomv1.Operation{newRuleDeletion(defaultRuleName), newRuleCreation("http", "allow", 100, "80")}
}

func newRouteCreation(name, prefix, nextHop string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRoute{CreateRoute: &fathomv1.Route{Name: name, Prefix: prefix, NextHop: nextHop}}}
}

func newNextHopChange(name, nextHop string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateRoute{UpdateRoute: &fathomv1.UpdateRoute{Name: name, NextHop: nextHop}}}
}

func newRouteDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRoute{DeleteRoute: &fathomv1.DeleteResource{Name: name}}}
}

// newPortCreations creates count ports on host, named namePrefix-0 and so on.
func newPortCreations(namePrefix string, count int, host uint32) (creations []*fathomv1.Operation) {
	for index := range count {
		creations = append(creations, newPortCreation(fmt.Sprint(namePrefix, "-", index), host))
	}
	return creations
}

// newPortDeletions deletes the ports of creations.
func newPortDeletions(creations []*fathomv1.Operation) (deletions []*fathomv1.Operation) {
	for _, creation := range creations {
		deletions = append(deletions, newPortDeletion(creation.GetCreatePort().Name))
	}
	return deletions
}
