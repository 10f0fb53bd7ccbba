package token

import (
	"maps"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// Merge returns a copy of the table that also has the added tokens, and in which revokedIDs are revoked.
func (t *Table) Merge(added []*fathomv1.Token, revokedIDs []uint64) *Table {
	tokensByID := map[uint64]*fathomv1.Token{}
	for _, token := range slices.Concat(added, t.tokens) {
		tokensByID[token.GetId()] = token
	}
	for _, id := range revokedIDs {
		if token := tokensByID[id].CloneVT(); token != nil {
			token.Revoked = true
			tokensByID[id] = token
		}
	}
	var tokens []*fathomv1.Token
	for _, id := range slices.Sorted(maps.Keys(tokensByID)) {
		tokens = append(tokens, tokensByID[id])
	}
	return LoadTable(t.version, tokens)
}
