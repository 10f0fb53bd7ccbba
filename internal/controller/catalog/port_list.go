package catalog

import (
	"strconv"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

// renameVersionSeparator precedes the rename version in a cursor. No name contains it.
const renameVersionSeparator = "~"

// ListPorts returns a page of a tenant's ports and the next page's cursor, or "".
//
// A rename can move a port across the cursor, so that the pages would omit or repeat it. A tenant has too many ports
// for a cursor of listed IDs, as subnets have. So the cursor has the version of the tenant's last rename, and is refused
// after another one. Until the first rename it is only a name, which controllers of the previous release accept too.
func (s *Shard) ListPorts(tenantName string, page Page) ([]*fathomv1.Port, string, error) {
	tenant, err := s.FindTenant(tenantName)
	if err != nil {
		return nil, "", err
	}
	cursor, renameVersion := page.After, s.settings[tenant.ID()].GetPortRenameVersion()
	if cursor != "" {
		var listedVersion uint64
		if page.After, listedVersion, err = decodePortCursor(cursor); err != nil {
			return nil, "", err
		}
		if listedVersion != renameVersion {
			return nil, "", input.NewError(input.Conflict, "page_token", cursor,
				"a port has been renamed since the previous page; list from the first page again")
		}
	}
	describe := func(entry nameEntry) *fathomv1.Port { return s.describePort(input.Trim(tenantName), entry) }
	ports, cursor, err := listPage(&s.names, makeScope(tenant.ID(), resource.Port), page, describe)
	if cursor != "" && renameVersion != 0 {
		cursor += renameVersionSeparator + strconv.FormatUint(renameVersion, 10)
	}
	return ports, cursor, err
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
