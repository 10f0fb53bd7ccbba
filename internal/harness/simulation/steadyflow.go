package simulation

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

const steadyTenantName = "steady"

// steadyFlow is a workload of one heavy flow that is denied and allowed again and again. Its ports never change, so only
// its direct rules can keep a version from being in force.
type steadyFlow struct {
	*workload
	isDenied bool
	// toggledFrom ends a time in which a fault decides whether the flow is denied.
	toggledFrom time.Duration
}

func startSteadyFlow(s *simulation) *steadyFlow {
	f := &steadyFlow{workload: &workload{simulation: s, tenantIDs: map[string]uint64{}}}
	s.workload = f.workload
	f.writeAndUpdateVMs(steadyTenantName, []*fathomv1.Operation{
		{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: subnetTexts}}},
		s.drawPortCreation("client", getPortAddresses(0)), s.drawPortCreation("server", getPortAddresses(1)),
	})
	client, server := f.vms[0], f.vms[1]
	key := connectionKey{"udp", netip.AddrPortFrom(client.addresses[0], clientPort), netip.AddrPortFrom(server.addresses[0], serverPorts[0])}
	s.scheduleRepeatedly(15*time.Millisecond, func() { client.sendPacket(kindRequest, key) })
	s.scheduleRepeatedly(drawElement(s, 300*time.Millisecond, time.Second), func() {
		if s.now >= f.toggledFrom {
			f.setDenied(!f.isDenied)
		}
	})
	return f
}

// setDenied denies either all traffic, which withdraws the direct rules, or the flow's port, which replaces them.
func (f *steadyFlow) setDenied(isDenied bool) {
	if isDenied == f.isDenied {
		return
	}
	f.isDenied = isDenied
	if isDenied {
		f.createDenyRule(f.drawChance(0.5))
		return
	}
	f.controller.write(steadyTenantName, &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: "deny"}}})
}

func (f *steadyFlow) createDenyRule(isForOnePort bool) {
	rule := &fathomv1.FirewallRule{Name: "deny", Direction: "ingress", Action: "deny"}
	if isForOnePort {
		rule.Protocol, rule.Ports = "udp", []string{fmt.Sprint(serverPorts[0])}
	}
	f.controller.write(steadyTenantName, &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}})
}

func (f *steadyFlow) listHosts() []*host {
	return slices.Compact([]*host{f.vms[0].host, f.vms[1].host})
}

// hideRulesBehindDelayedHello gives each host a session without rules, and then one with rules. A Hello from before both
// arrives at end, when the hosts are cut off and the flow is denied. Its process may have restarted since.
func (f *steadyFlow) hideRulesBehindDelayedHello() (end time.Duration, hasStarted bool) {
	const step = 400 * time.Millisecond
	end = f.now + 4*step
	if f.now < f.toggledFrom || end > activeDuration {
		return 0, false
	}
	f.toggledFrom = end + 2*step
	f.setDenied(false)
	f.isDenied = true
	f.createDenyRule(false)
	for _, h := range f.listHosts() {
		f.scheduleAfter(step, func() {
			h.restartSometimes(1)
			h.sendDelayedHello(end)
			h.restartSometimes(0.5)
		})
		f.scheduleAfter(2*step, h.reconnect)
		f.scheduleAt(end-time.Microsecond, func() { h.cutOffUntil = max(h.cutOffUntil, f.toggledFrom) })
	}
	f.scheduleAfter(5*step/2, func() { f.setDenied(false) })
	f.scheduleAt(end, func() { f.setDenied(true) })
	return end, true
}
