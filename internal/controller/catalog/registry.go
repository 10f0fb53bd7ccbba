package catalog

import (
	"cmp"
	"fmt"
	"net/netip"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// Registry is a controller's state of hosts and packet keys. Each method that
// returns a change has applied it; one that returns an *input.Error has changed nothing.
type Registry struct {
	replica *model.Registry
	names   nameTable
	// hostIDsByAddress omits fenced hosts, so that a replacement can take the address.
	hostIDsByAddress map[netip.AddrPort]uint64
}

// NewRegistry returns a registry without hosts or keys.
func NewRegistry() *Registry { return indexRegistry(model.NewRegistry()) }

func indexRegistry(replica *model.Registry) *Registry {
	registry := &Registry{replica: replica, hostIDsByAddress: make(map[netip.AddrPort]uint64, replica.HostCount())}
	for host := range replica.Hosts() {
		registry.indexHost(host)
	}
	return registry
}

func (r *Registry) indexHost(host model.Host) {
	r.names.insert(nameEntry{hostScope, host.ID, host.Name})
	if !host.Fenced {
		r.hostIDsByAddress[host.UnderlayAddress] = host.ID
	}
}

func (r *Registry) unindexHost(host model.Host) {
	r.names.remove(nameEntry{hostScope, host.ID, host.Name})
	if !host.Fenced {
		delete(r.hostIDsByAddress, host.UnderlayAddress)
	}
}

// Replica returns the underlying state, for reading and capturing only.
func (r *Registry) Replica() *model.Registry { return r.replica }

// JumpEpoch raises the ID counter and the version to at least epoch.
func (r *Registry) JumpEpoch(epoch uint64) { r.replica.JumpEpoch(epoch) }

// AdvanceCounter replaces the ID counter with the result of advance, which must not be lower.
func (r *Registry) AdvanceCounter(advance func(uint64) uint64) { r.replica.AdvanceCounter(advance) }

// Capture returns the current state, which is the replica's.
func (r *Registry) Capture() *model.RegistrySnapshot { return r.replica.Capture() }

// RegistryLoader builds a Registry from the chunks of a snapshot.
type RegistryLoader struct{ *model.RegistryLoader }

// NewRegistryLoader returns a loader that expects the first chunk.
func NewRegistryLoader() *RegistryLoader { return &RegistryLoader{model.NewRegistryLoader()} }

// Finish returns the registry, or an error if chunks are missing.
func (l *RegistryLoader) Finish() (*Registry, error) {
	replica, err := l.RegistryLoader.Finish()
	if err != nil {
		return nil, err
	}
	return indexRegistry(replica), nil
}

// commit applies a validated change as the next version.
func (r *Registry) commit(change *statev1.RegistryChange) *statev1.RegistryChange {
	change.Version = r.replica.Version() + 1
	if change.PacketKeys != nil {
		change.PacketKeys.Version = change.Version
	}
	if err := r.replica.Apply(change); err != nil {
		panic(fmt.Sprintf("catalog: registry version %d: %v", change.Version, err))
	}
	return change
}

// FindHost returns the host with this name.
func (r *Registry) FindHost(name string) (model.Host, error) {
	entry, err := r.names.find(hostScope, "host", name)
	host, _ := r.replica.Host(entry.id)
	return host, err
}

// DescribeHost converts a host to its API resource.
func DescribeHost(host model.Host) *fathomv1.Host {
	return &fathomv1.Host{
		Id:               host.ID,
		Name:             host.Name,
		UnderlayAddress:  host.UnderlayAddress.String(),
		Cordoned:         host.Cordoned,
		Fenced:           host.Fenced,
		FenceUnconfirmed: host.IsFenceUnconfirmed,
	}
}

// GetHost returns the host with this name.
func (r *Registry) GetHost(name string) (*fathomv1.Host, error) {
	host, err := r.FindHost(name)
	if err != nil {
		return nil, err
	}
	return DescribeHost(host), nil
}

// ListHosts returns a page of hosts and the next page's cursor, or "".
func (r *Registry) ListHosts(page Page) ([]*fathomv1.Host, string, error) {
	return listPage(&r.names, hostScope, page, func(entry nameEntry) *fathomv1.Host {
		host, _ := r.replica.Host(entry.id)
		return DescribeHost(host)
	})
}

// ResolveHosts returns the IDs, by normalized name, of the hosts that operations
// bind ports to. It refuses unknown and cordoned hosts.
func (r *Registry) ResolveHosts(operations []*fathomv1.Operation) (map[string]uint64, error) {
	var ids map[string]uint64
	for i, operation := range operations {
		name := GetBoundHostName(operation)
		if name == "" {
			continue
		}
		host, err := r.FindHost(name)
		if err == nil && host.Cordoned {
			err = input.NewError(
				input.FailedPrecondition, "host", host.Name, "is cordoned or fenced, so no port can be bound to it",
			)
		}
		if err != nil {
			return nil, input.PrefixField(err, "operations", i, len(operations))
		}
		if ids == nil {
			ids = map[string]uint64{}
		}
		ids[host.Name] = host.ID
	}
	return ids, nil
}

// GetBoundHostName returns the name, as given, of the host that operation binds a port to, or "".
func GetBoundHostName(operation *fathomv1.Operation) string {
	if move := operation.GetMovePort(); move != nil {
		return move.Host
	}
	return operation.GetCreatePort().GetHost()
}

func (r *Registry) parseUnderlayAddress(hostID uint64, value string) (netip.AddrPort, error) {
	const field = "underlay_address"
	address, err := netip.ParseAddrPort(input.Trim(value))
	if err != nil || address.Port() == 0 || address.Addr().IsUnspecified() || address.Addr().IsMulticast() {
		return address, input.NewInvalidError(field, value, "must be a unicast IP:PORT such as 192.0.2.7:6081")
	}
	if _, err := input.ParseAddress(field, address.Addr().String()); err != nil {
		return address, err
	}
	if otherID, found := r.hostIDsByAddress[address]; found && otherID != hostID {
		return address, input.NewError(
			input.AlreadyExists, field, address, "is in use by host %s", r.names.getName(hostScope, otherID),
		)
	}
	return address, nil
}

// EnrollHosts registers all hosts or none, using their names and underlay
// addresses. The change's PutHosts has their IDs, in order.
func (r *Registry) EnrollHosts(requested []*fathomv1.Host) (*statev1.RegistryChange, error) {
	count := len(requested)
	if count == 0 || count > MaxHostsPerEnroll {
		return nil, input.NewInvalidError("hosts", count, "a request must have 1 to %d hosts", MaxHostsPerEnroll)
	}
	if r.replica.HostCount()+count > MaxHostCount {
		return nil, input.NewError(
			input.QuotaExceeded, "hosts", count, "the cluster would exceed the limit of %d hosts", MaxHostCount,
		)
	}
	change := &statev1.RegistryChange{}
	var hosts []model.Host
	for i, request := range requested {
		host, err := r.parseNewHost(model.MakeID(r.replica.NextCounter()+uint64(i), model.SystemShard), request)
		if err != nil {
			for _, indexed := range hosts {
				r.unindexHost(indexed)
			}
			return nil, input.PrefixField(err, "hosts", i, count)
		}
		r.indexHost(host)
		hosts = append(hosts, host)
		change.PutHosts = append(change.PutHosts, host.Encode())
	}
	return r.commit(change), nil
}

func (r *Registry) parseNewHost(id uint64, request *fathomv1.Host) (host model.Host, err error) {
	host.ID = id
	host.Name, err = r.names.checkUnused(hostScope, "name", request.GetName())
	if err != nil {
		return host, err
	}
	host.UnderlayAddress, err = r.parseUnderlayAddress(id, request.GetUnderlayAddress())
	return host, err
}

// HostUpdate lists changes to a host. Zero values change nothing.
type HostUpdate struct {
	UnderlayAddress string
	Cordoned        *bool
	// Fence permanently fences and cordons the host.
	Fence bool
	// IsFenceUnconfirmed is valid only with Fence.
	IsFenceUnconfirmed *bool
}

// UpdateHost changes the host with this name.
func (r *Registry) UpdateHost(name string, update HostUpdate) (*statev1.RegistryChange, error) {
	previous, err := r.FindHost(name)
	if err != nil {
		return nil, err
	}
	host := previous
	if update.UnderlayAddress != "" {
		host.UnderlayAddress, err = r.parseUnderlayAddress(host.ID, update.UnderlayAddress)
		if err != nil {
			return nil, err
		}
	}
	if update.Fence {
		host.Fenced = true
		host.Cordoned = true
		host.IsFenceUnconfirmed = *cmp.Or(update.IsFenceUnconfirmed, &previous.IsFenceUnconfirmed)
	}
	if update.Cordoned != nil {
		host.Cordoned = *update.Cordoned
	}
	if host.Fenced && !host.Cordoned {
		return nil, input.NewError(
			input.FailedPrecondition, "host", host.Name, "is fenced, which is permanent; delete it and enroll it again",
		)
	}
	r.unindexHost(previous)
	r.indexHost(host)
	return r.commit(&statev1.RegistryChange{PutHosts: []*statev1.Host{host.Encode()}}), nil
}

// ConfirmFences records that those of hostIDs with an unconfirmed fence have stopped. It returns nil if there is none.
func (r *Registry) ConfirmFences(hostIDs []uint64) *statev1.RegistryChange {
	var confirmed []*statev1.Host
	for _, hostID := range hostIDs {
		if host, _ := r.replica.Host(hostID); host.IsFenceUnconfirmed {
			host.IsFenceUnconfirmed = false
			confirmed = append(confirmed, host.Encode())
		}
	}
	if len(confirmed) == 0 {
		return nil
	}
	return r.commit(&statev1.RegistryChange{PutHosts: confirmed})
}

// DeleteHost deletes a cordoned host. The caller must have checked that it has no ports.
func (r *Registry) DeleteHost(name string) (*statev1.RegistryChange, error) {
	host, err := r.FindHost(name)
	if err != nil {
		return nil, err
	}
	if !host.Cordoned {
		return nil, input.NewError(input.FailedPrecondition, "host", host.Name, "must be cordoned before it is deleted")
	}
	r.unindexHost(host)
	return r.commit(&statev1.RegistryChange{DeleteHostIds: []uint64{host.ID}}), nil
}
