package core

import (
	"bytes"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/netipcodec"
)

// directRule is one offloaded flow of one session.
type directRule struct {
	session   *Session
	tenant    *tenantIndex
	listIndex int
	flow      *offload.Flow[*directRule]
	// message is the stored result of resolveRule. It is nil after removal.
	message    *sessionv1.DirectRule
	dependency policy.Dependency
	// isStale means that message must be resolved again; isDirty, that the host has not been sent it.
	isStale, isDirty bool
}

func (r *directRule) getListIndex() *int { return &r.listIndex }

// ruleIndex finds the direct rules that a change may affect.
type ruleIndex struct {
	// byPort lists each rule under its local port and its peer port.
	byPort map[uint64][]*directRule
	stale  []*directRule
	count  int
}

func (x *ruleIndex) hasStaleRules() bool { return len(x.stale) > 0 }

func (x *ruleIndex) markStale(rule *directRule) {
	if !rule.isStale {
		rule.isStale = true
		x.stale = append(x.stale, rule)
	}
}

// markAffectedRules marks the rules whose result delta may change. A rule depends on
// its two ports and on the firewall rules and routes that select them; a change to
// another port cannot affect it, because tags are matched on the two ports alone.
func (f *Frontend) markAffectedRules(delta *model.Delta) {
	for _, port := range delta.Ports {
		for _, rule := range f.rules.byPort[port.ID] {
			f.rules.markStale(rule)
		}
	}
	tenant := f.tenants[delta.TenantID]
	if tenant == nil || len(tenant.rules) == 0 {
		return
	}
	for _, changed := range delta.Rules {
		selector := policy.NewRuleSelector(changed)
		for _, rule := range tenant.rules {
			if !rule.isStale && rule.dependency.IncludesRule(&selector) {
				f.rules.markStale(rule)
			}
		}
	}
	for _, prefix := range delta.RoutePrefixes {
		for _, rule := range tenant.rules {
			if !rule.isStale && rule.dependency.IncludesRoute(prefix) {
				f.rules.markStale(rule)
			}
		}
	}
}

// markRulesOfChangedPeers marks the rules whose peer host was fenced or changed its address.
func (f *Frontend) markRulesOfChangedPeers() {
	if f.rules.count == 0 {
		return
	}
	for _, session := range f.openSessions {
		for _, flow := range session.listFlows() {
			rule := flow.Value
			host, _ := f.state.Registry.Host(rule.message.PeerHostId)
			if host.Fenced || !bytes.Equal(netipcodec.Encode(host.UnderlayAddress), rule.message.PeerAddress) {
				f.rules.markStale(rule)
			}
		}
	}
}

// markAllRules makes the session's next update hold all its rules, resolved again.
func (f *Frontend) markAllRules(session *Session) {
	for _, flow := range session.listFlows() {
		f.rules.markStale(flow.Value)
		f.markRuleDirty(flow.Value)
	}
}

// refreshStaleRules resolves the marked rules again. It precedes every update, so a
// version never reaches a host before the rules that it changed.
func (f *Frontend) refreshStaleRules() {
	for _, rule := range f.rules.stale {
		if rule.isStale = false; rule.message == nil {
			continue
		}
		message := f.resolveRule(rule.session.hostID, rule.flow.Key, rule.message.PeerPortId)
		if message == nil {
			rule.session.rules.Remove(rule.flow)
			f.withdrawRule(rule)
			continue
		}
		f.updateDependency(rule)
		if message.Initiator = rule.message.Initiator; !message.EqualVT(rule.message) {
			rule.message = message
			f.counters.SliceChangeCount++
			f.markRuleDirty(rule)
		}
	}
	clear(f.rules.stale)
	f.rules.stale = f.rules.stale[:0]
}

// updateDependency is called after a rule has resolved, so both its ports exist.
func (f *Frontend) updateDependency(rule *directRule) {
	key := rule.flow.Key
	port, _ := f.findPort(key.PortID)
	peer, _ := f.findPort(rule.message.PeerPortId)
	rule.dependency = policy.NewDependency(port, key.Local, peer, key.Remote)
}

func (s *Session) listFlows() []*offload.Flow[*directRule] {
	if s.rules == nil {
		return nil
	}
	return s.rules.Flows()
}

func (s *Session) findFlow(key offload.Key) *offload.Flow[*directRule] {
	if s.rules == nil {
		return nil
	}
	return s.rules.Find(key)
}

// handleFlowReport applies a valid report of an active session.
func (f *Frontend) handleFlowReport(session *Session, report *sessionv1.FlowReport) {
	f.counters.FlowReportCount++
	key, _ := decodeFlowKey(report.Key)
	peerPortID := report.PeerPortId
	isRequest := report.Kind == sessionv1.FlowReport_KIND_PEER_REQUEST
	if !isRequest && report.Kind != sessionv1.FlowReport_KIND_RULE {
		_, tenant := f.findLocalPort(session.hostID, key.PortID)
		if tenant == nil {
			return
		}
		path := policy.Resolve(tenant, key.PortID, key.Local.Addr(), key.Remote.Addr())
		if path.Outcome != policy.Resolved || report.Kind == sessionv1.FlowReport_KIND_ROUTED_TOTAL && path.Route.ID == 0 {
			return
		}
		key.Remote, peerPortID = path.Scope(), path.Destination.ID()
	}
	flow := session.findFlow(key)
	switch {
	case flow != nil && !isRequest:
		if session.rules.ObserveRate(f.now, flow, report.BytesPerSecond) {
			flow.Value.message.Initiator = true
			f.markRuleDirty(flow.Value)
		}
	case flow == nil && report.Kind != sessionv1.FlowReport_KIND_RULE:
		f.installRule(session, key, peerPortID, report.BytesPerSecond, !isRequest)
	}
}

// adoptHeldFlows keeps the rules that a host brings from its previous session.
func (f *Frontend) adoptHeldFlows(session *Session, flows []*sessionv1.HeldFlow) {
	for _, flow := range flows[:min(len(flows), offload.MaxRulesPerHostLimit)] {
		if key, err := decodeFlowKey(flow.Key); err == nil && session.findFlow(key) == nil {
			f.installRule(session, key, flow.PeerPortId, f.thresholds.OffloadRate(), flow.Initiator)
		}
	}
}

// installRule adds a direct rule for a key that has none, if it resolves and the policy admits it.
func (f *Frontend) installRule(session *Session, key offload.Key, peerPortID, rate uint64, isInitiator bool) {
	if session.rules == nil {
		session.rules = offload.NewTable[*directRule](f.thresholds)
	}
	if !session.rules.CanAdmit(f.now, key, rate, isInitiator) {
		f.counters.RejectedFlowCount++
		return
	}
	message := f.resolveRule(session.hostID, key, peerPortID)
	if message == nil {
		return
	}
	flow, evicted := session.rules.Admit(f.now, key, rate, isInitiator)
	if evicted != nil {
		f.withdrawRule(evicted.Value)
	}
	message.Initiator = isInitiator
	rule := &directRule{session: session, tenant: f.ensureHostTenant(session, message.TenantId).tenant, flow: flow, message: message}
	flow.Value = rule
	f.updateDependency(rule)
	rule.tenant.rules.add(rule)
	for _, portID := range []uint64{key.PortID, peerPortID} {
		f.rules.byPort[portID] = append(f.rules.byPort[portID], rule)
	}
	f.rules.count++
	f.counters.InstalledRuleCount++
	f.markRuleDirty(rule)
}

// withdrawRule tells the host to remove a rule that has left its table.
func (f *Frontend) withdrawRule(rule *directRule) {
	f.counters.WithdrawnRuleCount++
	f.markRuleDirty(rule)
	f.unindexRule(rule)
}

func (f *Frontend) unindexRule(rule *directRule) {
	rule.tenant.rules.remove(rule)
	for _, portID := range []uint64{rule.flow.Key.PortID, rule.message.PeerPortId} {
		if rules := slices.DeleteFunc(f.rules.byPort[portID], func(other *directRule) bool { return other == rule }); len(rules) > 0 {
			f.rules.byPort[portID] = rules
		} else {
			delete(f.rules.byPort, portID)
		}
	}
	f.rules.count--
	rule.message = nil
}

func (f *Frontend) expireRules(session *Session) {
	if session.rules == nil {
		return
	}
	for _, flow := range session.rules.Expire(f.now) {
		f.withdrawRule(flow.Value)
	}
	if session.rules.IsEmpty() {
		session.rules = nil
	}
}

// dropAllRules forgets the rules of a session that closes. The host keeps them.
func (f *Frontend) dropAllRules(session *Session) {
	for _, flow := range session.listFlows() {
		f.unindexRule(flow.Value)
	}
	session.rules = nil
}

func (f *Frontend) markRuleDirty(rule *directRule) {
	if !rule.isDirty {
		rule.isDirty = true
		rule.session.dirtyRuleKeys = append(rule.session.dirtyRuleKeys, rule.flow.Key)
	}
	f.markTenantSliceChange(rule.session, rule.tenant.id)
	f.scheduleSession(rule.session)
}

// appendRules adds the session's marked rules, and the removal of those that are gone, to update.
func (f *Frontend) appendRules(session *Session, update *sessionv1.Update) {
	for _, key := range session.dirtyRuleKeys {
		if flow := session.findFlow(key); flow == nil {
			update.RemovedRules = append(update.RemovedRules, encodeFlowKey(key))
		} else if rule := flow.Value; rule.isDirty {
			rule.isDirty = false
			update.Rules = append(update.Rules, rule.message)
		}
	}
	session.dirtyRuleKeys = nil
}
