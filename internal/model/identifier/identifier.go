// Package identifier defines the layout of an ID, for package model and for the clients, which may not import that.
package identifier

import "encoding/binary"

const shardIndexBits = 8

// MaxShardIndex is the highest shard index that an ID can encode.
const MaxShardIndex = 1<<shardIndexBits - 1

// MakeID returns the ID that a shard issues for a counter value.
func MakeID(counter uint64, shardIndex int) uint64 {
	return counter<<shardIndexBits | uint64(shardIndex)
}

// GetCounter returns the counter value that id was issued for.
func GetCounter(id uint64) uint64 { return id >> shardIndexBits }

// GetShardIndex returns the index of the shard that issued id.
func GetShardIndex(id uint64) int { return int(id & MaxShardIndex) }

// IsIssuedBefore reports whether one shard issued first and then second.
func IsIssuedBefore(first, second uint64) bool {
	return GetShardIndex(first) == GetShardIndex(second) && GetCounter(first) < GetCounter(second)
}

// DeriveMAC returns the default MAC of a port, a locally administered address.
func DeriveMAC(portID uint64) []byte {
	mac := binary.BigEndian.AppendUint64(nil, GetCounter(portID))[2:]
	mac[0] = 0x02
	return mac
}
