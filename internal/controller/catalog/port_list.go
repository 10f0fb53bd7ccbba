package catalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

const (
	// renameVersionSeparator precedes the rename version in a cursor. No name contains it.
	renameVersionSeparator = "~"
	// maxRecentRenameCount bounds a shard's memory for renames, and the time that they add to one call of ListPorts.
	maxRecentRenameCount = 4096
)

// portRename records the name that a port had before a rename.
type portRename struct {
	tenantID, portID uint64
	formerName       string
	// formerRenameVersion is the tenant's PortRenameVersion before the rename.
	formerRenameVersion uint64
}

// recordRenames follows a saved write.
func (s *Shard) recordRenames(renames []portRename) {
	s.recentRenames = append(s.recentRenames, renames...)
	s.recentRenames = s.recentRenames[max(0, len(s.recentRenames)-maxRecentRenameCount):]
}

// findFormerNames returns the first name since renameVersion of each port that has been renamed, by ID. isComplete is
// false if recentRenames does not reach back to that version, or if a restore has discarded it.
func (s *Shard) findFormerNames(tenantID, renameVersion uint64) (formerNames map[uint64]string, isComplete bool) {
	formerNames = map[uint64]string{}
	reachedVersion := s.settings[tenantID].GetPortRenameVersion()
	for index := len(s.recentRenames) - 1; index >= 0 && reachedVersion != renameVersion; index-- {
		if rename := s.recentRenames[index]; rename.tenantID == tenantID {
			formerNames[rename.portID], reachedVersion = rename.formerName, rename.formerRenameVersion
		}
	}
	return formerNames, reachedVersion == renameVersion
}

// ListPorts returns a page of a tenant's ports and the next page's cursor, or "".
//
// A rename can move a port across the cursor, so that the pages would omit or repeat it. A tenant has too many ports
// for a cursor of listed IDs, as subnets have. So the cursor has the version of the last rename before the first page,
// and all pages are in the order of the names at that version. Until a tenant's first rename the cursor is only a name,
// which controllers of the previous release accept too.
func (s *Shard) ListPorts(tenantName string, page Page) (ports []*fathomv1.Port, cursor string, _ error) {
	tenant, tenantErr := s.FindTenant(tenantName)
	limit, limitErr := checkPageLimit(page.Limit)
	err := cmp.Or(tenantErr, limitErr)
	if err != nil {
		return nil, "", err
	}
	lastName, renameVersion := "", s.settings[tenant.ID()].GetPortRenameVersion()
	if page.After != "" {
		if lastName, renameVersion, err = decodePortCursor(page.After); err != nil {
			return nil, "", err
		}
	}
	formerNames, isComplete := s.findFormerNames(tenant.ID(), renameVersion)
	if !isComplete {
		return nil, "", input.NewError(input.Conflict, "page_token", page.After,
			"a port has been renamed since the first page, and its former name is no longer known; list from the first page again")
	}
	entries := s.listByFormerName(makeScope(tenant.ID(), resource.Port), formerNames, lastName, limit+1)
	if len(entries) > limit {
		entries, cursor = entries[:limit], entries[limit-1].name
		if renameVersion != 0 {
			cursor += renameVersionSeparator + strconv.FormatUint(renameVersion, 10)
		}
	}
	for _, entry := range entries {
		if _, isRenamed := formerNames[entry.id]; isRenamed {
			entry.name = s.names.getName(entry.scope, entry.id)
		}
		ports = append(ports, s.describePort(input.Trim(tenantName), entry))
	}
	return ports, cursor, nil
}

// listByFormerName returns at least the first count of the entries that follow lastName, with formerNames in place of
// their current names.
func (s *Shard) listByFormerName(namespace scope, formerNames map[uint64]string, lastName string, count int) []nameEntry {
	var entries []nameEntry
	for entry := range s.names.iterate(namespace, lastName) {
		if _, isRenamed := formerNames[entry.id]; !isRenamed {
			if entries = append(entries, entry); len(entries) == count {
				break
			}
		}
	}
	unrenamedCount := len(entries)
	for id, name := range formerNames {
		isInRange := name > lastName && (unrenamedCount < count || name <= entries[count-1].name)
		if isInRange && s.names.getName(namespace, id) != "" {
			entries = append(entries, nameEntry{namespace, id, name})
		}
	}
	// A port that took a former name was created after the first page, so it has the higher ID and may be omitted.
	slices.SortFunc(entries, func(a, b nameEntry) int { return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.id, b.id)) })
	return slices.CompactFunc(entries, func(a, b nameEntry) bool { return a.name == b.name })
}

func decodePortCursor(cursor string) (lastName string, renameVersion uint64, err error) {
	lastName, suffix, hasVersion := strings.Cut(cursor, renameVersionSeparator)
	if _, err = input.NormalizeName("page_token", lastName); err == nil && hasVersion {
		renameVersion, err = strconv.ParseUint(suffix, 10, 64)
	}
	if err != nil {
		return "", 0, newPageTokenError(cursor)
	}
	return lastName, renameVersion, nil
}
