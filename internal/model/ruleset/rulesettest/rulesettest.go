// Package rulesettest generates the most expensive rule sets that the documented limits allow.
package rulesettest

import (
	"math/rand/v2"
	"net/netip"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/ruleset"
)

const (
	listLength = 64
	tagCount   = 16
)

// Shape generates rules. None of them denies a packet between addresses of 10.0.0.0/8 or of fd00::/8.
type Shape struct {
	Name string
	fill func(rule *statev1.Rule, index int)
}

// The shapes. Nested costs the most per IPv4 packet, NestedIPv6 per IPv6 packet, and Sparse in memory.
var (
	BlockList  = Shape{"blocklist", fillBlockList}
	Nested     = Shape{"nested", func(rule *statev1.Rule, index int) { fillNested(rule, index, "10.0.0.2") }}
	NestedIPv6 = Shape{"nested6", func(rule *statev1.Rule, index int) { fillNested(rule, index, "fd00::2") }}
	Sparse     = Shape{"sparse", fillSparse}
)

// Shapes lists every Shape.
var Shapes = []Shape{BlockList, Nested, NestedIPv6, Sparse}

// MakeRule returns the rule with this index.
func (s Shape) MakeRule(id uint64, index int) *statev1.Rule {
	rule := &statev1.Rule{Id: id, Priority: newRandom(index).Uint32N(60000)}
	s.fill(rule, index)
	return rule
}

// ListPortTags returns the tags with which a port matches the most rules.
func ListPortTags() (tags []uint32) {
	for tag := range uint32(tagCount) {
		tags = append(tags, tag)
	}
	return tags
}

func newRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 1)) }

func fillBlockList(rule *statev1.Rule, index int) {
	random := newRandom(index)
	rule.Deny = true
	for range listLength {
		value := random.Uint32()
		rule.RemotePrefixes = append(rule.RemotePrefixes, []byte{
			100, byte(value), byte(value >> 8), byte(value >> 16), 32,
		})
	}
}

// fillNested makes a lookup hit a large set with every tag, every size of port range and every prefix length.
func fillNested(rule *statev1.Rule, index int, address string) {
	random := newRandom(index)
	rule.Egress = index%2 == 0
	rule.Protocol = ruleset.ProtocolUDP
	for range tagCount {
		rule.TargetTagIds = append(rule.TargetTagIds, random.Uint32N(8*tagCount))
		rule.RemoteTagIds = append(rule.RemoteTagIds, random.Uint32N(8*tagCount))
	}
	center := netip.MustParseAddr(address)
	for range listLength {
		first := uint16(random.IntN(4096))
		rule.PortRanges = append(rule.PortRanges,
			ruleset.PackPortRange(first, first+uint16(random.IntN(1<<random.IntN(16)))))
		prefix := netip.PrefixFrom(center, random.IntN(center.BitLen()+1)).Masked()
		rule.RemotePrefixes = append(rule.RemotePrefixes, model.EncodePrefix(prefix))
	}
}

// fillSparse takes the most memory. It has many keys, each shared by just enough distant rules to need a bitmap.
func fillSparse(rule *statev1.Rule, index int) {
	const distinctRuleCount = 400
	random := newRandom(index % distinctRuleCount)
	rule.Deny = true
	rule.Protocol = []uint32{ruleset.ProtocolTCP, ruleset.ProtocolUDP}[index%2]
	for offset := range uint16(listLength) {
		first := offset*1024 + uint16(random.IntN(512))
		rule.PortRanges = append(rule.PortRanges, ruleset.PackPortRange(first, offset*1024+512+uint16(random.IntN(512))))
		octets := [16]byte{0x20}
		for index := 1; index < len(octets); index++ {
			octets[index] = byte(random.Uint32())
		}
		prefix := netip.PrefixFrom(netip.AddrFrom16(octets), 127).Masked()
		rule.RemotePrefixes = append(rule.RemotePrefixes, model.EncodePrefix(prefix))
	}
}
