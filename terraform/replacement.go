package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model/input"
)

// replacedKey names the private state that holds a replacedResource. Terraform plans a replacement as an update and
// then as a creation, and passes the private state of the first plan to the second.
const replacedKey = "replaced"

// replacedResource identifies the resource that a planned creation replaces.
type replacedResource struct {
	Tenant string `json:"tenant"`
	Name   string `json:"name"`
}

// plannedResources has what the changes planned so far will provide. Terraform plans a resource after its dependencies.
type plannedResources struct {
	mutex sync.Mutex
	// names has the keys "KIND/NAME".
	names map[string]bool
	// prefixes has those of changed subnets, and addresses those that changed ports release.
	prefixes  []netip.Prefix
	addresses []netip.Addr
}

func (p *plannedResources) addPlan(kind *resourceKind, plan *resourcePlan) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.names == nil {
		p.names = map[string]bool{}
	}
	p.names[kind.name+"/"+input.Trim(plan.planned.getString("name"))] = true
	if prefix, err := input.ParsePrefix("prefix", plan.planned.getString("prefix")); err == nil && kind == subnetKind {
		p.prefixes = append(p.prefixes, prefix)
	}
	if kind == portKind && len(plan.prior) > 0 {
		released := attributes{"addresses": excludeAddresses(listAllAddresses(plan.prior), listAllAddresses(plan.planned))}
		p.addresses = append(p.addresses, parseAddresses(released.getStrings("addresses"))...)
	}
}

func (p *plannedResources) hasName(kind *resourceKind, name string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.names[kind.name+"/"+input.Trim(name)]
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

// validateReplacement returns the error with which the cluster would refuse plan, a creation, once replaced is deleted.
func (r *managedResource) validateReplacement(ctx context.Context, replaced replacedResource, plan *resourcePlan) error {
	tenant := input.Trim(r.getTenant(plan.planned).name)
	for _, name := range plan.configured.listNames() {
		switch {
		case plan.configured.isKnown(name):
		case r.kind == portKind && tenant == replaced.Tenant:
			return fmt.Errorf("%s: is unknown until apply, so port %q would be deleted before its replacement is "+
				"validated; first apply its dependencies with -target", name, replaced.Name)
		default:
			return nil
		}
	}
	request := &fathomv1.WriteRequest{Tenant: tenant, DryRun: true}
	if tenant == replaced.Tenant {
		request.Operations = []*fathomv1.Operation{r.kind.buildDeletion(replaced.Name)}
		// A refused deletion depends on other deletions of the plan, or will delete nothing.
		if _, err := r.provider.client.Write(ctx, request); errors.Is(err, client.ErrRefused) || r.kind == tenantKind {
			return nil
		}
	}
	creation := r.kind.buildCreation(plan.planned)
	creation[0].ExpectedNextHopId = 0
	request.Operations = append(request.Operations, creation...)
	planned := &r.provider.planned
	for {
		_, err := r.provider.client.Write(ctx, request)
		if err == nil || planned.hasName(tenantKind, tenant) && r.kind != tenantKind && concernsTenant(err) {
			return nil
		}
		if !planned.omitProvidedValues(connect.CodeOf(err), creation[0]) {
			return fmt.Errorf("the replacement of %q would fail after its deletion: %w; if another change of this plan "+
				"makes it valid, first apply that with -target", replaced.Name, err)
		}
	}
}

// concernsTenant reports whether err says that the tenant is absent, empty or at a quota.
func concernsTenant(err error) bool {
	return strings.Contains(err.Error(), "no such tenant") || strings.Contains(err.Error(), "the tenant has")
}
