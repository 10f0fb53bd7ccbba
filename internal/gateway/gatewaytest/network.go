// Package gatewaytest provides what a gateway needs around it, for tests and for the datapath
// benchmark: replicated state built without validation, and a source of the feed without Raft.
package gatewaytest

import (
	"net/netip"
	"sync"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/replication/feed"
)

// Network is a model.State that is changed directly. Its lock guards State. Its methods panic on a
// change that does not apply, which is a bug in the caller.
type Network struct {
	sync.RWMutex
	State *model.State
	// source, if set, publishes the changes.
	source *feed.Source
}

// NewNetwork returns a network with packet key 1 and no host or tenant.
func NewNetwork(tenantShardCount int) *Network {
	network := &Network{State: model.NewState(tenantShardCount+1, model.Options{IndexRules: true, IndexLabels: true})}
	network.SetKeys(1)
	return network
}

func makeSecret(keyID uint32) []byte { return []byte{0: byte(keyID), 15: 1} }

// NewKeyRing returns a ring with only the key that SetKeys creates for keyID.
func NewKeyRing(keyID uint32) *geneve.KeyRing {
	ring, err := geneve.NewKeyRing([]geneve.Key{{ID: keyID, Secret: makeSecret(keyID)}}, keyID)
	panicOnError(err)
	return ring
}

// SetKeys replaces the packet keys. The first is used for sending.
func (n *Network) SetKeys(keyIDs ...uint32) {
	keySet := &statev1.PacketKeySet{SendingKeyId: keyIDs[0]}
	for _, id := range keyIDs {
		keySet.Keys = append(keySet.Keys, &statev1.PacketKey{Id: id, Secret: makeSecret(id)})
	}
	n.applyRegistryChange(&statev1.RegistryChange{PacketKeys: keySet})
}

// PutHost creates or replaces a host.
func (n *Network) PutHost(host model.Host) {
	n.applyRegistryChange(&statev1.RegistryChange{PutHosts: []*statev1.Host{host.Encode()}})
}

// DeleteHost deletes a host.
func (n *Network) DeleteHost(id uint64) {
	n.applyRegistryChange(&statev1.RegistryChange{DeleteHostIds: []uint64{id}})
}

// CommitRegistryResources applies mutations of the system shard's resource kinds.
func (n *Network) CommitRegistryResources(mutations ...*statev1.Resource) {
	n.applyRegistryChange(&statev1.RegistryChange{Resources: mutations})
}

func (n *Network) applyRegistryChange(change *statev1.RegistryChange) {
	n.Lock()
	defer n.Unlock()
	change.Version = n.State.Registry.Version() + 1
	panicOnError(n.State.Registry.Apply(change))
	n.publish(model.SystemShard, change.MarshalVT)
}

// Commit applies mutations as the tenant's next version, which it returns. It creates a tenant that does not exist.
func (n *Network) Commit(tenantID uint64, mutations ...*statev1.Mutation) uint64 {
	return n.applyChange(&statev1.Change{TenantId: tenantID, Mutations: mutations})
}

// DeleteTenant deletes a tenant.
func (n *Network) DeleteTenant(tenantID uint64) {
	n.applyChange(&statev1.Change{TenantId: tenantID, DeleteTenant: true})
}

func (n *Network) applyChange(change *statev1.Change) uint64 {
	n.Lock()
	defer n.Unlock()
	change.Version = 1
	change.CreateTenant = true
	if tenant := n.State.GetTenant(change.TenantId); tenant != nil {
		change.Version = tenant.Version() + 1
		change.CreateTenant = false
	}
	panicOnError(n.State.GetShard(change.TenantId).Apply(change, nil))
	for n.State.HasDeferredWork() {
		n.State.RunDeferredWork(model.NopObserver{})
	}
	n.publish(model.ShardOfID(change.TenantId), change.MarshalVT)
	return change.Version
}

func (n *Network) publish(shard int, encode func() ([]byte, error)) {
	indexes := n.State.Positions.Indexes
	registryIndex := indexes[model.SystemShard]
	indexes[shard]++
	if n.source != nil {
		data, err := encode()
		panicOnError(err)
		n.source.Publish(shard, indexes[shard], []*feed.Record{{Index: indexes[shard], RegistryIndex: registryIndex, Data: data}})
	}
}

// PutPort returns the mutation that creates or replaces port, with these addresses.
func PutPort(port *statev1.Port, addresses ...netip.Addr) *statev1.Mutation {
	model.SetPortAddresses(port, addresses)
	return &statev1.Mutation{Kind: &statev1.Mutation_PutPort{PutPort: port}}
}

// DeletePort returns the mutation that deletes a port.
func DeletePort(id uint64) *statev1.Mutation {
	return &statev1.Mutation{Kind: &statev1.Mutation_DeletePortId{DeletePortId: id}}
}

// PutRule returns the mutation that creates or replaces rule.
func PutRule(rule *statev1.Rule) *statev1.Mutation {
	return &statev1.Mutation{Kind: &statev1.Mutation_PutRule{PutRule: rule}}
}

// PutRoute returns the mutation that creates or replaces a route or subnet.
func PutRoute(route model.Route) *statev1.Mutation {
	return &statev1.Mutation{Kind: &statev1.Mutation_PutRoute{PutRoute: route.Encode()}}
}

// SealPacket returns a new datagram with header and payload.
func SealPacket(ring *geneve.KeyRing, header geneve.Header, payload []byte) []byte {
	datagram := append(make([]byte, geneve.HeaderLength, geneve.HeaderLength+len(payload)), payload...)
	new(geneve.Codec).Seal(ring, &header, datagram)
	return datagram
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}
