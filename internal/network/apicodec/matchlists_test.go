package apicodec

import (
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func decodeOperation(operation string) error {
	return JSON("json").Unmarshal([]byte(`{"operations": [`+operation+`]}`), &fathomv1.WriteRequest{})
}

func TestExplicitlyEmptyMatchListIsRefused(t *testing.T) {
	for operation, expectedKey := range map[string]string{
		`{"create_rule": {"remote_prefixes": []}}`:                     "remote_prefixes",
		`{"createRule": {"targetTags": [ ]}}`:                          "targetTags",
		`{"create_rule": {"remote_tags": null}}`:                       "remote_tags",
		`{"update_rule": {"rule": {"priority": 1, "p\u006frts": []}}}`: "ports",
	} {
		require.ErrorContains(t, decodeOperation(operation), expectedKey+` "[]": an empty match list is ambiguous`)
	}
	require.NoError(t, decodeOperation(`{"create_port": {"tags": []}}`))
}

func TestRuleOfAResponseIsValidInARequest(t *testing.T) {
	encoded, err := JSON("json").Marshal(&fathomv1.FirewallRule{Name: "web", RemoteTags: []string{"db"}})
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"remote_tags":["db"]`)
	require.NoError(t, decodeOperation(`{"create_rule": `+string(encoded)+`}`))
}
