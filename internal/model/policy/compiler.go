package policy

import (
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"weak"

	"fathom.example/fathom/internal/model/ruleset"
)

const (
	// maxCacheBytes bounds what a Compiler keeps alive by itself. At the limit it forgets all of that.
	maxCacheBytes = 8 << 20
	// cacheEntryBytes estimates the memory of a cache entry without its key and sets.
	cacheEntryBytes = 128
)

// Compiler computes the Permissions of paths. Paths that match the same rules share one computation, so a rule
// change costs one index lookup per affected flow, and one sweep per set that it alters.
// The zero value is ready for use. It is not safe for concurrent use.
type Compiler struct {
	// directions is keyed by the matching rules of both sides.
	directions map[string]*directionSets
	// pairs is keyed by the sets of the own and the reversed direction.
	pairs      map[[2]*directionSets]*Permissions
	cacheBytes int
	// byContent finds the results that callers may still hold, by the hash of their sets.
	byContent       map[uint64]weak.Pointer[Permissions]
	sweptRangeCount int

	// The remaining fields are buffers.
	matches [2]ruleset.Matches
	key     []byte
	set     ServiceSet
}

// directionSets is the firewall's result for the packets from one port to another.
type directionSets struct {
	allowed ServiceSet
	denied  ServiceSet
}

// Compile returns what path permits, which is nothing unless it is Resolved. The result must not be modified.
// Results with equal sets are the same pointer, for as long as a caller holds it.
func (c *Compiler) Compile(path *Path) *Permissions {
	if c.pairs == nil || c.cacheBytes > maxCacheBytes {
		c.resetCache()
	}
	if path.Outcome != Resolved {
		return c.deduplicate(&Permissions{})
	}
	own := c.compileDirection(path, ownDirection)
	reversed := c.compileDirection(path, reversedDirection)
	pair := [2]*directionSets{own, reversed}
	permissions := c.pairs[pair]
	if permissions == nil {
		permissions = c.deduplicate(&Permissions{Forward: own.allowed, Reply: reversed.allowed, Denied: own.denied})
		c.pairs[pair] = permissions
		c.cacheBytes += cacheEntryBytes + permissions.Size()
	}
	if path.lacksReturnRoute() {
		permissions = c.deduplicate(&Permissions{Forward: own.allowed, Denied: own.denied})
	}
	if path.Balancer != nil || path.SourceBalancer != nil {
		return c.deduplicate(path.restrictToServices(*permissions))
	}
	return permissions
}

// TakeSweptRangeCount returns the number of port ranges that Compile has visited since the previous call. It measures
// the work of Compile, whatever the load of the machine.
func (c *Compiler) TakeSweptRangeCount() int {
	count := c.sweptRangeCount
	c.sweptRangeCount = 0
	return count
}

func (c *Compiler) resetCache() {
	c.directions = map[string]*directionSets{}
	c.pairs = map[[2]*directionSets]*Permissions{}
	c.cacheBytes = 0
	if c.byContent == nil {
		c.byContent = map[uint64]weak.Pointer[Permissions]{}
	}
	maps.DeleteFunc(c.byContent, func(_ uint64, held weak.Pointer[Permissions]) bool { return held.Value() == nil })
}

var contentSeed = maphash.MakeSeed()

// deduplicate returns an earlier result that equals permissions, or else permissions.
func (c *Compiler) deduplicate(permissions *Permissions) *Permissions {
	var block struct {
		hash       uint64
		boundaries [62]uint32
	}
	for _, set := range []ServiceSet{permissions.Forward, permissions.Reply, permissions.Denied} {
		block.hash++
		for boundaries := range slices.Chunk(set, len(block.boundaries)) {
			block.hash += uint64(copy(block.boundaries[:], boundaries)) << 8
			block.hash = maphash.Comparable(contentSeed, block)
		}
	}
	if earlier := c.byContent[block.hash].Value(); earlier != nil && earlier.Equal(permissions) {
		return earlier
	}
	c.byContent[block.hash] = weak.Make(permissions)
	return permissions
}

func (c *Compiler) compileDirection(path *Path, direction direction) *directionSets {
	c.key = c.key[:0]
	for _, side := range []side{egressSide, ingressSide} {
		query := ruleset.Query{AnyService: true}
		path.setQuery(&query, direction, side)
		path.tenant.Firewall().FindAll(&query, &c.matches[side])
		c.key = c.matches[side].AppendKey(c.key)
	}
	sets := c.directions[string(c.key)]
	if sets == nil {
		sets = c.sweepMatches()
		c.directions[string(c.key)] = sets
		c.cacheBytes += cacheEntryBytes + len(c.key) + boundaryBytes*(len(sets.allowed)+len(sets.denied))
	}
	return sets
}

// sweepMatches visits each matching rule once, in time linear in its port ranges.
func (c *Compiler) sweepMatches() *directionSets {
	// Egress is allowed and ingress is denied by default, so the other three outcomes describe both sides.
	var egressDenied, ingressDenied, ingressAllowed serviceBitmap
	for rule := range c.matches[egressSide].InOverrideOrder() {
		c.sweptRangeCount += len(rule.PortRanges())
		egressDenied.assignRule(&rule, getDenyBits(&rule))
	}
	for rule := range c.matches[ingressSide].InOverrideOrder() {
		c.sweptRangeCount += len(rule.PortRanges())
		ingressDenied.assignRule(&rule, getDenyBits(&rule))
		if !rule.Deny() {
			ingressAllowed.assignRule(&rule, math.MaxUint64)
		}
	}
	var denied, allowed serviceBitmap
	for index := range denied {
		denied[index] = egressDenied[index] | ingressDenied[index]
		allowed[index] = ingressAllowed[index] &^ denied[index]
	}
	return &directionSets{allowed: c.convertBitmap(&allowed), denied: c.convertBitmap(&denied)}
}

func getDenyBits(rule *ruleset.Rule) uint64 {
	if rule.Deny() {
		return math.MaxUint64
	}
	return 0
}

func (c *Compiler) convertBitmap(bitmap *serviceBitmap) ServiceSet {
	c.set = bitmap.appendTo(c.set[:0])
	return append(ServiceSet(nil), c.set...)
}
