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

// ListRules answers with page_size rules whose lists and names have the maximum lengths.
func (c *fakeCluster) ListRules(_ context.Context, request *fathomv1.ListRequest) (*fathomv1.ListRulesResponse, error) {
	name := strings.Repeat("a", input.MaxNameLength)
	tags := slices.Repeat([]string{name}, input.MaxTagsPerRule)
	rule := &fathomv1.FirewallRule{
		Name: name, RemoteTags: tags, TargetTags: tags,
		Ports:          slices.Repeat([]string{"10000-20000"}, input.MaxPortRangesPerRule),
		RemotePrefixes: slices.Repeat([]string{"fd00:ffff:ffff:ffff:ffff:ffff:ffff:ffff/128"}, input.MaxPrefixesPerRule),
	}
	return &fathomv1.ListRulesResponse{Rules: slices.Repeat([]*fathomv1.FirewallRule{rule}, int(request.PageSize))}, nil
}

func TestLargestPageIsBelowTheResponseLimit(t *testing.T) {
	page, err := new(fakeCluster).ListRules(t.Context(), &fathomv1.ListRequest{PageSize: input.MaxPageSize})
	require.NoError(t, err)
	require.Less(t, page.SizeVT(), maxResponseSize)
	require.Equal(t, 128<<20, maxResponseSize, "the documented limit")
}

func TestOversizedResponseIsRefusedWithoutARetry(t *testing.T) {
	const responseLimit = 100_000
	defer func(original int) { maxResponseSize = original }(maxResponseSize)
	maxResponseSize = responseLimit
	limited := startFakeCluster(t).client
	response, err := limited.ListRules(t.Context(), &fathomv1.ListRequest{PageSize: 10})
	require.NoError(t, err)
	require.Greater(t, response.SizeVT(), responseLimit/2)

	_, err = limited.ListRules(t.Context(), &fathomv1.ListRequest{PageSize: 20})
	require.ErrorContains(t, err, "is larger than configured max 100000")
	require.Equal(t, connect.CodeInternal, connect.CodeOf(err), "a code that is not retried")
}
