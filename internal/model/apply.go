package model

import (
	"fmt"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/network/netipcodec"
)

// Delta describes the effect of one change. The next Apply with this Delta reuses its slices.
type Delta struct {
	TenantID, Version                           uint64
	TenantCreated, TenantDeleted                bool
	RulesChanged, RoutesChanged, SubnetsChanged bool
	// Ports has an element per port mutation, in order, so a port may appear more
	// than once. A tenant's deletion lists all its ports.
	Ports []PortDelta
	// Rules has the old and the new form of each changed rule.
	Rules []*statev1.Rule
	// RoutePrefixes has the prefix of each route or subnet that was put or deleted.
	RoutePrefixes []netip.Prefix
}

// Apply applies the tenant's next version and, unless delta is nil, overwrites
// delta with its effect. It retains nothing of change. An error means that change
// does not follow this state, which may be partly modified and must be reloaded.
func (s *Shard) Apply(change *statev1.Change, delta *Delta) error {
	tenant := s.Tenant(change.TenantId)
	switch {
	case change.CreateTenant && tenant != nil:
		return fmt.Errorf("change creates tenant %d, which exists", change.TenantId)
	case change.CreateTenant:
		tenant = s.addTenant(change.TenantId, 0)
	case tenant == nil:
		return fmt.Errorf("change names tenant %d, which does not exist", change.TenantId)
	}
	if change.Version != tenant.version+1 {
		return fmt.Errorf("change has version %d, but tenant %d is at version %d", change.Version, tenant.id, tenant.version)
	}
	tenant.version = change.Version
	if delta != nil {
		*delta = Delta{
			TenantID: tenant.id, Version: tenant.version,
			Ports: delta.Ports[:0], Rules: delta.Rules[:0], RoutePrefixes: delta.RoutePrefixes[:0],
			TenantCreated: change.CreateTenant, TenantDeleted: change.DeleteTenant,
		}
	}
	for _, mutation := range change.Mutations {
		if err := tenant.applyMutation(mutation, delta); err != nil {
			return fmt.Errorf("tenant %d version %d: %w", tenant.id, tenant.version, err)
		}
	}
	if change.DeleteTenant && s.deferPortRemoval {
		s.tenants.remove(tenant.id)
		s.deletedTenants = append(s.deletedTenants, tenant)
	} else if change.DeleteTenant {
		s.removeTenant(tenant, delta)
	}
	s.removeDeferredPorts(deferredRemovalsPerMutation * (len(change.Mutations) + 1))
	return nil
}

// deferredRemovalsPerMutation exceeds 1, so that the port table shrinks while it has ports of deleted tenants.
const deferredRemovalsPerMutation = 4

// removeDeferredPorts removes up to maxCount ports of deleted tenants.
func (s *Shard) removeDeferredPorts(maxCount int) {
	for ; maxCount > 0 && len(s.deletedTenants) > 0; maxCount-- {
		if tenant := s.deletedTenants[0]; tenant.firstPortSlot != 0 {
			tenant.removePort(tenant.firstPortSlot, nil)
		} else {
			s.deletedTenants[0], s.deletedTenants = nil, s.deletedTenants[1:]
		}
	}
}

func (s *Shard) removeTenant(tenant *Tenant, delta *Delta) {
	for tenant.firstPortSlot != 0 {
		tenant.removePort(tenant.firstPortSlot, delta)
	}
	s.tenants.remove(tenant.id)
}

func (t *Tenant) applyMutation(mutation *statev1.Mutation, delta *Delta) error {
	switch kind := mutation.GetKind().(type) {
	case *statev1.Mutation_PutPort:
		return t.putPort(kind.PutPort, delta)
	case *statev1.Mutation_DeletePortId:
		if _, found := t.Port(kind.DeletePortId); !found {
			return fmt.Errorf("port %d does not exist", kind.DeletePortId)
		}
		t.removePort(t.shard.ports.findByID(kind.DeletePortId), delta)
		return nil
	case *statev1.Mutation_PutRule:
		return t.putRule(kind.PutRule, delta)
	case *statev1.Mutation_DeleteRuleId:
		if !t.removeRule(kind.DeleteRuleId, delta) {
			return fmt.Errorf("rule %d does not exist", kind.DeleteRuleId)
		}
		return nil
	case *statev1.Mutation_PutRoute:
		return t.putRoute(kind.PutRoute, delta)
	case *statev1.Mutation_DeleteRoutePrefix:
		return t.removeRoute(kind.DeleteRoutePrefix, delta)
	default:
		return fmt.Errorf("mutation has unknown kind %T", kind)
	}
}

func (t *Tenant) putPort(message *statev1.Port, delta *Delta) error {
	ports := &t.shard.ports
	var before Port
	if slot := ports.findByID(message.Id); slot != 0 {
		if before = ports.get(slot).Clone(); before.TenantID() != t.id {
			return fmt.Errorf("port %d belongs to tenant %d", message.Id, before.TenantID())
		}
		ports.remove(t, slot)
	}
	slot, err := ports.insert(t, message)
	if err != nil {
		return err
	}
	t.shard.recordID(message.Id)
	if delta != nil {
		delta.Ports = append(delta.Ports, PortDelta{ID: message.Id, Before: before, After: ports.get(slot).Clone()})
	}
	return nil
}

func (t *Tenant) removePort(slot uint32, delta *Delta) {
	if delta != nil {
		before := t.shard.ports.get(slot).Clone()
		delta.Ports = append(delta.Ports, PortDelta{ID: before.ID(), Before: before})
	}
	t.shard.ports.remove(t, slot)
}

func (t *Tenant) putRule(message *statev1.Rule, delta *Delta) error {
	t.removeRule(message.Id, delta)
	if err := t.rules.insert(message); err != nil {
		return err
	}
	t.shard.recordID(message.Id)
	delta.recordRuleChange(t.rules.get(t.RuleCount() - 1))
	return nil
}

// removeRule prepares the rules for a change, and removes the rule with this ID if it exists.
func (t *Tenant) removeRule(id uint64, delta *Delta) bool {
	t.unshareTables()
	position := t.rules.find(id)
	if position >= 0 {
		delta.recordRuleChange(t.rules.get(position))
		t.rules.remove(position)
	}
	return position >= 0
}

func (t *Tenant) putRoute(message *statev1.Route, delta *Delta) error {
	prefix, err := netipcodec.DecodePrefix(message.Prefix)
	if err != nil {
		return err
	}
	t.unshareTables()
	t.routes.put(prefix, message)
	t.shard.recordID(message.Id)
	delta.recordRouteChange(prefix, message.Subnet)
	return nil
}

func (t *Tenant) removeRoute(encodedPrefix []byte, delta *Delta) error {
	prefix, err := netipcodec.DecodePrefix(encodedPrefix)
	if err != nil {
		return err
	}
	index, found := t.routes.find(prefix)
	if !found {
		return fmt.Errorf("route %s does not exist", prefix)
	}
	delta.recordRouteChange(prefix, t.routes[index].toRoute().Subnet)
	t.unshareTables()
	t.routes = slices.Delete(t.routes, index, index+1)
	return nil
}

func (d *Delta) recordRuleChange(rule Rule) {
	if d != nil {
		d.RulesChanged, d.Rules = true, append(d.Rules, rule.Encode())
	}
}

func (d *Delta) recordRouteChange(prefix netip.Prefix, isSubnet bool) {
	if d != nil {
		d.RoutePrefixes = append(d.RoutePrefixes, prefix)
		d.SubnetsChanged = d.SubnetsChanged || isSubnet
		d.RoutesChanged = d.RoutesChanged || !isSubnet
	}
}
