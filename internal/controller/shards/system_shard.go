package shards

import (
	"iter"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
)

// SystemShard is the state machine of shard 0. Its lookups read the local replica, whatever its staleness.
type SystemShard struct{ *machine.System }

// FindHost returns the host with this name, or an error for the API.
func (s SystemShard) FindHost(name string) (host model.Host, err error) {
	s.Read(func(state machine.SystemState) { host, err = state.Registry.FindHost(name) })
	return host, err
}

// CaptureHosts iterates over the current hosts without holding the lock. A scan of 500,000 hosts under it would stop the
// next change of shard 0, and with that every write that names a host.
func (s SystemShard) CaptureHosts() (hosts iter.Seq[model.Host]) {
	s.Read(func(state machine.SystemState) { hosts = state.Registry.Replica().CaptureHosts() })
	return hosts
}

// FindHostByID returns the zero value if there is no such host.
func (s SystemShard) FindHostByID(hostID uint64) (host model.Host) {
	s.Read(func(state machine.SystemState) { host, _ = state.Registry.Replica().Host(hostID) })
	return host
}

// IsHostRetired reports whether a host is fenced or deleted, and so never reports again.
func (s SystemShard) IsHostRetired(hostID uint64) (isRetired bool) {
	s.Read(func(state machine.SystemState) {
		host, _ := state.Registry.Replica().Host(hostID)
		isRetired = host.Fenced || state.Registry.Replica().IsDeleted(hostID)
	})
	return isRetired
}

// IsHostDeleted reports whether hostID was issued, and its host has been deleted.
func (s SystemShard) IsHostDeleted(hostID uint64) (isDeleted bool) {
	s.Read(func(state machine.SystemState) { isDeleted = state.Registry.Replica().IsDeleted(hostID) })
	return isDeleted
}

// CountHosts returns the number of enrolled hosts.
func (s SystemShard) CountHosts() (hostCount int) {
	s.Read(func(state machine.SystemState) { hostCount = state.Registry.Replica().HostCount() })
	return hostCount
}

// CountFencedHosts returns the number of enrolled hosts that are fenced.
func (s SystemShard) CountFencedHosts() int {
	return s.countMatchingHosts(func(host model.Host) bool { return host.Fenced })
}

// CountUnconfirmedFences returns the number of fenced hosts that waits still count.
func (s SystemShard) CountUnconfirmedFences() int {
	return s.countMatchingHosts(func(host model.Host) bool { return host.IsFenceUnconfirmed })
}

func (s SystemShard) countMatchingHosts(matches func(model.Host) bool) (hostCount int) {
	for host := range s.CaptureHosts() {
		if matches(host) {
			hostCount++
		}
	}
	return hostCount
}

// FindToken returns the token with tokenID, even if it has ended, or nil.
func (s SystemShard) FindToken(tokenID uint64) (found *fathomv1.Token) {
	s.Read(func(state machine.SystemState) { found = state.Tokens.Find(tokenID) })
	return found
}

// HasPacketKey reports whether the entry that initializes a cluster has been applied.
func (s SystemShard) HasPacketKey() (hasKey bool) {
	s.Read(func(state machine.SystemState) { hasKey = len(state.Registry.Replica().PacketKeys().GetKeys()) > 0 })
	return hasKey
}

// GetCertificatePolicy returns the policy in the local replica of the system shard, or nil.
func (s SystemShard) GetCertificatePolicy() (policy *certificatev1.Policy) {
	s.Read(func(state machine.SystemState) { policy = state.Registry.Replica().PacketKeys().GetCertificatePolicy() })
	return policy
}

// GetIndex returns the log index of the last applied entry.
func (s SystemShard) GetIndex() (index uint64) {
	s.Read(func(state machine.SystemState) { index = state.Position.Index })
	return index
}
