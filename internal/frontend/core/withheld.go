package core

// A host lacks a port that cannot be encoded, and every port of a quarantined tenant, while its positions advance. So each
// source of a wait's answer excepts the tenant: the claims, the clearance, and the answers to queries.

import (
	"maps"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model"
)

// portRetryInterval separates the attempts to encode a port that has failed.
const portRetryInterval = time.Second

// withheldPort is a port that the host does not have. It remains until the host acknowledges sequence.
type withheldPort struct {
	tenantID uint64
	// sequence is that of the update that had the port or found it unbound, or unsentSequence.
	sequence uint64
	// boundVersion is that of the port, or 0 if isQuarantined is true.
	boundVersion  uint64
	isQuarantined bool
}

// encodeBoundPort returns nil unless port exists, is bound to the session's host, and can be encoded. The result is for
// the session's next update.
func (l *Loop) encodeBoundPort(session *Session, tenantID, portID uint64, port model.Port) (message *sessionv1.Port) {
	withheld := withheldPort{tenantID: tenantID, sequence: unsentSequence, isQuarantined: l.frontend.isQuarantined(tenantID)}
	isWithheld := withheld.isQuarantined
	if port.Exists() && port.HostID() == session.hostID {
		withheld.boundVersion = port.BoundVersion()
		message = l.frontend.encodePortContained(port)
		isWithheld = message == nil
	}
	if isWithheld {
		l.withholdPort(session, portID, withheld)
	} else if previous := session.withheldPorts[portID]; previous.sequence == unsentSequence {
		previous.sequence = session.sentSequence + 1
		session.withheldPorts[portID] = previous
	}
	return message
}

func (l *Loop) withholdPort(session *Session, portID uint64, withheld withheldPort) {
	// The host may drop the port and fail before it settles again, so its current claim gets the exception too. A controller
	// uses a tenant's first exception.
	if settled := &session.settlement.settled; !session.lacksPort(withheld.tenantID, 0) {
		settled.exceptions = slices.Concat([]uint64{withheld.tenantID, 0}, settled.exceptions)
	}
	if session.withheldPorts == nil {
		session.withheldPorts = map[uint64]withheldPort{}
	}
	session.withheldPorts[portID] = withheld
	l.withholdingSessions[session.hostID] = session
}

func (f *Frontend) isQuarantined(tenantID uint64) bool {
	_, isFound := slices.BinarySearch(f.settlement.quarantinedTenantIDs, tenantID)
	return isFound
}

// getCompleteVersion returns the version that the host has reported, or 0 if that includes a port which the host lacks.
func (h *hostTenant) getCompleteVersion() uint64 {
	for _, withheld := range h.session.withheldPorts {
		if withheld.tenantID == h.tenant.id && withheld.boundVersion <= h.reportedVersion {
			return 0
		}
	}
	return h.reportedVersion
}

// lacksPort reports whether a port of the tenant is still withheld once the host has applied the update with sequence.
func (s *Session) lacksPort(tenantID, sequence uint64) bool {
	if len(s.withheldPorts) == 0 {
		return false
	}
	for _, withheld := range s.withheldPorts {
		if withheld.tenantID == tenantID && withheld.sequence > sequence {
			return true
		}
	}
	return false
}

func (s *Session) deleteAcknowledgedPorts() {
	maps.DeleteFunc(s.withheldPorts, func(_ uint64, withheld withheldPort) bool { return withheld.sequence <= s.acknowledgedSequence })
}

// listWithheldExceptions returns the exceptions of a claim at reached for the tenants of which the host may lack a port.
func (s *Session) listWithheldExceptions(reached *positionSnapshot) (exceptions []uint64) {
	tenantIDs := slices.Clone(reached.quarantinedTenantIDs)
	for _, withheld := range s.withheldPorts {
		tenantIDs = append(tenantIDs, withheld.tenantID)
	}
	slices.Sort(tenantIDs)
	for _, tenantID := range slices.Compact(tenantIDs) {
		exceptions = append(exceptions, tenantID, 0)
	}
	return exceptions
}

// collectWithheldExceptions adds to exactVersions the tenants of which a connected host may lack a port.
func (f *Frontend) collectWithheldExceptions(exactVersions map[uint64]uint64) {
	for _, tenantID := range f.settlement.quarantinedTenantIDs {
		exactVersions[tenantID] = 0
	}
	for _, loop := range f.loops {
		for _, session := range loop.withholdingSessions {
			for _, withheld := range session.withheldPorts {
				exactVersions[withheld.tenantID] = 0
			}
		}
	}
}

// followQuarantine starts a new position snapshot if the replica's quarantined tenants have changed.
func (f *Frontend) followQuarantine() {
	t := &f.settlement
	if tenantIDs := sortKeys(f.state.ListQuarantinedTenants()); !slices.Equal(tenantIDs, t.quarantinedTenantIDs) {
		t.quarantinedTenantIDs = tenantIDs
		t.addPositionSnapshot()
	}
}

// retryWithheldPorts marks the withheld ports of connected hosts again, and reports their tenants.
func (f *Frontend) retryWithheldPorts() {
	if f.state.Failures == nil || f.now-f.portsRetriedAt < portRetryInterval {
		return
	}
	f.portsRetriedAt = f.now
	f.followQuarantine() // The replica does not announce the deletion of a quarantined tenant.
	tenantIDs := map[uint64]bool{}
	for _, loop := range f.loops {
		for _, hostID := range sortKeys(loop.withholdingSessions) {
			session := loop.withholdingSessions[hostID]
			if len(session.withheldPorts) == 0 {
				delete(loop.withholdingSessions, hostID)
			}
			for _, portID := range sortKeys(session.withheldPorts) {
				withheld := session.withheldPorts[portID]
				if !withheld.isQuarantined {
					tenantIDs[withheld.tenantID] = true
				}
				if withheld.sequence == unsentSequence && !f.isQuarantined(withheld.tenantID) {
					entry := loop.tenants.ensureEntry(session, withheld.tenantID)
					entry.markPort(portID, 0)
					loop.scheduler.enqueueEntry(entry, classPorts)
				}
			}
		}
	}
	f.state.Failures.SetUnrepaired(containment.StagePort, tenantIDs)
}

// listWithheldPorts turns the withheld ports of a session that closes into pending changes of its record.
func (t *clearanceTracker) listWithheldPorts(session *Session) {
	delete(t.loop.withholdingSessions, session.hostID)
	for _, portID := range sortKeys(session.withheldPorts) {
		t.addChange(session, changeKey{changeOfPort, session.withheldPorts[portID].tenantID, portID}, 0)
	}
}
