package sessioncall

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// HashAddress returns the key of the frontend with a session address.
func HashAddress(address string) uint64 { return xxhash.Sum64String(address) }

// ComputeWeight returns the rendezvous hash of a host and a frontend. A host prefers the highest.
func ComputeWeight(hostID, frontendKey uint64) uint64 {
	var content [16]byte
	binary.LittleEndian.PutUint64(content[:], hostID)
	binary.LittleEndian.PutUint64(content[8:], frontendKey)
	return xxhash.Sum64(content[:])
}

// IsPreferred reports whether a host prefers the frontend with key to all those with otherKeys.
func IsPreferred(hostID, key uint64, otherKeys []uint64) bool {
	weight := ComputeWeight(hostID, key)
	return !slices.ContainsFunc(otherKeys, func(otherKey uint64) bool { return ComputeWeight(hostID, otherKey) > weight })
}

// OrderFrontends returns the addresses in the order in which a host tries them. The zones take turns, so that a
// failed zone costs one attempt at a time. avoidedAddress, which may be "", is last, and its zone loses its first turn.
func OrderFrontends(hostID uint64, zoneByAddress map[string]string, avoidedAddress string) []string {
	addresses := slices.SortedFunc(maps.Keys(zoneByAddress), func(a, b string) int {
		return cmp.Compare(ComputeWeight(hostID, HashAddress(b)), ComputeWeight(hostID, HashAddress(a)))
	})
	turnByAddress := map[string]int{avoidedAddress: len(addresses)}
	nextTurnByZone := map[string]int{}
	if zone, isKnown := zoneByAddress[avoidedAddress]; isKnown {
		nextTurnByZone[zone] = 1
	}
	for _, address := range addresses {
		if address != avoidedAddress {
			turnByAddress[address] = nextTurnByZone[zoneByAddress[address]]
			nextTurnByZone[zoneByAddress[address]]++
		}
	}
	slices.SortStableFunc(addresses, func(a, b string) int { return cmp.Compare(turnByAddress[a], turnByAddress[b]) })
	return addresses
}
