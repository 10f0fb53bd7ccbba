package reads

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// listAllTenants returns the names of all pages, and the number of tenants that the shards have described.
func listAllTenants(t *testing.T, namesByShard [][]string, limit int) (names []string, describedCount int) {
	queryShards := func(request *fathomv1.ListTenantsRequest) ([]*commandv1.ShardAnswer, error) {
		answers := []*commandv1.ShardAnswer{nil}
		for _, shardNames := range namesByShard {
			first, _ := slices.BinarySearch(shardNames, request.PageToken+"\x00")
			end := min(first+int(request.PageSize), len(shardNames))
			answer := &commandv1.ShardAnswer{HasMoreTenants: end < len(shardNames)}
			for _, name := range shardNames[first:end] {
				answer.Tenants = append(answer.Tenants, &fathomv1.Tenant{Name: name})
			}
			answers, describedCount = append(answers, answer), describedCount+end-first
		}
		return answers, nil
	}
	for token := ""; ; {
		page, err := mergeTenantPages(token, limit, len(namesByShard), queryShards)
		require.NoError(t, err)
		for _, tenant := range page.Tenants {
			names = append(names, tenant.Name)
		}
		if token = page.NextPageToken; token == "" {
			require.NotEmpty(t, page.Tenants)
			return names, describedCount
		}
		require.Len(t, page.Tenants, limit)
	}
}

func TestTenantPagesAreFullAndCostLittleMoreThanTheirTenants(t *testing.T) {
	const tenantCount, shardCount = 20_000, 30
	random := rand.New(rand.NewPCG(1, 2))
	var expected []string
	spread, clustered := make([][]string, shardCount), make([][]string, shardCount)
	for index := range tenantCount {
		name := fmt.Sprintf("tenant-%05d", index)
		expected = append(expected, name)
		randomIndex, clusteredIndex := random.IntN(shardCount), index*shardCount/tenantCount
		spread[randomIndex], clustered[clusteredIndex] = append(spread[randomIndex], name), append(clustered[clusteredIndex], name)
	}
	for _, limit := range []int{7, 500, 5000} {
		for _, namesByShard := range [][][]string{spread, clustered, {expected}} {
			names, _ := listAllTenants(t, namesByShard, limit)
			require.Equal(t, expected, names)
		}
	}
	_, describedCount := listAllTenants(t, spread, 5000)
	require.Less(t, describedCount, 2*tenantCount)
}
