package shards

import (
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/feed"
)

// policyPublisher publishes the system shard. It adopts the certificate policy of a key set before it publishes a new
// packet key, so no process gets a key that was added after its revocation.
type policyPublisher struct {
	machine.Publisher
	trust *auth.Trust
}

func (p policyPublisher) Publish(shardIndex int, index uint64, records []*feed.Record) {
	for _, record := range records {
		var change statev1.RegistryChange
		if change.UnmarshalVT(record.Data) == nil && len(change.GetPacketKeys().GetKeys()) > 1 {
			// Issuer.AdoptPolicy logs a failure.
			_ = p.trust.UpdatePolicy(change.GetPacketKeys().GetCertificatePolicy())
		}
	}
	p.Publisher.Publish(shardIndex, index, records)
}
