package core

import (
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessiontick"
)

// maxProvisionalPortCount bounds the ports that no session has confirmed. Further ones wait for the session.
const maxProvisionalPortCount = 1024

// hintState is what the host has from its standby frontend. It outlasts sessions.
type hintState struct {
	// key is nil unless the host has subscribed to hints.
	key        *sessiontick.Key
	lastNumber uint64
	// provisionalPorts is in order of arrival.
	provisionalPorts []*port
}

// SetHintKey takes the tick key of a new standby connection.
func (s *synchronizer) SetHintKey(tickKey []byte) {
	s.hints.key = sessiontick.NewKey(tickKey)
	s.hints.lastNumber = 0
}

// ReceiveHint takes a datagram of sessiontick.KindHint, and answers it. It returns nil unless that is authentic and newer
// than all before. The caller passes the result to ApplyHintedPorts, at any later time.
func (s *synchronizer) ReceiveHint(now Time, datagram packet.Datagram, output Output) *sessionv1.Hint {
	hint := openHint(s.hints.key, &s.hints.lastNumber, datagram, output)
	if hint == nil {
		hint = openHint(s.ticks.key, &s.ticks.lastHintNumber, datagram, output)
	}
	if hint.GetUnresponsiveAddress() != "" || hint.GetAwaitedAddress() != "" {
		s.selector.gateways.recordFrontendFailure(now)
	}
	s.applySuspicions(now, hint.GetSuspectedGateways())
	return hint
}

// openHint answers a hint under key, which may be nil, and advances lastNumber to it.
func openHint(key *sessiontick.Key, lastNumber *uint64, datagram packet.Datagram, output Output) *sessionv1.Hint {
	if key == nil {
		return nil
	}
	number, content, receipt, isAuthentic := key.OpenHint(datagram.Data)
	if !isAuthentic || number <= *lastNumber {
		return nil
	}
	hint := new(sessionv1.Hint)
	if hint.UnmarshalVT(content) != nil {
		return nil
	}
	*lastNumber = number
	output.SendSessionDatagram(datagram.Source, sessiontick.AppendReceipts(nil, number, receipt))
	return hint
}

// IsBehindHint reports whether the session has not reached the change that hint names.
func (s *synchronizer) IsBehindHint(hint *sessionv1.Hint) bool {
	return s.isBehind(hint.Epoch, int(hint.ChangedShard), hint.ChangedIndex)
}

func (s *synchronizer) isBehind(epoch uint64, shard int, index uint64) bool {
	return epoch == s.epoch && shard < len(s.indexes) && s.indexes[shard] < index
}

// HasNewPort reports whether ApplyHintedPorts would add a port.
func (s *synchronizer) HasNewPort(hint *sessionv1.Hint) bool {
	return slices.ContainsFunc(hint.Ports, func(hinted *sessionv1.HintedPort) bool { return s.acceptsHintedPort(hint.Epoch, hinted) })
}

// acceptsHintedPort refuses a port once the session has reached its index, because the session may have removed it again.
// A restarted or fenced host does not know how far that is.
func (s *synchronizer) acceptsHintedPort(epoch uint64, hinted *sessionv1.HintedPort) bool {
	portID := hinted.Port.GetPortId()
	return !s.needsBarrier() && s.fenceChange == 0 && s.isBehind(epoch, model.ShardOfID(portID), hinted.Index) &&
		s.ports.Get(portID) == nil && len(s.hints.provisionalPorts) < maxProvisionalPortCount
}

// ApplyHintedPorts adds the ports that the session has not delivered yet, and returns true if there was one.
//
// Such a provisional port has no direct rule, so gateways decide all its packets. They name its binding only from
// BoundVersion on, which is above every version of the tenant that the host has reported. The port therefore needs no
// version of its own, and the host's reports and saved state stay as they would be without it.
func (s *synchronizer) ApplyHintedPorts(now Time, hint *sessionv1.Hint, output Output) (havePortsChanged bool) {
	for _, hinted := range hint.Ports {
		description, err := DecodePort(hinted.Port)
		if err != nil || !s.acceptsHintedPort(hint.Epoch, hinted) {
			continue
		}
		s.ensureProvisionalTenant(description.TenantID)
		s.applyPort(now, description, output)
		added := s.ports.Get(description.ID)
		added.provisionalIndex = hinted.Index
		s.hints.provisionalPorts = append(s.hints.provisionalPorts, added)
		s.report.attachments.Delete(added.ID)
		s.counters.events[counterHintedPorts]++
		s.receiver.releaseHolds(now, description.TenantID, output)
		havePortsChanged = true
	}
	return havePortsChanged
}

func (s *synchronizer) ensureProvisionalTenant(tenantID uint64) {
	if s.tenants.Find(tenantID) == nil {
		s.tenants.Set(tenantID, tenant{isProvisional: true})
	}
}

// findSessionTenant returns nil unless a session has listed the tenant.
func (s *synchronizer) findSessionTenant(tenantID uint64) *tenant {
	if t := s.tenants.Find(tenantID); t != nil && !t.isProvisional {
		return t
	}
	return nil
}

func (p *port) isProvisional() bool { return p.provisionalIndex != 0 }

// reviewProvisionalPorts is called after each sequenced update. It removes the ports that the session has passed without
// listing them, or all if isObsolete is true, and returns true if there was one.
func (s *synchronizer) reviewProvisionalPorts(now Time, indexes []uint64, isObsolete bool, output Output) (havePortsChanged bool) {
	if len(s.hints.provisionalPorts) == 0 {
		return false
	}
	s.hints.provisionalPorts = slices.DeleteFunc(s.hints.provisionalPorts, func(p *port) bool {
		if s.ports.Get(p.ID) != p || !p.isProvisional() {
			return true
		}
		s.ensureProvisionalTenant(p.TenantID) // The update may have removed the tenant with its other ports.
		shard := model.ShardOfID(p.ID)
		if !isObsolete && (shard >= len(indexes) || indexes[shard] < p.provisionalIndex) {
			return false
		}
		s.removePort(now, p, output)
		havePortsChanged = true
		return true
	})
	s.tenants.DeleteFunc(func(tenantID uint64, t *tenant) bool {
		return t.isProvisional && !slices.ContainsFunc(s.hints.provisionalPorts, func(p *port) bool { return p.TenantID == tenantID })
	})
	return havePortsChanged
}

// HasHeldPayloads reports whether IsMissingPort can become true without another datagram.
func (r *receiver) HasHeldPayloads() bool { return r.holds.totalCount > 0 }

// IsMissingPort reports whether a payload has waited for minDuration for a binding that the host has not learned.
func (r *receiver) IsMissingPort(now Time, minDuration time.Duration) bool {
	for _, queue := range r.holds.byTenant.All() {
		oldest := &(*queue)[0]
		if r.findDestination(&oldest.header) == nil && oldest.expiresAt-holdTimeout <= now-minDuration {
			return true
		}
	}
	return false
}
