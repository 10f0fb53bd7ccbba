package main

import (
	"cmp"
	"context"
	"net/netip"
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

// subnetUse counts the new ports of a changed subnet. The mutex of plannedResources guards it.
type subnetUse struct {
	// capacity is the number of assignable addresses. Of several subnets in unknown tenants, it is the highest.
	capacity int
	// portCounts is indexed by the previous tenant if the tenant is unknown, and otherwise by "".
	portCounts map[string]int
}

// addSubnetUse requires the mutex.
func (p *plannedResources) addSubnetUse(planned attributes, prefix netip.Prefix) {
	const maxHostBits = 30
	capacity := 1<<min(prefix.Addr().BitLen()-prefix.Bits(), maxHostBits) - 2
	if prefix.Addr().Is4() {
		capacity--
	}
	key := parseReference(planned.getString("tenant")).name + "/" + input.Trim(planned.getString("name"))
	stored, _ := p.subnetUses.LoadOrStore(key, &subnetUse{portCounts: map[string]int{}})
	use := stored.(*subnetUse)
	use.capacity = max(use.capacity, capacity)
}

// claimCapacity refuses a new port for which a changed subnet has no address. previousTenant is as in claimAddresses.
func (p *plannedResources) claimCapacity(plan *resourcePlan, previousTenant string) error {
	tenant := parseReference(plan.planned.getString("tenant")).name
	if len(plan.prior) > 0 || tenant+previousTenant == "" {
		return nil
	}
	if tenant != "" {
		previousTenant = ""
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, name := range plan.planned.getStrings("subnets") {
		if stored, found := p.subnetUses.Load(tenant + "/" + input.Trim(name)); found && name != "" {
			use := stored.(*subnetUse)
			if use.portCounts[previousTenant]++; use.portCounts[previousTenant] > use.capacity {
				return input.NewError(input.QuotaExceeded, "subnets", name, "has only %d addresses for the planned ports", use.capacity)
			}
		}
	}
	return nil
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
