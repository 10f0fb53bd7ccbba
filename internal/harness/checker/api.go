package checker

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// verifyAPIHistory builds the reference model of every tenant, and judges durability.
func (c *checker) verifyAPIHistory() error {
	return runParallel(c, c.listTenants(), func(t *tenant, findings *tally) error {
		t.addRestores(c.restores)
		slices.SortStableFunc(t.savedWrites, func(a, b *simv1.Write) int { return cmp.Compare(a.Version, b.Version) })
		if err := t.replayWrites(c.sources.featureVersion, findings); err != nil {
			return err
		}
		t.verifyVersionOrder(findings)
		for _, read := range t.reads {
			t.verifyRead(read, findings)
		}
		t.savedWrites = nil
		t.reads = nil
		return nil
	})
}

// replayWrites applies the saved writes up to the first version that is missing
// or impossible, and sets commits and unknownTime.
func (t *tenant) replayWrites(featureVersion uint32, findings *tally) error {
	model := newReplayer(t, featureVersion)
	var earliestTime int64
	t.unknownTime = endless
	for _, write := range t.savedWrites {
		if len(write.Results) != len(write.Operations) {
			return fmt.Errorf("write %q of tenant %d: %d results for %d operations", write.RequestId, t.id,
				len(write.Results), len(write.Operations))
		}
		if write.Version != uint64(len(t.commits))+1 {
			break
		}
		if restore := t.findRestore(write.Version); restore != nil {
			restoredVersion, found := t.findRestoredVersion(restore, findings)
			if !found {
				t.unknownTime = restore.Time
				break
			}
			model.applyRestore(write.Version, restoredVersion)
		}
		if err := model.applyWrite(write); err != nil {
			findings.addViolation(PromiseDurability, write.ReturnTime, func() string {
				return fmt.Sprintf("tenant %d: version %d contradicts the versions before it: %v", t.id, write.Version,
					err)
			})
			break
		}
		earliestTime = max(earliestTime, write.InvokeTime)
		t.commits = append(t.commits, commit{
			dueTime:      write.DueTime,
			earliestTime: earliestTime,
			returnTime:   write.ReturnTime,
		})
	}

	for _, invokeTime := range t.unknownInvokeTimes {
		t.unknownTime = min(t.unknownTime, invokeTime)
	}
	if len(t.commits) < len(t.savedWrites) && t.unknownTime == endless || len(t.commits) == 0 {
		t.unknownTime = 0
	}
	// No later version exists before the last known one, nor before a read that returned a known one.
	t.unknownTime = max(t.unknownTime, earliestTime)
	for _, read := range t.reads {
		if read.Version <= uint64(len(t.commits)) {
			t.unknownTime = max(t.unknownTime, read.InvokeTime)
		}
	}
	return nil
}

// verifyRead compares the resources of a read with the reference model at the version of the read.
func (t *tenant) verifyRead(read *simv1.Read, findings *tally) {
	if read.Version > uint64(len(t.commits)) {
		findings.addExemptions(ExemptUnknownState, 1)
		return
	}
	if difference := t.compareRead(read, read.Version); difference != "" {
		findings.addViolation(PromiseDurability, read.ReturnTime, func() string {
			return fmt.Sprintf("tenant %d: the read of version %d at %s %s", t.id, read.Version,
				formatTime(read.InvokeTime), difference)
		})
	}
}

// compareRead returns how the resources of read differ from those of version, or "".
func (t *tenant) compareRead(read *simv1.Read, version uint64) string {
	ports := map[string]string{}
	rules := map[string]string{}
	routes := map[string]string{}
	addPort := func(portID uint64) {
		if port := findPort(t.ports[portID], version, new(uint64)); port != nil {
			ports[port.name] = port.describe()
		}
	}
	for _, port := range read.Ports {
		addPort(port.Id)
	}
	if read.AllPorts {
		for portID := range t.ports {
			addPort(portID)
		}
	}
	if read.AllRules || len(read.Rules) > 0 {
		for _, rule := range t.rules {
			if rule.contains(version) {
				rules[rule.name] = rule.describe()
			}
		}
	}
	if read.AllRoutes || len(read.Routes) > 0 {
		for _, route := range t.routes {
			if route.contains(version) {
				routes[route.name] = t.describeRoute(route, version)
			}
		}
	}
	return cmp.Or(
		findDifference("port", ports, read.Ports, read.AllPorts, describeReadPort),
		findDifference("rule", rules, read.Rules, read.AllRules, describeReadRule),
		findDifference("route", routes, read.Routes, read.AllRoutes, func(route *fathomv1.Route) string {
			return route.Prefix + " " + route.NextHop
		}))
}

// findDifference compares the descriptions of the resources in a read with the expected ones by name.
// It returns "" if they agree.
func findDifference[Resource interface{ GetName() string }](
	kind string, expected map[string]string, actual []Resource, isComplete bool, describe func(Resource) string,
) string {
	for _, resource := range actual {
		if description := describe(resource); description != expected[resource.GetName()] {
			return fmt.Sprintf("has %s %q as %q, expected %q", kind, resource.GetName(), description,
				expected[resource.GetName()])
		}
		delete(expected, resource.GetName())
	}
	if isComplete {
		for name := range expected {
			return fmt.Sprintf("lacks %s %q", kind, name)
		}
	}
	return ""
}

func (p *portState) describe() string {
	return fmt.Sprintf("id %d, addresses %v, tags %v, host %d, ip_forwarding %t", p.id, p.addresses, p.tags, p.host,
		p.forwarding)
}

func describeReadPort(port *fathomv1.Port) string {
	addresses, err := parseEach(port.Addresses, netip.ParseAddr)
	if err != nil {
		return err.Error()
	}
	state := portState{
		id:         port.Id,
		addresses:  addresses,
		tags:       normalizeTags(port.Tags),
		host:       parseHostName(port.Host),
		forwarding: port.IpForwarding,
	}
	return state.describe()
}

// describe returns a text that is equal for rules that differ only in the order of their lists or in
// how their port ranges are split.
func (r *ruleState) describe() string {
	var ports []portRange
	for _, next := range slices.SortedFunc(slices.Values(r.ports), func(a, b portRange) int {
		return cmp.Compare(a.first, b.first)
	}) {
		if last := len(ports) - 1; last >= 0 && int(next.first) <= int(ports[last].last)+1 {
			ports[last].last = max(ports[last].last, next.last)
		} else {
			ports = append(ports, next)
		}
	}
	prefixes := slices.Compact(slices.SortedFunc(slices.Values(r.remotePrefixes), netip.Prefix.Compare))
	return fmt.Sprintf("ingress %t, allow %t, priority %d, protocol %d, ports %v, remote %v %v, target %v",
		r.ingress, r.allow, r.priority, r.protocol, ports, prefixes, r.remoteTags, r.targetTags)
}

func describeReadRule(rule *fathomv1.FirewallRule) string {
	state, err := parseRule(rule)
	if err != nil {
		return err.Error()
	}
	return state.describe()
}

func (t *tenant) describeRoute(route *routeState, version uint64) string {
	if port := findPort(t.ports[route.nextHopPortID], version, new(uint64)); port != nil {
		return route.prefix.String() + " " + port.name
	}
	return route.prefix.String() + " drop"
}
