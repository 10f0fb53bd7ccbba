package core

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// savedFormatVersion is the first byte of every saved record.
const savedFormatVersion = 1

// SavedState is a host's state on disk, as four records that change at different rates. The driver must write the
// records of one save atomically. An empty record is absent.
type SavedState struct {
	// Versions holds a sessionv1.Update with the tenant versions and the feed positions.
	Versions []byte `json:"versions"`
	// Slice holds a sessionv1.Update with the ports, the latest tombstones, gateways, frontends and packet keys. Direct
	// rules are not saved, because a restarted host uses gateways only.
	Slice []byte `json:"slice"`
	// Tombstones holds a sessionv1.Update with the earlier tombstones. Release 4 ignores it, which only lengthens holds.
	Tombstones []byte `json:"tombstones"`
	// Connections exists only in a store from before Config.ConnectionStorage, into which Restore migrates it. For each
	// port it holds the port ID (8 bytes), the length of its conntrack records (4 bytes) and those records.
	Connections []byte `json:"connections"`
}

// Saver encodes saved state into buffers that it reuses. One Saver can serve any number of Machines in turn.
type Saver struct {
	update sessionv1.Update
	// slice is nil unless the last CaptureState found it changed.
	slice *sessionv1.Update
	// archive is nil unless the last CaptureState replaced the record of the earlier tombstones.
	archive *sessionv1.Update
	state   SavedState
	ports   []*sessionv1.Port
	// encodedPorts has the first ports of the Slice record, which slice omits.
	encodedPorts [][]byte
	departures   []*sessionv1.Departure
}

// NeedsSave returns true if the state has changed since the last BeginSave.
func (s *synchronizer) NeedsSave() bool {
	return s.changes.saving < s.changes.applied || s.hasUnsavedSlice
}

// BeginSave returns the records that have changed, valid until saver is used again. A nil record is unchanged.
// The caller must call FinishSave when they are durable, before the next BeginSave.
func (s *synchronizer) BeginSave(saver *Saver) SavedState {
	s.CaptureState(saver)
	return saver.EncodeState()
}

// EncodeState is the second half of BeginSave. It needs no access to the Machine, so it delays no packet.
func (s *Saver) EncodeState() SavedState {
	changed := SavedState{Versions: s.state.Versions}
	if s.slice != nil {
		s.state.Slice = append(s.state.Slice[:0], savedFormatVersion)
		for _, encoded := range s.encodedPorts {
			s.state.Slice = append(s.state.Slice, encoded...)
		}
		if s.slice.SizeVT() > sessionv1.MaxFrameSize {
			// Release a2b6ac0 ignores repeats_dns, but cannot serve such a slice either.
			s.slice.Ports = sessioncodec.CompactPorts(s.slice.Ports)
		}
		s.state.Slice = appendUpdate(s.state.Slice, s.slice)
		changed.Slice = s.state.Slice
	}
	if s.archive != nil {
		s.state.Tombstones = appendUpdate(append(s.state.Tombstones[:0], savedFormatVersion), s.archive)
		changed.Tombstones = s.state.Tombstones
	}
	return changed
}

// CaptureState is the first half of BeginSave.
func (s *synchronizer) CaptureState(saver *Saver) {
	s.sequence.saving = s.sequence.applied
	versions := saver.update.Versions[:0]
	for tenantID, t := range s.tenants.All() {
		if t.isProvisional {
			continue
		}
		versions = sessioncodec.AppendVersions(versions, sessioncodec.TenantVersions{
			TenantID: tenantID, Slice: t.sliceVersion, Applied: t.version.applied,
		})
		if s.isSynchronized && t.version.applied >= t.minReportedVersion {
			t.version.saving = t.version.applied
		}
	}
	saver.update = sessionv1.Update{Versions: versions, Epoch: s.epoch, Indexes: s.indexes}
	saver.state.Versions = appendUpdate(append(saver.state.Versions[:0], savedFormatVersion), &saver.update)
	saver.slice, saver.archive = nil, nil
	if s.hasUnsavedSlice {
		saver.slice = s.captureSlice(saver)
	}
	s.changes.saving = s.changes.applied
	s.hasUnsavedSlice = false
}

// FinishSave makes the versions and the sequence number of the last BeginSave reportable.
func (s *synchronizer) FinishSave() {
	s.sequence.durable = s.sequence.saving
	s.changes.durable = s.changes.saving
	for _, t := range s.tenants.All() {
		t.version.durable = t.version.saving
	}
	s.report.hasDurableProgress = true
}

// captureSlice returns the content of the Slice record. What it shares with the Machine is immutable.
func (s *synchronizer) captureSlice(saver *Saver) *sessionv1.Update {
	ports := saver.ports[:0]
	saver.encodedPorts = saver.encodedPorts[:0]
	for _, entry := range s.ports.Entries() {
		switch {
		case entry.Value.isProvisional():
		case entry.Value.encoded != nil && len(ports) == 0:
			saver.encodedPorts = append(saver.encodedPorts, entry.Value.encoded)
		default:
			ports = append(ports, entry.Value.Message)
		}
	}
	saver.ports = ports
	return &sessionv1.Update{
		PacketKeys: s.packetKeys, Frontends: s.frontends, Gateways: s.gatewayPool, Ports: ports, Departures: s.captureTombstones(saver),
	}
}

// maxUnarchivedCount bounds the tombstones of the Slice record. A busy host has hundreds, and writes that record for each change.
const maxUnarchivedCount = 16

// captureTombstones returns the departures of the Slice record. It sets saver.archive if they would exceed
// maxUnarchivedCount, or if most of the saved archive has expired.
func (s *synchronizer) captureTombstones(saver *Saver) []*sessionv1.Departure {
	recent := s.listUnarchivedDepartures(saver)
	if len(recent) <= maxUnarchivedCount && 2*(s.tombstones.Len()-len(recent)) >= s.savedArchiveLength {
		return recent
	}
	s.setTombstonesArchived(false)
	all := s.listUnarchivedDepartures(saver)
	if len(all) <= maxUnarchivedCount {
		saver.archive, s.savedArchiveLength = &sessionv1.Update{}, 0
		return all
	}
	s.setTombstonesArchived(true)
	saver.archive, s.savedArchiveLength = &sessionv1.Update{Departures: all}, len(all)
	return nil
}

func (s *synchronizer) setTombstonesArchived(isArchived bool) {
	for _, record := range s.tombstones.All() {
		record.isArchived = isArchived
	}
}

// listUnarchivedDepartures overwrites the result of its last call with saver.
func (s *synchronizer) listUnarchivedDepartures(saver *Saver) []*sessionv1.Departure {
	count := 0
	for binding, record := range s.tombstones.All() {
		if record.isArchived {
			continue
		}
		if count == len(saver.departures) {
			saver.departures = append(saver.departures, &sessionv1.Departure{})
		}
		*saver.departures[count] = sessionv1.Departure{PortId: binding.PortID, Generation: uint32(binding.Generation), Version: record.version}
		count++
	}
	return saver.departures[:count]
}

func appendUpdate(record []byte, update *sessionv1.Update) []byte {
	start := len(record)
	size := update.SizeVT()
	record = slices.Grow(record, size)[:start+size]
	_, _ = update.MarshalToSizedBufferVT(record[start:]) // It fails only for a buffer of the wrong size.
	return record
}

// Restore loads saved state into a new Machine, which then forwards through gateways and reports no version until it
// is synchronized. After an error the Machine must be discarded.
func (s *synchronizer) Restore(now Time, state SavedState) error {
	var update sessionv1.Update
	for index, record := range [][]byte{state.Tombstones, state.Versions, state.Slice} {
		content, err := getRecordContent(record)
		if err = errors.Join(err, update.UnmarshalVT(content)); err != nil {
			return fmt.Errorf("decode saved state: %w", err)
		}
		if index == 0 {
			s.savedArchiveLength = len(update.Departures)
		}
	}
	ports, portErr := DecodePorts(&update)
	decoded, err := s.decodeUpdate(&update, ports)
	if err = errors.Join(portErr, err); err != nil {
		return fmt.Errorf("validate saved state: %w", err)
	}
	s.applyHostSettings(now, &update, &decoded)
	s.hasUnsavedSlice = false
	s.epoch = update.Epoch
	s.indexes = update.Indexes
	for versions := range sessioncodec.IterateVersions(update.Versions) {
		s.tenants.Set(versions.TenantID, tenant{sliceVersion: versions.Slice, version: progress{applied: versions.Applied}})
	}
	for _, departure := range update.Departures {
		s.applyDeparture(now, departure, netip.AddrPort{}, nil) // Without ports it has no output.
	}
	s.tracker.restoredAt = now
	for _, description := range decoded.ports {
		s.applyPort(now, description, nil) // Only the removal of a rule has output.
	}
	s.tracker.restoreConnections(now)
	return s.importConnections(now, state.Connections)
}

func getRecordContent(record []byte) ([]byte, error) {
	if len(record) == 0 {
		return nil, nil
	}
	if record[0] != savedFormatVersion {
		return nil, fmt.Errorf("record has format version %d: expected %d", record[0], savedFormatVersion)
	}
	return record[1:], nil
}

func (s *synchronizer) importConnections(now Time, record []byte) error {
	const headerLength = 12
	content, err := getRecordContent(record)
	for err == nil && len(content) > 0 {
		if len(content) < headerLength || len(content)-headerLength < int(binary.BigEndian.Uint32(content[8:])) {
			return fmt.Errorf("saved connections end in a truncated entry of %d bytes", len(content))
		}
		end := headerLength + int(binary.BigEndian.Uint32(content[8:]))
		if p := s.ports.Get(binary.BigEndian.Uint64(content)); p != nil {
			err = s.tracker.getConnections(now, p).ImportRecords(now, content[headerLength:end])
		}
		content = content[end:]
	}
	return err
}
