package catalog

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/resource"
)

// idCursorPrefix starts a cursor that has the IDs listed so far. No name starts with it.
const idCursorPrefix = "~"

// ListSubnets returns a page of a tenant's subnets and the next page's cursor, or "". A subnet can be renamed between
// pages, so the cursor has the listed IDs instead of the last name. The previous release returns a name in an unfinalized cluster.
func (s *Shard) ListSubnets(tenantName string, page Page) (subnets []*fathomv1.Subnet, cursor string, _ error) {
	if page.After != "" && !strings.HasPrefix(page.After, idCursorPrefix) {
		return ListResources[fathomv1.Subnet](s, tenantName, page)
	}
	tenant, tenantErr := s.FindTenant(tenantName)
	limit, limitErr := checkPageLimit(page.Limit)
	listedIDs, cursorErr := decodeIDCursor(page.After)
	if err := cmp.Or(tenantErr, limitErr, cursorErr); err != nil {
		return nil, "", err
	}
	previousIDs, view := listedIDs, s.newView(tenant)
	for entry := range s.names.iterate(makeScope(tenant.ID(), resource.Subnet), "") {
		if _, isListed := slices.BinarySearch(previousIDs, entry.id); isListed {
			continue
		}
		if len(subnets) == limit {
			// Without the IDs of deleted subnets, the cursor stays within the quota.
			isDeleted := func(id uint64) bool { return view.usage.findSubnetByID(id).id == 0 }
			return subnets, encodeIDCursor(slices.DeleteFunc(listedIDs, isDeleted)), nil
		}
		subnets, listedIDs = append(subnets, view.describeSubnet(entry.export())), append(listedIDs, entry.id)
	}
	return subnets, "", nil
}

// encodeIDCursor sorts ids, and encodes their differences.
func encodeIDCursor(ids []uint64) string {
	slices.Sort(ids)
	var encoded []byte
	var previousID uint64
	for _, id := range ids {
		encoded, previousID = binary.AppendUvarint(encoded, id-previousID), id
	}
	return idCursorPrefix + base64.RawURLEncoding.EncodeToString(encoded)
}

func decodeIDCursor(cursor string) (ids []uint64, _ error) {
	encoded, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(cursor, idCursorPrefix))
	for id := uint64(0); len(ids) < MaxSubnetQuota; {
		difference, length := binary.Uvarint(encoded)
		if length <= 0 {
			break
		}
		id += difference
		ids, encoded = append(ids, id), encoded[length:]
	}
	if err != nil || len(encoded) > 0 {
		return nil, newPageTokenError(cursor)
	}
	return ids, nil
}
