package workload

import (
	"fmt"
	"math/bits"
	"net/netip"
	"time"
)

// OutsideGroup is the report group of the tenants of Outside.
const OutsideGroup = "outside"

// Outside adds tenants with public addresses and NAT, and the outside with which they exchange packets. Scaling leaves it
// unchanged.
type Outside struct {
	// Uplinks is the number of the first gateways that are uplinks.
	Uplinks int `yaml:"uplinks"`
	// IPv6Pool is optional.
	IPv4Pool   netip.Prefix  `yaml:"ipv4_pool"`
	IPv6Pool   netip.Prefix  `yaml:"ipv6_pool"`
	Quarantine time.Duration `yaml:"quarantine"`
	Tenants    int           `yaml:"tenants"`
	// Each tenant has PublicPorts ports that get an address of each pool, and NATPorts that get only a block.
	PublicPorts  int `yaml:"public_ports"`
	NATPorts     int `yaml:"nat_ports"`
	NATBlockSize int `yaml:"nat_block_size"`
	// SpareNATs is the number of further NATs of each tenant, each with its own address, among which changes move the ports.
	SpareNATs int `yaml:"spare_nats"`
	// ChangeRate is for all of these tenants together. Every change is awaited.
	ChangeRate float64             `yaml:"change_rate"`
	Mix        OutsideMix          `yaml:"mix"`
	Traffic    []DrawnTrafficClass `yaml:"traffic"`
}

// OutsideMix holds the relative weights of the kinds of change.
type OutsideMix struct {
	// Address releases the public addresses of a port, or reserves new ones for a port that has none.
	Address float64 `yaml:"address"`
	// Swap exchanges the public addresses of two ports.
	Swap float64 `yaml:"swap"`
	// NAT gives a port a new block, or takes its block.
	NAT      float64 `yaml:"nat"`
	Firewall float64 `yaml:"firewall"`
	Move     float64 `yaml:"move"`
}

// Patterns of an DrawnTrafficClass, beside PatternForged, which is inbound from a private or public address of the tenant.
const (
	PatternInbound  Keyword = "inbound"
	PatternOutbound Keyword = "outbound"
	PatternNAT      Keyword = "nat"
	// PatternUnsolicited is inbound to the source of an outbound connection, from another address or port than its server.
	PatternUnsolicited Keyword = "unsolicited"
	// PatternBetweenTenants is outbound to another tenant's public address.
	PatternBetweenTenants Keyword = "between_tenants"
	// PatternFlood is inbound to the first tenant, which then has no other traffic and no changes. Its losses are exempt.
	PatternFlood Keyword = "flood"
)

// DrawnTrafficClass is a constant number of flows that are drawn during the run. Its fields are those of TrafficClass.
type DrawnTrafficClass struct {
	Name             string        `yaml:"name"`
	Pattern          Keyword       `yaml:"pattern"`
	Protocol         Keyword       `yaml:"protocol"`
	Flows            int           `yaml:"flows"`
	PacketsPerSecond float64       `yaml:"packets_per_second"`
	PacketBytes      int           `yaml:"packet_bytes"`
	DurationSeconds  Distribution  `yaml:"duration_seconds"`
	Start            time.Duration `yaml:"start"`
	End              time.Duration `yaml:"end"`
}

// OutsideServerPrefixes contain the outside's own addresses. A pool must not overlap them.
var OutsideServerPrefixes = [2]netip.Prefix{netip.MustParsePrefix("198.51.100.0/24"), netip.MustParsePrefix("2001:db8:ffff::/64")}

// ListPools returns the IPv4 pool, and then the IPv6 pool if there is one.
func (o *Outside) ListPools() []netip.Prefix {
	if o.IPv6Pool.IsValid() {
		return []netip.Prefix{o.IPv4Pool, o.IPv6Pool}
	}
	return []netip.Prefix{o.IPv4Pool}
}

func (v *validator) checkOutside(w *Workload) {
	o := w.Outside
	if o == nil {
		return
	}
	v.require(!w.HasTenant(OutsideGroup), "tenants.named", OutsideGroup, "is the group of outside.tenants")
	checkRange(v, "outside.uplinks", o.Uplinks, 1, w.Cluster.Gateways)
	for index, pool := range o.ListPools() {
		field, servers := []string{"outside.ipv4_pool", "outside.ipv6_pool"}[index], OutsideServerPrefixes[index]
		v.require(pool.IsValid() && pool == pool.Masked() && pool.Addr().BitLen() == servers.Addr().BitLen(), field, pool,
			"must be a prefix of that family without host bits")
		v.require(!pool.Overlaps(servers), field, pool, "overlaps %s, which the outside uses", servers)
	}
	checkRange(v, "outside.quarantine", o.Quarantine, 0, maxDuration)
	v.require(o.Quarantine%time.Second == 0, "outside.quarantine", o.Quarantine, "must be whole seconds")
	checkRange(v, "outside.tenants", o.Tenants, 2, 10_000)
	checkRange(v, "outside.public_ports", o.PublicPorts, 3, 100)
	checkRange(v, "outside.nat_ports", o.NATPorts, 1, 100)
	checkRange(v, "outside.spare_nats", o.SpareNATs, 0, 3)
	v.require(o.NATBlockSize == 0 || bits.OnesCount(uint(o.NATBlockSize)) == 1 && o.NATBlockSize >= 64 && o.NATBlockSize <= 32768,
		"outside.nat_block_size", o.NATBlockSize, "must be a power of two from 64 to 32768")
	checkRange(v, "outside.change_rate", o.ChangeRate, 0, maxChangeRate)
	mix := o.Mix
	v.require(min(mix.Address, mix.Swap, mix.NAT, mix.Firewall, mix.Move) >= 0 && (o.ChangeRate == 0 || mix != OutsideMix{}),
		"outside.mix", mix, "must have a positive weight, and no negative one")
	v.checkDrawnTraffic(w, "outside", o.Traffic, nil,
		PatternInbound, PatternOutbound, PatternNAT, PatternUnsolicited, PatternForged, PatternBetweenTenants, PatternFlood)
}

// checkDrawnTraffic checks the classes of section, whose names must differ from those of w.Traffic and earlier.
func (v *validator) checkDrawnTraffic(w *Workload, section string, classes, earlier []DrawnTrafficClass, patterns ...Keyword) {
	names := map[string]bool{}
	for _, class := range w.Traffic {
		names[class.Name] = true
	}
	for _, class := range earlier {
		names[class.Name] = true
	}
	for index, class := range classes {
		field := fmt.Sprintf("%s.traffic[%d]", section, index)
		v.checkName(field+".name", class.Name, names)
		v.checkKeyword(field+".pattern", class.Pattern, patterns...)
		if class.Protocol != "" {
			v.checkKeyword(field+".protocol", class.Protocol, ProtocolUDP, ProtocolTCP)
		}
		checkRange(v, field+".flows", class.Flows, 1, 10_000)
		checkRange(v, field+".packets_per_second", class.PacketsPerSecond, 0.1, 1e6)
		checkRange(v, field+".packet_bytes", class.PacketBytes, minPacketBytes, maxPacketBytes)
		if !class.DurationSeconds.IsZero() {
			v.checkDistribution(field+".duration_seconds", class.DurationSeconds, 0.1, maxDuration.Seconds())
		}
		checkRange(v, field+".start", class.Start, 0, maxDuration)
		if class.End != 0 {
			v.checkPeriod(field, class.Start, class.End)
		}
	}
}
