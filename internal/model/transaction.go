package model

import (
	"fmt"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

// Transaction builds a tenant's next change. Each mutation takes effect at once,
// so that later ones can be validated against it. Nothing else may use the shard
// until Commit or Rollback. A mutation that the caller has not validated panics.
type Transaction struct {
	tenant         *Tenant
	change         *statev1.Change
	inverses       []inverse
	initialCounter uint64
}

// inverse undoes one mutation. For a port it is encoded only if there is a rollback.
type inverse struct {
	mutation *statev1.Mutation
	// If mutation is nil, the port with portID returns to port, which may not exist.
	portID uint64
	port   Port
}

func (i inverse) encode() *statev1.Mutation {
	switch {
	case i.mutation != nil:
		return i.mutation
	case i.port.Exists():
		return makePortMutation(i.portID, i.port.Encode())
	default:
		return makePortMutation(i.portID, nil)
	}
}

// Begin starts the next version of tenant, or creates a tenant if it is nil.
func (s *Shard) Begin(tenant *Tenant) *Transaction {
	transaction := &Transaction{change: &statev1.Change{CreateTenant: tenant == nil}, initialCounter: s.nextCounter}
	if tenant == nil {
		tenant = s.addTenant(MakeID(s.nextCounter, s.index), 0)
	}
	tenant.version++
	transaction.tenant, transaction.change.TenantId, transaction.change.Version = tenant, tenant.id, tenant.version
	return transaction
}

// Tenant returns the tenant with the mutations so far, at the new version.
func (t *Transaction) Tenant() *Tenant { return t.tenant }

// Reserve prepares for mutationCount further mutations.
func (t *Transaction) Reserve(mutationCount int) {
	t.change.Mutations, t.inverses = slices.Grow(t.change.Mutations, mutationCount), slices.Grow(t.inverses, mutationCount)
}

// NextID returns the lowest unused ID. Putting a resource with it marks it used.
func (t *Transaction) NextID() uint64 {
	return MakeID(t.tenant.shard.nextCounter, t.tenant.shard.index)
}

// PutPort creates or replaces a port.
func (t *Transaction) PutPort(port *statev1.Port) {
	t.mutate(makePortMutation(port.Id, port), t.capturePort(port.Id))
}

// DeletePort deletes an existing port.
func (t *Transaction) DeletePort(id uint64) {
	t.mutate(makePortMutation(id, nil), t.capturePort(id))
}

// PutRule creates or replaces a rule.
func (t *Transaction) PutRule(rule *statev1.Rule) {
	t.mutate(makeRuleMutation(rule.Id, rule), inverse{mutation: t.encodeRuleState(rule.Id)})
}

// DeleteRule deletes an existing rule.
func (t *Transaction) DeleteRule(id uint64) {
	t.mutate(makeRuleMutation(id, nil), inverse{mutation: t.encodeRuleState(id)})
}

// PutRoute creates or replaces the routing table entry for route.Prefix.
func (t *Transaction) PutRoute(route Route) {
	t.mutate(makeRouteMutation(route.Prefix, route.Encode()), inverse{mutation: t.encodeRouteState(route.Prefix)})
}

// DeleteRoute deletes an existing routing table entry.
func (t *Transaction) DeleteRoute(prefix netip.Prefix) {
	t.mutate(makeRouteMutation(prefix, nil), inverse{mutation: t.encodeRouteState(prefix)})
}

// DeleteTenant makes Commit delete the tenant.
func (t *Transaction) DeleteTenant() { t.change.DeleteTenant = true }

// Commit returns the change that takes another replica to the same state.
func (t *Transaction) Commit() *statev1.Change {
	if t.change.DeleteTenant {
		t.tenant.shard.removeTenant(t.tenant, nil)
	}
	return t.change
}

// Rollback restores the state before Begin.
func (t *Transaction) Rollback() {
	for _, undo := range slices.Backward(t.inverses) {
		t.applyValidated(undo.encode())
	}
	t.tenant.version--
	if t.change.CreateTenant {
		t.tenant.shard.removeTenant(t.tenant, nil)
	}
	t.tenant.shard.nextCounter = t.initialCounter
}

func (t *Transaction) mutate(mutation *statev1.Mutation, undo inverse) {
	t.applyValidated(mutation)
	t.change.Mutations, t.inverses = append(t.change.Mutations, mutation), append(t.inverses, undo)
}

func (t *Transaction) applyValidated(mutation *statev1.Mutation) {
	if err := t.tenant.applyMutation(mutation, nil); err != nil {
		panic(fmt.Sprintf("model: tenant %d version %d: %v", t.tenant.id, t.tenant.version, err))
	}
}

func (t *Transaction) capturePort(id uint64) inverse {
	port, _ := t.tenant.Port(id)
	return inverse{portID: id, port: port.Clone()}
}

// encodeRuleState returns the mutation that restores the rule's current state.
func (t *Transaction) encodeRuleState(id uint64) *statev1.Mutation {
	if rule, found := t.tenant.Rule(id); found {
		return makeRuleMutation(id, rule.Encode())
	}
	return makeRuleMutation(id, nil)
}

func (t *Transaction) encodeRouteState(prefix netip.Prefix) *statev1.Mutation {
	if route, found := t.tenant.RouteByPrefix(prefix); found {
		return makeRouteMutation(prefix, route.Encode())
	}
	return makeRouteMutation(prefix, nil)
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

func makeRouteMutation(prefix netip.Prefix, route *statev1.Route) *statev1.Mutation {
	if route == nil {
		return &statev1.Mutation{Kind: &statev1.Mutation_DeleteRoutePrefix{DeleteRoutePrefix: EncodePrefix(prefix)}}
	}
	return &statev1.Mutation{Kind: &statev1.Mutation_PutRoute{PutRoute: route}}
}
