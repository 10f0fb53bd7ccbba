package core

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
)

// flowKey names the traffic between a range of a port's addresses and a remote range.
type flowKey struct {
	local, remote netip.Prefix
	// backendPortID is 0 unless the key matches only the connections that are pinned to that port.
	backendPortID uint64
}

func makeExactKey(local, remote netip.Addr) flowKey {
	return flowKey{local: netip.PrefixFrom(local, local.BitLen()), remote: netip.PrefixFrom(remote, remote.BitLen())}
}

func (k flowKey) isExact() bool { return k.local.IsSingleIP() && k.remote.IsSingleIP() }

func (k flowKey) getAddressPair() addressPair {
	return makeAddressPair(k.local.Addr(), k.remote.Addr())
}

// pinnedPair is an exact flowKey with a backend.
type pinnedPair struct {
	addressPair
	backendPortID uint64
}

func (k flowKey) getPinnedPair() pinnedPair { return pinnedPair{k.getAddressPair(), k.backendPortID} }

func (k flowKey) containsAddresses(local, remote netip.Addr, peerPortID uint64) bool {
	return k.remote.Contains(remote) && k.local.Contains(local) && (k.backendPortID == 0 || k.backendPortID == peerPortID)
}

func (k flowKey) getSpecificity() int { return k.local.Bits() + k.remote.Bits() }

// ruleSpec is the frontend's part of a direct rule.
type ruleSpec struct {
	key         flowKey
	local, peer geneve.Binding
	peerAddress netip.AddrPort
	peerHostID  uint64
	// outbound and inbound are nil if packets of that direction do not resolve to the other port.
	outbound, inbound *policy.Permissions
	// inboundBalancerID is 0 unless a route leads the inbound packets to a load balancer.
	inboundBalancerID uint64
	// coverage is empty if the permissions are exact for all services.
	coverage    policy.ServiceSet
	isRouted    bool
	isInitiator bool
}

// directRule is a direct rule with the state of its outbound path and its meter.
type directRule struct {
	ruleSpec
	directPath

	// The counts and isSolicited cover the time from meteredSince.
	sentBytes, receivedBytes uint64
	isSolicited              bool
	meteredSince             Time
	// bytesPerSecond is the last measured rate, which probes carry to the peer.
	bytesPerSecond uint64
	// services are those of the last packet.
	services          servicePair
	uncoveredReportAt Time
	// activeAt is the end of the last report interval with an outbound packet, or else the time of the installation.
	activeAt     Time
	reportedPath sessionv1.RulePath
}

// acceptsFrom returns true if r is a rule for direct packets from source. r may be nil.
func (r *directRule) acceptsFrom(source geneve.Binding) bool {
	return r != nil && r.peer == source && r.inbound != nil
}

// ruleTable holds the direct rules of one port.
type ruleTable struct {
	exact densemap.Map[addressPair, *directRule]
	// pinned is nil until the port has had an exact rule with a backend.
	pinned *densemap.Map[pinnedPair, *directRule]
	// ranged holds the rules for routes, with the longest prefixes first. A port has few, so they are searched linearly.
	ranged []*directRule
}

// findByAddress returns the most specific rule that covers both addresses, or nil. peerPortID is the pin of a sent packet, or the
// source of a received one.
func (t *ruleTable) findByAddress(local, remote netip.Addr, peerPortID uint64) *directRule {
	if t.pinned != nil {
		if rule := t.pinned.Get(pinnedPair{makeAddressPair(local, remote), peerPortID}); rule != nil {
			return rule
		}
	}
	if t.exact.Len() > 0 {
		if rule := t.exact.Get(makeAddressPair(local, remote)); rule != nil {
			return rule
		}
	}
	for _, rule := range t.ranged {
		if rule.key.containsAddresses(local, remote, peerPortID) {
			return rule
		}
	}
	return nil
}

// findByKey returns the rule with exactly this key, or nil.
func (t *ruleTable) findByKey(key flowKey) *directRule {
	switch {
	case key.isExact() && key.backendPortID == 0:
		return t.exact.Get(key.getAddressPair())
	case key.isExact() && t.pinned != nil:
		return t.pinned.Get(key.getPinnedPair())
	}
	if index := slices.IndexFunc(t.ranged, func(rule *directRule) bool { return rule.key == key }); index >= 0 {
		return t.ranged[index]
	}
	return nil
}

// findByMessage returns the rule with the key of a pathMessage from peerPortID, which omits the backend, or nil.
func (t *ruleTable) findByMessage(key flowKey, peerPortID uint64) *directRule {
	return cmp.Or(t.findByKey(flowKey{key.local, key.remote, peerPortID}), t.findByKey(key))
}

// findCovering returns the rule with this key, or else the most specific one that covers all of it, or nil. The two hosts of a
// flow can hold different prefixes while one of them lags, and a rule keeps its prefix when its route is widened.
func (t *ruleTable) findCovering(key flowKey, peerPortID uint64) *directRule {
	if rule := t.findByMessage(key, peerPortID); rule != nil {
		return rule
	}
	for _, rule := range t.ranged {
		if rule.key.containsAddresses(key.local.Addr(), key.remote.Addr(), peerPortID) &&
			rule.key.local.Bits() <= key.local.Bits() && rule.key.remote.Bits() <= key.remote.Bits() {
			return rule
		}
	}
	return nil
}

func (t *ruleTable) insert(rule *directRule) {
	if rule.key.isExact() && rule.key.backendPortID != 0 {
		if t.pinned == nil {
			t.pinned = new(densemap.Map[pinnedPair, *directRule])
		}
		t.pinned.Set(rule.key.getPinnedPair(), rule)
		return
	}
	if rule.key.isExact() {
		t.exact.Set(rule.key.getAddressPair(), rule)
		return
	}
	t.ranged = append(t.ranged, rule)
	slices.SortStableFunc(t.ranged, func(a, b *directRule) int { return b.key.getSpecificity() - a.key.getSpecificity() })
}

func (t *ruleTable) remove(rule *directRule) {
	if rule.key.isExact() && rule.key.backendPortID != 0 {
		t.pinned.Delete(rule.key.getPinnedPair())
		return
	}
	if rule.key.isExact() {
		t.exact.Delete(rule.key.getAddressPair())
		return
	}
	t.ranged = slices.DeleteFunc(t.ranged, func(other *directRule) bool { return other == rule })
}

// all iterates over the rules. The table must not change during the iteration.
func (t *ruleTable) all() iter.Seq[*directRule] {
	return func(yield func(*directRule) bool) {
		for _, entry := range t.exact.Entries() {
			if !yield(entry.Value) {
				return
			}
		}
		if t.pinned != nil {
			for _, entry := range t.pinned.Entries() {
				if !yield(entry.Value) {
					return
				}
			}
		}
		slices.Values(t.ranged)(yield)
	}
}

// offloader measures flows for the frontend, and installs the direct rules with which that answers.
type offloader struct {
	*hostTables
	selector *pathSelector

	ruleCount    int
	ruleReportAt Time
}

// installRule adds or replaces a rule of p. The path stays confirmed unless the peer changed.
func (o *offloader) installRule(now Time, p *port, spec *ruleSpec, output Output) {
	rule := p.rules.findByKey(spec.key)
	if rule == nil {
		rule = &directRule{ruleSpec: *spec, meteredSince: now, activeAt: now, reportedPath: sessionv1.RulePath_RULE_PATH_GATEWAY}
		rule.bytesPerSecond = p.meters.getReportedRate(spec.key.getAddressPair())
		p.rules.insert(rule)
		o.ruleCount++
		o.scheduleRuleReport(now)
		o.selector.startPath(now, p, rule, output)
		return
	}
	hasPeerChanged := rule.peer != spec.peer || rule.peerAddress != spec.peerAddress
	if hasPeerChanged || spec.outbound == nil {
		o.selector.setPath(now, p, rule, PathGateway, output)
	}
	rule.ruleSpec = *spec
	if hasPeerChanged {
		o.selector.startPath(now, p, rule, output)
	}
}

func (o *offloader) removeRule(now Time, p *port, rule *directRule, output Output) {
	o.selector.setPath(now, p, rule, PathGateway, output)
	// The frontend may already have a new rule with this key, to which it would apply an earlier report.
	o.report.setRulePath(rule, sessionv1.RulePath_RULE_PATH_GATEWAY)
	p.rules.remove(rule)
	o.ruleCount--
}
