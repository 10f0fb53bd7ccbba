// Package fibonaccihash maps integer keys to buckets with one multiplication. It does not resist chosen keys.
package fibonaccihash

// multiplier is 2^64 divided by the golden ratio.
const multiplier = 0x9e3779b97f4a7c15

// GetBucket returns an index below 2^bitCount.
func GetBucket(key uint64, bitCount uint) uint64 { return key * multiplier >> (64 - bitCount) }
