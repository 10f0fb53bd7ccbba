package audit

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

func TestEntryIsDiscardedUnlessTheStateDescendsFromIt(t *testing.T) {
	// The epochs are 10, 20, 30 and 40 ms after the Unix epoch. The state has left out the third.
	lineage := &commandv1.ShardLineage{Epoch: 40_000, Ends: []*commandv1.AuditPosition{
		{Epoch: 10_000, Index: 5, UnixMs: 15}, {Epoch: 20_000, Index: 8, UnixMs: 25},
	}}
	for _, test := range []struct {
		epoch, logIndex uint64
		unixMs          int64
		expected        bool
	}{
		{0, 9, 5, false}, // The lineage does not reach back that far.
		{10_000, 5, 15, false},
		{10_000, 6, 16, true},
		{20_000, 7, 21, false},
		{20_000, 9, 26, true},
		{30_000, 2, 31, true},
		{40_000, 9, 41, false},
		{50_000, 1, 51, false},
	} {
		positioned := &commandv1.AuditEntry{Epoch: test.epoch, LogIndex: test.logIndex}
		require.Equal(t, test.expected, isDiscarded(positioned, lineage), "%v", positioned)
		ofEarlierRelease := &commandv1.AuditEntry{UnixMs: test.unixMs}
		require.Equal(t, test.expected, isDiscarded(ofEarlierRelease, lineage), "%v", ofEarlierRelease)
		require.False(t, isDiscarded(positioned, nil))
	}
}

func TestMergeUsesTheLatestLineageOfAnyController(t *testing.T) {
	holder, replica := openStore(t, vfs.NewMem()), openStore(t, vfs.NewMem())
	for index := range uint64(3) {
		holder.Append(&commandv1.AuditEntry{TenantId: testTenantID, Version: index + 1, LogIndex: index + 1})
	}
	older := &commandv1.ShardLineage{Epoch: 1, Ends: []*commandv1.AuditPosition{{Index: 1}}}
	holder.SetLineage(testShard, older)
	replica.SetLineage(testShard, &commandv1.ShardLineage{Epoch: 2, Ends: []*commandv1.AuditPosition{{Index: 2}}})
	replica.SetLineage(testShard, older)
	listFlags := func(query *commandv1.AuditQuery, others ...*Store) (flags []bool) {
		page, err := holder.ReadPage(query)
		require.NoError(t, err)
		for _, other := range others {
			otherPage, err := other.ReadPage(query)
			require.NoError(t, err)
			page = MergePages(query, []*commandv1.AuditPage{page, otherPage})
		}
		for _, entry := range page.Entries {
			flags = append(flags, entry.IsDiscarded)
		}
		return flags
	}
	require.Equal(t, []bool{false, true, true}, listFlags(&commandv1.AuditQuery{Limit: 9}))
	require.Equal(t, []bool{false, false, true}, listFlags(&commandv1.AuditQuery{Limit: 9}, replica))
	require.Equal(t, []bool{false, false, false}, listFlags(&commandv1.AuditQuery{Limit: 9, ShardIndex: new(uint32(testShard))}),
		"a copy must not store the flag")
}

// Without a position, only the time could show whether the write is discarded.
func TestMergePrefersTheCopyThatHasAPosition(t *testing.T) {
	lineages := map[uint32]*commandv1.ShardLineage{testShard: {Epoch: 9000, Ends: []*commandv1.AuditPosition{{Index: 1, UnixMs: 5}}}}
	for _, logIndexes := range [][]uint64{{0, 2}, {2, 0}} {
		var pages []*commandv1.AuditPage
		for _, logIndex := range logIndexes {
			entry := &commandv1.AuditEntry{TenantId: testTenantID, Version: 2, UnixMs: 5, LogIndex: logIndex}
			pages = append(pages, &commandv1.AuditPage{Entries: []*commandv1.AuditEntry{entry}, Lineages: lineages})
		}
		merged := MergePages(&commandv1.AuditQuery{Limit: 9}, pages)
		require.Len(t, merged.Entries, 1)
		require.True(t, merged.Entries[0].IsDiscarded, "log indexes %v", logIndexes)
	}
}

func TestEntryBeforeTheLineageIsUnconfirmed(t *testing.T) {
	for _, test := range []struct {
		ends     []*commandv1.AuditPosition
		expected []bool
	}{
		{nil, []bool{true, true, false}},
		{[]*commandv1.AuditPosition{{Epoch: 10_000, Index: 9, UnixMs: 19}}, []bool{true, false, false}},
		{[]*commandv1.AuditPosition{{Index: 9, UnixMs: 9}, {Epoch: 10_000, Index: 9, UnixMs: 19}}, []bool{false, false, false}},
	} {
		for _, logIndex := range []uint64{0, 1} {
			page := &commandv1.AuditPage{Lineages: map[uint32]*commandv1.ShardLineage{testShard: {Epoch: 20_000, Ends: test.ends}}}
			for index := range uint64(3) {
				page.Entries = append(page.Entries, &commandv1.AuditEntry{
					TenantId: testTenantID, Version: index + 1, UnixMs: int64(10*index + 5), Epoch: 10_000 * index * logIndex, LogIndex: logIndex,
				})
			}
			MarkUnconfirmed(page.Entries, []*commandv1.AuditPage{page}, func(*commandv1.AuditEntry) bool { return true })
			require.False(t, page.Entries[0].IsUnconfirmed)
			MarkUnconfirmed(page.Entries, []*commandv1.AuditPage{page}, func(*commandv1.AuditEntry) bool { return false })
			var flags []bool
			for _, entry := range page.Entries {
				flags = append(flags, entry.IsUnconfirmed)
			}
			require.Equal(t, test.expected, flags, "ends %v, log index %d", test.ends, logIndex)
		}
	}
}
