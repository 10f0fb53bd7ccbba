package model

import (
	"fmt"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model/resource"
)

// Delta describes the effect of one change. The next Apply with this Delta reuses its slices.
type Delta struct {
	TenantID      uint64
	Version       uint64
	TenantDeleted bool
	// Ports has an element per port mutation, in order, so a port may appear more than once.
	// A tenant's deletion lists none.
	Ports []PortDelta
	// Rules has the old and the new form of each changed rule.
	Rules []Rule
	// Effect covers the resources of all other kinds.
	resource.Effect
}

func (d *Delta) reset(change *statev1.Change) {
	if d == nil {
		return
	}
	clear(d.Ports)
	clear(d.Rules)
	*d = Delta{
		TenantID:      change.TenantId,
		Version:       change.Version,
		TenantDeleted: change.DeleteTenant,
		Ports:         d.Ports[:0],
		Rules:         d.Rules[:0],
		Effect:        resource.Effect{Prefixes: d.Prefixes[:0]},
	}
}

// Apply applies the tenant's next version and, unless delta is nil, overwrites delta with its effect. It retains
// nothing of change. An error means that change does not follow this state, and that none of it was applied.
func (s *Shard) Apply(change *statev1.Change, delta *Delta) error {
	rules, err := decodeRules(change)
	if err != nil {
		return err
	}
	return s.applyDecoded(change, rules, delta)
}

// decodeRules returns the rules that change puts, in order. That is most of the work of a large change.
func decodeRules(change *statev1.Change) (rules []Rule, err error) {
	for _, mutation := range change.Mutations {
		if message := mutation.GetPutRule(); message != nil {
			var rule Rule
			if err := rule.Decode(message); err != nil {
				return nil, fmt.Errorf("tenant %d version %d: %w", change.TenantId, change.Version, err)
			}
			rules = append(rules, rule)
		}
	}
	return rules, nil
}

func (s *Shard) applyDecoded(change *statev1.Change, rules []Rule, delta *Delta) error {
	tenant := s.Tenant(change.TenantId)
	var version uint64
	switch {
	case change.CreateTenant && tenant != nil:
		return fmt.Errorf("change creates tenant %d, which exists", change.TenantId)
	case !change.CreateTenant && tenant == nil:
		return fmt.Errorf("change names tenant %d, which does not exist", change.TenantId)
	case tenant != nil:
		version = tenant.version
	}
	if change.Version != version+1 {
		return fmt.Errorf("change has version %d, but tenant %d is at version %d", change.Version, change.TenantId,
			version)
	}
	transaction := Transaction{change: change, decodedRules: rules}
	transaction.begin(s, tenant)
	delta.reset(change)
	for _, mutation := range change.Mutations {
		if err := transaction.apply(mutation, delta); err != nil {
			transaction.Rollback()
			return fmt.Errorf("tenant %d version %d: %w", change.TenantId, change.Version, err)
		}
	}
	containment.InjectPanic(containment.SiteChange, change.TenantId)
	transaction.Commit()
	return nil
}

func (t *Tenant) putPort(message *statev1.Port, delta *Delta) error {
	ports := &t.shard.ports
	var before Port
	if slot := ports.findByID(message.Id); slot != 0 {
		before = ports.get(slot).Clone()
		if before.TenantID() != t.id {
			return fmt.Errorf("port %d belongs to tenant %d", message.Id, before.TenantID())
		}
		ports.removeRecord(t, slot)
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

func (t *Tenant) deletePort(id uint64, delta *Delta) error {
	slot := t.shard.ports.findByID(id)
	port := t.shard.ports.get(slot)
	if !port.Exists() || port.TenantID() != t.id {
		return fmt.Errorf("port %d does not exist", id)
	}
	if delta != nil {
		delta.Ports = append(delta.Ports, PortDelta{ID: id, Before: port.Clone()})
	}
	t.shard.ports.remove(t, slot)
	return nil
}

func (t *Tenant) putRule(rule Rule, delta *Delta) error {
	t.removeRule(rule.ID(), delta)
	if err := t.rules.Insert(rule); err != nil {
		return err
	}
	t.shard.recordID(rule.ID())
	delta.recordRuleChange(rule)
	return nil
}

func (t *Tenant) deleteRule(id uint64, delta *Delta) error {
	if !t.removeRule(id, delta) {
		return fmt.Errorf("rule %d does not exist", id)
	}
	return nil
}

// removeRule prepares the rules for a change, and removes the rule with this ID if it exists.
func (t *Tenant) removeRule(id uint64, delta *Delta) bool {
	t.unshareTables()
	rule, found := t.rules.Remove(id)
	if found {
		delta.recordRuleChange(rule)
	}
	return found
}

func (d *Delta) recordRuleChange(rule Rule) {
	if d != nil {
		d.Rules = append(d.Rules, rule)
	}
}

// getEffect returns nil if d is nil.
func (d *Delta) getEffect() *resource.Effect {
	if d == nil {
		return nil
	}
	return &d.Effect
}
