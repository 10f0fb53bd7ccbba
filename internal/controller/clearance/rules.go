package clearance

import queryv1 "fathom.example/fathom/api/fathom/query/v1"

// HostPair is two hosts, the lower ID first, or one host twice.
type HostPair [2]uint64

func makeHostPair(hostID, peerHostID uint64) HostPair {
	return HostPair{min(hostID, peerHostID), max(hostID, peerHostID)}
}

type ruleKey struct{ tenantID, hostID, peerHostID uint64 }

func (k ruleKey) reverse() ruleKey { return ruleKey{k.tenantID, k.peerHostID, k.hostID} }

// ruleIndex finds the hosts that list each other. A direct packet needs a rule at both ends, so one listed end is harmless.
type ruleIndex struct {
	rulesByHost   map[uint64][]*queryv1.ListedRule
	exactVersions map[ruleKey]uint64
	pairsByTenant map[uint64]map[HostPair]bool
}

func newRuleIndex() ruleIndex {
	return ruleIndex{map[uint64][]*queryv1.ListedRule{}, map[ruleKey]uint64{}, map[uint64]map[HostPair]bool{}}
}

// setRules replaces the listed rules of a host. It retains rules, which may repeat a peer.
func (r *ruleIndex) setRules(hostID uint64, rules []*queryv1.ListedRule) {
	for _, rule := range r.rulesByHost[hostID] {
		delete(r.exactVersions, ruleKey{rule.TenantId, hostID, rule.PeerHostId})
		pairs := r.pairsByTenant[rule.TenantId]
		if delete(pairs, makeHostPair(hostID, rule.PeerHostId)); len(pairs) == 0 {
			delete(r.pairsByTenant, rule.TenantId)
		}
	}
	if len(rules) == 0 {
		delete(r.rulesByHost, hostID)
		return
	}
	r.rulesByHost[hostID] = rules
	for _, rule := range rules {
		key := ruleKey{rule.TenantId, hostID, rule.PeerHostId}
		if exactVersion, isListed := r.exactVersions[key]; !isListed || rule.ExactVersion < exactVersion {
			r.exactVersions[key] = rule.ExactVersion
		}
		if _, isMutual := r.exactVersions[key.reverse()]; !isMutual {
			continue
		}
		if r.pairsByTenant[rule.TenantId] == nil {
			r.pairsByTenant[rule.TenantId] = map[HostPair]bool{}
		}
		r.pairsByTenant[rule.TenantId][makeHostPair(hostID, rule.PeerHostId)] = true
	}
}

// isStale reports whether the rule with key is listed below version.
func (r *ruleIndex) isStale(key ruleKey, version uint64) bool {
	exactVersion, isListed := r.exactVersions[key]
	return isListed && exactVersion < version
}

// listStalePairs returns the pairs in which both hosts list a rule of the tenant below version, in no particular order.
func (r *ruleIndex) listStalePairs(tenantID, version uint64) (pairs []HostPair) {
	for pair := range r.pairsByTenant[tenantID] {
		if key := (ruleKey{tenantID, pair[0], pair[1]}); r.isStale(key, version) && r.isStale(key.reverse(), version) {
			pairs = append(pairs, pair)
		}
	}
	return pairs
}

// registeredRules indexes the queryv1.SessionRecord.registered_rules of one frontend. The zero value is empty.
type registeredRules struct {
	byHost   map[uint64][]*queryv1.ListedRule
	byTenant map[uint64]map[ruleKey]bool
}

// setRules replaces those of a host. It retains rules.
func (r *registeredRules) setRules(hostID uint64, rules []*queryv1.ListedRule) {
	for _, rule := range r.byHost[hostID] {
		keys := r.byTenant[rule.TenantId]
		if delete(keys, ruleKey{rule.TenantId, hostID, rule.PeerHostId}); len(keys) == 0 {
			delete(r.byTenant, rule.TenantId)
		}
	}
	if len(rules) == 0 {
		delete(r.byHost, hostID)
		return
	}
	if r.byHost == nil {
		r.byHost, r.byTenant = map[uint64][]*queryv1.ListedRule{}, map[uint64]map[ruleKey]bool{}
	}
	r.byHost[hostID] = rules
	for _, rule := range rules {
		if r.byTenant[rule.TenantId] == nil {
			r.byTenant[rule.TenantId] = map[ruleKey]bool{}
		}
		r.byTenant[rule.TenantId][ruleKey{rule.TenantId, hostID, rule.PeerHostId}] = true
	}
}
