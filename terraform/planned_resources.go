package main

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model/input"
)

// plannedResources has what the changes planned so far will provide. Terraform plans a resource after its dependencies.
type plannedResources struct {
	mutex sync.Mutex
	// names has the keys "KIND/NAME". A value is true for a creation.
	names map[string]bool
	// prefixes has those of changed subnets, and addresses those that changed ports release.
	prefixes  []netip.Prefix
	addresses []netip.Addr
	// subnetChanges has the operations that give subnets their prefixes, by tenant.
	subnetChanges map[string][]*fathomv1.Operation
	// released has the keys "KIND/TENANT/NAME" of changed and deleted resources.
	released sync.Map
	// removedSubnets has the keys "TENANT/NAME" of the subnets that have left the configuration.
	removedSubnets sync.Map
	// subnetUses maps "TENANT/NAME" of a changed subnet to its *subnetUse. TENANT is "" if it is unknown.
	subnetUses sync.Map
	// requesters maps "TENANT/ADDRESS" to the name of the changed port that requests the address.
	requesters sync.Map
}

func (p *plannedResources) addPlan(kind *resourceKind, plan *resourcePlan) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.names == nil {
		p.names, p.subnetChanges = map[string]bool{}, map[string][]*fathomv1.Operation{}
	}
	p.names[kind.name+"/"+input.Trim(plan.planned.getString("name"))] = len(plan.prior) == 0
	if prefix, err := input.ParsePrefix("prefix", plan.planned.getString("prefix")); err == nil && kind == subnetKind {
		p.prefixes = append(p.prefixes, prefix)
		p.addSubnetChange(plan)
		p.addSubnetUse(plan.planned, prefix)
	}
	if len(plan.prior) > 0 && (len(plan.replacingPaths) > 0 || len(plan.planned.selectChanged(plan.prior, "name", "prefix")) > 0) {
		p.addRelease(kind, plan.prior)
	}
	if kind == portKind && len(plan.prior) > 0 {
		released := attributes{"addresses": excludeAddresses(listAllAddresses(plan.prior), listAllAddresses(plan.planned))}
		p.addresses = append(p.addresses, parseAddresses(released.getStrings("addresses"))...)
	}
}

func (p *plannedResources) hasName(kind *resourceKind, name string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, found := p.names[kind.name+"/"+input.Trim(name)]
	return found
}

// claimAddresses refuses a configured address that another changed port requests. previousTenant, which is "" unless
// the port is replaced, stands for an unknown tenant.
func (p *plannedResources) claimAddresses(configured attributes, previousTenant string) error {
	tenant, name := parseReference(configured.getString("tenant")).name, configured.getString("name")
	if name == "" || tenant+previousTenant == "" {
		return nil
	}
	for _, address := range parseAddresses(configured.getStrings("addresses")) {
		key := cmp.Or(tenant, "successor of "+previousTenant) + "/" + address.String()
		if other, _ := p.requesters.LoadOrStore(key, name); other != name {
			return input.NewError(input.AlreadyExists, "addresses", address, "is also requested by port %s", other)
		}
	}
	return nil
}

// mayRaiseQuota reports whether err is the refusal for a quota of a tenant that the plan changes.
func (p *plannedResources) mayRaiseQuota(tenant string, err error) bool {
	return p.hasName(tenantKind, tenant) && strings.Contains(err.Error(), "its quota")
}

func (p *plannedResources) createsTenant(name string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.names[tenantKind.name+"/"+name]
}

// providesAddress reports whether a planned change removes the cause for which text would be refused with code.
func (p *plannedResources) providesAddress(code connect.Code, text string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	address, _ := input.ParseAddress("addresses", text) // validateAttributes has refused an invalid one.
	if code == connect.CodeAlreadyExists {
		return slices.Contains(p.addresses, address)
	}
	return code == connect.CodeFailedPrecondition &&
		slices.ContainsFunc(p.prefixes, func(prefix netip.Prefix) bool { return catalog.IsAssignable(prefix, address) })
}

// omitProvidedValues removes from creation the values that may be refused with code only until the planned changes
// are applied. It reports whether there was one.
func (p *plannedResources) omitProvidedValues(code connect.Code, creation *fathomv1.Operation) bool {
	original := creation.CloneVT()
	if route := creation.GetCreateRoute(); route != nil && p.hasName(portKind, route.NextHop) {
		route.NextHop = input.DropNextHop
	}
	if port := creation.GetCreatePort(); port != nil {
		port.Subnets = slices.DeleteFunc(port.Subnets, func(name string) bool { return p.hasName(subnetKind, name) })
		port.Addresses = slices.DeleteFunc(port.Addresses, func(text string) bool { return p.providesAddress(code, text) })
	}
	return !creation.EqualVT(original)
}

// checkProvided refuses port, whose tenant does not exist yet, unless planned subnets have its addresses.
func (p *plannedResources) checkProvided(port *fathomv1.CreatePort) error {
	const reason = "the tenant is new or unknown, and the port depends on no such planned subnet"
	for _, name := range port.Subnets {
		if !p.hasName(subnetKind, name) {
			return input.NewError(input.NotFound, "subnets", name, reason)
		}
	}
	for _, address := range port.Addresses {
		if !p.providesAddress(connect.CodeFailedPrecondition, address) {
			return input.NewError(input.FailedPrecondition, "addresses", address, reason)
		}
	}
	return nil
}
