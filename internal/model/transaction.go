package model

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/network/netipcodec"
)

// Transaction builds a tenant's next change. Each mutation takes effect at once,
// so that later ones can be validated against it. Nothing else may use the shard
// until Commit or Rollback. A mutation that the caller has not validated panics.
type Transaction struct {
	tenant         *Tenant
	change         *statev1.Change
	inverses       []inverse
	initialCounter uint64
	// decodedRules, if set, holds the rules of the remaining put_rule mutations.
	decodedRules []Rule
}

// inverse undoes one mutation. It holds the earlier state of the resource, which is encoded only for a rollback.
type inverse struct {
	// One of portID, ruleID and routeMutation is set. The port or the rule may not have existed.
	portID        uint64
	port          Port
	ruleID        uint64
	rule          Rule
	routeMutation *statev1.Mutation
}

func (i *inverse) encode() *statev1.Mutation {
	switch {
	case i.port.Exists():
		return makePortMutation(i.portID, i.port.Encode())
	case i.portID != 0:
		return makePortMutation(i.portID, nil)
	case i.rule.Exists():
		return makeRuleMutation(i.ruleID, i.rule.Encode())
	case i.ruleID != 0:
		return makeRuleMutation(i.ruleID, nil)
	default:
		return i.routeMutation
	}
}

// Begin starts the next version of tenant, or creates a tenant if it is nil.
func (s *Shard) Begin(tenant *Tenant) *Transaction {
	change := &statev1.Change{TenantId: MakeID(s.nextCounter, s.index), Version: 1, CreateTenant: tenant == nil}
	if tenant != nil {
		change.TenantId = tenant.id
		change.Version = tenant.version + 1
	}
	transaction := &Transaction{change: change}
	transaction.begin(s, tenant)
	return transaction
}

func (t *Transaction) begin(shard *Shard, tenant *Tenant) {
	t.initialCounter = shard.nextCounter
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
	t.inverses = slices.Grow(t.inverses, mutationCount)
}

// NextID returns the lowest unused ID. Putting a resource with it marks it used.
func (t *Transaction) NextID() uint64 {
	return MakeID(t.tenant.shard.nextCounter, t.tenant.shard.index)
}

// PutPort creates or replaces a port.
func (t *Transaction) PutPort(port *statev1.Port) { t.mutate(makePortMutation(port.Id, port)) }

// DeletePort deletes an existing port.
func (t *Transaction) DeletePort(id uint64) { t.mutate(makePortMutation(id, nil)) }

// PutRule creates or replaces a rule.
func (t *Transaction) PutRule(rule *statev1.Rule) { t.mutate(makeRuleMutation(rule.Id, rule)) }

// DeleteRule deletes an existing rule.
func (t *Transaction) DeleteRule(id uint64) { t.mutate(makeRuleMutation(id, nil)) }

// PutRoute creates or replaces the routing table entry for route.Prefix.
func (t *Transaction) PutRoute(route Route) {
	t.mutate(makeRouteMutation(route.Prefix, route.Encode()))
}

// DeleteRoute deletes an existing routing table entry.
func (t *Transaction) DeleteRoute(prefix netip.Prefix) { t.mutate(makeRouteMutation(prefix, nil)) }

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
	return t.change
}

// Rollback restores the state before Begin.
func (t *Transaction) Rollback() {
	for index := range slices.Backward(t.inverses) {
		// Only the inverse of a failed mutation can fail, and then there is nothing to undo.
		_ = t.tenant.applyMutation(t.inverses[index].encode(), nil)
	}
	t.tenant.version--
	if t.change.CreateTenant {
		t.tenant.shard.removeTenant(t.tenant)
	}
	t.tenant.shard.nextCounter = t.initialCounter
}

func (t *Transaction) mutate(mutation *statev1.Mutation) {
	if err := t.apply(mutation, nil); err != nil {
		panic(fmt.Sprintf("model: tenant %d version %d: %v", t.tenant.id, t.tenant.version, err))
	}
	t.change.Mutations = append(t.change.Mutations, mutation)
}

// apply records the inverse first, because a mutation that fails may already have removed what it replaces.
func (t *Transaction) apply(mutation *statev1.Mutation, delta *Delta) error {
	t.inverses = append(t.inverses, t.captureInverse(mutation))
	if len(t.decodedRules) > 0 && mutation.GetPutRule() != nil {
		rule := t.decodedRules[0]
		t.decodedRules = t.decodedRules[1:]
		return t.tenant.putRule(rule, delta)
	}
	return t.tenant.applyMutation(mutation, delta)
}

func (t *Transaction) captureInverse(mutation *statev1.Mutation) inverse {
	if id := cmp.Or(mutation.GetPutPort().GetId(), mutation.GetDeletePortId()); id != 0 {
		port, _ := t.tenant.Port(id)
		return inverse{portID: id, port: port.Clone()}
	}
	if id := cmp.Or(mutation.GetPutRule().GetId(), mutation.GetDeleteRuleId()); id != 0 {
		rule, _ := t.tenant.Rule(id)
		return inverse{ruleID: id, rule: rule}
	}
	encodedPrefix := mutation.GetDeleteRoutePrefix()
	if route := mutation.GetPutRoute(); route != nil {
		encodedPrefix = route.Prefix
	}
	prefix, err := netipcodec.DecodePrefix(encodedPrefix)
	if err != nil {
		return inverse{}
	}
	return inverse{routeMutation: t.encodeRouteState(prefix)}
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
