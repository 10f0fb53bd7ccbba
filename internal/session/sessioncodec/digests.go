package sessioncodec

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

const (
	// MinCrowdedPortCount is the number of ports from which a host is not sent again those that it holds.
	MinCrowdedPortCount = 4096
	// PortBucketCount is the number of buckets over which the ports of a host are compared.
	PortBucketCount = 1 << portBucketBits
	portBucketBits  = 12
)

// PortDigest identifies the content of a port, or as a sum that of several.
type PortDigest struct {
	// Own covers the fields that do not come from subnets. Complete covers all fields.
	Own, Complete uint64
}

// HashPort returns the digest of port. A change to its definition only causes ports to be sent again.
func HashPort(port *sessionv1.Port) (digest PortDigest) {
	appendField := func(data, field []byte) []byte {
		return append(binary.AppendUvarint(data, uint64(len(field))), field...)
	}
	data := make([]byte, 0, 512)
	var forwarding uint64
	if port.IpForwarding {
		forwarding = 1
	}
	for _, number := range [...]uint64{
		port.TenantId, port.PortId, uint64(port.Generation), port.BoundVersion, forwarding,
		port.MaxBitsPerSecond, port.MaxPacketsPerSecond, uint64(port.UnderlayMtu),
	} {
		data = binary.LittleEndian.AppendUint64(data, number)
	}
	data = appendField(data, port.Mac)
	for _, address := range port.Addresses {
		data = appendField(data, address.Prefix[:max(len(address.Prefix)-1, 0)]) // The last byte is the subnet's length.
	}
	if access := port.ExternalAccess; access != nil {
		encoded, _ := access.MarshalVT() // It has no field that can fail.
		data = appendField(data, encoded)
	}
	for _, balancer := range port.Balancers {
		encoded, _ := balancer.MarshalVT()
		data = appendField(data, encoded)
	}
	if port.Draining {
		data = append(data, 0)
	}
	digest.Own = xxhash.Sum64(data)
	digest.Complete = digest.Own
	for _, address := range port.Addresses {
		data = binary.LittleEndian.AppendUint64(data[:0], digest.Complete)
		data = appendField(appendField(data, address.Prefix), address.Router)
		data = binary.AppendUvarint(data, uint64(len(address.DnsServers)))
		for _, server := range address.DnsServers {
			data = appendField(data, server)
		}
		digest.Complete = xxhash.Sum64(append(data, address.SearchDomain...))
	}
	return digest
}

// GetPortBucket returns the index of the bucket of portID.
func GetPortBucket(portID uint64) int {
	return int(portID * 0x9e3779b97f4a7c15 >> (64 - portBucketBits))
}

// BucketDigests is the content of Hello.port_digests.
type BucketDigests [2 * PortBucketCount]uint64

// AddPort adds the digest of a port to that of its bucket.
func (d *BucketDigests) AddPort(portID uint64, digest PortDigest) {
	bucket := GetPortBucket(portID)
	d[2*bucket] += digest.Own
	d[2*bucket+1] += digest.Complete
}

// GetDigest returns the digest of the bucket with this index.
func (d *BucketDigests) GetDigest(bucket int) PortDigest {
	return PortDigest{d[2*bucket], d[2*bucket+1]}
}

// IsPortKept reports whether portID is in one of the kept_port_buckets of update.
func IsPortKept(update *sessionv1.Update, portID uint64) bool {
	bucket := GetPortBucket(portID)
	return bucket < len(update.KeptPortBuckets) && update.KeptPortBuckets[bucket]
}
