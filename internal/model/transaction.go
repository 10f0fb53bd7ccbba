package model

import (
	"fmt"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/resource"
)

// Transaction builds a tenant's next change. Each mutation takes effect at once,
// so that later ones can be validated against it. Nothing else may use the shard
// until Commit or Rollback. A mutation that the caller has not validated panics.
type Transaction struct {
	tenant         *Tenant
	change         *statev1.Change
	undo           *undoLog
	initialCounter uint64
	// decodedRules, if set, holds the rules of the remaining put_rule mutations.
	decodedRules   []Rule
	changesSubnets bool
}

// Begin starts the next version of tenant, or creates a tenant if it is nil. The result is valid until the next call.
func (s *Shard) Begin(tenant *Tenant) *Transaction {
	// A change with one mutation is one allocation.
	storage := &struct {
		change    statev1.Change
		mutations [1]*statev1.Mutation
	}{change: statev1.Change{TenantId: MakeID(s.nextCounter, s.index), Version: 1, CreateTenant: tenant == nil}}
	change := &storage.change
	change.Mutations = storage.mutations[:0]
	if tenant != nil {
		change.TenantId = tenant.id
		change.Version = tenant.version + 1
	}
	s.transaction = Transaction{change: change}
	s.transaction.begin(s, tenant)
	return &s.transaction
}

func (t *Transaction) begin(shard *Shard, tenant *Tenant) {
	t.initialCounter = shard.nextCounter
	t.undo = undoLogs.Get().(*undoLog)
	if tenant == nil {
		tenant = shard.addTenant(t.change.TenantId, 0)
	}
	tenant.version++
	t.tenant = tenant
}

// Tenant returns the tenant with the mutations so far, at the new version.
func (t *Transaction) Tenant() *Tenant { return t.tenant }

// Reserve prepares for mutationCount further mutations.
func (t *Transaction) Reserve(mutationCount int) {
	t.change.Mutations = slices.Grow(t.change.Mutations, mutationCount)
}

// NextID returns the lowest unused ID. Putting a resource with it marks it used.
func (t *Transaction) NextID() uint64 {
	return MakeID(t.tenant.shard.nextCounter, t.tenant.shard.index)
}

// PutPort creates or replaces a port.
func (t *Transaction) PutPort(port *statev1.Port) { t.Mutate(makePortMutation(port.Id, port)) }

// DeletePort deletes an existing port.
func (t *Transaction) DeletePort(id uint64) { t.Mutate(makePortMutation(id, nil)) }

// PutRule creates or replaces a rule.
func (t *Transaction) PutRule(rule *statev1.Rule) { t.Mutate(makeRuleMutation(rule.Id, rule)) }

// DeleteRule deletes an existing rule.
func (t *Transaction) DeleteRule(id uint64) { t.Mutate(makeRuleMutation(id, nil)) }

// DeleteTenant makes Commit delete the tenant.
func (t *Transaction) DeleteTenant() { t.change.DeleteTenant = true }

// Commit returns the change that takes another replica to the same state.
func (t *Transaction) Commit() *statev1.Change {
	shard := t.tenant.shard
	if t.change.DeleteTenant {
		shard.removeTenant(t.tenant)
	} else {
		shard.updateRuleIndex(t.tenant)
	}
	shard.removeDeletedPorts(portRemovalsPerMutation * (len(t.change.Mutations) + 1))
	t.releaseUndoLog()
	return t.change
}

// ChangesSubnets returns resource.Effect.SubnetsChanged for the mutations so far.
func (t *Transaction) ChangesSubnets() bool { return t.changesSubnets }

// OnRollback adds step to the undo log, so that the caller's own state is restored together with the replica.
func (t *Transaction) OnRollback(step func()) { t.undo.addStep(step) }

// Rollback restores the state before Begin. It reverts mutations and calls the steps of OnRollback, the latest first.
func (t *Transaction) Rollback() {
	shard := t.tenant.shard
	t.undo.revert(t.tenant)
	t.releaseUndoLog()
	t.tenant.version--
	if t.change.CreateTenant {
		shard.removeTenant(t.tenant)
	}
	shard.nextCounter = t.initialCounter
}

// Mutate applies a mutation of any kind, and adds it to the change.
func (t *Transaction) Mutate(mutation *statev1.Mutation) {
	if err := t.apply(mutation, nil); err != nil {
		panic(fmt.Sprintf("model: tenant %d version %d: %v", t.tenant.id, t.tenant.version, err))
	}
	t.change.Mutations = append(t.change.Mutations, mutation)
}

// apply logs the state of a port or rule first, because a put that fails may already have removed what it replaces.
func (t *Transaction) apply(mutation *statev1.Mutation, delta *Delta) error {
	tenant := t.tenant
	switch kind := mutation.GetKind().(type) {
	case *statev1.Mutation_PutPort:
		hasLabel := kind.PutPort.GetDnsLabel() != nil
		if existed := t.undo.addPort(tenant, kind.PutPort.GetId(), hasLabel); !existed && !hasLabel {
			tenant.shard.ports.labels = nil // The change is of feature version 4.
		}
		return tenant.putPort(kind.PutPort, delta)
	case *statev1.Mutation_DeletePortId:
		t.undo.addPort(tenant, kind.DeletePortId, true)
		return tenant.deletePort(kind.DeletePortId, delta)
	case *statev1.Mutation_PutRule:
		var rule Rule
		if len(t.decodedRules) > 0 {
			rule, t.decodedRules = t.decodedRules[0], t.decodedRules[1:]
		} else if err := rule.Decode(kind.PutRule); err != nil {
			return err
		}
		t.undo.addRule(tenant, rule.ID())
		return tenant.putRule(rule, delta)
	case *statev1.Mutation_DeleteRuleId:
		t.undo.addRule(tenant, kind.DeleteRuleId)
		return tenant.deleteRule(kind.DeleteRuleId, delta)
	}
	tenant.unshareTables()
	effect := delta.getEffect()
	if effect == nil {
		effect = &resource.Effect{}
	}
	id, undo, err := tenant.applyToTable(mutation, effect)
	if err == nil {
		t.changesSubnets = t.changesSubnets || effect.SubnetsChanged
		tenant.shard.recordID(id)
		t.undo.addStep(undo)
	}
	return err
}

// makePortMutation returns a put of port, or a deletion if port is nil.
func makePortMutation(id uint64, port *statev1.Port) *statev1.Mutation {
	if port == nil {
		return &statev1.Mutation{Kind: &statev1.Mutation_DeletePortId{DeletePortId: id}}
	}
	return &statev1.Mutation{Kind: &statev1.Mutation_PutPort{PutPort: port}}
}

func makeRuleMutation(id uint64, rule *statev1.Rule) *statev1.Mutation {
	if rule == nil {
		return &statev1.Mutation{Kind: &statev1.Mutation_DeleteRuleId{DeleteRuleId: id}}
	}
	return &statev1.Mutation{Kind: &statev1.Mutation_PutRule{PutRule: rule}}
}
