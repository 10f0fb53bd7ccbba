// Package sessionorder defines the order in which the hosts of a rack prefer frontends.
package sessionorder

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// HashAddress returns the key of the frontend with a session address.
func HashAddress(address string) uint64 { return xxhash.Sum64String(address) }

// ComputeWeight returns the rendezvous hash of a rack and a frontend. A rack prefers the highest.
func ComputeWeight(rackKey, frontendKey uint64) uint64 {
	var content [16]byte
	binary.LittleEndian.PutUint64(content[:], rackKey)
	binary.LittleEndian.PutUint64(content[8:], frontendKey)
	return xxhash.Sum64(content[:])
}

// OrderFrontends returns the addresses in the order in which a host tries them. The zones take turns, so that a
// failed zone costs one attempt at a time. avoidedAddress, which may be "", is last, and its zone loses its first turn.
// degradedAddresses come right before it.
func OrderFrontends(rackKey uint64, zoneByAddress map[string]string, avoidedAddress string, degradedAddresses ...string) []string {
	addresses := slices.SortedFunc(maps.Keys(zoneByAddress), func(a, b string) int {
		return cmp.Compare(ComputeWeight(rackKey, HashAddress(b)), ComputeWeight(rackKey, HashAddress(a)))
	})
	turnByAddress := map[string]int{avoidedAddress: len(addresses) + 1}
	nextTurnByZone := map[string]int{}
	if zone, isKnown := zoneByAddress[avoidedAddress]; isKnown {
		nextTurnByZone[zone] = 1
	}
	for _, address := range addresses {
		switch {
		case address == avoidedAddress:
		case slices.Contains(degradedAddresses, address):
			turnByAddress[address] = len(addresses)
		default:
			turnByAddress[address] = nextTurnByZone[zoneByAddress[address]]
			nextTurnByZone[zoneByAddress[address]]++
		}
	}
	slices.SortStableFunc(addresses, func(a, b string) int { return cmp.Compare(turnByAddress[a], turnByAddress[b]) })
	return addresses
}
