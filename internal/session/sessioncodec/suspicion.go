package sessioncodec

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// SuspicionLifetime is how long pools and ticks name a suspected gateway, and the shortest time between two suspicions of it.
const SuspicionLifetime = time.Second

// HashGateway identifies a gateway by its address as a pool encodes it.
func HashGateway(encodedAddress []byte) uint64 { return xxhash.Sum64(encodedAddress) }
