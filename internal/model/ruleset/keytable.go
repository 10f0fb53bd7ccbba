package ruleset

import "math/bits"

// lengthStep divides the length of every key. A larger step makes fewer probes per query and more keys per rule.
const lengthStep = 2

// The key spaces that every keyTable has.
const (
	serviceSpace = iota
	targetTagSpace
	remoteTagSpace
	ipv4Space
	ipv6Space
	rootSpaceCount
)

// A service is the word protocol<<16 | port, so a protocol is a prefix of this length.
const protocolLength = 16

// keyTable maps keys to the columns of the rules that have them. Every term of a rule becomes prefixes of 32-bit
// words in some key space, and a query probes each length in use. Its cost is therefore bounded by the width
// of its fields, whatever the number of rules, ranges and prefixes.
type keyTable struct {
	sets columnSets
	// rootLengths has keySpace.lengths of each root space. Its bits are never cleared.
	rootLengths [rootSpaceCount]uint32
	// childSpaces holds the spaces of the second to fourth words of IPv6 prefixes, by the key of the preceding word.
	childSpaces  map[uint64]keySpace
	freeSpaceIDs []uint32
}

type keySpace struct {
	id uint32
	// lengths has the bit length/lengthStep set for each length in use.
	lengths uint32
	// prefixCount is the number of prefixes that end in this space or pass through it.
	prefixCount int32
}

func makeKey(spaceID, word uint32, length int) uint64 {
	return uint64(spaceID)<<38 | uint64(length)<<wordBitCount | uint64(word)>>(wordBitCount-length)
}

// addMatches adds to union the columns of the rules that have a term for condition which query meets.
func (t *keyTable) addMatches(union []uint64, condition int, query *Query) {
	switch condition {
	case serviceCondition:
		t.probe(union, t.getRoot(serviceSpace), uint32(query.Protocol)<<16|uint32(query.Port))
	case targetCondition:
		for _, tag := range query.TargetTags {
			t.probe(union, t.getRoot(targetTagSpace), uint32(tag))
		}
	case remoteCondition:
		for _, tag := range query.RemoteTags {
			t.probe(union, t.getRoot(remoteTagSpace), uint32(tag))
		}
		t.probeAddress(union, &query.RemoteAddress)
	}
}

func (t *keyTable) getRoot(id uint32) keySpace { return keySpace{id: id, lengths: t.rootLengths[id]} }

func (t *keyTable) probe(union []uint64, space keySpace, word uint32) {
	for lengths := space.lengths; lengths != 0; lengths &= lengths - 1 {
		t.sets.addTo(union, makeKey(space.id, word, lengthStep*bits.TrailingZeros32(lengths)))
	}
}

func (t *keyTable) probeAddress(union []uint64, address *Address) {
	if address.wordCount == ipv4WordCount {
		t.probe(union, t.getRoot(ipv4Space), address.words[0])
		return
	}
	space := t.getRoot(ipv6Space)
	for _, word := range address.words {
		t.probe(union, space, word)
		space = t.childSpaces[makeKey(space.id, word, wordBitCount)]
		if space.prefixCount == 0 {
			return
		}
	}
}

// keyUpdate is the addition (delta 1) or removal (delta -1) of one rule's keys.
type keyUpdate struct {
	column   int
	delta    int32
	keyCount int
}

// update adds or removes the keys of rule, and returns their number, counting the rule itself as one.
func (t *keyTable) update(rule *Rule, update keyUpdate) int {
	protocol := uint32(rule.Protocol()) << 16
	if protocol != 0 && len(rule.PortRanges()) == 0 {
		t.updateRoot(&update, serviceSpace, protocol, protocolLength)
	}
	for _, packed := range rule.PortRanges() {
		first, last := UnpackPortRange(packed)
		for port := uint32(first); port <= uint32(last); {
			blockBits := min(bits.TrailingZeros32(port), bits.Len32(uint32(last)-port+1)-1)
			t.updateRoot(&update, serviceSpace, protocol|port, wordBitCount-blockBits)
			port += 1 << blockBits
		}
	}
	for _, tag := range rule.TargetTags() {
		t.updateRoot(&update, targetTagSpace, uint32(TagID(tag)), wordBitCount)
	}
	for _, tag := range rule.RemoteTags() {
		t.updateRoot(&update, remoteTagSpace, uint32(TagID(tag)), wordBitCount)
	}
	ipv4Prefixes := rule.getPrefixes(ipv4WordCount)
	for index := range ipv4Prefixes.count {
		words, length := ipv4Prefixes.get(index)
		t.updateRoot(&update, ipv4Space, words[0], length)
	}
	ipv6Prefixes := rule.getPrefixes(ipv6WordCount)
	for index := range ipv6Prefixes.count {
		words, length := ipv6Prefixes.get(index)
		t.rootLengths[ipv6Space] |= t.updatePrefix(&update, ipv6Space, words, length)
	}
	return update.keyCount + 1
}

func (t *keyTable) updateRoot(update *keyUpdate, spaceID, word uint32, length int) {
	t.rootLengths[spaceID] |= t.updateWord(update, spaceID, word, length)
}

// updatePrefix descends to the space in which the prefix ends. It returns the bit to set in the lengths of spaceID.
func (t *keyTable) updatePrefix(update *keyUpdate, spaceID uint32, words []uint32, length int) uint32 {
	if length <= wordBitCount {
		return t.updateWord(update, spaceID, words[0], length)
	}
	update.keyCount++
	key := makeKey(spaceID, words[0], wordBitCount)
	child, exists := t.childSpaces[key]
	if !exists {
		child.id = t.allocateSpaceID()
		t.childSpaces[key] = child
	}
	child.lengths |= t.updatePrefix(update, child.id, words[1:], length-wordBitCount)
	child.prefixCount += update.delta
	if child.prefixCount > 0 {
		t.childSpaces[key] = child
	} else {
		delete(t.childSpaces, key)
		t.freeSpaceIDs = append(t.freeSpaceIDs, child.id)
	}
	return 0
}

func (t *keyTable) allocateSpaceID() uint32 {
	if t.childSpaces == nil {
		t.childSpaces = map[uint64]keySpace{}
	}
	if count := len(t.freeSpaceIDs); count > 0 {
		id := t.freeSpaceIDs[count-1]
		t.freeSpaceIDs = t.freeSpaceIDs[:count-1]
		return id
	}
	return uint32(rootSpaceCount + len(t.childSpaces))
}

// updateWord expands a prefix of word to keys of the next valid length, and returns the bit of that length.
func (t *keyTable) updateWord(update *keyUpdate, spaceID, word uint32, length int) uint32 {
	keyLength := (length + lengthStep - 1) / lengthStep * lengthStep
	keyCount := uint64(1) << (keyLength - length)
	firstKey := makeKey(spaceID, word, keyLength) &^ (keyCount - 1)
	for key := firstKey; key < firstKey+keyCount; key++ {
		if update.delta > 0 {
			t.sets.insert(key, update.column)
		} else {
			t.sets.remove(key, update.column)
		}
	}
	update.keyCount += int(keyCount)
	return 1 << (keyLength / lengthStep)
}
