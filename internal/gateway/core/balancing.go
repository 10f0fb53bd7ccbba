package core

import (
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// readSelector parses the packet again, so that only the packets of load balancers pay for a selector.
func (j *job) readSelector() policy.Selector {
	payload := j.datagram[geneve.HeaderLength:]
	var info packet.Info
	_ = info.Parse(payload) // It succeeded in addJob.
	return policy.ReadSelector(&j.header, &info, payload)
}

// readSelectorAt starts the attempts of a segment again if the tenant has changed since the last one, which may have moved its
// backend ahead of those that have refused it. A tenant with many writes must not use up the hops that way.
func (j *job) readSelectorAt(version uint64) policy.Selector {
	selector := j.readSelector()
	if !selector.IsOpening && j.header.Version < version && j.header.HopCount < geneve.MaxHopCount/2 {
		selector.Attempt = 0
	}
	return selector
}

// sharesBalancedVerdict reports whether the job has the verdict of previous, which has the same request and a Balancing.
func (j *job) sharesBalancedVerdict(previous *job) bool {
	return !previous.verdict.isStateTooOld && j.header.GetPinVersion() == previous.header.GetPinVersion() &&
		j.header.HopCount == previous.header.HopCount &&
		j.readSelector() == previous.readSelector()
}

// awaitPinVersion makes a denied packet wait for the version of the packet that it answers, because its sender may have left a
// load balancer and joined it again. As the packet's own version, that would delay every reply at a lagging gateway.
func (j *job) awaitPinVersion(state *model.State) {
	isDenied := j.verdict.dropReason == packet.DropSpoofedSource || j.verdict.dropReason == packet.DropFirewall
	if pinVersion := j.header.GetPinVersion(); isDenied && j.verdict.balancing == 0 && getTenantVersion(state, j.request.tenantID) < pinVersion {
		j.request.version, j.verdict = pinVersion, verdict{isStateTooOld: true, balancing: geneve.Balanced}
	}
}

// computeBalancedVerdict completes computeVerdict for a path that needs a backend.
func (g *Gateway) computeBalancedVerdict(state *model.State, tenant *model.Tenant, current *job, path *policy.Path) verdict {
	selector := current.readSelectorAt(tenant.Version())
	return g.judgeAttempts(state, tenant, current, &selector, func() (policy.Path, geneve.Balancing, policy.Decision, geneve.Flags) {
		selected := *path
		balancing := selected.SelectBackend(&selector, state.Registry, &g.backendMarks)
		decision, flags := selected.JudgeConnection(current.request.traffic, &current.request.quoted)
		return selected, balancing, decision, flags
	})
}

// computeInboundBalancedVerdict completes computeInboundVerdict for an address that no port has.
func (g *Gateway) computeInboundBalancedVerdict(state *model.State, tenant *model.Tenant, current *job) verdict {
	r := &current.request
	balancers := tenant.ListBalancersByAddress(r.destinationAddress)
	if len(balancers) == 0 || !balancers[0].IsPublic() {
		return verdict{dropReason: packet.DropNoPublicAddress}
	}
	mapping, peer := policy.MakeBalancerMapping(balancers[0]), r.getOutsidePeer()
	if reason := g.checkOutsidePeer(state, r.tenantID, &mapping, peer); reason != packet.DropNone {
		return verdict{dropReason: reason}
	}
	selector := current.readSelectorAt(tenant.Version())
	return g.judgeAttempts(state, tenant, current, &selector, func() (policy.Path, geneve.Balancing, policy.Decision, geneve.Flags) {
		path, balancing := policy.ResolveInboundBalancer(tenant, r.destinationAddress, peer, &selector, state.Registry, &g.backendMarks)
		decision, flags := path.JudgeInbound(&mapping, r.traffic, &r.quoted)
		return path, balancing, decision, flags
	})
}

// judgeAttempts returns the verdict of the attempt of selector, which judgeAttempt selects and judges. Any packet but an opening skips
// the backends whose rules deny it, because a later one may have its connection. A datagram asks their hosts first, because any later one
// would take it for a new flow.
func (g *Gateway) judgeAttempts(
	state *model.State, tenant *model.Tenant, current *job, selector *policy.Selector,
	judgeAttempt func() (policy.Path, geneve.Balancing, policy.Decision, geneve.Flags),
) verdict {
	mayRestart := !selector.IsOpening && selector.Attempt > 0 && current.header.HopCount < geneve.MaxHopCount/2
	for skippedCount := 0; ; skippedCount++ {
		path, balancing, decision, flags := judgeAttempt()
		if mayRestart && balancing&geneve.Final != 0 && path.Balancer != nil && g.backendMarks.hasReordered(path.Balancer.ID) {
			// A new mark may have moved the packet's backend ahead of those that have refused it.
			mayRestart, selector.Attempt = false, 0
			path, balancing, decision, flags = judgeAttempt()
		}
		pinVersion := current.header.GetPinVersion()
		if balancing&geneve.Pinned == 0 && tenant.Version() < pinVersion {
			// Another gateway may have opened the connection on a new backend. Any other backend would reset it.
			current.request.version = pinVersion
			return verdict{isStateTooOld: true, balancing: geneve.Balanced}
		}
		result := makeBackendVerdict(state, tenant, &path, balancing, decision, flags)
		result.needsLiveBackend = !selector.IsSegment() || balancing&geneve.Pinned == 0
		result.needsCurrentState = selector.IsSegment() && balancing&(geneve.Final|geneve.Pinned) == geneve.Final && pinVersion == 0
		if result.dropReason != packet.DropFirewall || selector.IsOpening || balancing&(geneve.Final|geneve.Pinned) != 0 ||
			skippedCount == geneve.FinalAttempt {
			if skippedCount > 0 {
				result.flags |= geneve.FlagHeld // A skipped backend may have the connection, so the final attempt must not reset it.
			}
			return result
		}
		// Each inquiry costs two hops, and the other half of them is for the delivery.
		if current.header.AsksForFlow() && current.header.HopCount < geneve.MaxHopCount/2 {
			if inquiry := makeHostVerdict(state, tenant, &path, 0); inquiry.dropReason == packet.DropNone {
				inquiry.isInquiry, inquiry.needsLiveBackend = true, true
				inquiry.balancerID, inquiry.balancing = result.balancerID, result.balancing
				return inquiry
			}
		}
		selector.Attempt, selector.RefusingPortID = balancing.GetAttempt()+1, path.Destination.ID()
	}
}

func makeBackendVerdict(
	state *model.State, tenant *model.Tenant, path *policy.Path, balancing geneve.Balancing, decision policy.Decision, flags geneve.Flags,
) (result verdict) {
	switch {
	case path.Outcome != policy.Resolved:
		result.dropReason = outcomeDropReasons[path.Outcome]
	case flags == 0:
		result.dropReason, result.ruleID = packet.DropFirewall, decision.RuleID
		result.balancerID = path.Balancer.ID
		result.destination = geneve.Binding{PortID: path.Destination.ID(), Generation: uint64(path.Destination.Generation())}
	default:
		result = makeHostVerdict(state, tenant, path, flags)
		result.balancerID = path.Balancer.ID
	}
	result.balancing = geneve.Balanced | balancing
	return result
}

// recordAttempt is for a permitted packet of a load balancer, before the verdict is applied.
func (f *Forwarder) recordAttempt(current *job) {
	header := &current.header
	balancing := current.verdict.balancing
	if balancing&geneve.Final != 0 {
		f.Counters.FinalAttempts.Add(1)
	}
	refusingPortID := header.GetRefusingPortID()
	if pinnedPortID := header.GetPinnedPortID(); pinnedPortID != 0 && balancing&geneve.Pinned == 0 {
		f.releasePin(current, pinnedPortID)
	} else if refusingPortID != 0 && header.Balancing.GetAttempt() == 1 && header.Flags&geneve.FlagHeld == 0 {
		// A held packet may be older than the pin, and a host that has yet to learn a moved backend refuses it at once.
		f.releasePin(current, refusingPortID)
	}
	if refusingPortID == 0 {
		return
	}
	f.Counters.Refused.Add(1)
	if current.readSelector().IsOpening {
		f.gateway.backendMarks.recordRefusal(current.verdict.balancerID, refusingPortID)
	}
	if balancing.GetAttempt() < header.Balancing.GetAttempt() {
		// The attempts start again, so only the hops bound them. At the limit, this backend must take the packet.
		if !header.AddHop() || header.HopCount == geneve.MaxHopCount {
			current.verdict.balancing |= geneve.Final
		}
	}
}

// releasePin tells the client's host that a packet of its flow does not go to the backend portID, to which it may be pinned. Only
// then does the host follow another backend's answer, which it could not tell from a late one.
func (f *Forwarder) releasePin(current *job, portID uint64) {
	header, payload := &current.header, current.datagram[geneve.HeaderLength:]
	var info packet.Info
	if header.Service.Protocol == packet.ProtocolTCP || !header.IsAnswered() || header.Source.PortID == geneve.ExternalPortID ||
		info.Parse(payload) != nil || !info.HasTransportHeader() || info.IsICMPError() {
		return
	}
	var host model.Host
	f.gateway.readState(func(state *model.State) {
		if tenant := state.GetTenant(header.TenantID); tenant != nil {
			if client, exists := tenant.Port(header.Source.PortID); exists {
				host, _ = state.Registry.Host(client.HostID())
			}
		}
	})
	if host.UnderlayAddress.IsValid() {
		release := geneve.Header{
			Control: geneve.ControlPinRelease, TenantID: header.TenantID, Destination: header.Source, OpenerPortID: portID,
			SubpathIndex: header.SubpathIndex,
		}
		f.sendControl(&release, host.UnderlayAddress, payload)
	}
}
