package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/input"
)

func TestPortsAreListedOnceUnderContinuousRenames(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		selectName := func() string { return fmt.Sprint("vm-", random.IntN(20)) }
		shard := newTestShard(t, "10.0.0.0/24")
		isLasting, listedCounts := map[uint64]bool{}, map[uint64]int{}
		for index := range 12 {
			isLasting[createPort(t, shard, fmt.Sprint("vm-", index)).Id] = true
		}
		for page := (Page{Limit: 1 + random.IntN(3)}); len(listedCounts) == 0 || page.After != ""; {
			// Many of these writes are refused, some after their first rename.
			for range 4 {
				first, second := selectName(), selectName()
				result, _ := tryWrite(t, shard, [][]string{
					{formatPortRename(first, second)},
					{formatPortRename(first, "spare"), formatPortRename(second, first), formatPortRename("spare", second)},
					{formatPortRename(first, second), fmt.Sprintf(`{"create_port": {"name": %q}}`, first)},
					{fmt.Sprintf(`{"delete_port": {"name": %q}}`, first), fmt.Sprintf(`{"create_port": {"name": %q}}`, second)},
				}[random.IntN(4)]...)
				if page.After == "" && len(result.Results) == 2 {
					isLasting[result.Results[1].GetPort().Id] = true
				}
			}
			ports, cursor, err := shard.ListPorts("acme", page)
			require.NoError(t, err)
			require.LessOrEqual(t, len(ports), page.Limit)
			for _, port := range ports {
				require.Equal(t, shard.PortName(port.Id), port.Name)
				listedCounts[port.Id]++
				require.Equal(t, 1, listedCounts[port.Id], "seed %d", seed)
			}
			page.After = cursor
		}
		for id := range isLasting {
			require.True(t, listedCounts[id] == 1 || shard.PortName(id) == "", "seed %d omits port %d", seed, id)
		}
	}
}

func TestPageTokenExpiresWithTheOldestRecordedRename(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	createPort(t, shard, "b")
	createPort(t, shard, "c")
	_, cursor, err := shard.ListPorts("acme", Page{Limit: 1})
	require.NoError(t, err)
	for range maxRecentRenameCount / 2 {
		mustWrite(t, shard, formatPortRename("c", "a"), formatPortRename("a", "c"))
	}
	ports, _, err := shard.ListPorts("acme", Page{After: cursor})
	require.NoError(t, err)
	require.Len(t, ports, 1)
	mustWrite(t, shard, formatPortRename("c", "a"))
	_, _, err = shard.ListPorts("acme", Page{After: cursor})
	requireRefusal(t, err, input.Conflict, "list from the first page again")
}
