package client

import (
	"context"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

// ListRules answers with page_size rules whose lists and names have the maximum lengths. Without a page_size, it
// exceeds maxResponseSize with one string, which costs far less CPU time than the millions of strings of such rules.
func (c *fakeCluster) ListRules(_ context.Context, request *fathomv1.ListRequest) (*fathomv1.ListRulesResponse, error) {
	if request.PageSize == 0 {
		return &fathomv1.ListRulesResponse{NextPageToken: strings.Repeat("a", maxResponseSize)}, nil
	}
	name := strings.Repeat("a", input.MaxNameLength)
	tags := slices.Repeat([]string{name}, input.MaxTagsPerRule)
	rule := &fathomv1.FirewallRule{
		Name: name, RemoteTags: tags, TargetTags: tags,
		Ports:          slices.Repeat([]string{"10000-20000"}, input.MaxPortRangesPerRule),
		RemotePrefixes: slices.Repeat([]string{"fd00:ffff:ffff:ffff:ffff:ffff:ffff:ffff/128"}, input.MaxPrefixesPerRule),
	}
	return &fathomv1.ListRulesResponse{Rules: slices.Repeat([]*fathomv1.FirewallRule{rule}, int(request.PageSize))}, nil
}

func TestLargestPageIsReadAndAnOversizedResponseIsRefused(t *testing.T) {
	cluster := startFakeCluster(t)
	response, err := cluster.client.ListRules(t.Context(), &fathomv1.ListRequest{PageSize: input.MaxPageSize})
	require.NoError(t, err)
	require.Len(t, response.Rules, input.MaxPageSize)

	_, err = cluster.client.ListRules(t.Context(), &fathomv1.ListRequest{})
	require.ErrorContains(t, err, "is larger than configured max 134217728")
	require.Equal(t, connect.CodeInternal, connect.CodeOf(err), "a code that is not retried")
}
