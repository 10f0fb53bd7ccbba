package main

import (
	"net/netip"
	"os"
	"slices"

	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model/input"
)

// providedValues has what the changes planned so far create or release. Terraform plans a resource after its
// dependencies. Created values have no tenant, because it may be unknown.
type providedValues struct {
	// names has the keys "KIND/NAME" of entries with a Creation. A value is false for an update.
	names            map[string]bool
	prefixes         []netip.Prefix
	hasUnknownSubnet bool
	// released has the keys "KIND/TENANT/NAME" and "TENANT/ADDRESS".
	released map[string]bool
	// updatedPrefixes has the planned prefixes of updated subnets, with the keys "TENANT/NAME". An unknown one is zero.
	updatedPrefixes map[string]netip.Prefix
}

func (p *providedValues) addEntry(entry recordEntry) {
	if p.names == nil {
		p.names, p.released, p.updatedPrefixes = map[string]bool{}, map[string]bool{}, map[string]netip.Prefix{}
	}
	if entry.Action == actionDelete {
		p.released[entry.Kind+"/"+entry.Prior.Tenant+"/"+entry.Prior.Name] = true
	}
	for _, address := range parseAddresses(entry.ReleasedAddresses) {
		p.released[entry.Prior.Tenant+"/"+address.String()] = true
	}
	if len(entry.Creation) == 0 {
		return
	}
	key := entry.Kind + "/" + entry.Planned.Name
	p.names[key] = p.names[key] || entry.Action != actionKeep
	if subnet := entry.Creation[0].GetCreateSubnet(); subnet != nil {
		prefix, _ := input.ParsePrefix("prefix", subnet.Prefix) // An invalid prefix contains no address.
		p.prefixes, p.hasUnknownSubnet = append(p.prefixes, prefix), p.hasUnknownSubnet || entry.HasUnknownValues
		// An apply reads the entries of its plan too, whose unknown prefixes are outdated.
		if entry.Action == actionKeep && (prefix.IsValid() || entry.ProcessID == os.Getpid()) {
			p.updatedPrefixes[entry.Prior.Tenant+"/"+entry.Prior.Name] = prefix
		}
	}
}

// hasName is also true if the name of a planned resource of kind is unknown.
func (p *providedValues) hasName(kind *resourceKind, name string) bool {
	_, hasKnownName := p.names[kind.name+"/"+input.Trim(name)]
	_, hasUnknownName := p.names[kind.name+"/"]
	return hasKnownName || hasUnknownName
}

func (p *providedValues) hasAddress(tenant, text string) bool {
	address, _ := input.ParseAddress("addresses", text) // validateAttributes has refused an invalid one.
	return p.hasUnknownSubnet || p.released[tenant+"/"+address.String()] ||
		slices.ContainsFunc(p.prefixes, func(prefix netip.Prefix) bool { return catalog.IsAssignable(prefix, address) })
}

// buildDryRun returns the dry run for the creation of entry, without the values that depend on other changes.
func (p *providedValues) buildDryRun(entry recordEntry) replacementDryRun {
	creation, tenant := entry.Creation[0].CloneVT(), entry.Planned.Tenant
	creation.ExpectedNextHopId = 0
	dryRun := replacementDryRun{Creation: operationList{creation}}
	if !entry.hasNewTenant && !p.names[tenantKind.name+"/"+tenant] {
		dryRun.Tenant = tenant
	}
	// The refusal for a quota also has the field name.
	if p.released[entry.Kind+"/"+tenant+"/"+entry.Planned.Name] || p.hasName(tenantKind, tenant) {
		dryRun.IgnoredFields = []string{"name"}
	}
	if route := creation.GetCreateRoute(); route != nil && p.hasName(portKind, route.NextHop) {
		route.NextHop = input.DropNextHop
	}
	if port := creation.GetCreatePort(); port != nil && len(port.Subnets)+len(port.Addresses)+len(p.prefixes) > 0 {
		port.Subnets = slices.DeleteFunc(port.Subnets, func(name string) bool { return p.hasName(subnetKind, name) })
		port.Addresses = slices.DeleteFunc(port.Addresses, func(text string) bool { return p.hasAddress(tenant, text) })
		if len(port.Subnets)+len(port.Addresses) == 0 {
			dryRun.IgnoredFields = append(dryRun.IgnoredFields, "subnets", "addresses")
		}
	}
	return dryRun
}
