package core

import (
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// synchronizer applies a session's updates, and reports each of them once it is saved.
type synchronizer struct {
	*hostTables
	tracker   *connectionTracker
	selector  *pathSelector
	offloader *offloader
	receiver  *receiver
	checker   *underlayChecker

	// These are the parts of the slice that no packet reads.
	indexes     []uint64
	gatewayPool *sessionv1.GatewayPool
	packetKeys  *sessionv1.PacketKeys
	frontends   *sessionv1.FrontendList
	// permissionSets holds those that the current session's rules may name.
	permissionSets permissionSets
	isSynchronized bool
	// isSessionFenced is true from ApplyFence until the next session starts.
	isSessionFenced bool
	// fenceChange is the value of changes at which a fence emptied the slice, or 0 if a frontend has changed that since.
	fenceChange uint64
	// unreadShards is that of the last update that replaced the slice.
	unreadShards []uint32
	// attachedPorts includes ports that are not bound to the host.
	attachedPorts       densemap.Map[uint64, struct{}]
	portsWithoutCarrier densemap.Map[uint64, struct{}]

	// sessionCount counts the calls of StartSession.
	sessionCount uint64
	// sequence is that of the session's last Update.
	sequence progress
	// changes counts the sequenced updates, the fences and the ticks that raised a version since the host's start.
	changes progress
	ticks   tickState
	hints   hintState
	// hasUnsavedSlice is true if the next save writes the slice record too.
	hasUnsavedSlice bool
	// savedArchiveLength is the number of departures in SavedState.Tombstones.
	savedArchiveLength int
}

// SetAttached records whether a VM is attached to portID, which need not be bound to the host.
func (s *synchronizer) SetAttached(now Time, portID uint64, isAttached bool, output Output) {
	if isAttached {
		s.attachedPorts.Set(portID, struct{}{})
	} else {
		s.attachedPorts.Delete(portID)
		s.SetCarrier(portID, true)
	}
	if p := s.ports.Get(portID); p != nil {
		p.isAttached = isAttached
		s.updateHealthMonitors(now, p)
		s.reportAttachment(p)
		s.receiver.releaseHolds(now, p.TenantID, output)
	}
}

// SetCarrier records whether the device of portID has a VM. It may precede SetAttached, and a detachment ends it.
func (s *synchronizer) SetCarrier(portID uint64, hasCarrier bool) {
	if hasCarrier {
		s.portsWithoutCarrier.Delete(portID)
	} else {
		s.portsWithoutCarrier.Set(portID, struct{}{})
	}
	if p := s.ports.Get(portID); p != nil && p.lacksCarrier == hasCarrier {
		p.lacksCarrier = !hasCarrier
		s.reportAttachment(p)
	}
}

// reportAttachment omits a provisional port, which the frontend would ignore.
func (s *synchronizer) reportAttachment(p *port) {
	if !p.isProvisional() {
		s.report.addAttachment(p)
	}
}

// ApplyUpdate applies one message of the current session atomically. If it returns an error nothing has changed, and
// the caller must end the session. The Machine retains the sub-messages of update, but not its arrays of numbers.
// havePortsChanged is true if the result of ListPorts may have changed.
func (s *synchronizer) ApplyUpdate(now Time, update *sessionv1.Update, output Output) (havePortsChanged bool, err error) {
	ports, err := DecodePorts(update)
	if err != nil {
		return false, fmt.Errorf("update %d: %w", update.Sequence, err)
	}
	return s.ApplyDecodedUpdate(now, update, ports, output)
}

// ApplyDecodedUpdate is ApplyUpdate for a caller that has called DecodePorts.
func (s *synchronizer) ApplyDecodedUpdate(
	now Time, update *sessionv1.Update, ports DecodedPorts, output Output,
) (havePortsChanged bool, err error) {
	if err := s.validateSequence(update); err != nil {
		return false, err
	}
	decoded, err := s.decodeUpdate(update, ports)
	if err != nil {
		return false, fmt.Errorf("update %d: %w", update.Sequence, err)
	}
	hadResolver := s.hasResolver
	s.applyHostSettings(now, update, &decoded)
	havePortsChanged = s.hasResolver != hadResolver
	if update.CheckUnderlay {
		s.checker.startCheck(now, output)
	}
	s.selector.gateways.recordUpdate(now, time.Duration(s.settings.GetSilenceTimeoutMs())*time.Millisecond)
	s.recordStaleness(now, update.StalenessMs)
	if update.Sequence == 0 {
		return havePortsChanged, nil
	}
	havePortsChanged = havePortsChanged || update.Replace || len(update.Ports)+len(update.Departures)+len(update.RemovedTenantIds) > 0
	previousEpoch := s.epoch
	s.applySlice(now, update, &decoded, output)
	// Gateways take a removal stamp for one of the versions' epoch. That epoch's first baseline brings the next one.
	if s.epoch != previousEpoch && update.Gateways == nil && s.gatewayPool.GetRemovalStamp() != 0 {
		s.gatewayPool = s.gatewayPool.CloneVT()
		s.gatewayPool.RemovalStamp, s.selector.gateways.removalStamp = 0, 0
	}
	havePortsChanged = s.reviewProvisionalPorts(now, update.Indexes, s.epoch != previousEpoch, output) || havePortsChanged
	s.sequence.applied = update.Sequence
	s.fenceChange = 0
	if len(update.Ports) >= minLargeUpdatePortCount {
		s.report.largeSequence = update.Sequence
	}
	s.isSynchronized = s.isSynchronized || update.Replace
	s.hasCurrentSlice = !s.needsBarrier()
	s.recordChange()
	s.hasUnsavedSlice = s.hasUnsavedSlice || havePortsChanged
	if havePortsChanged && s.receiver.holds.totalCount > 0 {
		s.receiver.expireHolds(now, output)
	}
	return havePortsChanged, nil
}

func (s *synchronizer) recordChange() { s.changes.applied++ }

func (s *synchronizer) recordStaleness(now Time, stalenessMs uint32) {
	if stalenessMs <= s.settings.GetMaxStalenessMs() {
		s.selector.gateways.recordCurrentFrontend(now, time.Duration(s.settings.GetSilenceTimeoutMs())*time.Millisecond)
		s.isReportedFenced, s.fenceQueries.answerEpoch = false, 0
	}
}

func (s *synchronizer) validateSequence(update *sessionv1.Update) error {
	switch {
	case s.isSessionFenced:
		return fmt.Errorf("update %d follows the host's fence", update.Sequence)
	case update.Sequence == 0:
		return nil
	case update.Sequence != s.sequence.applied+1:
		return fmt.Errorf("update has sequence %d: expected %d", update.Sequence, s.sequence.applied+1)
	case update.Replace:
	case !s.isSynchronized && len(update.Versions)+len(update.Departures)+len(update.RemovedTenantIds) > 0:
		return fmt.Errorf("update %d has more than direct rules: expected replace first", update.Sequence)
	case !s.needsBarrier() && update.Sequence == 1:
		return fmt.Errorf("update has sequence %d without replace", update.Sequence)
	}
	return nil
}

// applyHostSettings applies the parts of update that belong to no tenant.
func (s *synchronizer) applyHostSettings(now Time, update *sessionv1.Update, decoded *decodedUpdate) {
	if update.Settings != nil {
		s.settings = update.Settings
		s.checker.configureChecks(now, update.Settings)
	}
	if len(decoded.gateways) > 0 {
		s.selector.gateways.replacePool(now, decoded.gateways, update.Gateways, s.selector.newLiveness())
		update.Gateways.SuspectedIndexes = nil // A suspicion is not saved.
		s.gatewayPool = update.Gateways
		s.setResolverEnabled(update.Gateways.AnswersNames)
		s.hasUnsavedSlice = true
	}
	if update.Frontends != nil {
		s.frontends = update.Frontends
		s.hasUnsavedSlice = true
	}
	if update.PacketKeys != nil {
		s.packetKeys = update.PacketKeys
		s.keyRing = decoded.keyRing
		s.hasUnsavedSlice = true
	}
}

func (s *synchronizer) applySlice(now Time, update *sessionv1.Update, decoded *decodedUpdate, output Output) {
	for index, departure := range update.Departures {
		s.applyDeparture(now, departure, decoded.newHosts[index], output)
	}
	if update.Replace || len(update.RemovedTenantIds) > 0 {
		s.removeObsoleteState(now, update, decoded, output)
	}
	s.applyVersions(update)
	for _, description := range decoded.ports {
		s.applyPort(now, description, output)
	}
	for _, flow := range decoded.removedRules {
		if p := s.ports.Get(flow.portID); p != nil {
			if rule := p.rules.findByKey(flow.key); rule != nil {
				s.offloader.removeRule(now, p, rule, output)
			}
		}
	}
	for index := range decoded.rules {
		spec := &decoded.rules[index]
		p := s.ports.Get(spec.local.PortID)
		if p != nil && p.getBinding() == spec.local && p.TenantID == update.Rules[index].TenantId {
			s.offloader.installRule(now, p, spec, output)
		}
	}
	s.applyPermissionSets(decoded.permissionSets, update.RemovedPermissionSetIds)
	if len(update.Indexes) > 0 {
		s.indexes = append(s.indexes[:0], update.Indexes...)
	}
	if update.Replace {
		s.epoch = update.Epoch
	}
}

func (s *synchronizer) applyPermissionSets(added permissionSets, removedIDs []uint64) {
	if s.permissionSets == nil {
		s.permissionSets = added
	}
	maps.Copy(s.permissionSets, added)
	for _, id := range removedIDs {
		delete(s.permissionSets, id)
	}
}

// applyVersions raises the versions of the listed tenants. A slice version is at or above anything that the host has
// reported, so a tenant that is new on the host starts there. After a restart, a saved tenant is only not reported below
// it: stamping that version would stop the tenant's flows for as long as no gateway has it.
func (s *synchronizer) applyVersions(update *sessionv1.Update) {
	previouslyUnread := s.unreadShards
	if update.Replace {
		s.unreadShards = update.UnreadShards
	}
	for versions := range sessioncodec.IterateVersions(update.Versions) {
		t := s.findSessionTenant(versions.TenantID)
		if t == nil {
			versions.Applied = versions.Slice
			t = s.tenants.Set(versions.TenantID, tenant{})
		}
		shard := uint32(model.ShardOfID(versions.TenantID))
		if slices.Contains(s.unreadShards, shard) {
			t.minReportedVersion = math.MaxUint64
		} else if !s.isSynchronized || slices.Contains(previouslyUnread, shard) {
			t.minReportedVersion = versions.Slice
		}
		t.sliceVersion = max(t.sliceVersion, versions.Slice)
		t.version.applied = max(t.version.applied, versions.Applied)
		t.version.reported = 0 // The frontend may have missed a receipt.
	}
}

func (s *synchronizer) applyDeparture(now Time, departure *sessionv1.Departure, newHost netip.AddrPort, output Output) {
	binding := makeBinding(departure.GetPortId(), departure.GetGeneration())
	if entries := s.tombstones.Entries(); len(entries) >= maxTombstoneCount {
		s.tombstones.DeleteAt(int(binding.PortID >> 8 % maxTombstoneCount)) // Any entry will do: tombstones only shorten holds.
	}
	s.tombstones.Set(binding, tombstone{version: departure.GetVersion(), expiresAt: now + tombstoneLifetime})
	s.scheduleSweep(now)
	if p := s.ports.Get(binding.PortID); p != nil && p.getBinding() == binding {
		s.removePort(now, p, output)
	}
	if departure.GetIsDeleted() {
		s.tracker.handoffs.discard(binding.PortID)
	}
	if newHost.IsValid() {
		target := makeBinding(binding.PortID, departure.NewGeneration)
		s.tracker.handoffs.setTarget(now, target, newHost, departure.Version, controlLink{s.hostTables, output})
	}
}

// removeObsoleteState removes the tenants in removed_tenant_ids and, if update replaces the slice, all that it omits.
func (s *synchronizer) removeObsoleteState(now Time, update *sessionv1.Update, decoded *decodedUpdate, output Output) {
	for _, tenantID := range update.RemovedTenantIds {
		s.tenants.Delete(tenantID)
	}
	if update.Replace {
		s.tenants.DeleteFunc(func(tenantID uint64, _ *tenant) bool { return !decoded.tenantIDs[tenantID] })
	}
	listedRules := make(map[portFlow]bool, len(decoded.rules))
	for _, spec := range decoded.rules {
		listedRules[portFlow{spec.local.PortID, spec.key}] = true
	}
	for _, entry := range slices.Clone(s.ports.Entries()) {
		p := entry.Value
		if p.isProvisional() {
			continue // It is left to reviewProvisionalPorts.
		}
		if s.tenants.Find(p.TenantID) == nil || update.Replace && !decoded.portIDs[p.ID] && !sessioncodec.IsPortKept(update, p.ID) {
			s.removePort(now, p, output)
			continue
		}
		if !update.Replace || update.KeepsRules {
			continue
		}
		for _, rule := range slices.Collect(p.rules.all()) {
			if !listedRules[portFlow{p.ID, rule.key}] {
				s.offloader.removeRule(now, p, rule, output)
			}
		}
	}
}

// applyPort adds a binding, or updates it and keeps its connections and rules.
func (s *synchronizer) applyPort(now Time, description *Port, output Output) {
	description.HasResolver = s.hasResolver
	p := s.ports.Get(description.ID)
	if p != nil && p.Generation == description.Generation && p.TenantID == description.TenantID {
		if !p.Equal(description) {
			p.Port = description
			s.updateHealthMonitors(now, p)
		}
		if p.isProvisional() && p.isAttached {
			s.report.addAttachment(p)
		}
		p.provisionalIndex = 0
		return
	}
	if p != nil {
		s.removePort(now, p, output)
	}
	p = &port{Port: description, learnedAt: now, isAttached: s.attachedPorts.Find(description.ID) != nil}
	p.lacksCarrier = s.portsWithoutCarrier.Find(p.ID) != nil
	p.connections = s.tracker.handoffs.reclaim(p.getOwner())
	if p.connections != nil {
		s.scheduleSweep(now)
	}
	s.tracker.expectHandoff(now, p)
	s.ports.Set(p.ID, p)
	s.updateHealthMonitors(now, p)
	s.tombstones.Delete(p.getBinding())
	if p.isAttached {
		s.report.addAttachment(p)
	}
}

func (s *synchronizer) removePort(now Time, p *port, output Output) {
	for _, rule := range slices.Collect(p.rules.all()) {
		s.offloader.removeRule(now, p, rule, output)
	}
	for _, datagram := range p.fragments.datagrams.All() {
		s.dropHeldFragments(now, p, datagram, packet.DropPortInactive)
	}
	s.tracker.retainConnections(now, p)
	s.counters.Add(&p.counters)
	s.ports.Delete(p.ID)
	s.report.attachments.Delete(p.ID)
}

// Settings returns the frontend's parameters, or nil before the first session.
func (s *synchronizer) Settings() *sessionv1.Settings { return s.settings }

// needsBarrier returns true until every shard has been read linearizably since the host's start.
func (s *synchronizer) needsBarrier() bool { return !s.isSynchronized || len(s.unreadShards) > 0 }

// IsSynchronized returns true once a frontend has sent a slice that it read linearizably after the host's start.
func (s *synchronizer) IsSynchronized() bool { return s.isSynchronized }

// ListPorts returns the ports that are bound to the host. They are immutable.
func (s *synchronizer) ListPorts() []*Port {
	ports := make([]*Port, s.ports.Len())
	for index, entry := range s.ports.Entries() {
		ports[index] = entry.Value.Port
	}
	return ports
}
