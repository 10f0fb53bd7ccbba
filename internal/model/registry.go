package model

import (
	"fmt"
	"iter"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/netipcodec"
)

// Host is a registered host.
type Host struct {
	ID               uint64
	UnderlayAddress  netip.AddrPort
	Cordoned, Fenced bool
	// IsFenceUnconfirmed is true from a fence until the host, or the operator, says that it forwards no packets.
	IsFenceUnconfirmed bool
	Name               string
}

// HasStopped reports whether the host is fenced, and counts as forwarding no packets.
func (h Host) HasStopped() bool { return h.Fenced && !h.IsFenceUnconfirmed }

// Encode returns the message that recreates the host.
func (h Host) Encode() *statev1.Host {
	address := netipcodec.Encode(h.UnderlayAddress)
	return &statev1.Host{
		Id: h.ID, Name: h.Name, UnderlayAddress: address,
		Cordoned: h.Cordoned, Fenced: h.Fenced, IsFenceUnconfirmed: h.IsFenceUnconfirmed,
	}
}

// Registry is the state of the system shard: hosts, packet keys and the server list.
type Registry struct {
	version, nextCounter uint64
	hosts                slab[Host]
	hostsByID            hashIndex
	packetKeys           *statev1.PacketKeySet
	servers              *ServerList
	generic              resource.Tables
	// fencedHostIDs is derived from hosts. It is small, so a lookup for each packet stays in the CPU cache.
	fencedHostIDs map[uint64]bool
	// hostCountsByIP is derived from hosts too. Its keys have no pointer, so the garbage collector skips it.
	hostCountsByIP map[[16]byte]int32
}

// NewRegistry returns a registry without hosts or keys.
func NewRegistry() *Registry {
	return &Registry{
		nextCounter: 1, packetKeys: &statev1.PacketKeySet{}, servers: &ServerList{},
		fencedHostIDs: map[uint64]bool{}, hostCountsByIP: map[[16]byte]int32{},
	}
}

// Version returns the version of the last applied change.
func (r *Registry) Version() uint64 { return r.version }

// NextCounter returns the lowest counter value that no ID has used.
func (r *Registry) NextCounter() uint64 { return r.nextCounter }

// PacketKeys returns the key set, which is never nil. The caller may retain it but not modify it.
func (r *Registry) PacketKeys() *statev1.PacketKeySet { return r.packetKeys }

// Servers returns the server list, which is never nil. The caller may retain it. The pointer changes with the content.
func (r *Registry) Servers() *ServerList { return r.servers }

// GenericTables returns the argument of resource.GetTable, for kinds that belong to no tenant. The caller must not modify
// the tables.
func (r *Registry) GenericTables() *resource.Tables { return &r.generic }

// HostCount returns the number of hosts.
func (r *Registry) HostCount() int { return r.hostsByID.count }

// Host returns the host with this ID.
func (r *Registry) Host(id uint64) (Host, bool) {
	if slot := r.findHost(id); slot != 0 {
		return *r.hosts.get(slot), true
	}
	return Host{}, false
}

// IsFenced reports whether the host with this ID exists and is fenced.
func (r *Registry) IsFenced(id uint64) bool { return len(r.fencedHostIDs) > 0 && r.fencedHostIDs[id] }

// HasHostAt reports whether address is the IP of a host's underlay address.
func (r *Registry) HasHostAt(address netip.Addr) bool { return r.hostCountsByIP[address.As16()] != 0 }

// countHostIP adds delta to the number of hosts with the IP of the host in slot.
func (r *Registry) countHostIP(slot uint32, delta int32) {
	key := r.hosts.get(slot).UnderlayAddress.Addr().As16()
	if r.hostCountsByIP[key] += delta; r.hostCountsByIP[key] == 0 {
		delete(r.hostCountsByIP, key)
	}
}

// Hosts iterates over the hosts in no particular order.
func (r *Registry) Hosts() iter.Seq[Host] { return iterateHosts(r.hosts.pages) }

// CaptureHosts is Hosts with an iterator that may run concurrently with later changes.
func (r *Registry) CaptureHosts() iter.Seq[Host] { return iterateHosts(r.hosts.capture()) }

func iterateHosts(pages slabPages[Host]) iter.Seq[Host] {
	return func(yield func(Host) bool) {
		for _, page := range pages {
			for i := range page {
				if page[i].ID != 0 && !yield(page[i]) {
					return
				}
			}
		}
	}
}

// IsDeleted reports whether no host has this ID and none ever will.
func (r *Registry) IsDeleted(id uint64) bool {
	return CounterOfID(id) < r.nextCounter && r.findHost(id) == 0
}

func (r *Registry) findHost(id uint64) uint32 {
	return r.hostsByID.find(hashID(id), func(slot uint32) bool { return r.hosts.get(slot).ID == id })
}

// Apply applies the registry's next version. An error means that change does not
// follow this state, and that none of it was applied.
func (r *Registry) Apply(change *statev1.RegistryChange) error {
	if change.Version != r.version+1 {
		return fmt.Errorf("change has version %d, but the registry is at version %d", change.Version, r.version)
	}
	for _, id := range change.DeleteHostIds {
		if r.findHost(id) == 0 {
			return fmt.Errorf("change deletes host %d, which does not exist", id)
		}
	}
	if err := r.putAll(change.Resources, change.PutHosts); err != nil {
		return err
	}
	r.version = change.Version
	for _, id := range change.DeleteHostIds {
		if slot := r.findHost(id); slot != 0 {
			r.countHostIP(slot, -1)
			r.hostsByID.remove(hashID(id), slot)
			r.hosts.release(slot)
			delete(r.fencedHostIDs, id)
		}
	}
	if change.PacketKeys != nil {
		r.packetKeys = change.PacketKeys.CloneVT()
	}
	r.servers = r.servers.Apply(change.ServerList)
	return nil
}

// putAll applies all mutations and puts all hosts, or changes nothing.
func (r *Registry) putAll(mutations []*statev1.Resource, hosts []*statev1.Host) (err error) {
	var log undoLog
	for _, mutation := range mutations {
		var undo func()
		if undo, err = r.generic.Apply(mutation, nil); err != nil {
			break
		}
		log.addStep(undo)
	}
	if err == nil {
		err = r.putHosts(hosts)
	}
	if err != nil {
		log.revert(nil)
		return err
	}
	for _, mutation := range mutations {
		r.nextCounter = max(r.nextCounter, CounterOfID(mutation.Id)+1)
	}
	return nil
}

// putHosts puts all hosts or none.
func (r *Registry) putHosts(messages []*statev1.Host) error {
	hosts := make([]Host, 0, len(messages))
	for _, message := range messages {
		host := Host{
			ID: message.Id, Name: message.Name,
			Cordoned: message.Cordoned, Fenced: message.Fenced, IsFenceUnconfirmed: message.IsFenceUnconfirmed,
		}
		if err := host.UnderlayAddress.UnmarshalBinary(message.UnderlayAddress); err != nil || host.ID == 0 {
			return fmt.Errorf("host %d with underlay address %x is malformed", host.ID, message.UnderlayAddress)
		}
		hosts = append(hosts, host)
	}
	for _, host := range hosts {
		slot := r.findHost(host.ID)
		if slot == 0 {
			slot = r.hosts.allocate()
			r.hostsByID.insert(hashID(host.ID), slot)
		} else {
			r.countHostIP(slot, -1)
		}
		*r.hosts.edit(slot) = host
		r.countHostIP(slot, 1)
		if host.Fenced {
			r.fencedHostIDs[host.ID] = true
		} else {
			delete(r.fencedHostIDs, host.ID)
		}
		r.nextCounter = max(r.nextCounter, CounterOfID(host.ID)+1)
	}
	return nil
}

// AdvanceCounter replaces the ID counter with the result of advance, which must not be lower.
func (r *Registry) AdvanceCounter(advance func(uint64) uint64) {
	r.nextCounter = advance(r.nextCounter)
}

// JumpEpoch raises the ID counter, the version and the key set's version to at least epoch. It empties the server
// list, which lacks the servers that joined in the discarded history.
func (r *Registry) JumpEpoch(epoch uint64) {
	r.nextCounter = max(r.nextCounter, epoch)
	r.version = max(r.version, epoch)
	r.packetKeys = r.packetKeys.CloneVT()
	r.packetKeys.Version = r.version
	r.servers = &ServerList{}
}

// RegistrySnapshot is an immutable capture of a Registry.
type RegistrySnapshot struct {
	firstChunk *statev1.RegistryChunk
	hosts      slabPages[Host]
	generic    *resource.Tables
}

// Capture returns the current state. It copies a pointer per 256 hosts, and one per generic resource.
func (r *Registry) Capture() *RegistrySnapshot {
	header := &statev1.SnapshotHeader{
		FormatVersion:   SnapshotFormatVersion,
		ShardIndex:      SystemShard,
		NextCounter:     r.nextCounter,
		HostCount:       uint64(r.HostCount()),
		RegistryVersion: r.version,
		ResourceCount:   uint64(r.generic.Len()),
	}
	firstChunk := &statev1.RegistryChunk{Header: header, PacketKeys: r.packetKeys, ServerList: r.servers.Encode()}
	return &RegistrySnapshot{firstChunk, r.hosts.capture(), r.generic.Clone()}
}

// Chunks iterates over encoded statev1.RegistryChunk messages, which the caller
// may retain. It may run concurrently with changes to the registry.
func (s *RegistrySnapshot) Chunks() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if !yield(s.firstChunk.MarshalVT()) {
			return
		}
		for resources := range splitResources(s.generic.Encode()) {
			if !yield((&statev1.RegistryChunk{Resources: resources}).MarshalVT()) {
				return
			}
		}
		for pages := range slices.Chunk(s.hosts, chunkPageCount) {
			var chunk statev1.RegistryChunk
			for host := range iterateHosts(pages) {
				chunk.Hosts = append(chunk.Hosts, host.Encode())
			}
			if len(chunk.Hosts) > 0 && !yield(chunk.MarshalVT()) {
				return
			}
		}
	}
}

// RegistryLoader builds a Registry from the chunks of a snapshot.
type RegistryLoader struct {
	registry *Registry
	header   *statev1.SnapshotHeader
}

// NewRegistryLoader returns a loader that expects the first chunk.
func NewRegistryLoader() *RegistryLoader { return &RegistryLoader{registry: NewRegistry()} }

// Load adds the next chunk, and does not retain it.
func (l *RegistryLoader) Load(encoded []byte) error {
	if err := resource.CheckContent(registryChunkSchema, encoded); err != nil {
		return fmt.Errorf("snapshot of the registry: %w", err)
	}
	var chunk statev1.RegistryChunk
	if err := chunk.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode registry snapshot chunk: %w", err)
	}
	if l.header == nil {
		if err := checkHeader(chunk.Header, SystemShard); err != nil {
			return err
		}
		l.header = chunk.Header
		l.registry.version = l.header.RegistryVersion
		l.registry.nextCounter = l.header.NextCounter
	}
	if chunk.PacketKeys != nil {
		l.registry.packetKeys = chunk.PacketKeys
	}
	l.registry.servers = l.registry.servers.Apply(chunk.ServerList)
	return l.registry.putAll(chunk.Resources, chunk.Hosts)
}

// Finish returns the registry, or an error if chunks are missing.
func (l *RegistryLoader) Finish() (*Registry, error) {
	if err := checkHeader(l.header, SystemShard); err != nil {
		return nil, err
	}
	if count := l.registry.HostCount(); uint64(count) != l.header.HostCount {
		return nil, fmt.Errorf("registry snapshot has %d hosts, expected %d", count, l.header.HostCount)
	}
	if count := l.registry.generic.Len(); uint64(count) != l.header.ResourceCount {
		return nil, fmt.Errorf("registry snapshot has %d resources, expected %d", count, l.header.ResourceCount)
	}
	return l.registry, nil
}
