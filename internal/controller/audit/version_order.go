package audit

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// OrderByVersion sets OrdersByVersion in a query for a tenant, unless its cursor is one without a version.
func OrderByVersion(query *commandv1.AuditQuery) {
	query.OrdersByVersion = len(query.Cursor) == 0 || decodeVersion(query.Cursor) != math.MaxUint64
}

// NewCreationQuery returns the query for version 1 of a tenant.
func NewCreationQuery(tenantID uint64) *commandv1.AuditQuery {
	return &commandv1.AuditQuery{TenantId: tenantID, Cursor: encodeKey(math.MaxUint32, tenantID, 2), Limit: 1, OrdersByVersion: true}
}

// readTenantByVersion merges the tenant's hours, each of which is sorted by version.
func (r *pageReader) readTenantByVersion() error {
	tenantID := r.query.GetTenantId()
	// nextKeys has the key of the highest unread version of each hour, in ascending order of version.
	var nextKeys [][]byte
	addPredecessor := func(key []byte) {
		if r.iterator.SeekLT(key) && bytes.HasPrefix(r.iterator.Key(), key[:versionOffset]) {
			index, _ := slices.BinarySearchFunc(nextKeys, r.iterator.Key(), func(a, b []byte) int {
				return cmp.Compare(decodeVersion(a), decodeVersion(b))
			})
			nextKeys = slices.Insert(nextKeys, index, slices.Clone(r.iterator.Key()))
		}
	}
	for hour := uint32(0); r.iterator.SeekGE(encodeKey(hour, tenantID, 0)); {
		var foundID uint64
		hour, foundID = decodeKey(r.iterator.Key())
		if foundID == tenantID {
			addPredecessor(encodeKey(hour, tenantID, decodeVersion(r.query.GetCursor())))
		}
		if foundID >= tenantID {
			hour++
		}
	}
	for len(nextKeys) > 0 && r.page.NextCursor == nil {
		key := nextKeys[len(nextKeys)-1]
		nextKeys = nextKeys[:len(nextKeys)-1]
		if !r.iterator.SeekGE(key) {
			return r.iterator.Error()
		}
		if err := r.addEntry(); err != nil {
			return err
		}
		addPredecessor(key)
	}
	if len(nextKeys) == 0 {
		r.page.NextCursor = nil
	}
	return nil
}
