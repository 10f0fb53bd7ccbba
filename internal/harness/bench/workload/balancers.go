package workload

import "slices"

// BalancerGroup is the report group of the tenants of LoadBalancers.
const BalancerGroup = "load_balancers"

// LoadBalancers adds tenants whose clients send to load balancers with health checks. Scaling leaves it unchanged.
type LoadBalancers struct {
	Tenants int `yaml:"tenants"`
	// Each tenant has Clients ports that only send, and Servers ports of which three quarters are backends at first.
	Clients int `yaml:"clients"`
	Servers int `yaml:"servers"`
	// ChangeRate is for all of these tenants together. Every change is awaited.
	ChangeRate float64             `yaml:"change_rate"`
	Mix        BalancerMix         `yaml:"mix"`
	Traffic    []DrawnTrafficClass `yaml:"traffic"`
}

// BalancerMix holds the relative weights of the kinds of change. Each concerns one server.
type BalancerMix struct {
	// Membership adds or removes the backend tag, and Drain sets or clears draining.
	Membership float64 `yaml:"membership"`
	Drain      float64 `yaml:"drain"`
	// Replace deletes the port, and boots a new backend with its name on another host.
	Replace float64 `yaml:"replace"`
	Move    float64 `yaml:"move"`
	// Firewall denies the server's ingress, or deletes the tenant's rule that does.
	Firewall float64 `yaml:"firewall"`
}

// Patterns of the traffic of LoadBalancers, beside PatternRouted, which follows a route whose next hop is a load balancer.
const (
	// PatternBalanced goes to an IPv4 load balancer that rewrites the destination.
	PatternBalanced Keyword = "balanced"
	// PatternPassthrough goes to an IPv6 load balancer that does not.
	PatternPassthrough Keyword = "passthrough"
	// PatternPublic goes from the outside to a public load balancer: one of each kind above, if the outside has both pools.
	PatternPublic Keyword = "public"
)

// HasPattern reports whether a traffic class has pattern.
func (b *LoadBalancers) HasPattern(pattern Keyword) bool {
	return slices.ContainsFunc(b.Traffic, func(class DrawnTrafficClass) bool { return class.Pattern == pattern })
}

func (v *validator) checkLoadBalancers(w *Workload) {
	b := w.LoadBalancers
	if b == nil {
		return
	}
	v.require(!w.HasTenant(BalancerGroup), "tenants.named", BalancerGroup, "is the group of load_balancers.tenants")
	checkRange(v, "load_balancers.tenants", b.Tenants, 1, 10_000)
	checkRange(v, "load_balancers.clients", b.Clients, 1, 500)
	checkRange(v, "load_balancers.servers", b.Servers, 2, 256)
	checkRange(v, "load_balancers.change_rate", b.ChangeRate, 0, maxChangeRate)
	mix := b.Mix
	v.require(min(mix.Membership, mix.Drain, mix.Replace, mix.Move, mix.Firewall) >= 0 && (b.ChangeRate == 0 || mix != BalancerMix{}),
		"load_balancers.mix", mix, "must have a positive weight, and no negative one")
	var earlier []DrawnTrafficClass
	if w.Outside != nil {
		earlier = w.Outside.Traffic
	}
	v.checkDrawnTraffic(w, "load_balancers", b.Traffic, earlier, PatternBalanced, PatternPassthrough, PatternRouted, PatternPublic)
	v.require(w.Outside != nil || !b.HasPattern(PatternPublic), "load_balancers.traffic", PatternPublic, "needs the section outside")
}
