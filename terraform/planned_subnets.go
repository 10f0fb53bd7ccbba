package main

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"time"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// Terraform plans the deletion of a resource that has left the configuration in no order with other plans.
const (
	deletionPlanTimeout      = 2 * time.Second
	deletionPlanPollInterval = 20 * time.Millisecond
)

// conflictPattern matches the resource that a refusal of a subnet's prefix names.
var conflictPattern = regexp.MustCompile(`(?:overlaps|contains) (subnet|route) (\S+)`)

// occupiedPattern matches the refusal to renumber or delete a subnet with ports.
var occupiedPattern = regexp.MustCompile(`has ports, so it can only grow|ports still use`)

// addRelease records that the plan changes or deletes the resource prior, which may free its name and prefix.
func (p *plannedResources) addRelease(kind *resourceKind, prior attributes) {
	p.released.Store(kind.name+"/"+prior.formatImportID(), true)
}

// addRemoval records that the resource prior has left the configuration.
func (p *plannedResources) addRemoval(kind *resourceKind, prior attributes) {
	if kind == subnetKind {
		p.removedSubnets.Store(prior.formatImportID(), true)
	}
	getDeletionRecord().addResource(kind, prior)
	p.addRelease(kind, prior)
}

func (p *plannedResources) isRemovedSubnet(tenant, name string) bool {
	_, found := p.removedSubnets.Load(tenant + "/" + input.Trim(name))
	return found
}

func (p *plannedResources) waitForRelease(kindName, tenant, name string) bool {
	for deadline := time.Now().Add(deletionPlanTimeout); time.Now().Before(deadline); time.Sleep(deletionPlanPollInterval) {
		if _, found := p.released.Load(kindName + "/" + tenant + "/" + input.Trim(name)); found {
			return true
		}
	}
	return false
}

// addSubnetChange requires the mutex.
func (p *plannedResources) addSubnetChange(plan *resourcePlan) {
	tenant := parseReference(plan.planned.getString("tenant")).name
	switch {
	case !plan.planned.isKnown("name"):
	case len(plan.prior) == 0:
		p.subnetChanges[tenant] = append(p.subnetChanges[tenant], subnetKind.buildCreation(plan.planned)...)
	case len(plan.replacingPaths) == 0 && len(plan.planned.selectChanged(plan.prior, "name", "prefix")) > 0:
		p.subnetChanges[tenant] = append(p.subnetChanges[tenant], subnetKind.buildUpdate(plan.planned, plan.prior)...)
	}
}

func (p *plannedResources) addSubnetDeletion(subnet replacedResource) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.subnetChanges[subnet.Tenant] = slices.Insert(p.subnetChanges[subnet.Tenant], 0, subnetKind.buildDeletion(subnet.Name))
}

// validateSubnets returns the refusal of a planned subnet of the tenant of replacement, a dry run that ends with the
// creation of a port. It ignores a conflict with a resource that the plan changes. occupiedSubnets names the subnets
// whose ports the plan must delete for the planned subnets to be valid.
func (p *plannedResources) validateSubnets(
	ctx context.Context, fathom *client.Client, replacement *fathomv1.WriteRequest,
) (occupiedSubnets []string, _ error) {
	request := replacement.CloneVT()
	accepted := request.Operations[:len(request.Operations)-1]
	p.mutex.Lock()
	changes := slices.Clone(p.subnetChanges[request.Tenant])
	p.mutex.Unlock()
	for _, operation := range changes {
		request.Operations = append(slices.Clone(accepted), operation)
		_, err := fathom.Write(ctx, request)
		if err == nil {
			accepted = request.Operations
			continue
		}
		if occupiedPattern.MatchString(err.Error()) {
			occupiedSubnets = append(occupiedSubnets, cmp.Or(operation.GetUpdateSubnet().GetName(), operation.GetDeleteSubnet().GetName()))
			continue
		}
		kindName, name := subnetKind.name, operation.GetCreateSubnet().GetName()
		if match := conflictPattern.FindStringSubmatch(err.Error()); match != nil {
			kindName, name = match[1], match[2]
		}
		if !p.mayRaiseQuota(request.Tenant, err) && !p.waitForRelease(kindName, request.Tenant, name) {
			return nil, err
		}
		if kindName == subnetKind.name && connect.CodeOf(err) == connect.CodeAlreadyExists && p.isRemovedSubnet(request.Tenant, name) {
			occupiedSubnets = append(occupiedSubnets, name)
		}
	}
	return occupiedSubnets, nil
}
