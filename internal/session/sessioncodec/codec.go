// Package sessioncodec converts the parts of session messages that hosts and frontends both read and write.
package sessioncodec

import (
	"errors"
	"fmt"
	"iter"
	"net/netip"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/netipcodec"
)

// MaxFlowsPerReport is the limit of Report.flows.
const MaxFlowsPerReport = 4096

// FlowKey names the traffic between a local port and a remote address range.
type FlowKey struct {
	PortID uint64
	Local  netip.Prefix
	Remote netip.Prefix
	// BackendPortID is 0 unless a load balancer takes the packets for Remote.
	BackendPortID uint64
}

// Encode returns the message of k.
func (k FlowKey) Encode() *sessionv1.FlowKey {
	return &sessionv1.FlowKey{
		PortId:        k.PortID,
		LocalPrefix:   netipcodec.Encode(k.Local),
		RemotePrefix:  netipcodec.Encode(k.Remote),
		BackendPortId: k.BackendPortID,
	}
}

// DecodeFlowKey returns an error unless message has two masked prefixes of one family, of which at least one is a
// single address.
func DecodeFlowKey(message *sessionv1.FlowKey) (FlowKey, error) {
	local, localErr := netipcodec.DecodePrefix(message.GetLocalPrefix())
	remote, remoteErr := netipcodec.DecodePrefix(message.GetRemotePrefix())
	isValid := errors.Join(localErr, remoteErr) == nil &&
		local == local.Masked() && remote == remote.Masked() &&
		local.Addr().Is4() == remote.Addr().Is4() &&
		(local.IsSingleIP() || remote.IsSingleIP())
	if !isValid {
		return FlowKey{}, fmt.Errorf("flow key of port %d with local_prefix %.17x and remote_prefix %.17x: "+
			"expected masked prefixes of one family, one of them a single address",
			message.GetPortId(), message.GetLocalPrefix(), message.GetRemotePrefix())
	}
	return FlowKey{PortID: message.GetPortId(), Local: local, Remote: remote, BackendPortID: message.GetBackendPortId()}, nil
}

// TenantVersions is one triple of Update.versions.
type TenantVersions struct {
	TenantID uint64
	// Slice is the version at which the host's ports are exact.
	Slice uint64
	// Applied is the version that the host may enforce and report. It is at most Slice.
	Applied uint64
}

const versionFieldCount = 3

// AppendVersions appends the triple of versions to Update.versions.
func AppendVersions(triples []uint64, versions TenantVersions) []uint64 {
	return append(triples, versions.TenantID, versions.Slice, versions.Slice-versions.Applied)
}

// ValidateVersions returns an error unless triples is a valid Update.versions.
func ValidateVersions(triples []uint64) error {
	if len(triples)%versionFieldCount != 0 {
		return fmt.Errorf("versions has %d elements: expected a multiple of %d", len(triples), versionFieldCount)
	}
	for versions := range IterateVersions(triples) {
		if versions.Applied > versions.Slice {
			return fmt.Errorf("tenant %d has lag %d: expected at most its slice version %d",
				versions.TenantID, versions.Slice-versions.Applied, versions.Slice)
		}
	}
	return nil
}

// IterateVersions iterates over the complete triples of Update.versions.
func IterateVersions(triples []uint64) iter.Seq[TenantVersions] {
	return func(yield func(TenantVersions) bool) {
		for rest := triples; len(rest) >= versionFieldCount; rest = rest[versionFieldCount:] {
			if !yield(TenantVersions{TenantID: rest[0], Slice: rest[1], Applied: rest[1] - rest[2]}) {
				return
			}
		}
	}
}

// EncodePermissions returns the message that defines permissions under id.
func EncodePermissions(id uint64, permissions *policy.Permissions) *sessionv1.Permissions {
	return &sessionv1.Permissions{
		Id:      id,
		Forward: EncodeServiceSet(permissions.Forward),
		Reply:   EncodeServiceSet(permissions.Reply),
		Denied:  EncodeServiceSet(permissions.Denied),
	}
}

// DecodePermissions is the inverse of EncodePermissions.
func DecodePermissions(message *sessionv1.Permissions) (*policy.Permissions, error) {
	permissions := &policy.Permissions{
		Forward: DecodeServiceSet(message.GetForward()),
		Reply:   DecodeServiceSet(message.GetReply()),
		Denied:  DecodeServiceSet(message.GetDenied()),
	}
	for _, set := range []policy.ServiceSet{permissions.Forward, permissions.Reply, permissions.Denied} {
		if !slices.IsSorted(set) {
			return nil, fmt.Errorf("permission set %d has differences whose sum exceeds 32 bits", message.GetId())
		}
	}
	return permissions, nil
}

// EncodeServiceSet returns the differences between successive boundaries, which mostly take one byte instead of three.
func EncodeServiceSet(set policy.ServiceSet) []uint32 {
	differences := slices.Clone(set)
	for index := 1; index < len(set); index++ {
		differences[index] -= set[index-1]
	}
	return differences
}

// DecodeServiceSet is the inverse of EncodeServiceSet.
func DecodeServiceSet(differences []uint32) policy.ServiceSet {
	set := slices.Clone(differences)
	for index := 1; index < len(set); index++ {
		set[index] += set[index-1]
	}
	return set
}

// EncodeService returns the number of service in FlowReport.service.
func EncodeService(service policy.Service) uint32 {
	return uint32(service.Protocol)<<16 | uint32(service.Port)
}

// DecodeService is the inverse of EncodeService.
func DecodeService(number uint32) policy.Service {
	return policy.Service{Protocol: uint8(number >> 16), Port: uint16(number)}
}
