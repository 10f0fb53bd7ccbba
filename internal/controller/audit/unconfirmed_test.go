package audit

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/feature"
)

// addUnconfirmedVersions adds entries that are older than those of appendVersions by age.
func addUnconfirmedVersions(t *testing.T, store *Store, tenantID, first, last uint64, age time.Duration) {
	buffer := NewBuffer()
	for version := first; version <= last; version++ {
		unixMs := (time.Duration(version)*time.Minute - age).Milliseconds()
		buffer.Append(&commandv1.AuditEntry{TenantId: tenantID, Version: version, LogIndex: version, UnixMs: unixMs})
	}
	require.NoError(t, store.AddUnconfirmed(testShard, buffer))
}

// describeVersions returns the versions in the merged export of stores, with a "?" after each unconfirmed one.
func describeVersions(t *testing.T, stores ...*Store) (described string) {
	query := &commandv1.AuditQuery{Limit: 100}
	var pages []*commandv1.AuditPage
	for _, store := range stores {
		page, err := store.ReadPage(query)
		require.NoError(t, err)
		pages = append(pages, page)
	}
	for _, entry := range MergePages(query, pages).Entries {
		described += fmt.Sprint(entry.Version, map[bool]string{true: "? ", false: " "}[entry.IsUnconfirmed])
	}
	return described
}

func TestConfirmedEntryWinsInAStoreAndInAMerge(t *testing.T) {
	for name, test := range map[string]struct {
		tenantID uint64
		age      time.Duration
	}{
		"the same write of a tenant":    {testTenantID, 0},
		"another write of that version": {testTenantID, time.Second},
		"the same command of shard 0":   {0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			confirmed, unconfirmed := openStore(t, vfs.NewMem()), openStore(t, vfs.NewMem())
			appendVersions(confirmed, test.tenantID, 1, 3)
			addUnconfirmedVersions(t, unconfirmed, test.tenantID, 2, 4, test.age)
			require.Equal(t, "2? 3? 4? ", describeVersions(t, unconfirmed))
			require.Equal(t, "1 2 3 4? ", describeVersions(t, confirmed, unconfirmed))
			require.Equal(t, "1 2 3 4? ", describeVersions(t, unconfirmed, confirmed))

			addUnconfirmedVersions(t, confirmed, test.tenantID, 2, 4, test.age)
			appendVersions(unconfirmed, test.tenantID, 1, 3)
			require.Equal(t, "1 2 3 4? ", describeVersions(t, confirmed))
			require.Equal(t, "1 2 3 4? ", describeVersions(t, unconfirmed))
		})
	}
}

func TestOnlyACommandOfTheSameEpochSupersedesAnUnconfirmedOne(t *testing.T) {
	for epoch, expected := range []string{"2 ", "2? 2 "} {
		store := openStore(t, vfs.NewMem())
		addUnconfirmedVersions(t, store, 0, 2, 2, time.Second)
		store.Append(&commandv1.AuditEntry{Version: 2, Epoch: uint64(epoch), LogIndex: 2, UnixMs: 2 * time.Minute.Milliseconds()})
		require.Equal(t, expected, describeVersions(t, store))
	}
}

func TestUnconfirmedEntriesSurviveAPowerLossAndCoverNothing(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openStore(t, fileSystem)
	applyVersions(store, 1, 2, feature.Latest)
	addUnconfirmedVersions(t, store, testTenantID, 3, 3, 0)
	restarted := openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, "1 2 3? ", describeVersions(t, restarted))
	require.False(t, restarted.HasReached(testShard, 0, 3))

	query := &commandv1.AuditQuery{TenantId: testTenantID, Limit: 10}
	page, err := restarted.ReadPage(query)
	require.NoError(t, err)
	require.False(t, IsWithoutGaps(query, page, 3), "another store may have confirmed it")
}

func TestStoresExchangeConfirmedAndUnconfirmedEntries(t *testing.T) {
	deposed, current := openStoreWithVersions(t, 1, 2), openStoreWithVersions(t, 1, 4)
	addUnconfirmedVersions(t, deposed, testTenantID, 3, 5, 2*maxClockRewind)
	restoreBackup(1, 1, deposed, current)
	require.NoError(t, repairFrom(t, current, deposed))
	require.NoError(t, repairFrom(t, deposed, current))
	for _, store := range []*Store{deposed, current} {
		require.Equal(t, "1 2 3 4 5? ", describeVersions(t, store))
		require.EqualValues(t, 5, store.GetCoverage().Shards[testShard].LastUnconfirmed.Index, "it would copy them again")
	}
}
