package audit

import commandv1 "fathom.example/fathom/api/fathom/command/v1"

// minJumpedVersion is below every epoch, and above every version that writes alone can reach.
const minJumpedVersion = 1 << 48

// lacksVersions reports whether the store lacks an entry of one of the shard's tenants. That is the only evidence of a
// loss from before stores recorded their coverage.
func (s *Store) lacksVersions(shardIndex int) (bool, error) {
	if s.ListTenantVersions == nil {
		return false, nil
	}
	lastVersions := s.ListTenantVersions(shardIndex)
	var missingCount uint64
	for tenantID, version := range lastVersions {
		if version >= minJumpedVersion {
			// The versions are not consecutive, so only the oldest is checked.
			lastVersions[tenantID] = 1
		}
		missingCount += lastVersions[tenantID]
	}
	query := &commandv1.AuditQuery{ShardIndex: new(uint32(shardIndex)), Cursor: coverageKey, Limit: copyPageLimit}
	for len(query.Cursor) > 0 && missingCount > 0 {
		page, err := s.ReadPage(query)
		if err != nil {
			return false, err
		}
		for _, entry := range page.Entries {
			if entry.Version <= lastVersions[entry.TenantId] && missingCount > 0 {
				missingCount--
			}
		}
		query.Cursor = page.NextCursor
	}
	return missingCount > 0, nil
}
