package token

import (
	"fmt"
	"maps"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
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

// PrepareMerge returns the candidates that the table lacks, once each. One whose name is taken gets its ID as a suffix,
// because a token is revoked by its name.
func (t *Table) PrepareMerge(candidates []*fathomv1.Token) (added []*fathomv1.Token) {
	isAdded := map[uint64]bool{}
	idsByName := maps.Clone(t.activeIDs)
	for _, candidate := range candidates {
		id := candidate.GetId()
		if isAdded[id] || t.Find(id) != nil {
			continue
		}
		token := candidate.CloneVT()
		for number := id; idsByName[token.Name] != 0; number++ {
			suffix := fmt.Sprint("-", number)
			token.Name = fmt.Sprintf("%.*s%s", input.MaxNameLength-len(suffix), candidate.GetName(), suffix)
		}
		isAdded[id] = true
		idsByName[token.Name] = id
		added = append(added, token)
	}
	return added
}
