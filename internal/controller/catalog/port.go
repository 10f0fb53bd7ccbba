package catalog

import (
	"net"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/controller/kinds/public"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/identifier"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

// The ranges of a port's rate limits, apart from 0.
const (
	minBitRateLimit    = 8_000
	maxBitRateLimit    = 1_000_000_000_000
	maxPacketRateLimit = 1_000_000_000
)

// setsRateLimit reports whether operation sets or removes a rate limit of a port.
func setsRateLimit(operation *fathomv1.Operation) bool {
	if create := operation.GetCreatePort(); create != nil {
		return create.MaxBitsPerSecond != 0 || create.MaxPacketsPerSecond != 0
	}
	update := operation.GetUpdatePort()
	return update.GetMaxBitsPerSecond() != 0 || update.GetMaxPacketsPerSecond() != 0 ||
		slices.ContainsFunc(update.GetUpdateFields(), func(field string) bool {
			name := input.NormalizeKeyword(field)
			return name == "max_bits_per_second" || name == "max_packets_per_second"
		})
}

func setBitRateLimit(port *statev1.Port, value uint64) error {
	if value != 0 && (value < minBitRateLimit || value > maxBitRateLimit) {
		return input.NewInvalidError("max_bits_per_second", value, "must be %d to %d, or 0 for no limit",
			minBitRateLimit, maxBitRateLimit)
	}
	port.MaxBitsPerSecond = value
	return nil
}

func setPacketRateLimit(port *statev1.Port, value uint64) error {
	if value > maxPacketRateLimit {
		return input.NewInvalidError(
			"max_packets_per_second", value, "must be 1 to %d, or 0 for no limit", maxPacketRateLimit,
		)
	}
	port.MaxPacketsPerSecond = value
	return nil
}

// checkPortName refuses a normalized name that the next hop of a route could not refer to.
func checkPortName(field, name string) error {
	if input.NormalizeKeyword(name) == input.DropNextHop {
		return input.NewInvalidError(field, name, "is reserved for the next hop of routes that drop")
	}
	return nil
}

func (w *write) createPort(operation *fathomv1.CreatePort) (*fathomv1.Port, error) {
	entry, err := w.registerResource(resource.Port, operation.GetName())
	if err != nil {
		return nil, err
	}
	if err := checkPortName("name", entry.name); err != nil {
		return nil, err
	}
	port := &statev1.Port{Id: entry.id, IpForwarding: operation.IpForwarding, Draining: operation.Draining}
	w.setLabel(port, entry.name)
	if err := setMAC(port, operation.Mac); err != nil {
		return nil, err
	}
	if err := setBitRateLimit(port, operation.MaxBitsPerSecond); err != nil {
		return nil, err
	}
	if err := setPacketRateLimit(port, operation.MaxPacketsPerSecond); err != nil {
		return nil, err
	}
	if operation.Host != "" {
		hostID, err := w.findHostID(operation.Host)
		if err != nil {
			return nil, err
		}
		w.bindPort(port, hostID)
	}
	if err := w.replacePortTags(port, operation.Tags); err != nil {
		return nil, err
	}
	addresses, err := w.assignAddresses(entry.id, operation)
	if err != nil {
		return nil, err
	}
	model.SetPortAddresses(port, addresses)
	w.changeHostUse(port.HostId, 1)
	return w.putPortWithAccess(entry, port, public.PortChange{
		ReplacesAddresses: true, AddressNames: operation.PublicAddresses, ReplacesNAT: true, NATName: operation.Nat,
	})
}

func (w *write) assignAddresses(portID uint64, operation *fathomv1.CreatePort) ([]netip.Addr, error) {
	count := len(operation.Addresses) + len(operation.Subnets)
	if count == 0 {
		return w.allocatePerFamily()
	}
	if err := input.CheckListLength("addresses", count, model.MaxAddressesPerPort); err != nil {
		return nil, err
	}
	requested, err := w.claimAddresses(portID, operation.Addresses)
	if err != nil {
		return nil, err
	}
	allocated, err := w.allocateInSubnets(operation.Subnets)
	return append(requested, allocated...), err
}

// setMAC sets the requested MAC or, if value is empty, a locally administered one from the port's ID.
func setMAC(port *statev1.Port, value string) (err error) {
	if value != "" {
		port.Mac, err = input.ParseMAC("mac", value)
		return err
	}
	port.Mac = identifier.DeriveMAC(port.Id)
	return nil
}

func (w *write) replacePortTags(port *statev1.Port, values []string) error {
	tags, err := input.NormalizeTags("tags", values, model.MaxTagsPerPort)
	if err != nil {
		return err
	}
	previousIDs := w.releaseReplacedTags(port.TagIds, tags)
	// Acquiring before releasing keeps the IDs of unchanged tags.
	ids, err := w.acquireTags("tags", tags)
	if err != nil {
		return err
	}
	w.releaseTags(previousIDs)
	w.markBackendCandidate(port.Id)
	for _, id := range ids {
		w.usage.tagHints.addPort(w.tenant, model.TagID(id), port.Id)
	}
	port.TagIds = ids
	return nil
}

func (w *write) findHostID(value string) (uint64, error) {
	name, err := input.NormalizeName("host", value)
	if err == nil && w.hostIDs[name] == 0 {
		return 0, input.NewError(input.NotFound, "host", name, "no such host")
	}
	return w.hostIDs[name], err
}

func (w *write) bindPort(port *statev1.Port, hostID uint64) {
	if port.HostId == hostID {
		return
	}
	port.HostId = hostID
	port.BoundVersion = w.tenant.Version()
	port.Generation++
	// A discarded history may have moved a port that predates the epoch.
	if model.CounterOfID(port.Id) < max(w.epoch, w.epochCounter) {
		port.Generation = max(port.Generation, w.minGeneration)
	}
}

// leaveHost records that a port is no longer on this host, which is 0 for an unbound port.
func (w *write) leaveHost(hostID uint64) {
	w.changeHostUse(hostID, -1)
	if hostID != 0 {
		w.leftHostIDs = append(w.leftHostIDs, hostID)
	}
}

func (w *write) putPort(entry nameEntry, port *statev1.Port) *fathomv1.Port {
	w.transaction.PutPort(port)
	return w.describePort(w.tenantEntry.name, entry)
}

// putPortWithAccess is putPort for an operation that may change the port's addresses, public addresses or NAT.
func (w *write) putPortWithAccess(entry nameEntry, port *statev1.Port, change public.PortChange) (*fathomv1.Port, error) {
	w.transaction.PutPort(port)
	if err := public.ChangePort(w, port.Id, change); err != nil {
		return nil, err
	}
	return w.describePort(w.tenantEntry.name, entry), nil
}

// NewForeignPortError is the answer to a host token that names a port of another host, or an unbound one.
func NewForeignPortError(name string) error {
	return input.NewError(input.NotFound, "name", name, "no such port on the token's host")
}

// findPort returns an existing port. Its binding must have expectedGeneration and expectedBoundVersion, unless they are nil.
func (w *write) findPort(name string, expectedGeneration *uint32, expectedBoundVersion *uint64) (nameEntry, model.Port, error) {
	entry, err := w.findResource(resource.Port, name)
	port, found := w.tenant.Port(entry.id)
	// The refusal of a wrong expected_id would let a host token find the ID of another host's port.
	if found && w.tokenHostID != 0 && w.tokenHostID != port.HostID() && (err == nil || w.featureVersion >= feature.Version4) {
		err = NewForeignPortError(entry.name)
	}
	if err != nil {
		return entry, port, err
	}
	if expectedGeneration != nil && *expectedGeneration != port.Generation() {
		err = input.NewError(
			input.Conflict, "expected_generation", *expectedGeneration, "port %s is at generation %d", entry.name,
			port.Generation(),
		)
	} else if expectedBoundVersion != nil && *expectedBoundVersion != port.BoundVersion() {
		err = input.NewError(
			input.Conflict, "expected_bound_version", *expectedBoundVersion, "port %s has bound_version %d", entry.name,
			port.BoundVersion(),
		)
	}
	return entry, port, err
}

func (w *write) updatePort(operation *fathomv1.UpdatePort) (*fathomv1.Port, error) {
	entry, previous, err := w.findPort(operation.GetName(), nil, nil)
	if err != nil {
		return nil, err
	}
	w.recordReleases(previous, false)
	port := previous.Encode()
	access := public.PortChange{AddressNames: operation.PublicAddresses, NATName: operation.Nat}
	fields := []kinds.Field{
		kinds.NewField("addresses", len(operation.Addresses) > 0, func() error {
			return w.replaceAddresses(previous, port, operation.Addresses)
		}),
		kinds.NewField("mac", operation.Mac != "", func() error { return setMAC(port, operation.Mac) }),
		kinds.NewField("tags", len(operation.Tags) > 0, func() error { return w.replacePortTags(port, operation.Tags) }),
		kinds.NewField("ip_forwarding", operation.IpForwarding, kinds.AssignValue(&port.IpForwarding, operation.IpForwarding)),
		kinds.NewField("max_bits_per_second", operation.MaxBitsPerSecond != 0, func() error {
			return setBitRateLimit(port, operation.MaxBitsPerSecond)
		}),
		kinds.NewField("max_packets_per_second", operation.MaxPacketsPerSecond != 0, func() error {
			return setPacketRateLimit(port, operation.MaxPacketsPerSecond)
		}),
		kinds.NewField("new_name", operation.NewName != "", func() error { return w.renamePort(&entry, port, operation.NewName) }),
		kinds.NewField("public_addresses", len(operation.PublicAddresses) > 0, kinds.AssignValue(&access.ReplacesAddresses, true)),
		kinds.NewField("nat", operation.Nat != "", kinds.AssignValue(&access.ReplacesNAT, true)),
		kinds.NewField("draining", operation.Draining, kinds.AssignValue(&port.Draining, operation.Draining)),
	}
	if w.featureVersion < feature.Version5 {
		// A refusal lists the fields and is stored as the request's result, so it must equal that of the previous release.
		const version4FieldCount = 6
		fields = fields[:version4FieldCount]
	}
	if err := kinds.ReplaceFields(operation.UpdateFields, fields); err != nil {
		return nil, err
	}
	return w.putPortWithAccess(entry, port, access)
}

// renamePort changes only the name and the DNS label. Routes, hosts and gateways refer to a port by its ID.
func (w *write) renamePort(entry *nameEntry, port *statev1.Port, newName string) error {
	previousName := entry.name
	if err := w.renameResource(entry, newName); err != nil || entry.name == previousName {
		return err
	}
	w.setLabel(port, entry.name)
	settings := w.editSettings()
	w.portRenames = append(w.portRenames, portRename{w.tenant.ID(), entry.id, previousName, settings.PortRenameVersion})
	settings.PortRenameVersion = w.tenant.Version()
	return checkPortName("new_name", entry.name)
}

func (w *write) replaceAddresses(previous model.Port, port *statev1.Port, values []string) error {
	if len(values) == 0 {
		w.clearedPortIDs = append(w.clearedPortIDs, port.Id)
	}
	w.releaseAddresses(previous)
	addresses, err := w.claimAddresses(port.Id, values)
	model.SetPortAddresses(port, addresses)
	return err
}

// checkClearedPorts refuses a write that ends with a port that has no address.
func (w *write) checkClearedPorts() error {
	for _, id := range w.clearedPortIDs {
		if port, found := w.tenant.Port(id); found && len(port.AppendAddresses(nil)) == 0 {
			return input.NewInvalidError("addresses", "", "port %s needs at least one address", w.PortName(id))
		}
	}
	return nil
}

func (w *write) movePort(operation *fathomv1.MovePort) (*fathomv1.Port, error) {
	entry, previous, err := w.findPort(operation.Name, operation.ExpectedGeneration, operation.ExpectedBoundVersion)
	if err != nil {
		return nil, err
	}
	var hostID uint64
	if !operation.Unbind {
		hostID, err = w.findHostID(operation.Host)
		if err != nil {
			return nil, err
		}
	} else if operation.Host != "" {
		return nil, input.NewInvalidError("host", operation.Host, "must be empty if unbind is set")
	}
	port := previous.Encode()
	w.recordReleases(previous, hostID != port.HostId)
	w.leaveHost(port.HostId)
	w.changeHostUse(hostID, 1)
	w.bindPort(port, hostID)
	return w.putPort(entry, port), nil
}

func (w *write) deletePort(operation *fathomv1.DeletePort) (*fathomv1.Port, error) {
	entry, port, err := w.findPort(operation.Name, operation.ExpectedGeneration, operation.ExpectedBoundVersion)
	if err != nil {
		return nil, err
	}
	description := w.describePort(w.tenantEntry.name, entry)
	w.recordReleases(port, true)
	w.leaveHost(port.HostID())
	w.releaseAddresses(port)
	w.releaseTags(listPortTags(port))
	w.markBackendCandidate(entry.id)
	public.RemovePort(w, entry.id)
	w.transaction.DeletePort(entry.id)
	return description, w.unregisterResource(entry)
}

func (s *Shard) describePort(tenantName string, entry nameEntry) *fathomv1.Port {
	port, _ := s.replica.Port(entry.id)
	mac := port.MAC()
	var addresses [model.MaxAddressesPerPort]netip.Addr
	description := &fathomv1.Port{
		Id:                  entry.id,
		Name:                entry.name,
		TenantId:            port.TenantID(),
		Tenant:              tenantName,
		Addresses:           input.FormatList(port.AppendAddresses(addresses[:0]), netip.Addr.String),
		Mac:                 net.HardwareAddr(mac[:]).String(),
		Tags:                s.formatTags(port.TenantID(), listPortTags(port)),
		IpForwarding:        port.IPForwarding(),
		Draining:            port.IsDraining(),
		HostId:              port.HostID(),
		Generation:          port.Generation(),
		BoundVersion:        port.BoundVersion(),
		MaxBitsPerSecond:    port.RateLimits().BitsPerSecond,
		MaxPacketsPerSecond: port.RateLimits().PacketsPerSecond,
	}
	if access := s.replica.Tenant(port.TenantID()).GetAccess(entry.id); access != nil {
		public.DescribePort(description, access, func(kind resource.KindID, id uint64) string {
			return s.GetResourceName(port.TenantID(), kind, id)
		})
	}
	return description
}
