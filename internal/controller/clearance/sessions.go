package clearance

import (
	"cmp"
	"maps"
	"slices"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/densemap"
)

// session is a queryv1.SessionRecord in less memory.
type session struct {
	frontend               *frontend
	agentProcessID, number uint64
	epoch, mark            uint64
	synchronizedIndex      uint64
	// listing is the record if that is listed, and otherwise nil.
	listing *queryv1.SessionRecord
}

func makeSession(source *frontend, record *queryv1.SessionRecord) session {
	made := session{source, record.AgentProcessId, record.Number, record.Epoch, record.Mark, record.SynchronizedIndex, nil}
	if record.IsListed {
		made.listing = record
	}
	return made
}

// supersedes reports whether s is known to have started after other. Its frontend has then adopted every rule that the
// host kept from other.
func (s *session) supersedes(other *session) bool {
	if s.agentProcessID != 0 && s.agentProcessID == other.agentProcessID {
		return s.number > other.number
	}
	return s.mark != 0 && other.mark != 0 && cmp.Or(cmp.Compare(s.epoch, other.epoch), cmp.Compare(s.mark, other.mark)) > 0
}

// hasBaseline reports whether the host has acknowledged the baseline, and the session follows the changes of its ports.
func (t *Table) hasBaseline(current *session) bool {
	return current.frontend.isCounted && current.epoch == t.epoch && current.synchronizedIndex >= t.list.Baseline &&
		!t.list.HasUnconfirmedRemoval()
}

// isSuperseded disregards a later session that lacks the baseline, so that a slow host stays tracked while it moves.
func (t *Table) isSuperseded(candidate *session, sessions []session) bool {
	for index := range sessions {
		if later := &sessions[index]; t.hasBaseline(later) && later.supersedes(candidate) {
			return true
		}
	}
	return false
}

// isEvictable reports whether the session costs its frontend and the controllers more than its number.
func (s *session) isEvictable() bool {
	return s.listing.GetIsClosed() && (s.synchronizedIndex != 0 || s.mark != 0 && len(s.listing.ListedRules) > 0)
}

// indexHost revises the index for one host. Any session that no other supersedes may be the latest, so the host may
// hold the rules of each.
func (t *Table) indexHost(hostID uint64) {
	sessions := t.sessions[hostID]
	var hasBaseline, hasLostRules bool
	var rules []*queryv1.ListedRule
	for index := range sessions {
		current := &sessions[index]
		var isFollowed bool
		switch {
		case !current.frontend.isCounted:
		case !t.isSuperseded(current, sessions):
			isFollowed = t.hasBaseline(current)
			hasLostRules = hasLostRules || current.listing.GetHasLostRules()
			rules = append(rules, current.listing.GetListedRules()...)
		case current.isEvictable():
			t.supersededHostIDs[hostID] = true
		}
		hasBaseline = hasBaseline || isFollowed
		setMember(&current.frontend.followedHostIDs, hostID, isFollowed)
	}
	setMember(&t.untracked, hostID, !hasBaseline || hasLostRules)
	t.rules.setRules(hostID, rules)
}

func setMember(hostIDs *densemap.Map[uint64, struct{}], hostID uint64, isMember bool) {
	if isMember {
		hostIDs.Set(hostID, struct{}{})
	} else {
		hostIDs.Delete(hostID)
	}
}

// hasLatestSession reports whether matches returns true for a session of the host that may be its latest.
func (t *Table) hasLatestSession(hostID uint64, matches func(*session) bool) bool {
	sessions := t.sessions[hostID]
	for index := range sessions {
		if current := &sessions[index]; current.frontend.isCounted && matches(current) && !t.isSuperseded(current, sessions) {
			return true
		}
	}
	return false
}

func (t *Table) isTracked(hostID uint64) bool {
	return len(t.sessions[hostID]) > 0 && t.untracked.Find(hostID) == nil
}

// TakeSupersededSessions returns, by the name of their frontend, the closed sessions that have become superseded since the
// previous call. The frontend would otherwise publish each later change of their hosts' ports.
func (t *Table) TakeSupersededSessions() map[string][]*queryv1.SessionRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hostIDs := slices.Sorted(maps.Keys(t.supersededHostIDs))
	t.supersededHostIDs = map[uint64]bool{}
	recordsByFrontend := map[string][]*queryv1.SessionRecord{}
	for hostIndex, hostID := range hostIDs {
		sessions := t.sessions[hostID]
		for index := range sessions {
			if current := &sessions[index]; current.isEvictable() && t.isSuperseded(current, sessions) {
				record := &queryv1.SessionRecord{HostId: hostID, AgentProcessId: current.agentProcessID, Number: current.number, Mark: current.mark}
				recordsByFrontend[current.frontend.name] = append(recordsByFrontend[current.frontend.name], record)
			}
		}
		t.yieldAfterBatch(hostIndex + 1)
	}
	return recordsByFrontend
}
